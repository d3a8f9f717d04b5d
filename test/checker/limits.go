//go:build linux

package main

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// shrinkTime is how long a volunteer may take to come within a lowered cap.
const shrinkTime = time.Minute

// tryBan bans a donor and a chatter, and lets them in again. Meanwhile the donor's copies are made elsewhere,
// and the chatter can use what it has, and is told why it can get no more.
func (s *swarm) tryBan() {
	// Neither of these is behind NAT, so each can be banned by its own address.
	giver := s.donors[0]
	taker := s.chatters[0]
	networks := []string{giver.host.Addr.String(), taker.host.Addr.String()}
	taker.chatting.Lock()
	defer taker.chatting.Unlock()
	last := s.main.draw(s.rng("ban", taker.name))
	taker.take(last, s.main.full, taker.api.askMetered)

	askMore := func(ask func(context.Context, *turn)) (refusal string) {
		t := &turn{Model: mainModel, Prompt: "more than a cache holds", Tokens: 30, Patience: s.patience}
		taker.take(t, s.main.full, ask)
		return t.Error
	}
	taker.duringFault(ban, func() {
		s.operate(slices.Concat([]string{"ban"}, networks)...)
		s.look() // The donor may have been the witness of a deletion that the census has yet to see.
		s.census.update(giver, func(h *holding) { h.dead = true })
		s.await(survives, "a banned chatter has lost its trackers", s.slack, func() bool {
			trackers, ok := taker.api.metric(s.life, "kestrel_trackers")
			return ok && trackers == 0
		})
		taker.take(last.repeated(), s.main.full, taker.api.ask)
		s.awaitTrueCount(0, "a banned donor's copies are made again, and its own do not count", noticeDeath+s.slack)
		taker.stop(syscall.SIGKILL)
		s.await(survives, "a banned chatter is told why it gets nothing", s.patience+s.slack, func() bool {
			return strings.Contains(askMore(taker.askByCommand), "banned")
		})
		taker.start()

		s.operate(slices.Concat([]string{"ban", "--lift"}, networks)...)
		s.census.update(giver, func(h *holding) { h.dead = false })
		s.await(survives, "a chatter is answered after its ban is lifted", defaultPatience+s.slack, func() bool {
			return askMore(taker.api.askMetered) == ""
		})
	})
	s.awaitTrueCount(0, "a donor counts again after its ban is lifted", defaultPatience+s.slack)
}

// tryLowerCaps puts the last copies of retired versions under pressure. If those leave no room for three copies of the rest, the
// operator discards them, but only once the donors have met their caps.
func (s *swarm) tryLowerCaps() {
	crowded := s.halvingNeedsDiscard(s.donorCount / 3)
	s.lowerCaps(func() {}, func() {
		if crowded {
			s.discard()
		}
	})
}

// lowerCaps halves the disks of a third of the donors and chatters, all at once and as they run, and then gives them back.
// They must be within those caps a minute after meanwhile has returned. It calls afterwards before it counts the copies.
func (s *swarm) lowerCaps(meanwhile, afterwards func()) {
	donors := s.donors[:s.donorCount/3]
	chatters := s.chatters[:s.chatterCount/3]
	setCaps := func(divisor int) {
		for _, m := range donors {
			m.order("config", "disk", strconv.Itoa(s.donorBytes()/divisor))
		}
		for _, m := range chatters {
			m.order("config", "cache", strconv.Itoa(cacheBytes/divisor))
		}
	}
	within := func(machines []*machine, capBytes int) bool {
		return !slices.ContainsFunc(machines, func(m *machine) bool {
			return m.heldBytes() > capBytes
		})
	}

	s.setShrinking(donors, true)
	setCaps(2)
	meanwhile()
	s.await(survives, "volunteers are within their halved caps", shrinkTime+s.slack, func() bool {
		s.look()
		return within(donors, s.donorBytes()/2) && within(chatters, cacheBytes/2)
	})
	afterwards()
	if !s.await(copies, "every slice is on three disks after that", noticeDeath+s.slack, s.atFloor) {
		s.logShortSlices()
	}
	setCaps(1)
	s.setShrinking(donors, false)
}

// setForced tells the census whether a donor's owner is deleting its last copies. What went before that is judged as usual.
func (s *swarm) setForced(m *machine, forced bool) {
	s.look()
	s.census.update(m, func(h *holding) { h.forced = forced })
}

// setShrinking tells the census whether these donors' owners want their disks back.
func (s *swarm) setShrinking(donors []*machine, shrinking bool) {
	s.look()
	for _, m := range donors {
		s.census.update(m, func(h *holding) { h.shrinking = shrinking })
	}
}
