package placement_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/tracker/index/indextest"
	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

var (
	days   = flag.Float64("days", 0.1, "simulated days of churn in TestChurn")
	seeds  = flag.Int("seeds", 1, "seeds of each policy in TestChurn")
	first  = flag.Uint64("first-seed", 1, "the first of those seeds")
	nights = flag.Bool("nights", false, "have half of the donors go off each night, in TestChurn")
	seeded = flag.Bool("with-seed", false, "keep the seed up, in TestChurn")
	chats  = flag.Bool("chats", false, "have chats use one slice in fifty all day, in TestChurn")
	upMbit = flag.Float64("up-mbit", 20, "each donor's uplink, in TestChurn")
	tuning = flag.String("policy", "{}", "changes to the default policy in TestChurn, as JSON")
	rot    = flag.Float64("rot", 0.1, "the share of donors an hour whose disks silently spoil a tenth of their copies, in TestChurn")
)

// These describe the simulated swarm. Time moves in steps, and every delay is rounded up.
const (
	simDonors     = 600
	simSlices     = 15_000
	simSliceBytes = 21_300_000
	leavePerHour  = 0.15
	// copyingShare is the fraction of an uplink that is free for copying. Chats are assumed to use the rest.
	copyingShare = 0.5
	step         = 10 * time.Second
	// noticeAfter is how long the tracker takes to notice a dead donor, which is at least wire.Silence.
	noticeAfter  = 2 * step
	spoiledShare = 0.1
	// readBytesPerS is how fast a donor reads its disk when it checks it.
	readBytesPerS = 50e6
)

func upBytesPerS() float64 { return *upMbit * 1e6 / 8 }

// TestChurn runs the real index and planner against donors that keep dying and disks that keep rotting,
// with the seed gone after the first spread. It logs every slice that is left without a sound copy.
//
// A rotten copy counts until its donor tries to send it, and then the donor checks its whole disk.
// Real donors find rot sooner: chats read their copies too, and so do scrubs and audits.
//
// For the full comparison:
//
//	go test ./internal/tracker/placement -run TestChurn -v -timeout 0 -days 30 -seeds 20
func TestChurn(t *testing.T) {
	tuned := placement.DefaultPolicy()
	if err := json.Unmarshal([]byte(*tuning), &tuned); err != nil {
		t.Fatal(err)
	}
	for _, p := range []struct {
		name string
		// policy is the planner's policy, or zero for random placement.
		policy placement.Policy
	}{
		{"default", tuned},
		{"headroom", placement.Policy{Headroom: 5, Ample: 5}},
		{"floor", placement.Policy{Headroom: wire.Floor, Ample: wire.Floor}},
		{"random", placement.Policy{}},
	} {
		t.Run(p.name, func(t *testing.T) {
			var mu sync.Mutex
			var all []outcome
			t.Cleanup(func() { t.Log(summary(all)) })
			for seed := range uint64(*seeds) {
				t.Run(fmt.Sprint(*first+seed), func(t *testing.T) {
					t.Parallel()
					o := newSim(*first+seed, p.policy).run(time.Duration(*days * 24 * float64(time.Hour)))
					mu.Lock()
					defer mu.Unlock()
					all = append(all, o)
					// Only policies with headroom are checked, because the others lose thousands of slices.
					if p.policy.Headroom > wire.Floor {
						for _, l := range o.losses {
							t.Logf("slice %d lost its last sound copy after %v", l.slice, l.after)
						}
					}
					if p.name == "default" && (o.lost > 0 || o.uplinkShare > 0.1) {
						t.Errorf("lost %d slices, and copied with %.1f%% of the uplinks", o.lost, 100*o.uplinkShare)
					}
				})
			}
		})
	}
}

type outcome struct {
	// lost counts the slices that were ever without a copy.
	lost int
	// least is the fewest copies that any slice had at any time.
	least int
	// below is the total time for which some surviving slice had fewer copies than promised.
	below       time.Duration
	uplinkShare float64
	// meanCopies is the mean number of copies of a slice at the end.
	meanCopies float64
	// spoiled counts the copies that became corrupt.
	spoiled int
	losses  []loss
}

type loss struct {
	slice uint32
	after time.Duration
}

func summary(all []outcome) string {
	sum, losers := outcome{least: math.MaxInt}, 0
	for _, o := range all {
		losers += min(o.lost, 1)
		sum.lost += o.lost
		sum.least = min(sum.least, o.least)
		sum.below += o.below
		sum.uplinkShare += o.uplinkShare
		sum.meanCopies += o.meanCopies
		sum.spoiled += o.spoiled
	}
	n := float64(len(all))
	return fmt.Sprintf("%d of %d seeds lost slices; least copies %d; a seed's mean: %.2f slices lost, %.0f s below the floor, %.1f%% of uplinks (%.0f Mbit/s), %.1f copies, %.0f spoiled",
		losers, len(all), sum.least, float64(sum.lost)/n, sum.below.Seconds()/n, 100*sum.uplinkShare/n,
		sum.uplinkShare/n*simDonors*upBytesPerS()*8e-6, sum.meanCopies/n, float64(sum.spoiled)/n)
}

type sim struct {
	rng   *rand.Rand
	now   time.Time
	model indextest.Model
	x     *index.Index
	// planner makes the orders. It is nil for random placement.
	planner *placement.Planner
	// credit is how many bytes random placement may still copy.
	credit float64

	live []*simDonor
	// asleep holds the donors that are off for the night.
	asleep []*simDonor
	// donors holds every donor, including dead ones until the tracker notices.
	donors    map[*index.Peer]*simDonor
	unnoticed []*simDonor
	joined    int
	transfers []*transfer

	// copies counts each slice's copies that are not corrupt.
	copies []int
	// short counts the slices that have too few copies, and lost counts those that have none.
	short, lost int
	least       int
	losses      []loss
	sentBytes   float64
}

type simDonor struct {
	peer   *index.Peer
	vitals wire.Vitals
	died   time.Time
	sentAt time.Time
	// sentBytes is how much the donor has uploaded in the step sentAt.
	sentBytes float64
	rotten    map[*index.Slice]bool
	// checkedAt is when the donor will finish checking its disk, if it is doing that.
	checkedAt time.Time

	// bedtime is the time of day at which the donor goes off. It is zero for one that stays on.
	bedtime time.Duration
	// kept lists the sound slices of a donor that is off.
	kept []uint32
}

type transfer struct {
	index.Task
	to *simDonor
	// missing is how many bytes of the transfer have yet to arrive.
	missing float64
}

func newSim(seed uint64, policy placement.Policy) *sim {
	s := &sim{
		rng:    rand.New(rand.NewPCG(seed, 0)),
		now:    time.Unix(0, 0),
		model:  indextest.Model{Name: 1, Slices: simSlices, SliceBytes: simSliceBytes},
		x:      index.New(rand.New(rand.NewPCG(seed, 1))),
		donors: make(map[*index.Peer]*simDonor),
		copies: make([]int, simSlices),
		lost:   simSlices,
	}
	if policy != (placement.Policy{}) {
		s.planner = placement.New(policy, rand.New(rand.NewPCG(seed, 2)))
	}
	s.x.SetModels(s.model)
	for range simDonors {
		s.join()
	}
	s.spread()
	return s
}

// spread makes the first copies, on unlimited links.
func (s *sim) spread() {
	if s.planner == nil {
		s.credit = float64(placement.DefaultPolicy().Ample) * simSlices * simSliceBytes
		for s.credit > 0 {
			s.orderAtRandom(true)
			s.move(true)
		}
		return
	}
	seed := s.x.Join(indextest.Peer(0, wire.Seed, wire.ReachDialable), indextest.Network(0))
	s.x.Report(seed, &wire.Report{News: []wire.News{{Model: s.model.Name, Held: s.model.All()}}}, s.now)
	s.planner.Policy.Unpaced = true
	for !s.plan() {
		s.move(true)
	}
	s.planner.Policy.Unpaced = false
	if !*seeded {
		s.x.Leave(seed)
	}
}

// chat has a new chatter use the popular slices, and leave.
func (s *sim) chat() {
	const popularOneIn = 50
	var used []uint32
	for i := uint32(0); i < simSlices; i += popularOneIn {
		used = append(used, i)
	}
	s.joined++
	p := s.x.Join(indextest.Peer(s.joined, wire.Chatter, wire.ReachDialable), indextest.Network(s.joined))
	s.x.Report(p, &wire.Report{News: []wire.News{{Model: s.model.Name, Used: used}}}, s.now)
	s.x.Leave(p)
}

func (s *sim) run(length time.Duration) (o outcome) {
	s.least = slices.Min(s.copies)
	s.sentBytes = 0
	gap := func() time.Duration {
		return time.Duration(s.rng.ExpFloat64() / (leavePerHour * simDonors) * float64(time.Hour))
	}
	for end, death := s.now.Add(length), s.now.Add(gap()); s.now.Before(end); s.now = s.now.Add(step) {
		for ; death.Before(s.now); death = death.Add(gap()) {
			s.replace(s.rng.IntN(len(s.live) + len(s.asleep)))
		}
		if *chats {
			s.chat()
		}
		if *nights {
			s.keepHours()
		}
		for len(s.unnoticed) > 0 && s.now.Sub(s.unnoticed[0].died) >= noticeAfter {
			s.x.Leave(s.unnoticed[0].peer)
			delete(s.donors, s.unnoticed[0].peer)
			s.unnoticed = s.unnoticed[1:]
		}
		for _, d := range s.live {
			if !d.checkedAt.IsZero() && !s.now.Before(d.checkedAt) {
				s.dropRotten(d, d.peer.Holdings())
				d.checkedAt = time.Time{}
			}
		}
		if s.rng.Float64() < *rot*simDonors*step.Hours() {
			o.spoiled += s.spoil(s.live[s.rng.IntN(len(s.live))])
		}
		if s.short > 0 {
			o.below += step
		}
		s.x.Tick(s.now)
		if s.planner != nil {
			s.plan()
		} else {
			// Random placement gets the same share of the uplinks as the default policy does.
			s.credit = min(s.credit, 0) + 0.07*simDonors*upBytesPerS()*step.Seconds()
			s.orderAtRandom(false)
		}
		s.move(false)
	}
	o.lost = max(s.lost, len(s.losses))
	o.least = s.least
	o.losses = s.losses
	o.uplinkShare = s.sentBytes / (simDonors * upBytesPerS() * length.Seconds())
	for _, n := range s.copies {
		o.meanCopies += float64(n) / simSlices
	}
	return o
}

func (s *sim) join() {
	reach := wire.ReachDialable
	if draw := s.rng.Float64(); draw < 0.1 {
		reach = wire.ReachSymmetric
	} else if draw < 0.4 {
		reach = wire.ReachCone
	}
	s.joined++
	diskBytes := int64(5e9 * math.Pow(10, s.rng.Float64()))
	d := &simDonor{
		peer:   s.x.Join(indextest.Peer(s.joined, wire.Donor, reach), indextest.Network(s.joined)),
		vitals: wire.Vitals{UpBytesPerS: int64(upBytesPerS()), Standing: wire.Keeping, Following: true, DiskBytes: diskBytes, FreeBytes: diskBytes},
		rotten: make(map[*index.Slice]bool),
	}
	if s.joined <= simDonors/2 {
		d.bedtime = dusk + evening*time.Duration(s.joined)/(simDonors/2)
	}
	s.x.Report(d.peer, &wire.Report{Vitals: d.vitals}, s.now)
	s.live = append(s.live, d)
	s.donors[d.peer] = d
}

func (s *sim) kill(i int) {
	d := s.live[i]
	s.live = slices.Delete(s.live, i, i+1)
	d.died = s.now
	s.unnoticed = append(s.unnoticed, d)
	for slice := range d.peer.Holdings() {
		if !d.rotten[slice] {
			s.count(slice, -1)
		}
	}
}

// spoil corrupts some of d's copies, without the donor or the tracker knowing.
func (s *sim) spoil(d *simDonor) (spoiled int) {
	for slice := range d.peer.Holdings() {
		if s.rng.Float64() < spoiledShare && !d.rotten[slice] {
			d.rotten[slice] = true
			s.count(slice, -1)
			spoiled++
		}
	}
	return spoiled
}

// dropRotten has d read some copies, and report the loss of the bad ones.
func (s *sim) dropRotten(d *simDonor, read iter.Seq[*index.Slice]) {
	news := wire.News{Model: s.model.Name}
	for slice := range read {
		if d.rotten[slice] {
			delete(d.rotten, slice)
			d.vitals.FreeBytes += simSliceBytes
			news.Dropped = append(news.Dropped, slice.Ref().Index)
		}
	}
	s.x.Report(d.peer, &wire.Report{Vitals: d.vitals, News: []wire.News{news}}, s.now)
}

func (s *sim) count(slice *index.Slice, change int) {
	tally := func(copies, change int) {
		if copies == 0 {
			s.lost += change
		} else if copies < wire.Floor {
			s.short += change
		}
	}
	n := &s.copies[slice.Ref().Index]
	tally(*n, -1)
	*n += change
	tally(*n, +1)
	s.least = min(s.least, *n)
	if *n == 0 {
		s.losses = append(s.losses, loss{slice.Ref().Index, s.now.Sub(time.Unix(0, 0))})
	}
}

func (s *sim) plan() (atRest bool) {
	orders, atRest := s.planner.Plan(s.x, s.now)
	for _, o := range orders {
		s.transfers = append(s.transfers, &transfer{o.Task, s.donors[o.Donor], simSliceBytes})
	}
	return atRest
}

// orderAtRandom has donors with room take slices without regard to their copies.
func (s *sim) orderAtRandom(seeded bool) {
	for range simDonors {
		d, slice := s.live[s.rng.IntN(len(s.live))], s.x.Slice(s.model.Ref(s.rng.IntN(simSlices)))
		room := d.vitals.FreeBytes >= int64(1+len(d.peer.Tasks()))*simSliceBytes
		if s.credit > 0 && room && !d.peer.Holds(slice) && d.peer.Task(slice) == nil && (seeded || len(slice.Donors()) > 0) {
			task := index.Task{Donor: d.peer, Slice: slice, Class: wire.ClassExtra}
			s.x.Begin(task, s.now)
			s.transfers = append(s.transfers, &transfer{task, d, simSliceBytes})
			s.credit -= simSliceBytes
		}
	}
}

// move advances the transfers by one step, repairs first. One that has no
// source within reach fails.
func (s *sim) move(unlimited bool) {
	slices.SortStableFunc(s.transfers, func(a, b *transfer) int { return int(a.Class) - int(b.Class) })
	s.transfers = slices.DeleteFunc(s.transfers, func(t *transfer) bool {
		if !t.to.died.IsZero() {
			return true
		}
		news, which := wire.News{Model: s.model.Name}, []uint32{t.Slice.Ref().Index}
		switch {
		case t.Evict && (t.to.rotten[t.Slice] || !t.Donor.Holds(t.Slice)):
			s.dropRotten(t.to, slices.Values([]*index.Slice{t.Slice}))
			return true
		case t.Evict:
			news.Dropped = which
			t.to.vitals.FreeBytes += simSliceBytes
			s.count(t.Slice, -1)
		case !unlimited && !s.send(t):
			news.Failed = which
		case !unlimited && t.missing > 0:
			return false
		default:
			news.Held = which
			t.to.vitals.FreeBytes -= simSliceBytes
			s.count(t.Slice, +1)
		}
		s.x.Report(t.Donor, &wire.Report{Vitals: t.to.vitals, News: []wire.News{news}}, s.now)
		return true
	})
}

func (s *sim) send(t *transfer) (sourced bool) {
	for _, holder := range slices.Clone(t.Slice.Donors()) {
		from := s.donors[holder]
		if !from.died.IsZero() || !holder.Reach.Meets(t.Donor.Reach) {
			continue
		}
		if from.rotten[t.Slice] {
			s.dropRotten(from, slices.Values([]*index.Slice{t.Slice}))
			if from.checkedAt.IsZero() {
				heldBytes := float64(from.vitals.DiskBytes - from.vitals.FreeBytes)
				from.checkedAt = s.now.Add(time.Duration(heldBytes / readBytesPerS * float64(time.Second)))
			}
			continue
		}
		sourced = true
		if from.sentAt != s.now {
			from.sentAt = s.now
			from.sentBytes = 0
		}
		n := min(t.missing, copyingShare*upBytesPerS()*step.Seconds()-from.sentBytes)
		from.sentBytes += n
		s.sentBytes += n
		t.missing -= n
		if t.missing == 0 {
			break
		}
	}
	return sourced
}
