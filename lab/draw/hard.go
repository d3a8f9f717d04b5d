package draw

import (
	"math"
	"slices"

	"github.com/kestrel-commons/kestrel/lab/scenario"
)

const (
	// longestDelayMs makes a round trip of 400 ms between two such links.
	longestDelayMs = 100
	// donatedCopies is about how often donors copy a model. On packets that costs as much as the chats, so it keeps to MaxGB too.
	donatedCopies = 8
	// fewestExperts is the least that a layer of a hard swarm's model may shrink to, for each expert that a token picks.
	fewestExperts = 4
)

// harden adds to a swarm the troubles that only packets show, each by its own chance, so that they come in any combination.
func (d *drawer) harden() {
	links, nat := d.hardLinks(d.s.Group("donors").Links), d.s.Group("donors").NAT
	if d.chance(0.3) {
		walled, symmetric := d.between(0.85, 0.98), d.between(0.3, 0.7)
		nat = scenario.NATShares{Cone: rounded(walled * (1 - symmetric)), Symmetric: rounded(walled * symmetric)}
	}
	for i := range d.s.Groups {
		g := &d.s.Groups[i]
		g.Exaggerate = 0 // Only the simulation and emulated links can play that.
		if g.Name == "donors" || g.Role == scenario.Chatter {
			g.Links, g.NAT = links, nat
		}
	}
	if d.chance(0.2) {
		d.hostAtHome()
	}
	if d.chance(0.15) {
		d.manyStops()
	}
	if d.chance(0.3) {
		d.s.Events = append(d.s.Events, d.deathsAtThePeak())
	}
}

// hardLinks makes a community's links thin, far, lossy or closed to UDP.
func (d *drawer) hardLinks(links []scenario.Link) []scenario.Link {
	links = slices.Clone(links)
	if d.chance(0.35) {
		thin := oneOf(d, scenario.Link{DownMbit: 8, UpMbit: 0.5}, scenario.Link{DownMbit: 16, UpMbit: 1}, scenario.Link{DownMbit: 50, UpMbit: 3})
		thin.Share, thin.DelayMs = new(d.between(0.2, 4)), float64(d.whole(10, 30))
		links = append(links, thin)
	}
	far, lossy, odd := d.chance(0.25), d.chance(0.3), d.chance(0.4)
	for i := range links {
		if far {
			links[i].DelayMs = float64(d.whole(30, longestDelayMs))
		}
		if lossy {
			links[i].LossPercent = new(oneOf(d, 0, 0.1, 0.5, 1, 2))
		}
		if odd {
			links[i].BufferMs = new(oneOf(d, d.between(5, 20), d.between(300, 2000)))
		}
	}
	if d.chance(0.25) {
		closed := oneOf(d, 0.1, 0.3, 0.9)
		for i, link := range links {
			links[i].Share = new(rounded(*link.Share * (1 - closed)))
			link.Share, link.TCPOnly = new(rounded(*link.Share*closed)), true
			links = append(links, link)
		}
	}
	return links
}

// hostAtHome puts one seed and one tracker on a single home uplink, as `kestrel host` has them.
func (d *drawer) hostAtHome() {
	home := scenario.Link{DownMbit: 300, UpMbit: oneOf(d, 20.0, 50, 100), DelayMs: float64(d.whole(10, 30))}
	seed, trackers := d.s.Group("seed"), d.s.Group("trackers")
	seed.Count, seed.Links = 1, []scenario.Link{home}
	home.SeedsUplink = true
	trackers.Count, trackers.Links = 1, []scenario.Link{home}
	for i := range d.s.Events {
		if e := &d.s.Events[i]; e.Who == "trackers" {
			e.Count = new(1)
		}
	}
}

// manyStops gives the first model many small experts, and a few chatters whose short prompts leave most of them to the reply.
func (d *drawer) manyStops() {
	m := &d.s.Models[0]
	if m.Routing.Traces != nil {
		return
	}
	m.Layers, m.Experts, m.TopK, m.Routing.Hot, m.Routing.HotShare = 16, 128, 2, 0, 0
	m.SliceMB, m.DenseMB = 2, 20
	for _, g := range d.s.Groups {
		if g.Role == scenario.Chatter {
			g.Chat.PromptTokens, g.Chat.ReplyTokens = d.span(2, 5, 2), d.span(80, 200, 2)
			d.s.Group(g.Name).Count = min(g.Count, d.whole(3, 8))
		}
	}
}

// deathsAtThePeak kills the busiest volunteers when about half of the first crowd has come.
func (d *drawer) deathsAtThePeak() scenario.Event {
	arrive := d.s.Group("crowd-a").Arrive
	atS := arrive.FromS + float64(d.whole(3, 10))
	if arrive.Shape != scenario.AtOnce {
		atS += math.Round(arrive.OverS * d.between(0.3, 0.7))
	}
	return scenario.Event{AtS: atS, Do: scenario.Kill, Who: oneOf(d, "donors", "crowd-a"), Share: new(d.between(0.1, 0.3)), Pick: scenario.Busiest}
}

// dropSlices makes a model lighter by leaving out slices, so that they keep their size. It reports false if too few would be left.
func dropSlices(m *scenario.Model) bool {
	m.DenseMB = rounded(max(m.SliceMB, m.DenseMB/2))
	canNarrow := m.Experts/2 >= max(fewestExperts*m.TopK, 2*m.Routing.Hot)
	switch {
	case canNarrow && m.Experts > 8*m.Layers, canNarrow && m.Layers == 1:
		m.Experts /= 2
	case m.Layers > 1:
		m.Layers /= 2
	default:
		return false
	}
	return true
}
