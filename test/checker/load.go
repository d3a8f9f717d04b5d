//go:build linux

package main

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"
)

// converse sends a chatter one request after another until ctx ends. Now and then a second user asks at the same moment.
func (m *machine) converse(ctx context.Context) {
	s := m.swarm
	aside := s.rng("side turns", m.name)
	varied := s.rng("varied turns", m.name)
	for rng := s.rng("turns", m.name); sleep(ctx, between(rng, 0, 2*s.think)); {
		first := m.model.draw(rng)
		second := m.model.draw(rng)
		crowded := rng.IntN(20) == 0
		if !until(ctx, func() bool { return m.api.answers(ctx) }) {
			return
		}
		var users sync.WaitGroup
		m.chatting.Lock()
		users.Go(func() { m.take(first, m.model.full, m.api.askMetered) })
		if crowded {
			users.Go(func() { m.take(second, m.model.full, m.api.ask) })
		}
		users.Wait()
		if aside.IntN(10) == 0 && s.changing.Load() {
			m.takeSide(drawSideTurn(aside))
		}
		if m.model == s.real && varied.IntN(10) == 0 {
			m.take(drawVariedTurn(varied), m.model.full, m.api.askMetered)
		}
		m.chatting.Unlock()
	}
}

// visit is converse for a user who has no chatter running, and so joins the swarm afresh for each turn.
func (m *machine) visit(ctx context.Context) {
	for rng := m.swarm.rng("turns", m.name); sleep(ctx, time.Second); {
		m.take(m.model.draw(rng), m.model.full, m.askByCommand)
	}
}

func (m *machine) askByCommand(ctx context.Context, t *turn) {
	m.chatByCommand(ctx, t, t.Model, "--cache", strconv.Itoa(m.model.cacheBytes))
}

// chatByCommand sends a turn's request to a model with `kestrel run`, and fills in what comes back.
func (m *machine) chatByCommand(ctx context.Context, t *turn, model string, flags ...string) {
	args := slices.Concat([]string{"run", model, t.Prompt}, flags, t.flags())
	if t.Patience != 0 && t.Patience != defaultPatience {
		args = append(args, "--patience", t.Patience.String())
	}
	reply, err := m.run(ctx, args...)
	t.Reply = reply
	if err != nil {
		t.Error = err.Error()
	}
}

// take sends a turn's request with ask, and records the answer beside the reference reply from the model's complete file.
func (m *machine) take(t *turn, full *fullCopy, ask func(context.Context, *turn)) {
	s := m.swarm
	s.must(full.answer(s.life, t))
	ctx, cancel := context.WithTimeout(s.life, cmp.Or(t.StoppedAfter, hang))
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
	t.Catalog, _ = m.api.metric(ctx, catalogMetric)
	t.Trackers, _ = m.api.metric(ctx, "kestrel_trackers")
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
	t := m.model.draw(rng)
	running := t.repeated()
	restarted := t.repeated()
	m.take(t, m.model.full, m.api.askMetered)
	if t.Error != "" {
		return
	}
	m.unplug(func() {
		m.take(running, m.model.full, m.api.ask)
		m.stop(syscall.SIGKILL)
		m.start()
		m.take(restarted, m.model.full, m.api.ask)
	}, "deaf", "mute")
}

func (t *turn) repeated() *turn {
	return &turn{Model: t.Model, Prompt: t.Prompt, Tokens: t.Tokens, Stream: t.Stream, Seed: t.Seed, Temperature: t.Temperature, Alone: true, Repeat: true}
}
