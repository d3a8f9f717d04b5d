package donor_test

import (
	"context"
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/store/storetest"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func fileOf(d *trackertest.Node, slice manifest.Slice) store.File {
	return store.FileOf(d.SlicesDir(), slice)
}

// rot spoils one byte of a donor's file.
func rot(t *testing.T, d *trackertest.Node, slice manifest.Slice, offset int) {
	f, err := os.OpenFile(fileOf(d, slice).Path, os.O_RDWR, 0)
	must(t, err)
	defer f.Close()
	b := make([]byte, 1)
	_, err = f.ReadAt(b, int64(offset))
	must(t, err)
	_, err = f.WriteAt([]byte{^b[0]}, int64(offset))
	must(t, err)
}

// lose deletes a donor's file while the donor has it open.
func lose(t *testing.T, d *trackertest.Node, slice manifest.Slice) {
	d.Store.Hashes(slice)
	must(t, os.Remove(fileOf(d, slice).Path))
}

// kept returns the indexes of the slices that a donor still has.
func kept(d *trackertest.Node, m *manifest.Manifest) (indexes []int) {
	for i := range m.Len() {
		if d.Store.Has(m.Slice(i).Hash) {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

func TestADonorKeepsEachSliceThatItsWitnessCannotVerifyAndKeep(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*testing.T, *trackertest.Node, manifest.Slice){
		"one byte has rotted":      func(t *testing.T, w *trackertest.Node, s manifest.Slice) { rot(t, w, s, s.Bytes-1) },
		"the file was deleted":     lose,
		"it has shed the slice":    func(_ *testing.T, w *trackertest.Node, s manifest.Slice) { storetest.Lose(w.Store, s.Hash) },
		"it is shedding the slice": func(_ *testing.T, w *trackertest.Node, s manifest.Slice) { w.TrackerClient.Deleting(s.Hash) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, m, donors := full(t, 2)
			spoilt := []int{2, 3, 5, 7}
			for _, i := range spoilt {
				spoil(t, donors[1], m.Slice(i))
			}
			donors[0].Store.Room.SetLimits(1, 0)
			donor.ShedOnto(t.Context(), donors[0].Donor, donors[1].Host.Self())
			if got := kept(donors[0], m); !slices.Equal(got, spoilt) {
				t.Errorf("it kept slices %v, want %v", got, spoilt)
			}
		})
	}
}

func TestADonorFailsAnAuditOfAFileThatItHasOnlyOpen(t *testing.T) {
	t.Parallel()
	_, m, donors := full(t, 2)
	lose(t, donors[1], m.Slice(0))
	claim := audit.Claim{Peer: donors[1].Host.Self(), Samples: []audit.Sample{{Ref: m.Ref(0), Slice: m.Slice(0)}}}
	if err := audit.Examine(t.Context(), donors[0].Host, claim); !errors.Is(err, audit.ErrDisproved) {
		t.Errorf("the audit gave %v", err)
	}
}

func TestASeedWhoseFileIsDeletedIsNoWitness(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows does not delete a file that the seed has open")
	}
	t.Parallel()
	s, m, donors := full(t, 2)
	for _, d := range donors {
		d.Store.Room.SetLimits(1, 0)
	}
	donor.ShedOnto(t.Context(), donors[0].Donor, s.Seed.Host.Self())
	must(t, os.Remove(s.Files[0]))
	donor.ShedOnto(t.Context(), donors[1].Donor, s.Seed.Host.Self())
	if before, after := kept(donors[0], m), kept(donors[1], m); len(before) > 0 || len(after) < m.Len() {
		t.Errorf("a donor kept %d slices while the seed had its file, and another kept %d afterwards", len(before), len(after))
	}
}

// This witness ignores the request to verify whole slices, and answers as it does an audit.
func TestAWitnessThatProvesOnlySamplesIsWorthNothing(t *testing.T) {
	t.Parallel()
	s, m, donors := full(t, 2)
	older := donors[1].Host
	older.Handle(network.Proof, func(asker network.Conn) {
		defer asker.Close()
		message, _ := wire.NewReader(asker).Read()
		challenge, ok := message.(*wire.Challenge)
		seed, err := older.Dial(t.Context(), s.Seed.Host.Self(), network.Proof, network.DialOptions{})
		if !ok || err != nil {
			return
		}
		defer seed.Close()
		wire.Write(seed, &wire.Challenge{Spots: challenge.Spots})
		for r, n := wire.NewReader(seed), 0; n < 2*len(challenge.Spots); n++ {
			if answer, err := r.Read(); err == nil {
				wire.Write(asker, answer)
			}
		}
	})
	donors[0].Store.Room.SetLimits(1, 0)
	donor.ShedOnto(t.Context(), donors[0].Donor, older.Self())
	if got := kept(donors[0], m); len(got) < m.Len() {
		t.Errorf("it kept only slices %v", got)
	}
}

func TestStaleTestimonyDeletesNothing(t *testing.T) {
	t.Parallel()
	s, m, donors := full(t, 1)
	d := donors[0]
	claim := audit.Claim{Peer: s.Seed.Host.Self(), Samples: []audit.Sample{{Ref: m.Ref(0), Slice: m.Slice(0)}}}
	fresh, err := donor.ExamineWitness(d.Donor, t.Context(), claim)
	must(t, err)
	stale := fresh
	stale.At = fresh.At.Add(-audit.Timeout)
	if donor.RemoveOn(d.Donor, m.Slice(0).Hash, stale) || !d.Store.Has(m.Slice(0).Hash) {
		t.Error("the slice was deleted")
	}
	if donor.RemoveOn(d.Donor, m.Slice(1).Hash, fresh) || donor.RemoveOn(d.Donor, m.Slice(1).Hash) {
		t.Error("a slice was deleted that nobody has proved")
	}
	if !donor.RemoveOn(d.Donor, m.Slice(0).Hash, fresh) {
		t.Error("the same testimony deletes nothing while it is fresh, so the test shows nothing")
	}
}

// signAsOlderProgram gives donors a catalogue like that of a Kestrel which cannot say whom to trust.
func signAsOlderProgram(t *testing.T, s *trackertest.Swarm, donors []*trackertest.Node) {
	must(t, s.Folder.TrustEveryone(false))
	older, err := s.Folder.Catalog()
	must(t, err)
	older.Ancestors = nil
	signer, err := s.Folder.Signer()
	must(t, err)
	envelope, err := older.Sign(signer)
	must(t, err)
	for _, d := range donors {
		_, err = d.Metadata.Offer(envelope)
		must(t, err)
	}
}

func TestACatalogueThatAnOlderProgramSignedTrustsNobody(t *testing.T) {
	t.Parallel()
	s, m, donors := full(t, 5)
	signAsOlderProgram(t, s, donors)
	for _, d := range donors {
		evict(t, d, m.Ref(0), donors...)
		if !d.Store.Has(m.Slice(0).Hash) {
			t.Error("a donor deleted its copy on the word of donors that nobody vouches for")
		}
	}
}

func TestWhereNobodyIsTrustedADonorObeysNoEviction(t *testing.T) {
	t.Parallel()
	s, m, donors := full(t, 4)
	must(t, s.Folder.TrustEveryone(false))
	envelope, err := s.Folder.Envelope()
	must(t, err)
	lowest := ranked(m.Slice(0), donors)[wire.Floor]
	_, err = lowest.Metadata.Offer(envelope)
	must(t, err)

	evict(t, lowest, m.Ref(0), donors...)
	if !lowest.Store.Has(m.Slice(0).Hash) {
		t.Error("it deleted its copy on the word of three donors that nobody vouches for")
	}
}

func TestWhereNobodyIsTrustedNoLastCopyIsShedOnAStrangersWord(t *testing.T) {
	t.Parallel()
	s, m, donors := full(t, 2)
	s.Seed.Stop()
	owner, stranger := donors[0], donors[1]
	must(t, s.Folder.TrustEveryone(false))
	envelope, err := s.Folder.Envelope()
	must(t, err)
	_, err = owner.Metadata.Offer(envelope)
	must(t, err)

	owner.Store.Room.SetLimits(1, 0)
	donor.ShedOnto(t.Context(), owner.Donor, stranger.Host.Self())
	if lost := m.Len() - len(kept(owner, m)); lost > 0 {
		t.Errorf("%d slices are left only with a donor that nobody vouches for", lost)
	}
}

func TestASliceThatAnotherSwarmListsTooIsNotDeletedOnThisSwarmsWord(t *testing.T) {
	t.Parallel()
	s, m, donors := full(t, 2)
	slice := m.Slice(3)
	d := donors[0]
	moved := donor.New(donor.Config{
		Host: d.Host, Trackers: d.TrackerClient, Metadata: d.Metadata, Store: d.Store,
		OfOtherSwarm: func(h manifest.Hash) bool { return h == slice.Hash },
	})
	d.Store.Room.SetLimits(1, 0)
	donor.ShedOnto(t.Context(), moved, s.Seed.Host.Self())
	if got := kept(d, m); !slices.Equal(got, []int{3}) {
		t.Errorf("under a lower cap it kept slices %v, want 3", got)
	}
	moved.Vacate(donor.Terms{StillNeeded: func(manifest.Hash) bool { return true }})
	donor.ShedOnto(t.Context(), moved, s.Seed.Host.Self())
	if !d.Store.Has(slice.Hash) || !moved.HandedOn(slice.Hash) || moved.SlicesToVacate() > 0 {
		t.Error("on leaving, it did not both keep the slice for the other swarm and have done with it in this one")
	}
}

// slowDisk takes so long over each slice that eleven cannot be proved within audit.Timeout.
type slowDisk struct {
	store.Reader
	testEnded <-chan struct{}
}

func (d slowDisk) Reopen(h manifest.Hash) error {
	select {
	case <-time.After(audit.Timeout / 10):
	case <-d.testEnded:
	}
	return d.Reader.Reopen(h)
}

func TestWhatASlowWitnessHasProvedIsDeletedWhileItIsFresh(t *testing.T) {
	t.Parallel()
	_, m, donors := full(t, 2)
	none := func(manifest.Hash) bool { return false }
	always := func() bool { return true }
	w := donors[1]
	audit.Serve(w.Host, w.Metadata, slowDisk{w.Store, t.Context().Done()}, audit.Node{Keeper: always, Checking: always, Deleting: none, Dropped: none})
	donors[0].Store.Room.SetLimits(1, 0)
	donor.ShedOnto(t.Context(), donors[0].Donor, w.Host.Self())
	if len(kept(donors[0], m)) == m.Len() {
		t.Error("it deleted nothing")
	}
}

var (
	stormSeed   = flag.Uint64("storm-seed", 1, "the seed of TestHonestDonorsNeverDeleteALastSoundCopy")
	stormRounds = flag.Int("storm-rounds", 40, "the rounds of TestHonestDonorsNeverDeleteALastSoundCopy")
)

// In each round some files rot or vanish, but never a slice's last sound one. Then the donors all shrink, leave, evict or are cut
// off at once. The seed is away, and the test names witnesses at random, as a tracker with stale listings might.
func TestHonestDonorsNeverDeleteALastSoundCopy(t *testing.T) {
	t.Parallel()
	s, m, donors := full(t, 5)
	s.Seed.Stop()
	rng := rand.New(rand.NewPCG(*stormSeed, 0))
	var peers []wire.Peer
	for _, d := range donors {
		peers = append(peers, d.Host.Self())
	}
	soundHolders := func(slice manifest.Slice) []*trackertest.Node {
		return slices.DeleteFunc(slices.Clone(donors), func(d *trackertest.Node) bool { return fileOf(d, slice).Verify() != nil })
	}
	soundCopies := func() (n int) {
		for i := range m.Len() {
			n += len(soundHolders(m.Slice(i)))
		}
		return n
	}

	deleted := 0
	for round := range *stormRounds {
		for i := range m.Len() {
			slice := m.Slice(i)
			data, err := soundHolders(slice)[0].Store.Read(slice, nil)
			must(t, err)
			for range 1 + rng.IntN(6) {
				heir := donors[rng.IntN(len(donors))]
				heir.Store.Verify(slice.Hash)
				must(t, heir.Store.Add(slice, data))
				must(t, heir.Store.Sync(t.Context()))
			}
			if holders := soundHolders(slice); len(holders) > 1 {
				switch victim := holders[rng.IntN(len(holders))]; rng.IntN(3) {
				case 0:
					rot(t, victim, slice, rng.IntN(slice.Bytes))
				case 1:
					lose(t, victim, slice)
				}
			}
		}

		before := soundCopies()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second) // The timeout ends the wait for a donor that is cut off.
		var acting sync.WaitGroup
		var leavers []*trackertest.Node
		for i, d := range donors {
			others := slices.Delete(slices.Clone(peers), i, i+1)
			rng.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
			delay := time.Duration(rng.IntN(10_000)) * time.Microsecond
			act := func() {
				for _, witness := range others {
					donor.ShedOnto(ctx, d.Donor, witness)
				}
			}
			switch choice := rng.IntN(20); {
			case choice == 0:
				act = func() { d.Host.SetPaused(true) }
			case choice < 3:
				leavers = append(leavers, d)
				d.Donor.Resign()
				d.Donor.Vacate(donor.Terms{StillNeeded: func(manifest.Hash) bool { return false }})
			case choice < 8:
				act = func() {
					for i := range m.Len() {
						donor.Evict(d.Donor, ctx, wire.Eviction{Ref: m.Ref(i), Witnesses: others})
					}
				}
			default:
				d.Store.Room.SetLimits(1+rng.Int64N(m.Bytes()/4), 0)
			}
			acting.Go(func() {
				time.Sleep(delay)
				act()
			})
		}
		acting.Wait()
		cancel()

		for i := range m.Len() {
			if len(soundHolders(m.Slice(i))) == 0 {
				t.Fatalf("in round %d, slice %d lost its last sound copy", round, i)
			}
		}
		deleted += before - soundCopies()
		for _, d := range leavers {
			d.Stop()
			d.Start()
			s.Await("the donor is back", func() bool { return d.Donor.Stats().Standing == wire.Keeping })
		}
		for _, d := range donors {
			d.Host.SetPaused(false)
			d.Store.Room.SetLimits(0, 0)
		}
	}
	if deleted == 0 {
		t.Error("no sound copy was deleted, so the test shows nothing")
	}
}

func TestQuestionsAboutSlicesThatADonorLacksUseUpNoReadings(t *testing.T) {
	t.Parallel()
	_, m, donors := full(t, 2)
	witness := donors[1]
	storetest.Lose(witness.Store, m.Slice(0).Hash)
	claim := audit.Claim{Peer: witness.Host.Self(), Keeper: true}
	for range wire.MaxSpots {
		claim.Samples = append(claim.Samples, audit.Sample{Ref: m.Ref(0), Slice: m.Slice(0)})
	}
	for round := range 32 {
		if _, err := donor.ExamineWitness(donors[0].Donor, t.Context(), claim); err != nil {
			t.Fatalf("in round %d: %v", round, err)
		}
	}
}
