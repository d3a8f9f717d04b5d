package tracker

import (
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestWhereDonorsAreEnrolledOnlyMostOfThemBearASeedOut(t *testing.T) {
	for name, c := range map[string]struct {
		counted   int
		takenOver bool
		after     time.Duration
		want      bool
	}{
		"two of five":                         {2, false, time.Minute, false},
		"three of five":                       {3, false, time.Minute, true},
		"two of five, once nobody else comes": {2, false, time.Hour, true},
		"two of five after a takeover":        {2, true, time.Hour, false},
		"three of five after a takeover":      {3, true, time.Minute, true},
	} {
		began := time.Now()
		tracker := certainty{doubtsSeedsUntil: began.Add(maxCatchUpTime)}
		tracker.sure(began, witnesses{}) // A tracker may start with no catalogue.
		w := witnesses{caughtUp: true, seed: true, donors: 10, counted: c.counted, enrolled: 5, takenOver: c.takenOver}
		if got := tracker.sure(began.Add(c.after), w); got != c.want {
			t.Errorf("%s: sure is %v", name, got)
		}
	}
}

func TestASpareSeedIsNotTheOperators(t *testing.T) {
	first, spare, rekeyed, moved := wire.PeerID{1}, wire.PeerID{2}, wire.PeerID{3}, wire.PeerID{4}
	c := catalog.Catalog{
		Seeds:     []wire.PeerID{first, spare, rekeyed, moved},
		Charter:   catalog.Charter{Trackers: []wire.Peer{{Addrs: []string{"new:4100"}}, {Addrs: []string{"spare:4100"}}}},
		SeedAddrs: map[wire.PeerID]string{first: "server:4101", spare: "spare:4101", rekeyed: "server:4101", moved: "new:4101"},
	}
	for id, want := range map[wire.PeerID]bool{first: true, spare: false, rekeyed: true, moved: true} {
		if got := c.IsOperatorsSeed(id); got != want {
			t.Errorf("the seed at %s is the operator's: %v", c.SeedAddrs[id], got)
		}
	}
}
