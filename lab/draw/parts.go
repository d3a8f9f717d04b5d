package draw

import (
	"math"

	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// model draws the i'th model, at a size that fit then lowers. The first is usually new, and the others usually old.
func (d *drawer) model(i int) scenario.Model {
	m := scenario.Model{Name: string(rune('a' + i)), SliceMB: d.between(2, 50), TokenMs: oneOf(d, 20.0, 50, 50, 100, 200)}
	m.DenseMB = rounded(m.SliceMB * d.between(3, 150))
	switch {
	case i == 0 && d.chance(0.1):
		m.StagedS = float64(d.whole(20, 200))
		m.Published = scenario.Published{Timed: true, AtS: m.StagedS}
	case i == 0:
		m.Published.Timed = d.chance(0.7)
	case d.chance(0.3):
		m.Published = scenario.Published{Timed: true, AtS: float64(d.whole(10, 150))}
	}
	if len(d.Traces) > 0 && d.chance(0.3) {
		m.Routing.Traces = []string{oneOf(d, d.Traces...)}
		return m
	}
	m.Layers = oneOf(d, 2, 4, 8, 16, 32)
	m.Experts = oneOf(d, 16, 32, 64, 128, 256)
	m.TopK = oneOf(d, 1, 2, 4, 8)
	m.Routing = scenario.Routing{Zipf: d.between(0.4, 1.2), Topics: oneOf(d, 1, 8, 32), Reuse: d.between(0.15, 0.5)}
	if d.chance(0.35) {
		m.Routing.Hot = m.TopK + d.rng.IntN(4)
		m.Routing.HotShare = 1 - float64(d.whole(1, 200))/1000
	}
	return m
}

func (d *drawer) addOperator() {
	server := func(mbit float64) []scenario.Link {
		return []scenario.Link{{DownMbit: mbit, UpMbit: mbit, DelayMs: float64(d.whole(5, 40))}}
	}
	d.s.Groups = append(d.s.Groups,
		scenario.Group{Name: "seed", Role: scenario.Seed, Count: oneOf(d, 1, 1, 1, 2), Links: server(oneOf(d, 100.0, 300, 1000, 1000, 2500))},
		scenario.Group{Name: "trackers", Role: scenario.Tracker, Count: oneOf(d, 1, 2, 3), Links: server(oneOf(d, 200.0, 1000))},
	)
}

// people draws what a community's donors and chatters have in common.
func (d *drawer) people() scenario.Group {
	var g scenario.Group
	far := oneOf(d, 1.0, 1, 2, 5)
	lossy := d.chance(0.3)
	for _, home := range []struct{ share, downMbit, upMbit, delayMs float64 }{
		{0.15, 100, 10, 20}, {0.45, 300, 25, 15}, {0.2, 500, 50, 15}, {0.16, 500, 500, 8}, {0.04, 2500, 2500, 5},
	} {
		link := scenario.Link{
			Share: new(rounded(home.share * d.between(0.25, 4))), DownMbit: home.downMbit, UpMbit: home.upMbit,
			DelayMs: math.Round(home.delayMs * d.between(1, far)),
		}
		if lossy {
			link.LossPercent = new(oneOf(d, 0, 0.1, 0.5, 1))
			link.BufferMs = new(float64(d.whole(15, 1000)))
		}
		g.Links = append(g.Links, link)
	}
	walled := d.between(0.2, 0.85)
	hard := d.between(0.15, 0.55)
	g.NAT = scenario.NATShares{Cone: rounded(walled * (1 - hard)), Symmetric: rounded(walled * hard)}
	if d.chance(0.35) {
		share := func() float64 { return oneOf(d, 0, 0.02, 0.05) }
		g.Misbehave = scenario.Misbehave{Corrupt: share(), Boast: share(), Stall: share(), Leech: 2 * share()}
	}
	return g
}

func (d *drawer) churn() *scenario.Churn {
	return &scenario.Churn{PerHour: d.between(0.15, 3), How: oneOf(d, scenario.Kill, scenario.Leave), Replaced: d.chance(0.7)}
}

func (d *drawer) addDonors(g scenario.Group, count int) {
	g.Name = "donors"
	g.Role = scenario.Donor
	g.Count = count
	if d.chance(0.7) {
		g.Churn = d.churn()
	}
	d.s.Groups = append(d.s.Groups, g)
	if d.chance(0.2) {
		d.s.Groups = append(d.s.Groups, scenario.Group{
			Name: "servers", Role: scenario.Donor, Count: max(1, count/10), Links: []scenario.Link{{DownMbit: 1000, UpMbit: 1000, DelayMs: 12}},
		})
	}
}

func (d *drawer) addChatters(g scenario.Group, name string, m *scenario.Model, count int, fromS float64) {
	g.Name = name
	g.Role = scenario.Chatter
	g.Count = count
	g.Arrive = &scenario.Arrive{
		FromS: fromS, OverS: float64(d.whole(20, 300)), Shape: oneOf(d, scenario.Even, scenario.Even, scenario.Front, scenario.Front, scenario.AtOnce),
	}
	g.Chat = &scenario.Chat{
		Model: m.Name, Turns: oneOf(d, 1, 2, 2, 3), PromptTokens: d.span(5, 200, 10), ReplyTokens: d.span(10, 200, 4), ThinkS: d.span(2, 20, 4),
	}
	if d.chance(0.75) {
		g.StayS = new(oneOf(d, 0.0, 5, 60, 300))
	}
	if d.chance(0.1) {
		g.Churn = d.churn()
		g.Churn.Replaced = false // A replacement could arrive too late to finish its turns.
	}
	if d.chance(0.1) {
		g.Exaggerate = 0.1
	}
	d.lastArrivalS = max(d.lastArrivalS, fromS+g.Arrive.OverS)
	d.s.Groups = append(d.s.Groups, g)
}

// event draws a fault. None cuts off or slows a chatter, since no swarm could then keep to the floor of that chatter's turn.
func (d *drawer) event() scenario.Event {
	e := scenario.Event{AtS: math.Round(d.lastArrivalS * d.between(0.2, 1)), ForS: new(float64(d.whole(3, 20)))}
	switch e.Who = oneOf(d, "donors", "donors", "donors", "trackers", "seed", "crowd-a"); e.Who {
	case "donors":
		e.Do = oneOf(d, scenario.Kill, scenario.Leave, scenario.Wipe, scenario.Rewind, scenario.Pause, scenario.Cut, scenario.Slow, scenario.Rot)
		e.Share = new(d.between(0.05, 0.3))
		e.Pick = oneOf(d, scenario.Random, scenario.Busiest)
		e.ForS = oneOf(d, nil, new(float64(d.whole(10, 120))))
	case "trackers":
		e.Do = oneOf(d, scenario.Kill, scenario.Wipe, scenario.Pause, scenario.Cut)
		e.Count = new(1 + d.rng.IntN(d.s.Group(e.Who).Count))
	case "seed":
		e.Do = oneOf(d, scenario.Kill, scenario.Pause, scenario.Cut, scenario.Slow)
		e.Count = new(1)
	default:
		e.Do = oneOf(d, scenario.Kill, scenario.Leave, scenario.Pause)
		e.Share = new(d.between(0.05, 0.3))
		e.Pick = oneOf(d, scenario.Random, scenario.Busiest)
	}
	if e.Do == scenario.Slow || e.Do == scenario.Rot {
		e.Factor = new(d.between(0.05, 0.5))
	}
	return e
}
