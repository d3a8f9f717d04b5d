package sim

import (
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/schedule"
	"github.com/kestrel-commons/kestrel/internal/wire"
	"github.com/kestrel-commons/kestrel/lab/plan"
)

// pollDemand is how often a chatter reads the swarm's counts during a turn.
const pollDemand = time.Second

// chat stands in for an engine and its pager.
type chat struct {
	needs []plan.Need
	model *model

	turn    int
	began   time.Duration
	misses  plan.Need // still to come in this turn
	layers  int       // computed in this turn, over all passes
	asked   time.Duration
	lone    bool
	missing []uint32
	polling bool
}

func (n *node) beginTurn(startUp time.Duration) {
	n.model = n.w.models[slices.IndexFunc(n.w.models, func(m *model) bool { return m.spec.Name == n.Chat.Model })]
	n.began, n.misses, n.layers = n.w.now, n.needs[n.turn], 0
	n.w.after(startUp, func() {
		n.do(n.sched.BeginTurn)
		n.compute()
	})
}

// compute runs the engine up to its next miss, or to the end of the turn.
func (n *node) compute() {
	spec := n.model.spec
	until, then := (1+n.Chat.Turns[n.turn].ReplyTokens)*spec.Layers, n.endTurn
	if len(n.misses) > 0 {
		until, then = n.misses[0].Pass*spec.Layers+max(0, n.misses[0].Layer), n.ask
	}
	n.w.after(seconds(float64(until-n.layers)*spec.TokenMs/1000/float64(spec.Layers)), func() { n.do(then) })
	n.layers = until
}

func (n *node) ask() {
	indexes := n.model.indexes(n.misses[0])
	n.misses = n.misses[1:]
	n.tell(wire.News{Model: n.model.id, Used: indexes})
	for _, i := range indexes {
		if n.sched.Want(manifest.Ref{Model: n.model.id, Index: i}, wire.ClassDemand) {
			n.missing = append(n.missing, i)
		}
	}
	if len(n.missing) == 0 {
		n.compute()
		return
	}
	n.asked, n.lone = n.w.now, len(n.missing) == 1
	if !n.polling {
		n.polling = true
		n.poll(n.turn)
	}
}

func (n *node) gained(ref manifest.Ref) {
	i := slices.Index(n.missing, ref.Index)
	if i < 0 || ref.Model != n.model.id {
		return
	}
	if n.missing = slices.Delete(n.missing, i, i+1); len(n.missing) == 0 {
		if n.lone {
			n.w.result.LoneMissesS = append(n.w.result.LoneMissesS, (n.w.now - n.asked).Seconds())
		}
		n.compute()
	}
}

func (n *node) poll(turn int) {
	n.askTracker(func(now time.Time) func() {
		demand := n.w.index.Demand(n.model.id, now)
		return func() {
			if n.turn == turn {
				n.sched.Prefetch(n.model.id, schedule.Likely(demand))
				n.w.after(pollDemand, func() { n.poll(turn) })
			}
		}
	})
}

func (n *node) endTurn() {
	planned := n.Chat.Turns[n.turn]
	n.w.result.StallsS[n.ID][n.turn] = (n.w.now - n.began).Seconds() - planned.ComputeS(n.model.spec)
	n.sched.Prefetch(n.model.id, nil)
	n.polling = false
	if n.turn++; n.turn < len(n.needs) {
		n.w.after(seconds(planned.ThinkS), func() { n.beginTurn(0) })
		return
	}
	n.w.chatting--
	n.w.after(seconds(n.Chat.StayS), n.leave)
}
