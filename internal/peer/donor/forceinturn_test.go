package donor_test

import (
	"sync"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/store/storetest"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
)

// retiredAndListed returns four trusted donors that fetch no more. All have a withdrawn model whose file is gone, and the first few
// have a listed one too.
func retiredAndListed(t *testing.T, holdersOfListed int) (s *trackertest.Swarm, old, live *manifest.Manifest, donors []*trackertest.Node) {
	s = trackertest.New(t, 1)
	donors = s.Donors(4, 100)
	old = s.Publish("old", 10)
	awaitWhole(s, old, donors)
	for _, d := range donors[holdersOfListed:] {
		d.Donor.Halt("it is to have only one model")
	}
	live = s.Publish("live", 10)
	awaitWhole(s, live, donors[:holdersOfListed])
	deleteSeedsFile(t, s, "old")
	must(t, s.Folder.Withdraw("old"))
	for _, d := range donors {
		d.Donor.Halt("no repair is to hide a loss")
		s.Await("the donor has heard", func() bool {
			return d.Store.Room.ObsoleteBytes() == old.Bytes() && donor.Situation(d.Donor).MakesWay()
		})
	}
	s.Await("the tracker knows of every copy", func() bool {
		models := s.Trackers[0].Tracker.Status().Models
		return len(models) == 1 && models[0].MinCopies == holdersOfListed
	})
	return s, old, live, donors
}

func TestDonorsThatAreForcedInTurnShareARetiredVersion(t *testing.T) {
	t.Parallel()
	for name, seeded := range map[string]bool{"the seed has the listed model": true, "no origin has either": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, old, live, donors := retiredAndListed(t, 4)
			atRisk := []*manifest.Manifest{old}
			if !seeded {
				deleteSeedsFile(t, s, "live")
				atRisk = append(atRisk, live)
			}
			for _, d := range donors {
				d.Store.Room.SetLimits(int64(len(atRisk))*old.Bytes()/3, 0)
				must(t, donor.Force(t.Context(), d.Donor))
			}
			for _, m := range atRisk {
				if lost := lostSlices(m, donors); lost > 0 {
					t.Errorf("%d of the %d slices of %s have no copy left", lost, m.Len(), m.Name())
				}
			}
		})
	}
}

func TestAForcedCapTakesSpareRetiredSlicesBeforeTheListedOnesThatMatter(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		holders int
		mirror  bool
	}{"the last donated copies": {1, false}, "a mirror that fits": {4, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, old, live, donors := retiredAndListed(t, c.holders)
			d, files := twin(t, donors[0], donor.Config{Mirrors: func(h manifest.Hash) bool { return c.mirror && live.Contains(h) }})
			files.Room.SetLimits(live.Bytes(), 0)
			must(t, donor.Force(t.Context(), d))
			wantOnly(t, files, live, old)
		})
	}
}

func TestWhatAForcedDonorHasKeptMakesWayForAFetchOnlyAfterAWhile(t *testing.T) {
	t.Parallel()
	_, old, live, donors := retiredAndListed(t, 4)
	var d *donor.Donor
	atFirstDeletion := sync.OnceValue(func() error {
		if space := donor.OfferedSpace(d); space.ObsoleteBytes > 0 {
			t.Errorf("it offers retired room during the forced deletion: %+v", space)
		}
		return nil
	})
	d, files := twin(t, donors[0], donor.Config{CheckOwner: atFirstDeletion})
	files.Room.SetLimits(old.Bytes(), 0)
	must(t, donor.Force(t.Context(), d))

	donor.Want(d, live.Ref(1))
	donor.MakeWay(d, t.Context())
	wantOnly(t, files, old, live)
	if space := donor.OfferedSpace(d); space.LimitBytes > space.UsedBytes {
		t.Errorf("it offers room that it will not free: %+v", space)
	}
	donor.OutwaitSettlement(d)
	donor.MakeWay(d, t.Context())
	if ownFiles(files, old) == old.Len() {
		t.Error("the retired version never makes way")
	}
}

func TestWhatAForcedDonorHasKeptYieldsToALowerCapAtOnce(t *testing.T) {
	t.Parallel()
	_, old, _, donors := retiredAndListed(t, 4)
	d, files := twin(t, donors[0], donor.Config{})
	files.Room.SetLimits(old.Bytes(), 0)
	must(t, donor.Force(t.Context(), d))

	files.Room.SetLimits(old.Bytes()/2, 0)
	donor.MakeWay(d, t.Context())
	if d.ExcessBytes() > 0 {
		t.Errorf("it is %d bytes over its cap", d.ExcessBytes())
	}
}

func TestAForcedCapTakesSpareOrphansBeforeLastOnes(t *testing.T) {
	t.Parallel()
	_, old, _, donors := retiredAndListed(t, 4)
	var last []manifest.Hash
	var lastBytes int64
	for i := 0; i < old.Len(); i += 2 {
		last = append(last, old.Slice(i).Hash)
		lastBytes += int64(old.Slice(i).Bytes)
		for _, other := range donors[1:] {
			storetest.Lose(other.Store, old.Slice(i).Hash)
		}
	}
	d, files := twin(t, donors[0], donor.Config{})
	donors[0].Metadata.Forget(old.ID())
	donor.Sweep(d, time.Now())
	files.Room.SetLimits(lastBytes, 0)
	must(t, donor.Force(t.Context(), d))
	for _, hash := range last {
		if !files.Has(hash) {
			t.Errorf("the last copy of %s is gone", hash)
		}
	}
}
