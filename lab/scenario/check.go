package scenario

import (
	"errors"
	"fmt"
	"slices"
)

// complaints gathers all that is wrong with a file, so that it can be listed at once.
type complaints struct {
	where string
	found []error
}

func (c *complaints) need(ok bool, what string) {
	if !ok {
		c.found = append(c.found, fmt.Errorf("%s: %s", c.where, what))
	}
}

func oneOf[T comparable](x T, allowed ...T) bool { return slices.Contains(allowed, x) }

func (s *Scenario) check() error {
	c := &complaints{where: "scenario"}
	c.need(s.Name != "", "it needs a name")
	c.need(positive(s.Scale) && s.Scale >= 1, "scale must be at least 1")
	c.need(positive(s.LimitS), "limit_s must be positive")
	c.need(len(s.Models) > 0, "it needs a model")
	for _, role := range []Role{Seed, Tracker} {
		c.need(slices.ContainsFunc(s.Groups, func(g Group) bool { return g.Role == role && g.Count > 0 }),
			"it needs a "+string(role))
	}
	seeds := 0
	for _, g := range s.Groups {
		if g.Role == Seed {
			seeds += g.Count
		}
	}
	c.need(!s.Web || seeds == 1, "a web server must be the only one, with no seed beside it")
	for i := range s.Models {
		m := &s.Models[i]
		c.where = fmt.Sprintf("model %q", m.Name)
		c.need(m.Name != "" && s.Model(m.Name) == m, "it needs a name of its own")
		m.check(c)
	}
	for i := range s.Groups {
		g := &s.Groups[i]
		c.where = fmt.Sprintf("group %q", g.Name)
		c.need(g.Name != "" && s.Group(g.Name) == g, "it needs a name of its own")
		g.check(c)
		g.checkChat(c, s)
	}
	for i, e := range s.Events {
		c.where = fmt.Sprintf("event %d", i+1)
		e.check(c, s)
	}
	return errors.Join(c.found...)
}

func (m *Model) check(c *complaints) {
	c.need(m.Layers > 0 && m.Experts > 0, "layers and experts must be positive")
	c.need(0 < m.TopK && m.TopK <= m.Experts, "top_k must be from 1 to experts")
	c.need(positive(m.SliceMB), "slice_mb must be positive")
	c.need(nonNegative(m.DenseMB, m.TokenMs), "dense_mb and token_ms must not be negative")
	c.need(nonNegative(m.StagedS, m.CopiedFromS()), "staged_s must be from 0 to the time at which the model is published")
	r := m.Routing
	if len(r.Traces) > 0 {
		return
	}
	c.need(0 <= r.Hot && r.Hot <= m.Experts, "hot must be from 0 to experts")
	c.need(shares(r.HotShare) && shares(r.Reuse), "hot_share and reuse must be from 0 to 1")
	c.need(nonNegative(r.Zipf), "zipf must not be negative")
	c.need(r.Topics > 0, "topics must be positive")
}

func (g *Group) check(c *complaints) {
	c.need(oneOf(g.Role, Seed, Tracker, Donor, Chatter), "role must be seed, web, tracker, donor or chatter")
	c.need(g.Count >= 0, "count must not be negative")
	c.need(g.Role != Donor || g.DiskGB != nil, "donors need disk_gb")
	c.need(len(g.Links) > 0, "it needs a link")
	for _, l := range g.Links {
		c.need(positive(l.DownMbit, l.UpMbit) && nonNegative(l.DelayMs), "a link needs positive rates, and no negative delay")
		c.need(l.Share == nil || nonNegative(*l.Share), "a link's share must not be negative")
		c.need(l.LossPercent == nil || shares(*l.LossPercent/100), "loss_percent must be from 0 to 100")
		c.need(l.BufferMs == nil || nonNegative(*l.BufferMs), "buffer_ms must not be negative")
		c.need(!l.SeedsUplink || g.Role == Tracker, "only a tracker may have seeds_uplink")
	}
	c.need(shares(g.NAT.Cone, g.NAT.Symmetric), "the shares of nat must add up to at most 1")
	m := g.Misbehave
	c.need(shares(m.Corrupt, m.Boast, m.Stall, m.Leech), "the shares of misbehave must add up to at most 1")
	c.need(shares(g.Exaggerate), "exaggerate must be from 0 to 1")
	c.need(g.StayS == nil || nonNegative(*g.StayS), "stay_s must not be negative")
	if g.Churn != nil {
		c.need(nonNegative(g.Churn.PerHour), "per_hour must not be negative")
		c.need(oneOf(g.Churn.How, Kill, Leave), "churn's how must be kill or leave")
	}
	if a := g.Arrive; a != nil {
		c.need(nonNegative(a.FromS, a.OverS), "from_s and over_s must not be negative")
		c.need(oneOf(a.Shape, Even, Front, AtOnce), "shape must be even, front or at-once")
	}
}

func (g *Group) checkChat(c *complaints, s *Scenario) {
	c.need((g.Chat != nil) == (g.Role == Chatter), "chatters, and only they, have chat")
	if g.Chat == nil {
		return
	}
	c.need(g.Chat.Turns > 0, "turns must be positive")
	c.need(g.Arrive != nil, "chatters need arrive")
	m := s.Model(g.Chat.Model)
	c.need(m != nil, fmt.Sprintf("there is no model %q", g.Chat.Model))
	if m != nil && g.Arrive != nil {
		c.need(g.Arrive.FromS >= m.Published.AtS, "chatters must not arrive before their model is published")
	}
}

func (e Event) check(c *complaints, s *Scenario) {
	c.need(nonNegative(e.AtS), "at_s must not be negative")
	c.need(oneOf(e.Do, Kill, Leave, Wipe, Rewind, Pause, Cut, Slow, Rot),
		"do must be kill, leave, wipe, rewind, pause, cut, slow or rot")
	g := s.Group(e.Who)
	c.need(g != nil, fmt.Sprintf("there is no group %q", e.Who))
	c.need(g == nil || g.Role != Seed || e.Do != Wipe, "a seed cannot be wiped")
	c.need((e.Count == nil) != (e.Share == nil), "it needs count or share, and not both")
	c.need(e.Count == nil || *e.Count >= 0, "count must not be negative")
	c.need(e.Share == nil || shares(*e.Share), "share must be from 0 to 1")
	c.need(oneOf(e.Pick, "", Random, Busiest), "pick must be random or busiest")
	c.need(e.ForS == nil || nonNegative(*e.ForS), "for_s must not be negative")
	c.need(e.Do != Slow || e.Factor != nil && positive(*e.Factor), "slow needs a positive factor")
	c.need(e.Do != Rot || e.Factor != nil && shares(*e.Factor), "rot needs a factor from 0 to 1")
}
