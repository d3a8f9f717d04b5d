// Package fill decides whether a chatter should fetch the rest of a model while its downlink is idle. The scheduler
// then decides when each slice is worth fetching.
//
// An engine stops at every expert that it lacks, and the link idles for a round trip each time. A chat with a real model
// does that thousands of times, and ends up needing most of the model. Fetching the rest in those gaps costs little,
// and avoids the later stops. But with a model whose chats keep to a few experts, nearly all of that download would be wasted.
//
// The chat itself shows which kind of model this is, by how often a token of its reply needs an expert that it has not used before.
// Before any reply, the first prompt may show it too, by using many of the experts of the layers that it has reached.
// The package does no I/O, so a node and the simulation run the same policy.
package fill

import "math"

// DefaultHorizonTokens is how many more tokens a user is assumed to have the model write. The rest of a model
// is worth fetching if an expert that is unused so far has a better than even chance of being used within that many.
const DefaultHorizonTokens = 250

// promptShare is the share of the experts that a first prompt must have used so far, for all others to be fetched where that pays.
// A prompt that keeps to a hot set uses fewer. See journal/first-copies.md.
const promptShare = 0.2

// reviewTokens is how many tokens are written before the caller checks again that the rest of the model fits on the disk.
const reviewTokens = 16

// Shape says where a model's experts are among its slices: they come last, layer after layer.
// The pages of a lookup table play no part in the decision, since a chat reads very few of them. A node fetches them last.
type Shape struct {
	// FirstExpert is the index of the slice that holds the first expert.
	FirstExpert int
	// Layers counts the layers that have experts.
	Layers int
	// Experts is the number of experts in each layer that has any.
	Experts int
}

// Policy watches which experts the chats with one model use, and decides whether to fetch the rest. It is not safe for concurrent use.
type Policy struct {
	shape         Shape
	horizonTokens float64

	// used says for each expert whether a chat has used it. Experts are numbered from the first one of the first layer.
	used   []bool
	unused int

	// replying means that the turn's prompt has been read. A prompt has many tokens in one pass, so the experts that it uses are not counted in firstUses.
	replying bool
	tokens   int
	// firstUses counts the experts that were used for the first time by a token of a reply.
	firstUses float64
	// chances adds up, over all tokens of replies, how many experts were still unused when that token was computed. So firstUses
	// divided by chances is the chance that a token uses a given new expert.
	chances    float64
	worthwhile bool
	// promptIsWide takes the place of worthwhile until a token of a reply has been computed.
	promptIsWide bool
}

// New returns the Policy for a model that has not been used yet.
func New(shape Shape, horizonTokens float64) *Policy {
	experts := shape.Layers * shape.Experts
	return &Policy{
		shape: shape, horizonTokens: horizonTokens,
		used: make([]bool, experts), unused: experts,
	}
}

// TurnChanged reports that a turn has begun or ended. What a prompt has shown ends with it, since it does not justify an idle download.
func (p *Policy) TurnChanged() {
	p.replying = false
	p.promptIsWide = false
}

// Used reports a slice that the engine has asked for, whether it was on the disk or not. It returns true if it is time to call
// Slices again, once the slices that were asked for together have all been reported.
func (p *Policy) Used(slice int) (review bool) {
	expert := slice - p.shape.FirstExpert
	isExpert := expert >= 0 && expert < len(p.used)
	if !isExpert || p.used[expert] {
		return false
	}
	p.used[expert] = true
	p.unused--
	if p.replying {
		p.firstUses++
	}
	layers := expert/p.shape.Experts + 1
	if hasLayersAhead := !p.replying && p.tokens == 0 && layers < p.shape.Layers; !hasLayersAhead {
		return false
	}
	wasWide := p.promptIsWide
	p.promptIsWide = float64(len(p.used)-p.unused) >= promptShare*float64(layers*p.shape.Experts)
	return p.promptIsWide != wasWide
}

// Token reports that the engine has written a token. It returns true if it is time to call Slices again.
func (p *Policy) Token() (review bool) {
	if !p.replying {
		p.replying = true
		return false
	}
	p.tokens++
	p.chances += float64(p.unused)

	// One standard deviation is subtracted from the count of newly used experts, so that a few early misses do not start a large
	// download.
	usesPerToken := (p.firstUses - math.Sqrt(p.firstUses)) / max(p.chances, 1)
	chanceOfUse := 1 - math.Exp(-usesPerToken*p.horizonTokens)
	wasWorthwhile := p.worthwhile
	followsPrompt := p.promptIsWide
	p.worthwhile = chanceOfUse > 0.5
	p.promptIsWide = false
	return followsPrompt || p.worthwhile != wasWorthwhile || (p.worthwhile && p.tokens%reviewTokens == 0)
}

// Slices returns the slices of all experts, or nil if they are not worth fetching.
func (p *Policy) Slices() []uint32 {
	if !p.worthwhile && !p.promptIsWide {
		return nil
	}
	indexes := make([]uint32, len(p.used))
	for expert := range indexes {
		indexes[expert] = uint32(p.shape.FirstExpert + expert)
	}
	return indexes
}
