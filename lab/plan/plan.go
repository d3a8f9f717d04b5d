// Package plan makes all of a run's seeded draws, as plain data: nodes, links,
// NATs, disks, arrivals, turns and churn. The same scenario and seed give the
// same plan, whatever system then runs on it.
package plan

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"net/url"
	"slices"

	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// Never stands for a time that no run reaches. Unlike infinity, it survives JSON.
const Never = math.MaxFloat64

// punchFailureShare is the share of pairs of cone NATs that never punch through.
const punchFailureShare = 0.3

// Plan is a scenario with everything drawn.
type Plan struct {
	Scenario *scenario.Scenario
	Seed     int64
	// Nodes is indexed by ID: first the groups' own nodes, in the scenario's
	// order, then those that churn would bring in before the limit.
	Nodes []Node
}

// Node is one member of the swarm.
type Node struct {
	ID    int
	Group string
	Role  scenario.Role
	Link  Link
	NAT   scenario.NAT
	Vice  scenario.Vice
	// Exaggerates says that it lies about its waits and its link. It may have a Vice as well.
	Exaggerates bool
	DiskBytes   int64 // the cap on weights, at the run's scale; 0 if there is none

	Early       bool    // it runs before the clock starts
	StartS      float64 // when it arrives; 0 if Early
	ChurnS      float64 // when churn takes it, or Never
	Replacement bool    // it joins only when churn takes another node
	Successor   int     // the ID of the node that replaces this one, or -1

	Chat *Chat // nil unless it is a chatter
}

// Name identifies the node to a reader, as in "donors-17", and can name a file.
func (n *Node) Name() string { return fmt.Sprintf("%s-%d", url.PathEscape(n.Group), n.ID) }

// Link is a node's access link, at real size.
type Link struct {
	DownMbit, UpMbit float64
	DelayMs          float64 // one way
	LossPercent      float64 // of packets, at random, in each direction
	BufferMs         float64 // the depth of the drop-tail queue in each direction
}

// String names the link's class, as in "300/25".
func (l Link) String() string { return fmt.Sprintf("%g/%g", l.DownMbit, l.UpMbit) }

// Chat is all that one chatter asks for.
type Chat struct {
	Model string
	Topic int // or, for a model with traces, the conversation that it replays
	Turns []Turn
	StayS float64 // after its last turn, or Never
}

// Turn is one prompt and its reply.
type Turn struct {
	PromptTokens, ReplyTokens int
	PromptSeed                uint64  // fixes the prompt's words
	ThinkS                    float64 // from its end to the next turn
}

// Punchable reports whether a punch between the nodes a and b would succeed.
func (p *Plan) Punchable(a, b int) bool {
	return p.Nodes[a].NAT == scenario.Cone && p.Nodes[b].NAT == scenario.Cone && PunchWorks(p.Seed, a, b)
}

// PunchWorks reports whether a punch between the nodes a and b would succeed if
// both were behind cone NATs. It serves a node's process, which has the seed but no Plan.
func PunchWorks(seed int64, a, b int) bool {
	return (&Plan{Seed: seed}).Rand("punch", min(a, b), max(a, b)).Float64() >= punchFailureShare
}

// Victims draws those whom the scenario's i'th event hits, from the IDs of the
// live nodes of its group. sent gives the weight bytes that a node has sent.
//
// Each node has a rank of its own in each event, so that two runs whose live
// sets differ a little still choose nearly the same victims.
func (p *Plan) Victims(i int, live []int, sent func(id int) int64) []int {
	e := p.Scenario.Events[i]
	rank := make(map[int]float64, len(live))
	for _, id := range live {
		rank[id] = p.Rand("victim", i, id).Float64()
		if e.Pick == scenario.Busiest {
			rank[id] -= float64(sent(id))
		}
	}
	victims := slices.SortedFunc(slices.Values(live), func(a, b int) int { return cmp.Compare(rank[a], rank[b]) })
	if e.Count != nil {
		return victims[:min(*e.Count, len(victims))]
	}
	return victims[:int(math.Round(*e.Share*float64(len(victims))))]
}

// Rand returns a generator that depends only on the seed, the purpose and the
// keys, so that adding one draw to the lab does not shift any other.
func (p *Plan) Rand(purpose string, keys ...int) *rand.Rand {
	return rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, p.Seed, " ", purpose, " ", keys))))
}
