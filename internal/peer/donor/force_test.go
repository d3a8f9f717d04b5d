package donor_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
	"github.com/kestrel-commons/kestrel/internal/store/storetest"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A dozingStore does not say what it holds until a time.
type dozingStore struct {
	store.Reader
	until *atomic.Pointer[time.Time]
}

func (s dozingStore) Durable(h manifest.Hash) bool {
	if until := s.until.Load(); until != nil {
		time.Sleep(time.Until(*until))
	}
	return s.Reader.Durable(h)
}

func TestAForcedCapWaitsForASlowDonorBeforeItTakesLastCopies(t *testing.T) {
	t.Parallel()
	var wakes atomic.Pointer[time.Time]
	old, donors := halfSpare(t, func(r store.Reader) store.Reader { return dozingStore{r, &wakes} })
	d := donors[0]

	wakes.Store(new(time.Now().Add(10 * time.Second)))
	d.Store.Room.SetLimits(old.Bytes()-int64(old.Len()/2)*trackertest.SliceBytes, 0)
	donor.Force(t.Context(), d.Donor)
	if lost := lostSlices(old, donors); lost > 0 || d.Donor.ExcessBytes() > 0 {
		t.Errorf("%d slices have no copy left, and it is %d bytes over its cap", lost, d.Donor.ExcessBytes())
	}
}

func TestADonorSaysWhatItKeepsOfAVersionBeforeItHearsThatItIsRetired(t *testing.T) {
	t.Parallel()
	_, m, donors := full(t, 2)
	said, err := audit.AskInventory(t.Context(), donors[0].Host, donors[1].Host.Self(), m)
	if err != nil || len(said.Kept) != m.Len() {
		t.Errorf("it named %d of its %d slices: %v", len(said.Kept), m.Len(), err)
	}
}

// A watchedStore calls a function, if there is one, whenever it is asked what it holds.
type watchedStore struct {
	store.Reader
	asked *atomic.Pointer[func()]
}

func (s watchedStore) Durable(h manifest.Hash) bool {
	if asked := s.asked.Load(); asked != nil {
		(*asked)()
	}
	return s.Reader.Durable(h)
}

func TestAPauseOrAnotherCapEndsAForcedDeletion(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(*trackertest.Node){
		"pause":     func(d *trackertest.Node) { d.Host.SetPaused(true) },
		"lower cap": func(d *trackertest.Node) { d.Store.Room.SetLimits(1, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var asked atomic.Pointer[func()]
			old, donors := halfSpare(t, func(r store.Reader) store.Reader { return watchedStore{r, &asked} })
			d := donors[0]

			capBytes := old.Bytes() - int64(old.Len()/2)*trackertest.SliceBytes
			d.Store.Room.SetLimits(capBytes, 0)
			asked.Store(new(func() { interrupt(d) }))
			err := d.Donor.Force(t.Context(), capBytes, true)
			if lost := lostSlices(old, donors); lost > 0 || err == nil {
				t.Errorf("%d slices have no copy left, and the deletion ended with %v", lost, err)
			}
		})
	}
}

// halfSpare returns a withdrawn model that no anchor has. The first donor has all of it, and the second, which is disguised, has half.
func halfSpare(t *testing.T, disguise func(store.Reader) store.Reader) (*manifest.Manifest, []*trackertest.Node) {
	s := trackertest.New(t, 1)
	distrust(t, s)
	old := s.Publish("old", 10)
	other := s.Add(wire.Donor, 50)
	other.Disguise = disguise
	donors := append(s.Donors(1, 50), other.Start())
	awaitWhole(s, old, donors)
	withdraw(t, s, donors[0], "old")
	for i := 0; i < old.Len(); i += 2 {
		storetest.Lose(other.Store, old.Slice(i).Hash)
	}
	return old, donors
}

func TestAForcedCapDoesNotBelieveATrackerThatIsCatchingUp(t *testing.T) {
	t.Parallel()
	s, m, donors := full(t, 2)
	s.Seed.Stop()
	d := donors[0]
	donors[1].Stop()
	s.Trackers[0].NewSwarm = false
	s.Trackers[0].Start()
	s.Await("one donor is back", func() bool { return d.TrackerClient.InTouch() && !d.TrackerClient.Led() })

	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second) // Nothing shows that it is waiting.
	defer cancel()
	d.Store.Room.SetLimits(m.Bytes()/2, 0)
	donor.Force(ctx, d.Donor)
	if held := len(kept(d, m)); held < m.Len() && !d.TrackerClient.Led() {
		t.Errorf("it has deleted %d slices, before the tracker could know who else has them", m.Len()-held)
	}
}

func TestADonorIsNoAnchorDuringAForcedDeletion(t *testing.T) {
	t.Parallel()
	var asked atomic.Pointer[func()]
	old, donors := halfSpare(t, func(r store.Reader) store.Reader { return watchedStore{r, &asked} })
	d := donors[0]
	anchors := func() bool {
		claim := audit.Claim{Peer: d.Host.Self(), Keeper: true, Samples: []audit.Sample{{Ref: old.Ref(2), Slice: old.Slice(2)}}}
		testimony, _ := audit.ExamineWitness(t.Context(), donors[1].Host, claim)
		trusting := d.Metadata.Catalog()
		trusting.TrustsEveryone = true
		return retain.Anchored(trusting, testimony.Proofs()...)
	}
	meanwhile := sync.OnceValue(anchors)
	forced, files := twin(t, d, donor.Config{})
	files.Room.SetLimits(old.Bytes()-1, 0)
	asked.Store(new(func() { meanwhile() }))
	must(t, donor.Force(t.Context(), forced))
	if during, after := meanwhile(), anchors(); during || !after {
		t.Errorf("that it is an anchor is %v during the deletion, and %v after it", during, after)
	}
}

func TestAForcedCapTakesWhatAnUnenrolledDonorHasBeforeALastCopy(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	donors := []*trackertest.Node{s.Enrolled("alice", 50), s.Add(wire.Donor, 50).Start()}
	shared := s.Publish("shared", 5)
	awaitWhole(s, shared, donors)
	donors[1].Donor.Halt("it is to have only one model")
	sole := s.Publish("sole", 5)
	awaitWhole(s, sole, donors[:1])
	s.Seed.Stop()
	d, files := twin(t, donors[0], donor.Config{})
	files.Room.SetLimits(sole.Bytes(), 0)
	must(t, donor.Force(t.Context(), d))
	wantOnly(t, files, sole, shared)
}

func TestDonorsThatAreForcedAtOneMomentKeepAllThatFits(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	donors := s.Donors(4, 100)
	m := s.Publish("m", 20)
	awaitWhole(s, m, donors)
	s.AwaitRest(s.Trackers[0], len(donors), 1)
	s.Seed.Stop()
	var forcing sync.WaitGroup
	for _, d := range donors {
		d.Donor.Halt("no repair is to hide a loss")
		forcing.Go(func() {
			d.Store.Room.SetLimits(int64(m.Len()/len(donors)+1)*trackertest.SliceBytes, 0)
			if err := donor.Force(t.Context(), d.Donor); err != nil || d.Donor.ExcessBytes() > 0 {
				t.Errorf("a donor is %d bytes over its cap: %v", d.Donor.ExcessBytes(), err)
			}
		})
	}
	forcing.Wait()
	if lost := lostSlices(m, donors); lost > 0 {
		t.Errorf("%d of %d slices have no copy left", lost, m.Len())
	}
}

func TestAForcedDonorPassesAuditsAndAnInterruptionLeavesNoMarks(t *testing.T) {
	t.Parallel()
	var asked atomic.Pointer[func()]
	s := trackertest.New(t, 1)
	other := s.Add(wire.Donor, 50)
	other.Disguise = func(r store.Reader) store.Reader { return watchedStore{r, &asked} }
	donors := append(s.Donors(1, 50), other.Start())
	m := s.Publish("m", 5)
	awaitWhole(s, m, donors)
	s.AwaitRest(s.Trackers[0], 2, 1)
	s.Seed.Stop()
	self := donors[0].Host.Self()
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	var turn sync.Mutex // Of two questions at once, the first would end the test during the second's audit.
	asked.Store(new(func() {
		turn.Lock()
		defer turn.Unlock()
		if said, _ := audit.AskInventory(ctx, other.Host, self, m); len(said.Undecided) == m.Len() {
			if err := audit.Examine(t.Context(), other.Host, audit.Claim{Peer: self, Samples: []audit.Sample{{Ref: m.Ref(2), Slice: m.Slice(2)}}}); err != nil {
				t.Errorf("an audit of a marked slice fails: %v", err)
			}
			interrupt()
		}
	}))
	forced, files := twin(t, donors[0], donor.Config{})
	files.Room.SetLimits(1, 0)
	err := donor.Force(ctx, forced)
	said, _ := audit.AskInventory(t.Context(), other.Host, self, m)
	if err == nil || len(files.List()) < m.Len() || len(said.Kept) < m.Len() {
		t.Errorf("it ended with %v, has %d of its %d slices, and vouches for %d", err, len(files.List()), m.Len(), len(said.Kept))
	}
}

func TestAForcedCapAsksUnenrolledDonorsThemselves(t *testing.T) {
	t.Parallel()
	for name, befall := range map[string]func(*testing.T, *trackertest.Swarm, *trackertest.Node){
		"with no tracker": func(_ *testing.T, s *trackertest.Swarm, _ *trackertest.Node) { s.Trackers[0].Stop() },
		"for a retired version": func(t *testing.T, s *trackertest.Swarm, n *trackertest.Node) {
			must(t, s.Folder.Withdraw("sole"))
			withdraw(t, s, n, "shared")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := trackertest.New(t, 1)
			n := s.Enrolled("alice", 50)
			shared := s.Publish("shared", 5)
			awaitWhole(s, shared, []*trackertest.Node{n})
			later := s.Add(wire.Donor, 50).Start()
			awaitWhole(s, shared, []*trackertest.Node{later})
			later.Donor.Halt("it is to have only one model")
			sole := s.Publish("sole", 5)
			awaitWhole(s, sole, []*trackertest.Node{n})
			s.Await("it has heard of the later donor", func() bool {
				return slices.ContainsFunc(n.TrackerClient.Remembered(), func(p wire.Source) bool { return p.ID == later.ID })
			})
			befall(t, s, n)
			s.Seed.Stop()
			d, files := twin(t, n, donor.Config{})
			files.Room.SetLimits(sole.Bytes(), 0)
			must(t, donor.Force(t.Context(), d))
			wantOnly(t, files, sole, shared)
		})
	}
}

func TestAForcedCapRemembersAHolderThatFallsSilent(t *testing.T) {
	t.Parallel()
	var asked atomic.Pointer[func()]
	old, donors := halfSpare(t, func(r store.Reader) store.Reader { return watchedStore{r, &asked} })
	forced, files := twin(t, donors[0], donor.Config{})
	files.Room.SetLimits(old.Bytes()-int64(old.Len()/2)*trackertest.SliceBytes, 0)
	var listed atomic.Int64
	asked.Store(new(func() {
		if listed.Add(1) == int64(old.Len())+1 { // It has given one inventory.
			donors[1].Host.SetPaused(true)
		}
	}))
	must(t, donor.Force(t.Context(), forced))
	for i := range old.Len() {
		if hash := old.Slice(i).Hash; !files.Has(hash) && !donors[1].Store.Has(hash) {
			t.Errorf("slice %d has no copy left", i)
		}
	}
}

func TestAForcedCapAsksAnUnenrolledDonorBesideAnEnrolledOne(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	donors := []*trackertest.Node{s.Add(wire.Donor, 50).Start(), s.Add(wire.Donor, 50).Start(), s.Enrolled("alice", 50)}
	m := s.Publish("m", 5)
	awaitWhole(s, m, donors)
	s.Await("the tracker knows of every copy", func() bool {
		for i := range m.Len() {
			lists, _ := donors[0].TrackerClient.AnyHolders(t.Context(), []manifest.Ref{m.Ref(i)})
			for _, d := range donors[1:] {
				if !slices.ContainsFunc(slices.Concat(lists...), func(h wire.Source) bool { return h.ID == d.ID && h.Whole }) {
					return false
				}
			}
		}
		return true
	})
	s.Seed.Stop()
	var asked atomic.Bool
	donors[1].Host.Handle(network.Proof, func(conn network.Conn) {
		defer conn.Close()
		question, _ := wire.NewReader(conn).Read()
		if _, ok := question.(*wire.Have); ok {
			asked.Store(true)
		}
	})
	forced, files := twin(t, donors[0], donor.Config{})
	files.Room.SetLimits(m.Bytes()/2, 0)
	if err := donor.Force(t.Context(), forced); err != nil || !asked.Load() {
		t.Errorf("it ended with %v, and that it asked the unenrolled donor is %v", err, asked.Load())
	}
}

func TestASubnetGetsEnoughSmallInventoriesForASettlement(t *testing.T) {
	t.Parallel()
	const neighbours, versions, passes = 5, 6, 8
	_, m, donors := full(t, 2)
	for i := range neighbours * versions * passes {
		if _, err := audit.AskInventory(t.Context(), donors[0].Host, donors[1].Host.Self(), m); err != nil {
			t.Fatalf("question %d: %v", i, err)
		}
	}
}
