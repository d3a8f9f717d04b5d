// Package fluid holds the two ideal swarms that a run is compared with.
//
// In both, every honest uplink that is online serves any chatter, except that
// chatters behind symmetric NAT draw only on dialable nodes. A pass that misses
// pays one round trip a layer. A new model's slices leave the seed once, in the
// order first wanted. They differ in whom the uplinks serve first. Neither knows
// of placement, loss, churn, events or prefetching, so they are yardsticks and
// not bounds.
package fluid

import (
	"cmp"
	"math"
	"slices"

	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// stepS is how often the uplinks are shared out anew.
const stepS = 0.5

// minMbit stands for a rate of nothing, at which a turn that needs nothing still ends.
const minMbit = 1e-9

// Ideal returns the stall in seconds of each turn when the uplinks are shared
// max-min fairly. Both needs and the result are indexed by node, then by turn.
// A chatter without needs takes no part.
func Ideal(p *plan.Plan, needs [][]plan.Need) [][]float64 { return stalls(p, needs, false) }

// Best is like Ideal, but the uplinks serve whoever is furthest behind its own
// downlink. That lowers the p99 excess, and raises the median.
func Best(p *plan.Plan, needs [][]plan.Need) [][]float64 { return stalls(p, needs, true) }

func stalls(p *plan.Plan, needs [][]plan.Need, latestFirst bool) [][]float64 {
	s := newSwarm(p, needs)
	s.latestFirst = latestFirst
	for now := 0.0; len(s.chatters) > 0; now += stepS {
		s.step(now)
	}
	stalls := make([][]float64, len(p.Nodes))
	for _, n := range s.nodes {
		stalls[n.ID] = n.stalls
	}
	return stalls
}

type swarm struct {
	nodes []*node
	// chatters lists the chatters that have turns left.
	chatters    []*node
	latestFirst bool
}

type node struct {
	*plan.Node
	// upMbit is the upload rate that the node gives the swarm.
	upMbit float64
	endS   float64

	origin *origin
	needs  []plan.Need
	// stalls holds the seconds that each finished turn waited for slices.
	stalls []float64
	// nextS is when the chatter's next turn may begin.
	nextS float64

	// These fields describe the turn in progress, if busy is set.
	busy           bool
	beganS, readyS float64
	leftMbit       float64
	wholeMbit      float64
	roundTripsS    float64
	// rank orders the turns in the current step. The lowest is served first.
	rank float64
}

func newSwarm(p *plan.Plan, needs [][]plan.Need) *swarm {
	s := &swarm{}
	origins := newOrigins(p)
	for i := range p.Nodes {
		n := &node{Node: &p.Nodes[i], endS: plan.Never, needs: needs[i], nextS: p.Nodes[i].StartS}
		if n.Chat != nil && len(n.needs) == 0 {
			continue
		}
		// No node is lost to churn here, so no replacement adds to the supply.
		if n.Misbehaviour == scenario.Honest && n.Role != scenario.Tracker && !n.Replacement {
			n.upMbit = n.Link.UpMbit
		}
		s.nodes = append(s.nodes, n)
		if n.Chat != nil {
			n.origin = origins[n.Chat.Model]
			s.chatters = append(s.chatters, n)
		}
	}
	return s
}

func (s *swarm) step(now float64) {
	var busy []*node
	var walledWants []float64
	for _, n := range s.chatters {
		if !n.busy && n.nextS <= now {
			n.begin(now)
		}
		if n.busy {
			busy = append(busy, n)
			if n.NAT == scenario.Symmetric {
				walledWants = append(walledWants, n.Link.DownMbit)
			}
		}
	}
	supply, dialable := s.supply(now)
	walled := fairShare(walledWants, dialable)
	most := func(n *node) float64 {
		if n.NAT == scenario.Symmetric {
			return min(n.Link.DownMbit, walled)
		}
		return n.Link.DownMbit
	}
	rank := most
	if s.latestFirst {
		rank = (*node).dueS
	}
	for _, n := range busy {
		n.rank = rank(n)
	}
	slices.SortFunc(busy, func(a, b *node) int { return cmp.Or(cmp.Compare(a.rank, b.rank), a.ID-b.ID) })
	spare := supply
	for i, n := range busy {
		if min(most(n), supply) <= 0 && now > s.lastArrivalS() { // No node can serve the chatter, and none will join.
			n.finish(math.Inf(1))
			continue
		}
		offer := spare
		if !s.latestFirst {
			offer /= float64(len(busy) - i)
		}
		rate := max(minMbit, min(most(n), offer))
		usedS := min(stepS, n.leftMbit/rate)
		spare -= rate * usedS / stepS
		n.leftMbit -= rate * stepS
		if n.leftMbit <= 0 {
			n.finish(now + usedS)
		}
	}
	s.chatters = slices.DeleteFunc(s.chatters, func(n *node) bool { return len(n.stalls) == len(n.needs) })
}

// supply adds up the uplinks that are online: all of them, and the dialable ones.
func (s *swarm) supply(now float64) (allMbit, dialableMbit float64) {
	for _, n := range s.nodes {
		if n.StartS <= now && now < n.endS {
			allMbit += n.upMbit
			if n.NAT == scenario.Open {
				dialableMbit += n.upMbit
			}
		}
	}
	return allMbit, dialableMbit
}

func (s *swarm) lastArrivalS() float64 {
	return slices.MaxFunc(s.nodes, func(a, b *node) int { return cmp.Compare(a.StartS, b.StartS) }).StartS
}

// fairShare is the most that any one gets when supply is shared max-min fairly.
func fairShare(wants []float64, supply float64) float64 {
	slices.Sort(wants)
	for i, want := range wants {
		if rest := float64(len(wants) - i); want*rest > supply {
			return supply / rest
		}
		supply -= want
	}
	return math.Inf(1)
}

func (n *node) begin(now float64) {
	i := len(n.stalls)
	model := n.origin.model
	need := n.needs[i]
	n.busy = true
	n.beganS = now
	n.wholeMbit = need.MB(model) * 8
	n.leftMbit = n.wholeMbit
	n.roundTripsS = float64(rounds(need, n.Chat.Turns[i].ReplyTokens*model.Layers)) * 4 * n.Link.DelayMs / 1000
	n.readyS = n.origin.release(need, now)
}

// dueS is when the open turn's next byte would have had to come, for the turn to have no excess.
func (n *node) dueS() float64 {
	return n.beganS + (n.wholeMbit-n.leftMbit)/n.Link.DownMbit - n.roundTripsS
}

// finish ends the open turn, whose last byte came at fetchedS.
func (n *node) finish(fetchedS float64) {
	i := len(n.stalls)
	model := n.origin.model
	turn := n.Chat.Turns[i]
	stall := max(fetchedS, n.readyS) - n.beganS + n.roundTripsS
	n.stalls = append(n.stalls, stall)
	n.busy = false
	if math.IsInf(stall, 1) {
		return
	}
	doneS := n.beganS + stall + turn.ComputeS(model)
	n.nextS = doneS + turn.ThinkS
	if len(n.stalls) == len(n.needs) {
		n.endS = doneS + n.Chat.StayS
	}
}

// rounds counts a turn's round trips: one for each layer at which the prompt
// misses, and one for each slice that the reply misses, up to one an ask.
func rounds(need plan.Need, replyAsks int) int {
	prompt := 0
	reply := 0
	for _, miss := range need {
		if miss.Pass == 0 {
			prompt++
		} else {
			reply += len(miss.Slices)
		}
	}
	return prompt + min(reply, replyAsks)
}
