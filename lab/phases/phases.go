// Package phases shows where the time of first chats went: how long each phase took beside the least that it could, and what sets the
// slowest chats apart. The simulation and the lab both fill in a Chat, so that the phases have one definition.
package phases

import (
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// Phase is a part of a first chat.
type Phase int

// These are the phases, in order.
const (
	// Join lasts from the chatter's start until its engine first asks for weights.
	Join Phase = iota
	// Dense lasts until the weights that every token needs have come.
	Dense
	// Prompt lasts until the reply's first token.
	Prompt
	// Reply lasts until its last.
	Reply
	// Phases is the number of phases.
	Phases
)

func (p Phase) String() string { return [...]string{"join", "dense", "prompt", "reply"}[p] }

// Chat is the first turn of one chatter, which has finished.
type Chat struct {
	Node  *plan.Node
	Model *scenario.Model
	Need  plan.Need
	// BeganS is on the run's clock, and EndedS says how long after that each phase ended.
	BeganS float64
	EndedS [Phases]float64
	// PerfectStallS is the turn's stall in a perfect swarm.
	PerfectStallS float64
	// LostS divides the turn's excess among its causes.
	LostS map[string]float64
}

func (c Chat) tookS(p Phase) float64 {
	if p == Join {
		return c.EndedS[p]
	}
	return c.EndedS[p] - c.EndedS[p-1]
}

// need returns the misses that fall in a phase.
func (c Chat) need(p Phase) (part plan.Need) {
	for _, miss := range c.Need {
		if phaseOf(miss) == p {
			part = append(part, miss)
		}
	}
	return part
}

func phaseOf(miss plan.Miss) Phase {
	switch {
	case miss.Layer == plan.DenseLayer:
		return Dense
	case miss.Pass == 0:
		return Prompt
	}
	return Reply
}

// leastS is what a phase takes if the downlink is full whenever the engine waits. Prefetching can beat it.
func (c Chat) leastS(p Phase) float64 {
	passes := [Phases]int{Prompt: 1, Reply: c.Node.Chat.Turns[0].ReplyTokens}[p]
	return c.need(p).FloorS(c.Model, c.Node.Link) + float64(passes)*c.Model.TokenMs/1000
}

func (c Chat) totalS() float64   { return c.EndedS[Reply] }
func (c Chat) computeS() float64 { return c.Node.Chat.Turns[0].ComputeS(c.Model) }
func (c Chat) floorS() float64   { return c.Need.FloorS(c.Model, c.Node.Link) }
func (c Chat) excessS() float64  { return c.totalS() - c.computeS() - c.floorS() }
func (c Chat) perfectS() float64 { return c.PerfectStallS + c.computeS() }
