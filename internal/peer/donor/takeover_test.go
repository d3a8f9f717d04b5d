package donor_test

import (
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/store/storetest"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// maxProofs is well below a capped witness's equal share in these tests, and well above what it takes to find that it is slow.
const maxProofs = 24

// A cappedWitness is a donor that counts the slices which it verifies for others.
type cappedWitness struct {
	*trackertest.Node
	proofs atomic.Int64
}

type countedStore struct {
	store.Reader
	verified *atomic.Int64
}

func (s countedStore) VerifyOnDisk(h manifest.Hash) error {
	s.verified.Add(1)
	return s.Reader.VerifyOnDisk(h)
}

// withCappedWitness returns n donors and one more, which each hold all of a model and fetch nothing further.
func withCappedWitness(t *testing.T, n, expertsPerLayer int) (*trackertest.Swarm, *manifest.Manifest, []*trackertest.Node, *cappedWitness) {
	s := trackertest.New(t, 1)
	donors := s.Donors(n, 10*expertsPerLayer)
	w := &cappedWitness{Node: s.Add(wire.Donor, 10*expertsPerLayer)}
	w.Disguise = func(r store.Reader) store.Reader { return countedStore{r, &w.proofs} }
	all := append([]*trackertest.Node{w.Start()}, donors...)
	m := s.Publish("m", expertsPerLayer)
	awaitWhole(s, m, all)
	s.AwaitRest(s.Trackers[0], len(all), 1)
	for _, d := range all {
		d.Donor.Halt("it is not to fetch again what it has deleted")
	}
	return s, m, donors, w
}

// slowDown sets a cap on upload that allows one proof in each period, and has asker use up the witness's burst.
func (w *cappedWitness) slowDown(t *testing.T, period time.Duration, asker *trackertest.Node, m *manifest.Manifest) {
	t.Helper()
	const proofBytes = 3000
	w.Upload.SetBurst(proofBytes)
	w.Upload.SetLimit(proofBytes * rate.Every(period))
	claim := audit.Claim{Peer: w.Host.Self(), Keeper: true}
	for i := range wire.MaxHashedSpots {
		claim.Samples = append(claim.Samples, audit.Sample{Ref: m.Ref(i), Slice: m.Slice(i)})
	}
	_, err := donor.ExamineWitness(asker.Donor, t.Context(), claim)
	must(t, err)
	w.proofs.Store(0)
}

func TestADonorsProofsCountAgainstItsCapOnUpload(t *testing.T) {
	t.Parallel()
	_, m, donors, capped := withCappedWitness(t, 1, 8)
	capped.slowDown(t, time.Hour, donors[0], m)
	claim := audit.Claim{Peer: capped.Host.Self(), Keeper: true, Samples: []audit.Sample{{Ref: m.Ref(1), Slice: m.Slice(1)}}}
	if testimony, _ := donor.ExamineWitness(donors[0].Donor, t.Context(), claim); len(testimony.Proved) > 0 {
		t.Error("it sent a proof beyond its cap")
	}
}

func TestQuickAnchorsTakeOverFromACappedWitness(t *testing.T) {
	t.Parallel()
	for name, shrink := range map[string]func(*trackertest.Node){
		"a lowered cap": func(d *trackertest.Node) { d.Store.Room.SetLimits(1, 0) },
		"leaving": func(d *trackertest.Node) {
			d.Donor.Vacate(donor.Terms{StillNeeded: func(manifest.Hash) bool { return false }})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, m, donors, capped := withCappedWitness(t, 1, 40)
			capped.slowDown(t, time.Second, donors[0], m)
			shrink(donors[0])
			s.Await("the donor is empty", func() bool { return len(donors[0].Store.List()) == 0 || capped.proofs.Load() > maxProofs })
			if n := capped.proofs.Load(); n > maxProofs {
				t.Errorf("the donor waited for %d of the capped witness's proofs, although the seed has every slice", n)
			}
		})
	}
}

func TestACappedWitnessIsWaitedForIfNoOtherHasTheSlices(t *testing.T) {
	t.Parallel()
	for name, retired := range map[string]bool{"listed": false, "retired": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, m, donors, capped := withCappedWitness(t, 2, 8)
			d, refuser := donors[0], donors[1]
			if retired {
				withdraw(t, s, d, "m")
			} else {
				deleteSeedsFile(t, s, "m")
			}
			for _, hash := range refuser.Store.List() {
				storetest.Lose(refuser.Store, hash)
			}
			capped.slowDown(t, time.Second/8, d, m)
			d.Store.Room.SetLimits(1, 0)
			s.Await("the donor is empty", func() bool { return len(d.Store.List()) == 0 })
			if n := capped.proofs.Load(); n < int64(m.Len()) {
				t.Errorf("it deleted %d slices on %d proofs", m.Len(), n)
			}
		})
	}
}

func TestARetiredModelMakesWayPastACappedWitness(t *testing.T) {
	t.Parallel()
	s, m, donors, capped := withCappedWitness(t, 2, 64)
	d := donors[0]
	withdraw(t, s, d, "m")
	capped.slowDown(t, 3*time.Second/4, d, m)
	d.Store.Room.SetLimits(1, 0)
	s.Await("the donor is empty", func() bool { return len(d.Store.List()) == 0 || capped.proofs.Load() > maxProofs })
	if n := capped.proofs.Load(); n > maxProofs {
		t.Errorf("the donor waited for %d of the capped witness's proofs, although another has every slice", n)
	}
}

func TestEvictionsPassOverACappedWitness(t *testing.T) {
	t.Parallel()
	s, m, donors, capped := withCappedWitness(t, 4, 24)
	s.Trackers[0].Stop()
	capped.slowDown(t, 3*time.Second/4, donors[0], m)
	for i := range m.Len() {
		r := ranked(m.Slice(i), append([]*trackertest.Node{capped.Node}, donors...))
		lowest := r[len(r)-1]
		if lowest == capped.Node {
			continue
		}
		evict(t, lowest, m.Ref(i), append([]*trackertest.Node{capped.Node}, r...)...)
		if lowest.Store.Has(m.Slice(i).Hash) {
			t.Fatalf("slice %d was not evicted", i)
		}
		if n := capped.proofs.Load(); n > maxProofs {
			t.Fatalf("%d evictions waited for the capped witness, although three others have every slice", n)
		}
	}
}

func TestForceLosesNothingWhenTheOnlyOtherHolderIsCapped(t *testing.T) {
	t.Parallel()
	s, m, donors, capped := withCappedWitness(t, 1, 24)
	d := donors[0]
	withdraw(t, s, d, "m")
	capped.slowDown(t, 3*time.Second/4, d, m)
	for i := 0; i < m.Len(); i += 2 {
		storetest.Lose(capped.Store, m.Slice(i).Hash)
	}
	d.Store.Room.SetLimits(m.Bytes()-int64(m.Len()/2)*trackertest.SliceBytes, 0)
	must(t, donor.Force(t.Context(), d.Donor))
	if lost := lostSlices(m, []*trackertest.Node{d, capped.Node}); lost > 0 || d.Donor.ExcessBytes() > 0 {
		t.Errorf("%d slices have no copy left, and it is %d bytes over its cap", lost, d.Donor.ExcessBytes())
	}
}

func TestASecondProofDoesNotDeleteASliceThatTheFirstSpared(t *testing.T) {
	t.Parallel()
	s, m, donors := untrusted(t, 2)
	d, files := twin(t, donors[0], donor.Config{})
	carryOut := donor.PlanToShedAll(t.Context(), d, s.Seed.Host.Self())
	scarce := m.Slice(3).Hash
	donors[1].Donor.Halt("it is not to fetch again what it loses")
	storetest.Lose(donors[1].Store, scarce)
	s.Await("the tracker has heard", func() bool { return s.Trackers[0].Tracker.Status().Models[0].ByCopies[1] == 1 })
	files.Room.SetLimits(1, 0)
	for proof := range 2 {
		if carryOut(); !files.Has(scarce) {
			t.Fatalf("proof %d deleted the last donated copy", proof+1)
		}
	}
}
