package placement_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/tracker/index/indextest"
	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// An orphan is a swarm with no tracker, in which nobody is trusted. Each donor has room for the same number of slices.
type orphan struct {
	model indextest.Model
	room  int
	held  map[int][]uint32
	// network returns a donor's network.
	network func(donor int) int
	draw    uint64
}

func newOrphan(donors, room, sliceCount, copies int) *orphan {
	o := &orphan{model: indextest.Model{Name: 1, Slices: sliceCount, SliceBytes: 1000}, room: room, held: make(map[int][]uint32)}
	o.network = func(donor int) int { return donor }
	random := rand.New(rand.NewPCG(1, 2))
	var deck []int
	for i := range sliceCount {
		if len(deck) < copies {
			deck = random.Perm(donors)
		}
		for _, donor := range deck[:copies] {
			o.held[donor] = append(o.held[donor], uint32(i))
		}
		deck = deck[copies:]
	}
	return o
}

func (o *orphan) keepOnly(donors int) {
	maps.DeleteFunc(o.held, func(donor int, _ []uint32) bool { return donor >= donors })
}

// plan returns each donor's share of the next draw.
func (o *orphan) plan(settled bool) map[int][]uint32 {
	x := index.New(nil)
	x.SetModels(o.model)
	numbers := make(map[wire.PeerID]int)
	for donor, held := range o.held { // The order differs each time.
		p := x.Join(indextest.Peer(donor, wire.Donor, wire.ReachDialable), indextest.Network(o.network(donor)))
		numbers[p.ID] = donor
		vitals := wire.Vitals{Standing: wire.Keeping, DiskBytes: int64(o.room) * 1000, FreeBytes: int64(o.room-len(held)) * 1000}
		x.Report(p, &wire.Report{Vitals: vitals, News: []wire.News{{Model: 1, Held: held}}}, time.Time{})
	}
	rules := placement.Unled{Policy: placement.DefaultPolicy(), Draw: o.draw, Settled: settled}
	rules.Policy.KeepsSurplus = true
	shares := make(map[int][]uint32)
	for _, order := range rules.Plan(x, x.Counted()) {
		shares[numbers[order.Donor.ID]] = append(shares[numbers[order.Donor.ID]], order.Slice.Ref().Index)
	}
	return shares
}

// run has the donors below honest take their shares for some draws, and returns the fewest copies of a slice that has any, and
// the most slices on one disk.
func (o *orphan) run(draws, honest int, settled bool) (least, fullest int) {
	for range draws {
		o.draw++
		for donor, share := range o.plan(settled) {
			if donor < honest {
				o.held[donor] = append(o.held[donor], share...)
			}
		}
	}
	copies := make(map[uint32]int)
	for _, held := range o.held {
		fullest = max(fullest, len(held))
		for _, i := range held {
			copies[i]++
		}
	}
	return slices.Min(slices.Collect(maps.Values(copies))), fullest
}

func TestUnledDonorsThatSeeTheSameSwarmMakeTheSamePlan(t *testing.T) {
	o := newOrphan(40, 400, 1000, 5)
	o.keepOnly(30)
	first := o.plan(true)
	if len(first) == 0 || !maps.EqualFunc(first, o.plan(true), slices.Equal) {
		t.Errorf("two plans for %d donors differ, or are empty", len(first))
	}
	if least, fullest := o.run(3, 30, true); least != 5 || fullest > 200 {
		t.Errorf("the fewest copies are %d, and the fullest disk has %d of 400 slices; want 5, and half at most", least, fullest)
	}
}

func TestUnledDonorsPassHalfOfADiskOnlyForACredibleShortage(t *testing.T) {
	for _, c := range []struct {
		name           string
		left           int
		settled        bool
		least, fullest int
	}{
		{"a small side of a partition", 10, true, 1, 125},
		{"a count that has not settled", 24, false, 1, 125},
		{"two donors in five are gone", 24, true, 3, 238},
	} {
		o := newOrphan(40, 250, 1000, 5)
		o.keepOnly(c.left)
		if least, fullest := o.run(3, 40, c.settled); least != c.least || fullest > c.fullest {
			t.Errorf("%s: the fewest copies are %d, and the fullest disk has %d slices; want %d, and %d at most", c.name, least, fullest, c.least, c.fullest)
		}
	}
}

func TestUnledDonorsKeepTheirReserves(t *testing.T) {
	o := newOrphan(10, 340, 1000, 3)
	o.keepOnly(9)
	if _, fullest := o.run(3, 9, true); fullest != 323 {
		t.Errorf("the fullest disk has %d of 340 slices; want all but a twentieth", fullest)
	}
}

func TestManyNamesThatTakeNothingOnlyDelayUnledRepair(t *testing.T) {
	o := newOrphan(20, 250, 800, 3)
	o.keepOnly(18)
	o.network = func(donor int) int { return min(donor, 100+donor%4) }
	for liar := range 400 {
		o.held[200+liar] = nil
	}
	if least, _ := o.run(8, 20, true); least < 3 {
		t.Errorf("after 8 draws some slice has %d copies", least)
	}
}

func BenchmarkUnledPlan(b *testing.B) {
	for _, c := range []struct{ donors, slices int }{{40, 1000}, {600, 15_000}, {3000, 400_000}} {
		b.Run(fmt.Sprintf("%d donors, %d slices", c.donors, c.slices), func(b *testing.B) {
			o := newOrphan(c.donors, 12*c.slices/c.donors, c.slices, 5)
			o.keepOnly(c.donors * 39 / 40)
			b.ReportAllocs()
			for b.Loop() {
				o.plan(true)
			}
		})
	}
}

func TestAmongTrustedDonorsARepairWithNoTrackerTakesTheReserve(t *testing.T) {
	m := indextest.Model{Name: 1, Slices: 2, SliceBytes: 1000}
	x := index.New(nil)
	x.SetModels(m)
	for donor, held := range [][]uint32{{0, 1}, {0, 1}, {0}} {
		p := x.Join(indextest.Peer(donor, wire.Donor, wire.ReachDialable), indextest.Network(donor))
		vitals := wire.Vitals{Standing: wire.Keeping, DiskBytes: 100_000, FreeBytes: wire.ReserveBytes(100_000)}
		x.Report(p, &wire.Report{Vitals: vitals, News: []wire.News{{Model: 1, Held: held}}}, time.Time{})
	}
	rules := placement.Unled{Policy: placement.DefaultPolicy(), Settled: true}
	if orders := rules.Plan(x, x.Counted()); len(orders) != 1 || orders[0].Class != wire.ClassRepair {
		t.Errorf("the plan has %d copies, where one repair is needed", len(orders))
	}
}
