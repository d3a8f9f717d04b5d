package placement_test

import (
	"errors"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/knownbug"
	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/tracker/index/indextest"
	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// newcomers adds n donors on probation, in one network.
func (w *world) newcomers(n, slices, network int) (donors []*index.Peer) {
	for range n {
		p := w.donor(slices, dialable, network)
		w.SetProbation(p, true)
		donors = append(donors, p)
	}
	return donors
}

// second runs a second of planning. Only the donors outside one network obey,
// and each of those is established as soon as it has delivered.
func (w *world) second(idle *index.Peer) {
	for range 4 {
		for _, o := range w.plan() {
			if o.Donor.Network == idle.Network {
				continue
			}
			w.obey([]placement.Order{o})
			if o.Donor.Delivered() {
				w.SetProbation(o.Donor, false)
			}
		}
		w.pass(time.Second / 4)
	}
}

func TestNewSwarmFillsBesideNewcomersThatSitOnTheirTrials(t *testing.T) {
	w := newWorld(t, 1)
	m := w.publish(20)
	liars := w.newcomers(250, 100, 1)
	for network := range 5 {
		w.newcomers(1, 100, 2+network)
	}
	for range 10 {
		for _, liar := range liars {
			w.tell(liar, wire.News{Model: m.Name, Taken: m.All()})
		}
		w.second(liars[0])
	}
	if status := w.status(0); status.MinCopies < wire.Floor {
		t.Errorf("after 10 s, slices by copies are %v", status.ByCopies)
	}
}

func TestNewcomerGetsOneTrialAndIsNoWitness(t *testing.T) {
	w := newWorld(t, 1)
	w.donors(3, 20, dialable)
	old := w.publish(20)
	w.settle()
	newcomers := w.newcomers(12, 100, 1)
	for _, p := range newcomers {
		w.tell(p, wire.News{Model: old.Name, Held: old.All()})
	}
	w.publish(20)
	trials := make(map[*index.Peer]int)
	for range 100 {
		orders := w.plan()
		for _, o := range orders {
			if o.Evict || !o.Trial {
				t.Fatalf("with every established donor full, and no surplus, an order is %+v", o)
			}
			trials[o.Donor]++
		}
		w.obey(orders)
		w.pass(time.Second)
	}
	for _, p := range newcomers {
		if trials[p] != 1 || !p.Delivered() {
			t.Errorf("a newcomer had %d trials", trials[p])
		}
	}
}

func TestANewcomerWithNoEmptyRoomIsTriedOnASliceThatItHas(t *testing.T) {
	for name, retiredBytes := range map[string]int64{"full": 0, "full of a retired model": 5 * sliceBytes} {
		w := newWorld(t, 1)
		w.donors(3, 40, dialable)
		m := w.publish(20)
		w.settle()
		p := w.newcomers(1, 10, 1)[0]
		w.tell(p, wire.News{Model: m.Name, Held: m.All()[:5]})
		vitals := p.Vitals
		vitals.FreeBytes = retiredBytes
		vitals.ObsoleteBytes = retiredBytes
		w.Report(p, &wire.Report{Vitals: vitals}, w.now)

		orders := w.plan()
		if len(orders) != 1 || !orders[0].Trial || !p.Holds(orders[0].Slice) || p.Delivered() {
			t.Fatalf("%s: its orders are %+v", name, orders)
		}
		answer := wire.News{Model: m.Name, Held: []uint32{orders[0].Slice.Ref().Index}}
		w.Report(p, &wire.Report{Vitals: vitals, News: []wire.News{answer}}, w.now)
		if !p.Delivered() {
			t.Errorf("%s: its answer did not end the trial", name)
		}
	}
}

func TestATinyDonorIsTriedOnASpareCopyIfNoMissingOneNeedsItsRoom(t *testing.T) {
	for name, lack := range map[string]func(*world){
		"is too large for it": func(w *world) { w.publishSized(1, 2000*sliceBytes) },
		"has room elsewhere, and no source": func(w *world) {
			m := w.publish(1)
			w.tell(w.seed, wire.News{Model: m.Name, Dropped: m.All()})
		},
	} {
		w := newWorld(t, 1)
		w.planner.Policy.KeepsSurplus = true
		w.donors(3, 1000, dialable)
		w.publish(20)
		w.settle()
		lack(w)
		tiny := w.newcomers(1, 1, 1)[0]
		if w.obey(w.plan()); !tiny.Delivered() {
			t.Errorf("it has no trial beside a missing slice that %s", name)
		}
	}
}

// newFullWorldWithNoSource returns a world of three full donors, and a second model that nobody has.
func newFullWorldWithNoSource(t *testing.T) (*world, indextest.Model) {
	w := newWorld(t, 1)
	w.planner.Policy.KeepsSurplus = true
	w.donors(3, 20, dialable)
	w.publish(20)
	w.settle()
	m := w.publish(4)
	w.tell(w.seed, wire.News{Model: m.Name, Dropped: m.All()})
	return w, m
}

// obeyWithTrials runs for a minute, and establishes each donor that has done its trial.
func (w *world) obeyWithTrials() {
	for range 60 {
		w.obey(w.plan())
		for _, p := range w.Donors() {
			if p.Delivered() {
				w.SetProbation(p, false)
			}
		}
		w.pass(time.Second)
	}
}

func TestATinyDonorIsTriedInAFullSwarmWhileASliceHasNoSource(t *testing.T) {
	w, _ := newFullWorldWithNoSource(t)
	tiny := w.donors(1, 1, dialable)[0]
	w.SetProbation(tiny, true)
	var err error
	if w.obeyWithTrials(); tiny.OnProbation() {
		err = errors.New("it has had no trial")
	}
	knownbug.Shows(t, "tiny-donor-gets-no-trial", err, "no trial")
}

func TestTinyDonorsThatJoinWhileTheSeedIsAwayKeepTheirRoomForItsModel(t *testing.T) {
	w, m := newFullWorldWithNoSource(t)
	for range wire.Floor * m.Slices {
		w.SetProbation(w.donors(1, 1, dialable)[0], true)
		w.obeyWithTrials()
	}
	w.tell(w.seed, wire.News{Model: m.Name, Held: m.All()})
	if w.obeyWithTrials(); w.status(1).MinCopies < wire.Floor {
		t.Errorf("with the seed back, its slices by copies are %v", w.status(1).ByCopies)
	}
}

func TestANewcomerWhoseTrialSliceIsReplacedGetsAnother(t *testing.T) {
	w := newWorld(t, 1)
	w.publish(20)
	p := w.newcomers(1, 100, 1)[0]
	w.run(2)
	w.publish(20)
	w.models = w.models[1:]
	w.SetModels(w.models...)
	if w.run(2); !p.Delivered() || p.Claims() != 1 {
		t.Errorf("it has %d slices to be audited on", p.Claims())
	}
}
