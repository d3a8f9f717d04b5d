//go:build linux

package run

import (
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/lab/link"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
	"github.com/kestrel-commons/kestrel/lab/uplinks"
	"github.com/kestrel-commons/kestrel/lab/workload"
)

// A deliveryLog is a Fabric that can see which slices it carries. Kernel links cannot.
type deliveryLog interface {
	// TakeDeliveries returns the weights that have arrived since the last call.
	TakeDeliveries() []link.Delivery
}

// accountant fills in the record's ledger of the uplinks. A chat counts as waiting for the whole of its turn.
type accountant struct {
	s     *swarm
	needs [][]plan.Need
	// firstTurn says, for each chatter that has received anything, which of its turns is the first to need each slice.
	firstTurn map[int]map[manifest.Ref]int
	lookedS   float64
}

// look enters the time since the last look in the ledger.
func (a *accountant) look(deliveries []link.Delivery, nowS float64) {
	s := a.s
	spanS := nowS - a.lookedS
	pages := make([]uplinks.Account, len(s.nodes))
	for _, d := range deliveries {
		fate := a.fateOf(s.nodes[d.To], d.Ref)
		freshBytes := d.Bytes
		if fate == uplinks.Needed || fate == uplinks.Early {
			freshBytes = d.FreshBytes
		}
		pages[d.From].Bytes[fate] += float64(freshBytes) * s.plan.Scenario.Scale
		pages[d.From].Bytes[uplinks.Repeated] += float64(d.Bytes-freshBytes) * s.plan.Scenario.Scale
	}
	a.lookedS = nowS

	var accounts [uplinks.Classes]uplinks.Account
	demandBytes := 0.0
	for _, h := range s.nodes {
		if !h.live() || h.process.pauses > 0 {
			continue
		}
		bytesPerMbit := h.rate * spanS * 1e6 / 8
		if last := len(h.turns) - h.turnsToBegin() - 1; last >= 0 && h.turns[last].end == nil {
			demandBytes += h.Link.DownMbit * bytesPerMbit
		}
		if h.cuts == 0 && h.Misbehaviour == scenario.Honest && h.Role != scenario.Tracker {
			accounts[uplinks.ClassOf(h.Node)].Add(withIdling(&pages[h.ID], h.Link.UpMbit*bytesPerMbit))
		}
	}
	s.record.Uplinks.Enter(time.Duration(spanS*float64(time.Second)), accounts, demandBytes)
}

// withIdling completes an account of what one uplink has sent.
func withIdling(page *uplinks.Account, capacityBytes float64) *uplinks.Account {
	sentBytes := 0.0
	for _, bytes := range page.Bytes {
		sentBytes += bytes
	}
	idle := uplinks.Silent
	if sentBytes > 0 {
		idle = uplinks.Sending
	}
	page.CapacityBytes = capacityBytes
	page.Bytes[idle] = capacityBytes - sentBytes
	return page
}

// turnsToBegin returns how many of the host's turns have not begun.
func (h *host) turnsToBegin() (count int) {
	for _, t := range h.turns {
		if !t.begun {
			count++
		}
	}
	return count
}

// fateOf returns the fate of a slice's bytes that were new to a host when they arrived, since the last look.
func (a *accountant) fateOf(h *host, ref manifest.Ref) uplinks.Fate {
	if h.Chat == nil {
		return uplinks.ToDonors
	}
	if a.firstTurn[h.ID] == nil {
		m := a.s.manifestOf(h)
		a.firstTurn[h.ID] = map[manifest.Ref]int{}
		for turn, need := range a.needs[h.ID] {
			for _, slice := range workload.Slices(m, need) {
				a.firstTurn[h.ID][m.Ref(slice)] = turn
			}
		}
	}
	switch turn, needed := a.firstTurn[h.ID][ref]; {
	case !needed:
		return uplinks.Unneeded
	case !h.turns[turn].begun:
		return uplinks.Early
	case a.s.endOf(h.turns[turn]) < a.lookedS:
		return uplinks.Repeated
	default:
		return uplinks.Needed
	}
}
