package sim

import (
	"encoding/binary"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/schedule"
	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

const (
	// A node reports this soon after it has news, and this often without.
	reportDelay = 250 * time.Millisecond
	heartbeat   = 5 * time.Second
	// joinTrips to the tracker pass before a new chatter has the manifest.
	joinTrips = 5
)

// node stands in for all that surrounds a scheduler. It is its schedule.Facts.
type node struct {
	*plan.Node
	w        *world
	self     wire.Peer
	sched    *schedule.Scheduler
	alarm    time.Duration // when the scheduler is next woken
	up, down port
	flows    map[wire.PeerID]*flow
	gone     bool

	holds     [][]bool // by model and slice
	usedBytes int64
	parts     map[manifest.Ref]manifest.ChunkSet

	entry   *index.Peer
	news    []wire.News
	punched map[wire.PeerID]bool // in vain

	chat
}

func newNode(w *world, p *plan.Node, needs []plan.Need) *node {
	n := &node{
		Node: p, w: w, up: newPort(p.Link.UpMbit), down: newPort(p.Link.DownMbit),
		flows: map[wire.PeerID]*flow{}, parts: map[manifest.Ref]manifest.ChunkSet{}, punched: map[wire.PeerID]bool{},
		chat: chat{needs: needs},
	}
	binary.BigEndian.PutUint32(n.self.ID[:], uint32(p.ID))
	n.self.Role = map[scenario.Role]wire.Role{scenario.Seed: wire.Seed, scenario.Donor: wire.Donor}[p.Role]
	n.self.Reach = map[scenario.NAT]wire.Reach{
		scenario.Open: wire.ReachDialable, scenario.Cone: wire.ReachCone, scenario.Symmetric: wire.ReachSymmetric,
	}[p.NAT]
	for _, m := range w.models {
		n.holds = append(n.holds, slices.Repeat([]bool{p.Role == scenario.Seed}, m.Len()))
	}
	return n
}

func (n *node) delay() time.Duration { return seconds(n.Link.DelayMs / 1000) }

func (n *node) start() {
	n.sched = schedule.New(schedule.Config{Effects: effects{n}, Facts: n, Rand: n.w.plan.Rand("sim node", n.ID)}, n.w.clock())
	n.entry = n.w.index.Join(n.self, netip.PrefixFrom(netip.AddrFrom4([4]byte(append(n.self.ID[1:4:4], 0))), 24))
	for _, m := range n.w.models {
		news := wire.News{Model: m.id}
		for i, held := range n.holds[m.id] {
			if n.Vice == scenario.Boast {
				news.Held = append(news.Held, uint32(i))
			} else if held {
				n.usedBytes += int64(m.Slice(i).Bytes)
				news.Held = append(news.Held, uint32(i))
			}
		}
		n.news = append(n.news, news)
	}
	n.beat()
	if n.Chat != nil {
		n.beginTurn(joinTrips * 2 * (n.delay() + trackerDelay))
	}
}

func (n *node) leave() {
	for id := range n.flows {
		effects{n}.HangUp(id)
	}
	n.gone = true
	n.w.index.Leave(n.entry)
}

// do reports events to the scheduler, and lets it act on them.
func (n *node) do(events func()) {
	if n.gone {
		return
	}
	n.sched.At(n.w.clock())
	events()
	if next := n.w.now + n.sched.Act().Sub(n.w.clock()); n.alarm <= n.w.now || next < n.alarm {
		n.alarm = next
		n.w.after(next-n.w.now, func() {
			if n.alarm == next {
				n.do(func() {})
			}
		})
	}
}

// askTracker runs a question at the tracker, and then its answer here.
func (n *node) askTracker(question func(now time.Time) (answer func())) {
	trip := n.delay() + trackerDelay
	n.w.after(trip, func() {
		answer := question(n.w.clock())
		n.w.after(trip, func() { n.do(answer) })
	})
}

func (n *node) beat() {
	if !n.gone {
		n.report()
		n.w.after(heartbeat, n.beat)
	}
}

func (n *node) tell(news wire.News) {
	if n.news = append(n.news, news); len(n.news) == 1 {
		n.w.after(reportDelay, n.report)
	}
}

func (n *node) report() {
	r := &wire.Report{Vitals: wire.Vitals{Following: true}}
	n.sched.At(n.w.clock())
	r.UpBytesPerS, r.Load = n.sched.Load()
	if n.Role == scenario.Donor {
		r.Standing = wire.Keeping
		r.DiskBytes = int64(float64(n.DiskBytes) * n.w.plan.Scenario.Scale)
		r.FreeBytes = max(0, r.DiskBytes-n.usedBytes)
	}
	n.w.index.Report(n.entry, r, n.w.clock())
	for i := range n.news { // a report has one piece of news a model
		r.News = n.news[i : i+1]
		n.w.index.Report(n.entry, r, n.w.clock())
	}
	n.news = nil
}

// receive stores chunks.
func (n *node) receive(from *node, a wire.Ask, bytes, heldMs int) {
	if n.Chat != nil {
		n.w.result.ReceivedBytes += int64(bytes)
		if from.Role == scenario.Seed {
			n.w.result.SeedBytes += int64(bytes)
		}
	}
	const sound = 0.9 // of a corrupt peer's chunks
	if from.Vice == scenario.Corrupt && n.sched.Rand.Float64() > math.Pow(sound, float64(a.Chunks.Len())) {
		n.sched.Cheated(from.self.ID)
		return
	}
	wanted, _ := n.sched.Wanted(a.Ref)
	if wanted && a.Hashes {
		n.sched.Opened(a.Ref, n.parts[a.Ref])
	}
	if n.sched.Arrived(from.self.ID, a.Ref, a.Chunks, heldMs, wanted); !wanted {
		return
	}
	if n.parts[a.Ref] = n.parts[a.Ref].Union(a.Chunks); n.parts[a.Ref].Len() == n.Slice(a.Ref).Chunks() {
		delete(n.parts, a.Ref)
		n.holds[a.Ref.Model][a.Ref.Index] = true
		n.usedBytes += int64(n.Slice(a.Ref).Bytes)
		n.sched.Gained(a.Ref)
		n.tell(wire.News{Model: a.Ref.Model, Held: []uint32{a.Ref.Index}})
		n.gained(a.Ref)
	}
}

func (n *node) Self() wire.Peer                { return n.self }
func (n *node) Slices(id manifest.ModelID) int { return n.w.models[id].Len() }
func (n *node) Has(ref manifest.Ref) bool      { return n.holds[ref.Model][ref.Index] }
func (n *node) IsSeed(id wire.PeerID) bool     { return n.w.node(id).Role == scenario.Seed }
func (n *node) Reaches(p wire.Peer) bool       { return n.self.Reach.Meets(p.Reach) && !n.punched[p.ID] }

func (n *node) Slice(ref manifest.Ref) manifest.Slice {
	return n.w.models[ref.Model].Slice(int(ref.Index))
}
