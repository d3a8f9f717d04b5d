//go:build linux

package main

import (
	"context"
	"sync"
	"syscall"
	"time"
)

// starvedShare is how much of the time a starved node may run.
const starvedShare = 0.05

// starve lets the node run for only a twentieth of every 200 ms, for as long as f runs.
func (m *machine) starve(f func()) {
	const period = 200 * time.Millisecond
	running := time.Duration(starvedShare * float64(period))
	ctx, feed := context.WithCancel(m.swarm.life)
	var starving sync.WaitGroup
	starving.Go(func() {
		for sleep(ctx, running) {
			m.signal(syscall.SIGSTOP)
			sleep(ctx, period-running)
			m.signal(syscall.SIGCONT)
		}
	})
	f()
	feed()
	starving.Wait()
}

// outageTime is how long the trackers are away. It is longer than a chat waits, so no chat can merely outlast it.
func outageTime(patience time.Duration) time.Duration { return patience + 10*time.Second }

// together has some machines suffer a fault at the same time. The fault lasts until meanwhile has returned.
func together(machines []*machine, kind string, applyFault func(m *machine, last func()), meanwhile func()) {
	var struck, healed sync.WaitGroup
	over := make(chan struct{})
	struck.Add(len(machines))
	for _, m := range machines {
		healed.Go(func() {
			m.duringFault(kind, func() {
				applyFault(m, func() {
					struck.Done()
					<-over
				})
			})
		})
	}
	struck.Wait()
	meanwhile()
	close(over)
	healed.Wait()
}

// tryStarvation starves every node at once. No turn may fail for it.
func (s *swarm) tryStarvation() {
	together(s.nodes(), starve, (*machine).starve, func() { sleep(s.life, s.rest) })
}

// tryPausedTrackers pauses every tracker. Chats must go on, and afterwards the tracker that donors follow must count truly again.
func (s *swarm) tryPausedTrackers() {
	together(s.trackers, pause, (*machine).freeze, func() { s.demandChats("while every tracker is paused", s.chatters[0]) })
	s.awaitTrueCount(0, "a tracker that was paused counts only true copies", defaultPatience+s.slack)
}

// tryNoTrackers kills every tracker, and chats must go on.
func (s *swarm) tryNoTrackers() {
	stayDown := func(m *machine, last func()) {
		m.stop(syscall.SIGKILL)
		last()
		m.start()
	}
	behindSymmetricNAT := s.chatters[4%len(s.chatters)]
	together(s.trackers, kill, stayDown, func() { s.demandChats("with no tracker", behindSymmetricNAT) })
}

// demandChats lets the load run through an outage. Early in it, one chatter loses all but its invite, and must be answered as a newcomer.
func (s *swarm) demandChats(when string, newcomer *machine) {
	over := time.Now().Add(outageTime(s.patience))
	sleep(s.life, 2*time.Second)
	newcomer.duringFault(emptyDisk, func() {
		newcomer.stop(syscall.SIGKILL)
		s.must(newcomer.wipe(false))
		newcomer.start()
	})
	s.await(survives, "a newcomer is answered "+when, defaultPatience+s.slack, func() bool {
		newcomer.chatting.Lock()
		defer newcomer.chatting.Unlock()
		t := s.main.draw(s.rng("newcomer", newcomer.name))
		newcomer.take(t, s.main.full, newcomer.api.askMetered)
		return t.Error == ""
	})
	sleep(s.life, time.Until(over))
}
