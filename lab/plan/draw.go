package plan

import (
	"math"
	"math/rand/v2"

	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// New draws a plan for the scenario.
func New(s *scenario.Scenario, seed int64) *Plan {
	p := &Plan{Scenario: s, Seed: seed}
	for i := range s.Groups {
		g := &s.Groups[i]
		rng := p.Rand("group", i)
		links := strata(rng, g.Count)
		nats := strata(rng, g.Count)
		misbehaviours := strata(rng, g.Count)
		exaggerations := strata(p.Rand("exaggerate", i), g.Count)
		for j := range g.Count {
			p.add(g, quantiles{links[j], nats[j], misbehaviours[j], exaggerations[j]}, arrival(g.Arrive, rng.Float64())).Early = g.Arrive == nil
		}
	}
	// The loop also visits the nodes that it appends: replacements churn too.
	for id := 0; id < len(p.Nodes); id++ {
		g := s.Group(p.Nodes[id].Group)
		churnS := p.Nodes[id].ChurnS
		if churnS != Never && g.Churn.Replaced {
			rng := p.Rand("successor", id)
			p.Nodes[id].Successor = len(p.Nodes)
			p.add(g, quantiles{rng.Float64(), rng.Float64(), rng.Float64(), rng.Float64()}, churnS).Replacement = true
		}
	}
	return p
}

// quantiles holds the random numbers, from 0 to 1, that decide a node's link, its NAT, and whether and how it misbehaves.
type quantiles struct{ link, nat, misbehaviour, exaggeration float64 }

// strata returns n quantiles in random order, each uniform but together evenly
// spaced. A twentieth of 60 donors is then three liars in every run, never none.
func strata(rng *rand.Rand, n int) []float64 {
	offset := rng.Float64()
	us := make([]float64, n)
	for i, place := range rng.Perm(n) {
		us[i] = (float64(place) + offset) / float64(n)
	}
	return us
}

// add appends a node of the group g. The pointer is good until the next call.
func (p *Plan) add(g *scenario.Group, q quantiles, startS float64) *Node {
	id := len(p.Nodes)
	m := g.Misbehave
	rng := p.Rand("node", id)
	n := Node{
		ID: id, Group: g.Name, Role: g.Role, StartS: startS, ChurnS: Never, Successor: -1,
		Link: link(g.Links, q.link),
		NAT: []scenario.NAT{
			scenario.Cone, scenario.Symmetric, scenario.Open,
		}[share(q.nat, g.NAT.Cone, g.NAT.Symmetric)],
		Misbehaviour: []scenario.Misbehaviour{
			scenario.Corrupt, scenario.Boast, scenario.Stall, scenario.Leech, scenario.Honest,
		}[share(q.misbehaviour, m.Corrupt, m.Boast, m.Stall, m.Leech)],
		Exaggerates: q.exaggeration < g.Exaggerate,
	}
	if g.DiskGB != nil && g.Role != scenario.Seed {
		n.DiskBytes = max(1, int64(g.DiskGB.At(rng.Float64())*1e9/p.Scenario.Scale))
	}
	if g.Churn != nil && g.Churn.PerHour > 0 {
		// Exponential lifetimes add up to the group's Poisson process.
		if at := startS + rng.ExpFloat64()*3600/g.Churn.PerHour; at < p.Scenario.LimitS {
			n.ChurnS = at
		}
	}
	if g.Chat != nil {
		n.Chat = chat(g, p.Scenario.Model(g.Chat.Model), rng)
	}
	p.Nodes = append(p.Nodes, n)
	return &p.Nodes[id]
}

// share returns which of the shares the quantile u falls in, or len(shares) for the rest.
func share(u float64, shares ...float64) int {
	for i, s := range shares {
		u -= s
		if u < 0 {
			return i
		}
	}
	return len(shares)
}

func link(classes []scenario.Link, u float64) Link {
	weights := make([]float64, len(classes))
	sum := 0.0
	for i, l := range classes {
		weights[i] = 1
		if l.Share != nil {
			weights[i] = *l.Share
		}
		sum += weights[i]
	}
	l := classes[min(share(u*sum, weights...), len(classes)-1)]
	drawn := Link{
		DownMbit: l.DownMbit, UpMbit: l.UpMbit, DelayMs: l.DelayMs, BufferMs: scenario.DefaultBufferMs,
		TCPOnly: l.TCPOnly, SeedsUplink: l.SeedsUplink,
	}
	if l.LossPercent != nil {
		drawn.LossPercent = *l.LossPercent
	}
	if l.BufferMs != nil {
		drawn.BufferMs = *l.BufferMs
	}
	return drawn
}

func arrival(a *scenario.Arrive, u float64) float64 {
	switch {
	case a == nil:
		return 0
	case a.Shape == scenario.Even:
		return a.FromS + a.OverS*u
	case a.Shape == scenario.Front:
		return a.FromS + a.OverS*(1-math.Sqrt(u))
	default:
		return a.FromS
	}
}

func chat(g *scenario.Group, m *scenario.Model, rng *rand.Rand) *Chat {
	topics := m.Routing.Topics
	if n := len(m.Routing.Conversations); n > 0 {
		topics = n
	}
	c := &Chat{Model: m.Name, Topic: rng.IntN(topics), StayS: Never}
	if g.StayS != nil {
		c.StayS = *g.StayS
	}
	tokens := func(r scenario.Range) int { return max(1, int(math.Round(r.At(rng.Float64())))) }
	for range g.Chat.Turns {
		c.Turns = append(c.Turns, Turn{
			PromptTokens: tokens(g.Chat.PromptTokens),
			ReplyTokens:  tokens(g.Chat.ReplyTokens),
			PromptSeed:   rng.Uint64(),
			ThinkS:       g.Chat.ThinkS.At(rng.Float64()),
		})
	}
	return c
}
