package trackerclient

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const askedPause = 30 * time.Second

// servePausing adds a tracker that answers every query at once, with a pause and with its own name.
func servePausing(t *testing.T, c *Client, name byte) {
	l := &link{client: c, tracker: wire.PeerID{name}, tried: true}
	l.session = &session{client: c, link: l, urgent: make(chan struct{}, 1)}
	c.trackers.links = append(c.trackers.links, l)
	go func() {
		for {
			select {
			case <-l.session.urgent:
			case <-t.Context().Done():
				return
			}
			answer := &wire.Sources{Lists: [][]wire.Source{{{Peer: wire.Peer{ID: l.tracker}}}}, PauseMs: int(askedPause.Milliseconds())}
			if err := l.session.handle(answer, time.Now()); err != nil {
				t.Error(err)
			}
		}
	}()
}

func TestWhichQueriesAPauseHoldsBack(t *testing.T) {
	refs := []manifest.Ref{{Model: askedModel}}
	lookup := &wire.Lookup{Refs: refs}
	nothing := func(*Client) {}
	for name, c := range map[string]struct {
		meanwhile func(*Client)
		next      wire.Message
		held      bool
	}{
		"the same query":         {nothing, lookup, true},
		"just before the end":    {func(*Client) { time.Sleep(askedPause - time.Second) }, lookup, true},
		"after the end":          {func(*Client) { time.Sleep(askedPause) }, lookup, false},
		"a fetch must have one":  {func(c *Client) { c.Pauses.AllowLookup(askedModel) }, lookup, false},
		"another kind of query":  {nothing, &wire.FindNeighbours{Model: askedModel}, false},
		"another model":          {nothing, &wire.Lookup{Refs: []manifest.Ref{{Model: askedModel + 1}}}, false},
		"a repair":               {nothing, &wire.Lookup{Class: wire.ClassRepair, Refs: refs}, false},
		"a search for witnesses": {nothing, &wire.Lookup{Class: wire.ClassExtra, Refs: refs, Unlisted: true, Keepers: true}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			client := new(Client)
			client.trackers = newLinkSet(wire.Chatter, nil, &client.mu)
			servePausing(t, client, 'a')
			if _, err := ask[*wire.Sources](t.Context(), client, about(askedModel), lookup); err != nil {
				t.Fatal(err)
			}
			c.meanwhile(client)
			_, err := ask[*wire.Sources](t.Context(), client, about(askedModel), c.next)
			if held := errors.Is(err, ErrPaused); held != c.held || (!held && err != nil) {
				t.Errorf("%s: the query ended with %v", name, err)
			}
		})
	}
}

func TestOneTrackersPauseDoesNotHideTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := new(Client)
		client.trackers = newLinkSet(wire.Chatter, nil, &client.mu)
		servePausing(t, client, 'a')
		servePausing(t, client, 'b')
		for _, want := range []byte("ab") {
			answer, err := ask[*wire.Sources](t.Context(), client, about(askedModel), &wire.Lookup{Refs: []manifest.Ref{{Model: askedModel}}})
			if err != nil || answer.Lists[0][0].ID[0] != want {
				t.Fatalf("tracker %c should have answered, but the outcome is %+v, %v", want, answer, err)
			}
		}
	})
}
