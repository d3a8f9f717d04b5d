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
	// Birthday departs from the scenarios' rules. It lets a cone NAT and a symmetric one
	// meet by a birthday punch, apart from the same share of pairs as between cones.
	Birthday bool
}

// Node is one member of the swarm.
type Node struct {
	ID           int
	Group        string
	Role         scenario.Role
	Link         Link
	NAT          scenario.NAT
	Misbehaviour scenario.Misbehaviour
	// Exaggerates says that it lies about its waits and its link. It may have a Misbehaviour as well.
	Exaggerates bool
	// DiskBytes is the most weights that the node may store, at the run's scale. Zero means no limit.
	DiskBytes int64

	// Early means that the node is already running when the clock starts.
	Early bool
	// StartS is when the node joins the swarm. It is 0 for an Early node.
	StartS float64
	// ChurnS is when churn removes the node from the swarm, or Never.
	ChurnS float64
	// Replacement means that the node joins only when churn removes another.
	Replacement bool
	// Successor is the ID of the node that replaces this one after churn, or -1 if none does.
	Successor int

	// Chat is what the node asks the model for. It is nil unless the node is a chatter.
	Chat *Chat
}

// Name identifies the node to a reader, as in "donors-17", and can name a file.
func (n *Node) Name() string { return fmt.Sprintf("%s-%d", url.PathEscape(n.Group), n.ID) }

// Link is a node's access link, at real size.
type Link struct {
	DownMbit, UpMbit float64
	// DelayMs is the link's one-way delay.
	DelayMs float64
	// LossPercent is the percentage of packets that the link loses at random, in each direction.
	LossPercent float64
	// BufferMs is the depth of the drop-tail queue in each direction.
	BufferMs float64
	// TCPOnly means that the link drops all UDP.
	TCPOnly bool `json:",omitzero"`
	// SeedsUplink means that the node sends through the uplink of the plan's FirstSeed.
	SeedsUplink bool `json:",omitzero"`
}

// String names the link's class, as in "300/25".
func (l Link) String() string { return fmt.Sprintf("%g/%g", l.DownMbit, l.UpMbit) }

// Chat is all that one chatter asks for.
type Chat struct {
	Model string
	// Topic selects the experts that the chat favours. For a model with recorded traces, it is the conversation to replay.
	Topic int
	Turns []Turn
	// StayS is how long the chatter stays in the swarm after its last turn. Never means that it stays to the end.
	StayS float64
}

// Turn is one prompt and its reply.
type Turn struct {
	PromptTokens, ReplyTokens int
	// PromptSeed is the random seed from which the prompt's words are drawn.
	PromptSeed uint64
	// ThinkS is the pause between the end of this turn and the start of the next.
	ThinkS float64
}

// FirstSeed returns the ID of the first seed.
func (p *Plan) FirstSeed() int {
	return slices.IndexFunc(p.Nodes, func(n Node) bool { return n.Role == scenario.Seed })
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
