//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/test/hostile"
)

const (
	botnet = "botnet"
	// botnetNetworks is how many networks the attackers have. SECURITY.md says that the defences are sized for that many.
	botnetNetworks = 4
)

const (
	// narrowLink carries some 120 chunks a second. Without a limit an attacker would overload this machine's processors instead.
	narrowLink = "rate 2mbit burst 16kb"
	// wideLink is for frameAttack, whose frames have up to 64 KiB each and cost nobody any work.
	wideLink = "rate 100mbit burst 256kb"

	// frameAttack needs more time than the others. It begins with five sizes of frame that are refused, and each takes some 4 s.
	frameAttack = "leave frames unfinished"
)

// limitLink sets the rate of a machine's link, in both directions.
func (m *machine) limitLink(rate string) error {
	limit := "qdisc replace dev %s root tbf latency 100ms " + rate
	return errors.Join(
		m.host.Run("", "tc", strings.Fields(fmt.Sprintf(limit, "eth0"))...),
		m.swarm.internet.Run("", "tc", strings.Fields(fmt.Sprintf(limit, m.plug))...),
	)
}

func (m *machine) unlimitLink() error {
	return errors.Join(
		m.host.Run("", "tc", "qdisc", "delete", "dev", "eth0", "root"),
		m.swarm.internet.Run("", "tc", "qdisc", "delete", "dev", m.plug, "root"),
	)
}

// runAttacks has the attackers carry out one attack after another, until ctx ends. No turn may fail because of them.
func (s *swarm) runAttacks(ctx context.Context) {
	rng := s.rng("attacks", "")
	attacks := hostile.Attacks()
	for {
		rng.Shuffle(len(attacks), func(i, j int) { attacks[i], attacks[j] = attacks[j], attacks[i] })
		for _, name := range attacks {
			if !sleep(ctx, between(rng, 0, s.rest/4)) {
				return
			}
			length := between(rng, s.rest/2, s.rest)
			if name == frameAttack {
				length += 2 * s.rest
			}
			s.attack(name, length)
		}
	}
}

func (s *swarm) attack(name string, length time.Duration) {
	var networks sync.WaitGroup
	var hits atomic.Int64
	began := time.Now()
	for _, m := range s.attackers {
		networks.Go(func() {
			if name == frameAttack {
				s.must(m.limitLink(wideLink))
				defer func() { s.must(m.limitLink(narrowLink)) }()
			}
			out, err := m.runProgram(s.life, s.liar, "--attack", name, "--model", mainModel, "--for", length.String())
			s.must(err)
			landed, _ := strconv.ParseInt(strings.TrimSpace(out), 10, 64)
			hits.Add(landed)
		})
	}
	networks.Wait()
	s.record.add(event{Node: "the botnet", Began: began, Fault: &fault{Kind: "attack: " + name, Role: botnet, Hits: hits.Load()}})
	s.faults.Add(1)
	if hits.Load() > 0 {
		s.haveHit.Store(name, true)
	}
}

func (s *swarm) everyAttackHasHit() bool {
	for _, name := range hostile.Attacks() {
		if _, ok := s.haveHit.Load(name); !ok {
			return false
		}
	}
	return true
}
