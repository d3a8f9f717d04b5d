package placement_test

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/tracker/index/indextest"
	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

var drawn = flag.Uint64("drawn", 150, "swarms of each kind in the tests of drawn swarms")

// lumpy is a model in which every seventh slice is larger than the others.
type lumpy struct {
	indextest.Model
	times int
}

func (m lumpy) Slice(i int) manifest.Slice {
	s := m.Model.Slice(i)
	if i%7 == 0 {
		s.Bytes *= m.times
	}
	return s
}

// unevenWorld is a world whose slices differ in size, and whose donors differ in speed.
type unevenWorld struct {
	*world
	// slow donors finish one order a second, and the others all of theirs.
	slow    map[*index.Peer]bool
	pending []placement.Order
	// mirrors refuse every eviction. If there are any, the other donors also check the ranks of their witnesses.
	mirrors []*index.Peer
	// roomy donors call their copies pinned, but obey evictions.
	roomy []*index.Peer
	// moves counts the copies that have been fetched or deleted.
	moves int
}

func newUnevenWorld(t *testing.T, seed uint64, keepsSurplus bool) *unevenWorld {
	w := &unevenWorld{world: newWorld(t, seed), slow: make(map[*index.Peer]bool)}
	w.planner.Policy.KeepsSurplus = keepsSurplus
	w.planner.Policy.Ample = w.planner.Policy.Headroom
	return w
}

func (w *unevenWorld) publishLumpy(count, times int) {
	m := lumpy{indextest.Model{Name: manifest.ModelID(len(w.models) + 1), Slices: count, SliceBytes: sliceBytes}, times}
	w.models = append(w.models, m)
	w.SetModels(w.models...)
	w.tell(w.seed, wire.News{Model: m.Name, Held: m.All()})
}

// carryOut has a donor report on an order, for every model that lists the slice.
func (w *unevenWorld) carryOut(o placement.Order) {
	if ref := o.Slice.Ref(); len(w.mirrors) > 0 && o.Evict && isRefused(o, w.mirrors, w.roomy...) {
		w.tell(o.Donor, wire.News{Model: ref.Model, Failed: []uint32{ref.Index}})
		return
	}
	w.moves++
	report := &wire.Report{Vitals: o.Donor.Vitals}
	for _, m := range w.Models() {
		i := o.Slice.Ref().Index
		switch {
		case int(i) >= len(m.Slices) || m.Slices[i].Hash() != o.Slice.Hash():
		case o.Evict:
			report.News = append(report.News, wire.News{Model: m.Layout.ID(), Dropped: []uint32{i}})
			report.FreeBytes = o.Donor.FreeBytes + o.Slice.Bytes()
		default:
			report.News = append(report.News, wire.News{Model: m.Layout.ID(), Held: []uint32{i}})
			report.FreeBytes = o.Donor.FreeBytes - o.Slice.Bytes()
		}
	}
	if report.FreeBytes < 0 {
		w.t.Fatal("a donor was given more than it has room for")
	}
	w.Report(o.Donor, report, w.now)
}

// rest runs until no more orders come.
func (w *unevenWorld) rest() error {
	for round, quiet := 0, 0; quiet < 10; round++ {
		if round == 2000 {
			return errors.New("the orders never end")
		}
		w.pending = append(w.pending, w.plan()...)
		if quiet++; len(w.pending) > 0 {
			quiet = 0
		}
		busy := make(map[*index.Peer]bool)
		w.pending = slices.DeleteFunc(w.pending, func(o placement.Order) bool {
			if busy[o.Donor] {
				return false
			}
			busy[o.Donor] = w.slow[o.Donor]
			if o.Donor.Task(o.Slice) != nil {
				w.carryOut(o)
			}
			return true
		})
		w.pass(time.Second)
	}
	return nil
}

func (w *unevenWorld) lack() int64 {
	modelBytes := -w.RepeatedBytes()
	for _, m := range w.Models() {
		modelBytes += m.Bytes
	}
	return w.planner.Policy.Lack(w.Index, modelBytes).Bytes
}

// restTruthfully is like rest, and then checks what status would say.
func (w *unevenWorld) restTruthfully() error {
	if err := w.rest(); err != nil {
		return err
	}
	short, blocked := 0, 0
	for i, m := range w.Models() {
		status := w.status(i)
		short += status.AtRisk
		blocked += status.ByCause[wire.CauseNoRoom] + status.ByCause[wire.CauseFewDonors]
		for _, risk := range status.Risks {
			isRepair := !m.Staged && w.Counted().PeakCopies(&m.Slices[risk.Index]) >= wire.Floor
			if isRepair && risk.Cause == wire.CauseQueued {
				return fmt.Errorf("a repair that has room is never ordered, in model %d: %s", i, status.Why())
			}
		}
	}
	if short > 0 && blocked == 0 {
		return errors.New("nothing is ordered, but status names no obstacle")
	}
	if lack := w.lack(); (lack > 0) != (short > 0) {
		return fmt.Errorf("status is wrong about disk: %d slices are short, and %d bytes are lacking", short, lack)
	}
	return nil
}

// Two models, the second of which may be staged, barely fit on uneven donors. Then one donor dies.
func TestDrawnSwarmsComeToRestAndStatusSaysWhy(t *testing.T) {
	for _, keepsSurplus := range []bool{true, false} {
		for seed := range *drawn {
			r := rand.New(rand.NewPCG(seed, 9))
			w := newUnevenWorld(t, seed, keepsSurplus)
			times, count := 1+3*r.IntN(3), 4+r.IntN(7)
			mean := (150 + r.IntN(120)) * (6 + times) / 7 / count
			for range count {
				p := w.donors(1, mean/3+r.IntN(mean*4/3), dialable)[0]
				p.TakesStaged = true
				w.slow[p] = r.IntN(3) == 0
			}
			first := 10 + r.IntN(40)
			for step, act := range []func(){
				func() { w.publishLumpy(first, times) },
				func() {
					w.publishLumpy(60-first, times)
					w.Models()[1].Staged = seed%3 == 0
				},
				func() { w.Leave(w.Donors()[0]) },
			} {
				act()
				if err := w.restTruthfully(); err != nil {
					t.Errorf("keepsSurplus %v, staged %v, step %d: %v (seed %d)", keepsSurplus, seed%3 == 0, step, err, seed)
					break
				}
			}
		}
	}
}

// Full donors keep spare copies, and a slice that is too large for what they could free lacks a copy.
func TestNoSpareCopyIsEvictedAndFetchedForEverForASliceThatWillNotFit(t *testing.T) {
	const first = 1100 // Such swarms are rare, and that of seed 1130 is one.
	for seed := uint64(first); seed < first+*drawn; seed++ {
		r := rand.New(rand.NewPCG(seed, 9))
		w := newUnevenWorld(t, seed, false)
		w.planner.Policy.Unpaced = true
		count := 5 + r.IntN(12)
		for range count {
			w.donors(1, (100+r.IntN(100))/count, dialable)
		}
		w.publish(30)
		err := w.rest()
		w.publishLumpy(1, 100/count+r.IntN(100/count))
		if err = cmp.Or(err, w.restTruthfully()); err != nil {
			t.Errorf("%v (seed %d)", err, seed)
		}
	}
}

func TestASliceThatAHotAndAColdModelShareIsNotEvictedAndFetchedForEver(t *testing.T) {
	for seed := range uint64(10) {
		w := newUnevenWorld(t, seed, false)
		w.planner.Policy = placement.DefaultPolicy()
		w.planner.Policy.Unpaced = true
		w.donors(30, 12, dialable)
		hot := w.publish(10)
		w.models = append(w.models, twin{indextest.Model{Name: 2, Slices: 10, SliceBytes: sliceBytes}, hot})
		w.publish(20)
		for i := range 20 {
			w.tell(w.join(wire.Chatter, dialable, 5000+i), wire.News{Model: hot.Name, Used: hot.All()})
		}
		if err := w.restTruthfully(); err != nil {
			t.Errorf("%v (seed %d)", err, seed)
		}
	}
}
