// Package fill decides whether a chatter should fetch the rest of a model while its downlink is idle, and in what order.
//
// An engine stops at every expert that it lacks, and the link idles for a round trip each time. A chat with a real
// model does that thousands of times, and ends up needing most of the model. Fetching the rest in those gaps costs
// little, and spares the later stops. But where chats keep to a few experts, nearly all of it would be wasted.
//
// The chat itself shows which kind of model it has, by how often a token of its reply needs an expert that is new to it.
// The package does no I/O, so a node and the simulation run the same policy.
package fill

import (
	"cmp"
	"math"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// DefaultHorizonTokens is how much more a user is taken to have the model write. The rest of
// a model is worth fetching if an expert that has not been used is more likely than not to be by then.
const DefaultHorizonTokens = 250

const (
	// reviewTokens is how often the order is worked out again.
	reviewTokens = 16
	// layerGroups is how many groups the layers are ranked into. Within a group, the scheduler is free to take what each source has.
	layerGroups = 4
)

// Shape says where a model's experts are among its slices: they come last, layer after layer.
// The pages of a lookup table are left out of the fill, since a chat reads very few of them.
type Shape struct {
	FirstExpert int // as a slice
	Layers      int // that have experts
	Experts     int // in each of those
}

// Policy follows the chats with one model. It is not safe for concurrent use.
type Policy struct {
	shape         Shape
	horizonTokens float64

	used        []bool // by expert, counting from the first layer's first
	usedInLayer []int
	unused      int

	// replying means that the turn's prompt is done. A prompt has many tokens in one pass, so it is left out of the rate.
	replying bool
	tokens   int
	// firstUses counts the experts that were new to a token of a reply.
	firstUses float64
	// chances adds up, over those tokens, the experts that could have been.
	chances    float64
	worthwhile bool
}

// New returns the Policy for a model that has not been used yet.
func New(shape Shape, horizonTokens float64) *Policy {
	experts := shape.Layers * shape.Experts
	return &Policy{
		shape: shape, horizonTokens: horizonTokens,
		used: make([]bool, experts), usedInLayer: make([]int, shape.Layers), unused: experts,
	}
}

// BeginTurn reports that the engine has started on a prompt.
func (p *Policy) BeginTurn() { p.replying = false }

// Used reports a slice that the engine has asked for, whether it was on the disk or not.
func (p *Policy) Used(slice int) {
	expert := slice - p.shape.FirstExpert
	if expert < 0 || expert >= len(p.used) || p.used[expert] {
		return
	}
	p.used[expert] = true
	p.usedInLayer[expert/p.shape.Experts]++
	p.unused--
	if p.replying {
		p.firstUses++
	}
}

// Token reports that the engine has written a token. It returns true if it is time to call Order again.
func (p *Policy) Token() (review bool) {
	if !p.replying {
		p.replying = true
		return false
	}
	p.tokens++
	p.chances += float64(p.unused)

	// One standard deviation comes off the count, so that a few early misses do not start a download.
	usesPerToken := (p.firstUses - math.Sqrt(p.firstUses)) / max(p.chances, 1)
	chanceOfUse := 1 - math.Exp(-usesPerToken*p.horizonTokens)
	wasWorthwhile := p.worthwhile
	p.worthwhile = chanceOfUse > 0.5
	return p.worthwhile != wasWorthwhile || (p.worthwhile && p.tokens%reviewTokens == 0)
}

// Order returns the slices of all experts in groups, the likeliest group first, or nil if they are not worth fetching.
//
// First come those that the swarm's counts list as popular. The rest go by layer: the
// more of a layer a chat has used, the flatter its routing, and the likelier its other experts.
func (p *Policy) Order(popular []wire.Demand) [][]uint32 {
	if !p.worthwhile {
		return nil
	}
	groups := make([][]uint32, 1+layerGroups)
	isPopular := make(map[uint32]bool)
	for _, use := range popular {
		isPopular[use.Index] = true
	}
	for rank, layer := range p.flattestFirst() {
		for expert := range p.shape.Experts {
			slice := uint32(p.shape.FirstExpert + layer*p.shape.Experts + expert)
			group := 1 + rank*layerGroups/p.shape.Layers
			if isPopular[slice] {
				group = 0
			}
			groups[group] = append(groups[group], slice)
		}
	}
	return groups
}

func (p *Policy) flattestFirst() []int {
	layers := make([]int, p.shape.Layers)
	for i := range layers {
		layers[i] = i
	}
	slices.SortStableFunc(layers, func(a, b int) int { return cmp.Compare(p.usedInLayer[b], p.usedInLayer[a]) })
	return layers
}
