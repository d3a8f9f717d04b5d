package trackerclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const askedModel manifest.ModelID = 2

// A scriptedTracker answers one query after a delay, with a source whose id is the tracker's name.
type scriptedTracker struct {
	name  byte
	state wire.State
	late  bool
	delay time.Duration
	// hangsUp means that the session ends after the delay, with no answer.
	hangsUp bool
}

func (st scriptedTracker) serve(t *testing.T, c *Client) {
	l := &link{client: c, tried: true}
	s := &session{client: c, link: l, state: st.state, late: st.late, urgent: make(chan struct{}, 1)}
	l.session = s
	c.trackers.links = append(c.trackers.links, l)
	go func() {
		select {
		case <-s.urgent:
		case <-t.Context().Done():
			return
		}
		select {
		case <-time.After(st.delay):
		case <-t.Context().Done():
			return
		}
		if st.hangsUp {
			c.setSession(l, nil, ErrNoTracker)
			return
		}
		answer := &wire.Sources{Lists: [][]wire.Source{{{Peer: wire.Peer{ID: wire.PeerID{st.name}}}}}}
		if err := s.handle(answer, time.Now()); err != nil {
			t.Error(err)
		}
	}()
}

func TestATrackerThatIsCatchingUpDoesNotRaceOneThatHasCaughtUp(t *testing.T) {
	const lostTwice = 700 * time.Millisecond
	ready := wire.State{Ready: true, Models: []manifest.ModelID{askedModel}}
	restarted := scriptedTracker{name: 'r', state: wire.State{Models: ready.Models}}
	for name, c := range map[string]struct {
		first, second scriptedTracker
		want          byte
		after         time.Duration
	}{
		"a slow answer is waited for": {
			scriptedTracker{name: 'a', state: ready, delay: lostTwice}, restarted, 'a', lostTwice,
		},
		"a tracker that has been late is still asked first": {
			restarted, scriptedTracker{name: 'a', state: ready, late: true}, 'a', 0,
		},
		"a tracker without the model does not race either": {
			scriptedTracker{name: 'a', state: ready, delay: lostTwice}, scriptedTracker{name: 'r', state: wire.State{Ready: true}}, 'a', lostTwice,
		},
		"a dead tracker is waited for only until its answer is overdue": {
			scriptedTracker{name: 'a', state: ready, delay: time.Hour}, restarted, 'r', overdueAfter,
		},
		"a tracker that hangs up is not waited for": {
			scriptedTracker{name: 'a', state: ready, delay: lostTwice, hangsUp: true}, restarted, 'r', lostTwice,
		},
		"two that have caught up do race": {
			scriptedTracker{name: 'a', state: ready, delay: lostTwice}, scriptedTracker{name: 'b', state: ready}, 'b', hedgeMargin,
		},
		"two that are catching up do race": {
			scriptedTracker{name: 'a', state: restarted.state, delay: lostTwice}, restarted, 'r', hedgeMargin,
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			client := new(Client)
			client.trackers = newLinkSet(wire.Chatter, nil, &client.mu)
			c.first.serve(t, client)
			c.second.serve(t, client)
			began := time.Now()
			answer, err := ask[*wire.Sources](t.Context(), client, about(askedModel), new(wire.Lookup))
			if err != nil {
				t.Fatalf("%s: %v", name, err)
			}
			if got := answer.Lists[0][0].ID[0]; got != c.want || time.Since(began) != c.after {
				t.Errorf("%s: tracker %c answered after %v; want %c after %v", name, got, time.Since(began), c.want, c.after)
			}
		})
	}
}
