//go:build linux

package run

import (
	"math"
	"slices"

	"github.com/kestrel-commons/kestrel/lab/member"
	"github.com/kestrel-commons/kestrel/lab/phases"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/report"
	"github.com/kestrel-commons/kestrel/lab/workload"
)

// turnOf returns the record of a chatter's i'th turn, without the reference's
// reply and the ideal stalls.
func (s *swarm) turnOf(h *host, i int, need plan.Need) report.Turn {
	model := s.plan.Scenario.Model(h.Chat.Model)
	seen := h.turns[i]
	t := report.Turn{
		Node: h.Name(), Group: h.Group, Turn: i, DownMbit: h.Link.DownMbit, Link: h.Link.String(), NAT: h.NAT,
		BeganS: seen.beganS, FloorS: report.Seconds(need.FloorS(model, h.Link)), StallS: report.Forever(),
	}
	endedS := s.endOf(seen)
	t.Struck = h.struck(seen, endedS)
	switch {
	case !seen.begun:
		t.BeganS = s.record.RunS
		t.Error = "never started"
	case endedS > s.plan.Scenario.LimitS:
		t.Error = "unfinished"
	case seen.end.Error != "":
		t.Error = seen.end.Error
	default:
		t.StallS = report.Seconds(endedS - seen.beganS - h.Chat.Turns[i].ComputeS(model))
		t.ReplySHA256 = seen.end.ReplySHA256
		t.LostS = LostS(seen.end.Waits, h.Link.DownMbit*1e6/8/s.plan.Scenario.Scale, float64(t.FloorS))
		t.Waits = waitsOf(workload.Slices(s.manifestOf(h), need), seen.end.Misses)
	}
	return t
}

// noteFirstChat adds a chatter's first turn to the record's phases, if the turn finished undisturbed and the node could time it.
func (s *swarm) noteFirstChat(h *host, t report.Turn, need plan.Need) {
	end := h.turns[0].end
	if t.Error != "" || t.Struck || end.FirstToken == 0 {
		return
	}
	chat := phases.Chat{
		Node: h.Node, Model: s.plan.Scenario.Model(h.Chat.Model), Need: need,
		BeganS: t.BeganS, PerfectStallS: float64(t.BestStallS), LostS: t.LostS,
	}
	for phase, at := range [phases.Phases]member.Instant{end.FirstAsk, end.FirstAnswer, end.FirstToken, end.At} {
		chat.EndedS[phase] = s.clock.seconds(at) - t.BeganS
	}
	s.record.FirstChats = append(s.record.FirstChats, chat)
}

func (s *swarm) endOf(t turn) float64 {
	if t.end == nil {
		return plan.Never
	}
	return s.clock.seconds(t.end.At)
}

// struck reports whether a fault hit the host during a turn, or kept it from beginning one.
func (h *host) struck(t turn, endedS float64) bool {
	if !t.begun {
		return h.arrived && !h.crashed && (!h.live() || h.process.pauses > 0)
	}
	return slices.ContainsFunc(h.outages, func(o outage) bool { return o.fromS <= endedS && t.beganS <= o.toS })
}

// surplus is the cause of the time that a downlink spent, while its chat waited,
// on more weights than the floor has: guesses that went unused, and slices that
// were fetched again. The node takes them all for progress.
const surplus = "surplus"

// LostS returns the seconds lost to each cause: its wait, less the time that the
// bytes which came meanwhile would take on the downlink.
func LostS(waits map[string]member.Wait, downBytesPerS, floorS float64) map[string]float64 {
	lost := map[string]float64{}
	carryingS := 0.0
	rounded := func(seconds float64) float64 { return math.Round(seconds*1e3) / 1e3 }
	for cause, w := range waits {
		bytesS := min(w.Time.Seconds(), float64(w.Bytes)/downBytesPerS)
		lost[cause] = rounded(w.Time.Seconds() - bytesS)
		carryingS += bytesS
	}
	if carryingS > floorS {
		lost[surplus] = rounded(carryingS - floorS)
	}
	return lost
}

// waitsOf gives each slice of a floor the wait of its first miss, or none.
func waitsOf(floor []int, misses []member.Miss) (w report.Waits) {
	first := map[int]member.Miss{}
	for _, miss := range slices.Backward(misses) {
		first[miss.Slice] = miss
	}
	for _, slice := range floor {
		miss := first[slice]
		w.SliceS = append(w.SliceS, miss.WaitS)
		if miss.Lone {
			w.LoneS = append(w.LoneS, miss.WaitS)
		}
	}
	return w
}
