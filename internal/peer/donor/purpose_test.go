package donor_test

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestNoTrackerHasAMirroredSliceEvicted(t *testing.T) {
	t.Parallel()
	_, m, donors := full(t, 4)
	r := ranked(m.Slice(0), donors)
	d := r[3]
	order := wire.Eviction{Ref: m.Ref(0), Witnesses: []wire.Peer{r[0].Host.Self(), r[1].Host.Self(), r[2].Host.Self()}}
	mirror := donor.New(donor.Config{Host: d.Host, Trackers: d.TrackerClient, Metadata: d.Metadata, Store: d.Store, Mirrors: m.Contains})
	if donor.Evict(mirror, t.Context(), order) || !d.Store.Has(m.Slice(0).Hash) {
		t.Error("the mirror has lost the slice")
	}
	if !donor.Evict(d.Donor, t.Context(), order) {
		t.Error("an ordinary donor keeps it too, so the test shows nothing")
	}
}

func TestAForcedCapTakesADamagedFileBeforeALastCopy(t *testing.T) {
	t.Parallel()
	s, m, donors := untrusted(t, 1)
	s.Seed.Stop()
	d := donors[0]
	d.Donor.Halt("it is to fetch no replacement")
	quarantine(t, d.Store, m.Slice(3))
	d.Store.Room.SetLimits(m.Bytes()-1, 0)
	donor.Force(t.Context(), d.Donor)
	if damaged, sound := len(d.Store.Quarantine.List()), len(d.Store.List()); damaged > 0 || sound != m.Len()-1 {
		t.Errorf("it keeps %d damaged files, and %d of %d sound ones", damaged, sound, m.Len()-1)
	}
}
