package trackerclient

import (
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestATrackerThatIsBehindIsToldWhichQueriesHaveTimedOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Client{started: time.Now()}
		l := &link{client: c, tried: true}
		s := &session{
			client: c, link: l, conn: new(network.TrackerSession), owedSince: time.Now(), silent: true,
			timer: time.NewTimer(time.Hour), urgent: make(chan struct{}, 1),
		}
		l.session = s
		c.trackers.links = []*link{l}
		for range 2 {
			go ask[*wire.Sources](t.Context(), c, about(askedModel), new(wire.Lookup))
			<-s.urgent
			time.Sleep(time.Second)
		}
		time.Sleep(time.Second)
		if sent := s.outgoing(time.Now()); len(sent) > 0 {
			t.Fatalf("while both queries were awaited, the tracker was sent %v", sent)
		}
		for _, awaited := range []int{1, 0} {
			<-s.urgent
			if sent := s.outgoing(time.Now()); !reflect.DeepEqual(sent, []wire.Message{&wire.Abandon{Except: awaited}}) {
				t.Errorf("with %d queries still awaited, the tracker was sent %v", awaited, sent)
			}
		}
		if sent := s.outgoing(time.Now()); len(sent) > 0 {
			t.Errorf("the tracker was told again: %v", sent)
		}
		for range 2 {
			if err := s.handle(new(wire.Sources), time.Now()); err != nil {
				t.Errorf("the empty answer to an abandoned query ended the session: %v", err)
			}
		}
	})
}

func TestAChattersNewsDoesNotRushATrackerThatWasBehind(t *testing.T) {
	for name, c := range map[string]struct {
		role   wire.Role
		s      *session
		atOnce bool
	}{
		"a chatter's news":            {wire.Chatter, new(session), false},
		"a donor's news":              {wire.Donor, new(session), true},
		"a query":                     {wire.Chatter, &session{queue: []wire.Message{new(wire.Lookup)}}, true},
		"a ping":                      {wire.Chatter, &session{pingNow: true}, true},
		"any news after long silence": {wire.Chatter, &session{silent: true}, true},
	} {
		s := c.s
		s.client = &Client{role: c.role}
		s.client.trackers = newLinkSet(c.role, nil, &s.client.mu)
		s.urgent = make(chan struct{}, 1)
		s.heldBack = true
		s.noteHeard(time.Now())
		if atOnce := len(s.urgent) > 0; atOnce != c.atOnce {
			t.Errorf("%s is sent at once: %v", name, atOnce)
		}
	}
}
