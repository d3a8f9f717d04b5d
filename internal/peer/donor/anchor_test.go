package donor_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/time/rate"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/store/storetest"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// distrust makes a swarm one in which no donor is trusted, as a new one is, and tells some donors.
func distrust(t *testing.T, s *trackertest.Swarm, donors ...*trackertest.Node) {
	t.Helper()
	must(t, s.Folder.TrustEveryone(false))
	envelope, err := s.Folder.Envelope()
	must(t, err)
	for _, d := range donors {
		_, err = d.Metadata.Offer(envelope)
		must(t, err)
	}
}

// deleteSeedsFile deletes the operator's file of a model, so that the seed is no anchor for it.
func deleteSeedsFile(t *testing.T, s *trackertest.Swarm, name string) {
	t.Helper()
	for _, path := range s.Files {
		if filepath.Base(path) == name+".gguf" {
			must(t, os.RemoveAll(path))
		}
	}
}

// untrusted returns donors that each hold all of a model, in a swarm that trusts none of them.
func untrusted(t *testing.T, n int) (*trackertest.Swarm, *manifest.Manifest, []*trackertest.Node) {
	s := trackertest.New(t, 1)
	donors := s.Donors(n, 50)
	m := s.Publish("m", 5)
	awaitWhole(s, m, donors)
	s.AwaitRest(s.Trackers[0], n, 1)
	distrust(t, s, donors...)
	return s, m, donors
}

func TestWithNoAnchorADonorKeepsItsFilesUntilOneReturns(t *testing.T) {
	t.Parallel()
	for name, ask := range map[string]func(*trackertest.Node){
		"cap":      func(d *trackertest.Node) { d.Store.Room.SetLimits(1, 0) },
		"headroom": func(d *trackertest.Node) { d.Store.Room.SetLimits(0, 1<<60) },
		"leave": func(d *trackertest.Node) {
			d.Donor.Resign()
			d.Donor.Vacate(donor.Terms{StillNeeded: func(manifest.Hash) bool { return false }})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, m, donors := untrusted(t, 3)
			d := donors[0]
			s.Seed.Stop()
			ask(d)
			donor.TrimObsolete(d.Donor, t.Context())
			donor.Shed(t.Context(), d.Donor, s.Seed.ID)
			if held := len(kept(d, m)); held < m.Len() {
				t.Fatalf("it kept only %d of %d slices", held, m.Len())
			}
			if space := donor.Space(d.Donor); name != "leave" && space.LimitBytes > space.UsedBytes {
				t.Errorf("it offers room: %+v", space)
			}
			s.Seed.Start()
			s.Await("it has finished", func() bool { return len(d.Store.List()) == 0 })
		})
	}
}

func TestUnderACatalogueThatCannotSayWhomToTrustAnEvictionNeedsAnAnchor(t *testing.T) {
	t.Parallel()
	s, m, donors := full(t, 4)
	s.Seed.Stop()
	signAsOlderProgram(t, s, donors)
	lowest := ranked(m.Slice(0), donors)[wire.Floor]
	evict(t, lowest, m.Ref(0), donors...)
	if !lowest.Store.Has(m.Slice(0).Hash) {
		t.Error("it deleted its copy on the word of three donors that nobody vouches for")
	}
}

func TestAProofFromADonorThatHasSinceLostItsTrustDeletesNothing(t *testing.T) {
	t.Parallel()
	s, m, donors := full(t, 2)
	d := donors[0]
	claim := audit.Claim{Peer: donors[1].Host.Self(), Keeper: true}
	for i := range 2 {
		claim.Samples = append(claim.Samples, audit.Sample{Ref: m.Ref(i), Slice: m.Slice(i)})
	}
	proof, err := donor.ExamineWitness(d.Donor, t.Context(), claim)
	must(t, err)
	before := donor.RemoveOn(d.Donor, m.Slice(0).Hash, proof)
	distrust(t, s, d)
	if after := donor.RemoveOn(d.Donor, m.Slice(1).Hash, proof); !before || after {
		t.Errorf("deleted is %v while the witness was trusted, and %v afterwards", before, after)
	}
}

func TestASeedProvesARetiredVersionForAsLongAsItHasTheFile(t *testing.T) {
	t.Parallel()
	s, m, donors := untrusted(t, 1)
	d := donors[0]
	s.Seed.Stop() // It misses the withdrawal, and so must find the file by its own record.
	must(t, s.Folder.Withdraw("m"))
	s.Seed.Start()
	s.Await("the donor has heard of it", func() bool { return d.Store.Room.ObsoleteBytes() == m.Bytes() })

	claim := audit.Claim{Peer: s.Seed.Host.Self()}
	for i := range m.Len() {
		claim.Samples = append(claim.Samples, audit.Sample{Ref: m.Ref(i), Slice: m.Slice(i)})
	}
	proved := func() int {
		testimony, err := donor.ExamineWitness(d.Donor, t.Context(), claim)
		must(t, err)
		return len(testimony.Proved)
	}
	away := s.Files[0] + ".away"
	must(t, os.Rename(s.Files[0], away))
	if n := proved(); n > 0 {
		t.Errorf("it proved %d slices of a file that has gone", n)
	}

	const rotten = 4
	data, err := os.ReadFile(away)
	must(t, err)
	data[m.Extents(rotten)[0].Offset]++
	must(t, os.WriteFile(s.Files[0], data, 0o600))
	if n := proved(); n != m.Len()-1 {
		t.Errorf("it proved %d of %d slices, of which one is rotten", n, m.Len())
	}
	d.Store.Room.SetLimits(1, 0)
	s.Await("the donor has deleted what the seed has", func() bool { return len(d.Store.List()) <= 1 })
	donor.TrimObsolete(d.Donor, t.Context())
	if got := kept(d, m); !slices.Equal(got, []int{rotten}) {
		t.Errorf("it kept slices %v, want only the one that has rotted at the seed", got)
	}
}

func TestAReplacedVersionMakesWayOnTheSeedsProofAndItsLastDonatedCopiesGoLast(t *testing.T) {
	t.Parallel()
	for _, trusted := range []bool{false, true} {
		t.Run(fmt.Sprint("trusted=", trusted), func(t *testing.T) {
			t.Parallel()
			s := trackertest.New(t, 1)
			old := s.Publish("m", 20)
			donors := s.Donors(wire.Floor, old.Len())
			s.AwaitRest(s.Trackers[0], len(donors), 1)
			must(t, s.Folder.TrustEveryone(trusted))

			awaitCopiesOrLack(s, s.PublishAs("small", "m", 8), false)
			if lost := lostSlices(old, donors); lost > 0 {
				t.Errorf("%d of the replaced version's slices have left the donors, beside spare copies", lost)
			}
			awaitCopiesOrLack(s, s.PublishAs("large", "m", 20), false)
		})
	}
}

func TestASeedProvesFasterThanADonor(t *testing.T) {
	t.Parallel()
	s, m, donors := full(t, 1)
	claim := audit.Claim{Peer: s.Seed.Host.Self(), Samples: slices.Repeat([]audit.Sample{{Ref: m.Ref(1), Slice: m.Slice(1)}}, wire.MaxSpots)}
	for proved := 0; proved < 1024; proved += wire.MaxSpots {
		if _, err := donor.ExamineWitness(donors[0].Donor, t.Context(), claim); err != nil {
			t.Fatalf("after %d slices: %v", proved, err)
		}
	}
}

func TestALoweredCapWithNoAnchorHasItsExcessCopiedAndNoMore(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	distrust(t, s)
	m := s.Publish("m", 5)
	donors := s.Donors(wire.Floor, m.Len())
	awaitWhole(s, m, donors)
	s.Seed.Stop()
	d := donors[0]
	heir := s.Donors(1, m.Len()-1)[0] // With so little room in the swarm, no spare copy is made.
	s.AwaitRest(s.Trackers[0], len(donors)+1, 1)
	before := len(kept(heir, m))

	const excess = 5
	d.Store.Room.SetLimits(m.Bytes()-excess*trackertest.SliceBytes, 0)
	s.Await("the excess has three other copies, and every copy counts again", func() bool {
		return len(kept(heir, m)) >= excess && s.Trackers[0].Tracker.Status().Models[0].ByCopies[wire.Floor+1] >= excess
	})
	if own, copied := len(kept(d, m)), len(kept(heir, m)); own < m.Len() || copied > excess || before >= excess {
		t.Errorf("it has %d of %d slices, and the heir has gone from %d to %d", own, m.Len(), before, copied)
	}
	donor.Force(t.Context(), d.Donor)
	for i := range m.Len() {
		if hash := m.Slice(i).Hash; !d.Store.Has(hash) && !heir.Store.Has(hash) {
			t.Errorf("when forced, it left slice %d with two copies", i)
		}
	}
}

// There are more spare copies than a witness proves in a short search.
func TestAForcedCapTakesSpareCopiesFirstHoweverManyThereAre(t *testing.T) {
	t.Parallel()
	for _, trusted := range []bool{false, true} {
		t.Run(fmt.Sprint("trusted=", trusted), func(t *testing.T) {
			t.Parallel()
			s := trackertest.New(t, 1)
			old := s.Publish("old", 400)
			donors := s.Donors(2, old.Len())
			awaitWhole(s, old, donors)
			s.AwaitRest(s.Trackers[0], len(donors), 1)
			d, other := donors[0], donors[1]
			must(t, s.Folder.TrustEveryone(trusted))
			withdraw(t, s, d, "old")
			s.Await("the other donor has heard of it", func() bool { return len(other.Metadata.Retired()) > 0 })
			const last = 40
			for i := range last {
				storetest.Lose(other.Store, old.Slice(i*20).Hash)
			}

			d.Store.Room.SetLimits(last*trackertest.SliceBytes, 0)
			donor.Force(t.Context(), d.Donor)
			if lost := lostSlices(old, donors); lost > 0 || d.Donor.ExcessBytes() > 0 {
				t.Errorf("%d slices have no copy left, and it is %d bytes over its cap", lost, d.Donor.ExcessBytes())
			}
		})
	}
}

func TestAForcedCapTakesAListedModelsSpareCopiesBeforeARetiredOnesLast(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	d := s.Donors(1, 50)[0]
	old := s.Publish("old", 5)
	s.AwaitRest(s.Trackers[0], 1, 1)
	withdraw(t, s, d, "old")
	s.Donors(wire.Floor-1, 50)
	s.Publish("live", 5)
	s.Await("the listed model has its copies", func() bool {
		models := s.Trackers[0].Tracker.Status().Models
		return len(models) == 1 && models[0].MinCopies == wire.Floor
	})
	s.Seed.Stop()
	distrust(t, s, d)

	d.Store.Room.SetLimits(old.Bytes(), 0)
	donor.Force(t.Context(), d.Donor)
	if held := len(kept(d, old)); held < old.Len() || d.Donor.ExcessBytes() > 0 {
		t.Errorf("it kept %d of %d last copies, and is %d bytes over its cap", held, old.Len(), d.Donor.ExcessBytes())
	}
}

func TestASeedsProofsCountAgainstItsCapOnUpload(t *testing.T) {
	t.Parallel()
	s, m, donors := full(t, 1)
	never := func() bool { return false }
	none := func(manifest.Hash) bool { return false }
	twoProofs := rate.NewLimiter(1, 6000)
	audit.Serve(s.Seed.Host, s.Seed.Metadata, s.Seed.Holdings, audit.Node{Keeper: never, Checking: never, Deleting: none, Dropped: none, Upload: twoProofs})
	claim := audit.Claim{Peer: s.Seed.Host.Self(), Samples: slices.Repeat([]audit.Sample{{Ref: m.Ref(1), Slice: m.Slice(1)}}, wire.MaxSpots)}
	if testimony, err := donor.ExamineWitness(donors[0].Donor, t.Context(), claim); err == nil || len(testimony.Proved) > 2 {
		t.Errorf("it sent %d proofs", len(testimony.Proved))
	}
}

func TestOnlyADonorSaysWhichRetiredSlicesItKeeps(t *testing.T) {
	t.Parallel()
	s, old, asker, other := twoWithAWithdrawnModel(t)
	storetest.Lose(other.Store, old.Slice(3).Hash)
	said, err := audit.AskInventory(t.Context(), asker.Host, other.Host.Self(), old)
	if err != nil || len(said.Kept) != old.Len()-1 || slices.Contains(said.Kept, 3) {
		t.Errorf("it lists %v: %v", said, err)
	}
	chatter := s.Add(wire.Chatter, 1).Start()
	s.Await("the chatter answers", func() bool {
		_, err = audit.AskInventory(t.Context(), asker.Host, chatter.Host.Self(), old)
		return err == nil || errors.Is(err, wire.ErrMalformed)
	})
	if err == nil {
		t.Error("a chatter has listed its slices")
	}
}

func TestADiscardLetsADonorLeaveWithARetiredVersionsLastCopies(t *testing.T) {
	t.Parallel()
	s, m, donors := untrusted(t, 1)
	d := donors[0]
	withdraw(t, s, d, "m")
	vacateOnce(t, s, d)
	if held := len(d.Store.List()); held < m.Len() {
		t.Fatalf("it kept only %d of %d last copies", held, m.Len())
	}
	must(t, s.Folder.DiscardRetired())
	s.Await("it has heard", func() bool { return d.Metadata.Catalog().DiscardsRetired() })
	vacateOnce(t, s, d)
	if held := len(d.Store.List()); held > 0 {
		t.Errorf("it still keeps %d slices", held)
	}
}
