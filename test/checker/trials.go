//go:build linux

package main

import (
	"context"
	"fmt"
	"log"
	"slices"
	"sync"
	"syscall"
	"time"
)

// catchUp is how long docs/guide/operate.md says that a tracker takes to start giving orders.
const catchUp = 25 * time.Second

// await records how long a condition took to come true.
func (s *swarm) await(p promise, what string, bound time.Duration, holds func() bool) bool {
	ctx, cancel := context.WithTimeout(s.life, bound)
	defer cancel()
	began := time.Now()
	met := until(ctx, holds) && ctx.Err() == nil
	if s.life.Err() == nil {
		s.record.add(event{Node: "the swarm", Began: began, Wait: &wait{Promise: p, Until: what, Bound: bound, Met: met}})
	}
	return met
}

func (s *swarm) atFloor() bool {
	s.look()
	return least(s.byCopies(s.lasting, onDisk)) >= copyFloor
}

// awaitTrueCount waits until a tracker counts truly, and logs its count beside the disks' if it does not.
func (s *swarm) awaitTrueCount(tracker int, what string, bound time.Duration) {
	if s.await(copies, what, bound, func() bool { return s.countsTruly(tracker) }) || s.life.Err() != nil {
		return
	}
	log.Printf("the slices by their copies are %v on all disks, and %v on honest ones",
		s.byCopies(s.main.slices, onDisk), s.byCopies(s.main.slices, onHonestDisk))
	s.logShortSlices()
}

// countsTruly reports whether a tracker counts every copy of an honest donor, and none that is not on a live donor's disk.
// It must count three of everything, unless it has unmasked more liars than the first, whose orders the donors follow.
func (s *swarm) countsTruly(tracker int) bool {
	st := s.ask(tracker)
	knowsOfMoreLiars := tracker > 0 && st.Suspects > s.ask(0).Suspects
	s.look()
	return st.Ready && (knowsOfMoreLiars || least(st.counted()) >= copyFloor) && len(s.overcounted(st, onDisk)) == 0 &&
		!exceeds(s.byCopies(s.main.slices, onHonestDisk), st.counted()) && !exceeds(st.counted(), s.byCopies(s.main.slices, onDisk))
}

// tryRecovery checks that after the storm every slice gets back to three copies, and that every node learns of a model that
// was replaced meanwhile.
func (s *swarm) tryRecovery() {
	side := s.replaceSideModel(0, false)
	s.await(copies, "every slice is on three disks after the storm", catchUp+noticeDeath+2*s.slack, s.atFloor)
	s.demandSideModel("after the storm", side)
}

// tryEmptyTracker restarts a tracker that knows nothing. It must not say that it has caught up before it has.
func (s *swarm) tryEmptyTracker() {
	m := s.trackers[0]
	var stragglers sync.WaitGroup
	m.duringFault(emptyDisk, func() {
		m.stop(syscall.SIGKILL)
		s.must(m.wipe(true))
		for _, d := range s.donors[:s.donorCount/2] { // Delay half the donors, or all might report before the tracker can be asked.
			stragglers.Go(func() { d.unplug(func() { sleep(s.life, 5*time.Second) }, "mute") })
		}
		sleep(s.life, time.Second)
		m.start()
	})
	s.await(survives, "a tracker with an empty disk has caught up", catchUp+s.slack, func() bool {
		st := s.ask(0)
		if st.Ready {
			s.record.add(event{Node: m.name, Claim: &claim{Counted: st.counted(), AtLeast: copyFloor}})
		}
		return st.Ready
	})
	stragglers.Wait()
	for i, m := range s.trackers {
		s.awaitTrueCount(i, m.name+" counts only true copies", defaultPatience+s.slack)
	}
}

// chooseVictims picks a third of the honest donors. It spares any that would be the last honest holder of a slice.
func (s *swarm) chooseVictims() (victims []*machine) {
	s.look()
	for _, victim := range s.donors {
		spared := func(m *machine, h *holding, slice string) bool {
			return m != victim && !slices.Contains(victims, m) && onHonestDisk(m, h, slice)
		}
		if len(victims) < s.donorCount/3 && victim.misbehaviour == "" && least(s.byCopies(s.lasting, spared)) > 0 {
			victims = append(victims, victim)
		}
	}
	return victims
}

// tryRepair takes away a third of the donors for good, without a word, and the seed too unless the storm keeps it.
// The bytes to copy take no time to speak of, so the bound is the time to notice.
func (s *swarm) tryRepair() {
	victims := s.chooseVictims()
	dead := "donors"
	if !s.keepSeed {
		if s.needsDiscard(victims) {
			s.discard()
			victims = s.chooseVictims()
		}
		s.seed.cutPower()
		s.setSeedAway(true)
		dead = "donors and the seed"
	}
	for _, victim := range victims {
		victim.cutPower()
	}
	short := 0
	for _, n := range s.byCopies(s.lasting, onDisk)[:copyFloor] {
		short += n
	}
	what := fmt.Sprintf("%d slices are on three disks again, after %d %s died", short, len(victims), dead)
	if !s.await(copies, what, noticeDeath+s.slack, s.atFloor) {
		s.logShortSlices()
	}
	for i, m := range s.trackers {
		s.awaitTrueCount(i, m.name+" counts only the living", noticeDeath+s.slack)
	}
}

// logShortSlices says who has each slice that is below the floor, and what each tracker thinks.
func (s *swarm) logShortSlices() {
	s.census.mu.Lock()
	for _, slice := range s.lasting {
		var holders []string
		for _, m := range s.donors {
			if onDisk(m, s.census.holdings[m], slice) {
				holders = append(holders, m.name)
			}
		}
		if len(holders) < copyFloor {
			log.Printf("slice %s is only on %v", slice, holders)
		}
	}
	s.census.mu.Unlock()
	for i, watcher := range s.watchers {
		status, err := watcher.run(s.life, "status", "--json")
		log.Printf("the status of %s, with error %v: %s", s.trackers[i].name, err, status)
	}
}

// cutPower ends a node as a power cut does: its peers get no reset.
func (m *machine) cutPower() {
	s := m.swarm
	m.duringFault(kill, func() {
		s.must(s.internet.Nft(fmt.Sprintf("add element bridge cuts mute { %q }", m.plug)))
		m.stop(syscall.SIGKILL)
	})
	s.census.update(m, func(h *holding) { h.dead = true })
}

// tryOffline stops every node. It checks that each chatter can still repeat its last turn, and says in time why it cannot
// take a long new one.
func (s *swarm) tryOffline() {
	var again []*turn
	for _, m := range s.chatters {
		t := m.model.draw(s.rng("last turn", m.name))
		m.take(t, m.model.full, m.api.askMetered)
		again = append(again, t.repeated())
	}
	for _, m := range s.nodes() {
		m.stop(syscall.SIGKILL)
	}
	var users sync.WaitGroup
	for i, m := range s.chatters {
		users.Go(func() {
			m.unplug(func() {
				again[i].Patience = s.patience
				m.take(again[i], m.model.full, m.askByCommand)
				m.take(&turn{Model: m.model.name, Prompt: "is anybody there", Tokens: 100, Alone: true, Patience: s.patience}, m.model.full, m.askByCommand)
			}, "deaf", "mute")
		})
	}
	users.Wait()
}
