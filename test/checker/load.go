//go:build linux

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"syscall"
	"time"
)

// drawTurn picks one of 2,000 requests: enough that a chatter seldom has its slices, and few enough that references are reused.
func drawTurn(rng *rand.Rand) *turn {
	n := rng.IntN(2000)
	return &turn{Model: mainModel, Prompt: fmt.Sprint("kestrel", n), Tokens: 2 + n%3, Stream: rng.IntN(2) == 0}
}

// converse keeps a chatter busy until ctx ends. Now and then a second user asks at the same moment.
func (m *machine) converse(ctx context.Context) {
	s := m.swarm
	aside := s.rng("side turns", m.name)
	for rng := s.rng("turns", m.name); sleep(ctx, between(rng, 0, 2*s.think)); {
		first, second, crowded := drawTurn(rng), drawTurn(rng), rng.IntN(20) == 0
		if !until(ctx, func() bool { return m.api.answers(ctx) }) {
			return
		}
		var users sync.WaitGroup
		m.chatting.Lock()
		users.Go(func() { m.take(first, s.full, m.api.askMetered) })
		if crowded {
			users.Go(func() { m.take(second, s.full, m.api.ask) })
		}
		users.Wait()
		if aside.IntN(10) == 0 && s.changing.Load() {
			m.takeSide(drawSideTurn(aside))
		}
		m.chatting.Unlock()
	}
}

// visit is converse for a user who has no chatter running, and so joins the swarm afresh for each turn.
func (m *machine) visit(ctx context.Context) {
	for rng := m.swarm.rng("turns", m.name); sleep(ctx, time.Second); {
		m.take(drawTurn(rng), m.swarm.full, m.askByCommand)
	}
}

func (m *machine) askByCommand(ctx context.Context, t *turn) {
	args := []string{"run", "--cache", strconv.Itoa(cacheBytes), "--max-tokens", strconv.Itoa(t.Tokens), t.Model, t.Prompt}
	if t.Patience != 0 && t.Patience != defaultPatience {
		args = append(args, "--patience", t.Patience.String())
	}
	reply, err := m.run(ctx, args...)
	t.Reply = reply
	if err != nil {
		t.Error = err.Error()
	}
}

// take sends a turn's request with ask, and records the answer beside the full copy's.
func (m *machine) take(t *turn, full *fullCopy, ask func(context.Context, *turn)) {
	s := m.swarm
	s.must(full.answer(s.life, t))
	ctx, cancel := context.WithTimeout(s.life, hang)
	defer cancel()
	began := time.Now()
	ask(ctx, t)
	if s.life.Err() != nil {
		return
	}
	s.record.add(event{Node: m.name, Began: began, Turn: t})
	if t.Error == "" {
		s.turns.Add(1)
	}
}

// takeSide is take for the side model. Its versions are asked afterwards, since one may be published meanwhile.
func (m *machine) takeSide(t *turn) {
	s := m.swarm
	ctx, cancel := context.WithTimeout(s.life, hang)
	defer cancel()
	began := time.Now()
	m.api.askMetered(ctx, t)
	ended := time.Now()
	s.must(s.side.answer(s.life, t))
	if s.life.Err() == nil {
		s.record.add(event{Node: m.name, Began: began, Ended: ended, Turn: t})
	}
}

// repeatAlone has a chatter answer, and then answer again with nobody in reach: as it runs, and after being killed.
func (m *machine) repeatAlone(rng *rand.Rand) {
	m.chatting.Lock()
	defer m.chatting.Unlock()
	t := drawTurn(rng)
	running, restarted := t.repeated(), t.repeated()
	m.take(t, m.swarm.full, m.api.askMetered)
	if t.Error != "" {
		return
	}
	m.unplug(func() {
		m.take(running, m.swarm.full, m.api.ask)
		m.stop(syscall.SIGKILL)
		restarted.DenseRotted = m.lostToRot(m.swarm.dense)
		m.start()
		m.take(restarted, m.swarm.full, m.api.ask)
	}, "deaf", "mute")
}

func (t *turn) repeated() *turn {
	return &turn{Model: t.Model, Prompt: t.Prompt, Tokens: t.Tokens, Stream: t.Stream, Alone: true, Repeat: true}
}
