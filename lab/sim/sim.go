// Package sim runs the product's scheduler, index and placement on a scenario in
// virtual time, with fluid links and no bytes. A run takes one core, so dozens
// fit side by side, which makes it the place to compare policies.
//
// It is a sketchpad, and no instrument: it has one tracker, and no relays,
// audits, churn, events or disk caps. What it suggests is confirmed in the lab
// before it is believed.
package sim

import (
	"container/heap"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
	"github.com/kestrel-commons/kestrel/internal/wire"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

const (
	// step is how often the links' shares are worked out.
	step = 5 * time.Millisecond
	// trackerDelay is the tracker's side of a one-way trip.
	trackerDelay = 10 * time.Millisecond
	// spreadCopies is the most copies that donors start with.
	spreadCopies = 12
)

// Result is the outcome of a run.
type Result struct {
	// StallsS is indexed by node, then by turn. An unfinished turn's is infinite.
	// Replacements never start, and have none.
	StallsS       [][]float64
	LoneMissesS   []float64
	ReceivedBytes int64 // by chatters
	SeedBytes     int64 // sent to chatters
	Writes        int64 // to connections
	Dials         int64
}

// world is all the state of a run.
type world struct {
	plan     *plan.Plan
	now      time.Duration
	agenda   agenda
	models   []*model // by ModelID
	nodes    []*node
	flows    []*flow // with bytes waiting
	index    *index.Index
	planner  *placement.Planner
	chatting int // chatters with turns to finish
	result   Result
}

// Run plays a plan whose turns have these needs, indexed by node and then by turn.
// It sizes chunks as the lab does, and fails if they do not suit a model.
func Run(p *plan.Plan, needs [][]plan.Need, chunkKiB int) (Result, error) {
	rng := p.Rand("sim tracker")
	w := &world{plan: p, index: index.New(rng), planner: placement.New(placement.DefaultPolicy(), rng)}
	var layouts []index.Layout
	for i := range p.Scenario.Models {
		m, err := newModel(manifest.ModelID(i), &p.Scenario.Models[i], chunkKiB)
		if err != nil {
			return Result{}, err
		}
		w.models, layouts = append(w.models, m), append(layouts, m)
	}
	w.index.SetModels(layouts...)
	for i := range p.Nodes {
		w.nodes = append(w.nodes, newNode(w, &p.Nodes[i], needs[i]))
	}
	w.result.StallsS = make([][]float64, len(w.nodes))
	w.spread()
	w.after(tick, w.place)
	w.after(time.Second, w.rush)
	for _, n := range w.nodes {
		if n.Role == scenario.Tracker || n.Replacement { // without churn, nobody is replaced
			continue
		}
		w.after(seconds(n.StartS), n.start)
		if n.Chat != nil {
			w.result.StallsS[n.ID] = slices.Repeat([]float64{math.Inf(1)}, len(n.needs))
			w.chatting++
		}
	}

	for end := step; w.chatting > 0 && end < seconds(p.Scenario.LimitS); end += step {
		for len(w.agenda.events) > 0 && w.agenda.events[0].at <= end {
			e := heap.Pop(&w.agenda).(event)
			w.now = e.at
			w.agenda.done++
			e.do()
		}
		w.now = end
		w.carry()
	}
	return w.result, nil
}

// spread gives seeds everything, and donors the models that were published before.
func (w *world) spread() {
	var donors []*node
	for _, n := range w.nodes {
		if n.Role == scenario.Donor && n.Early {
			donors = append(donors, n)
		}
	}
	rng := w.plan.Rand("sim spread")
	room := make([]float64, len(donors))
	for i, d := range donors {
		room[i] = float64(d.DiskBytes) * w.plan.Scenario.Scale
	}
	for range spreadCopies {
		for _, m := range w.models {
			for i := 0; i < m.Len() && !m.spec.Published.Timed && len(donors) > 0; i++ {
				for range len(donors) {
					k := rng.IntN(len(donors))
					if size := float64(m.Slice(i).Bytes); room[k] >= size && !donors[k].holds[m.id][i] {
						donors[k].holds[m.id][i], room[k] = true, room[k]-size
						break
					}
				}
			}
		}
	}
}

func (w *world) clock() time.Time { return time.Unix(1e9, 0).Add(w.now) }

func (w *world) after(d time.Duration, do func()) {
	w.agenda.count++
	heap.Push(&w.agenda, event{w.now + d, w.agenda.count, do})
}

func (w *world) node(id wire.PeerID) *node { return w.nodes[binary.BigEndian.Uint32(id[:])] }

func seconds(s float64) time.Duration { return time.Duration(min(s, 1e9) * float64(time.Second)) }

type event struct {
	at    time.Duration
	order int
	do    func()
}

// agenda is a heap of events. Those due together keep their order.
type agenda struct {
	events      []event
	count, done int // events added, and carried out
}

func (a *agenda) Len() int      { return len(a.events) }
func (a *agenda) Swap(i, j int) { a.events[i], a.events[j] = a.events[j], a.events[i] }
func (a *agenda) Push(e any)    { a.events = append(a.events, e.(event)) }

func (a *agenda) Less(i, j int) bool {
	e, f := &a.events[i], &a.events[j]
	return e.at < f.at || (e.at == f.at && e.order < f.order)
}

func (a *agenda) Pop() any {
	last := a.events[len(a.events)-1]
	a.events = a.events[:len(a.events)-1]
	return last
}
