//go:build linux

package virtual

import (
	"net/netip"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
	"github.com/kestrel-commons/kestrel/lab/virtual/clock"
)

// A bench is a Net whose Stacks are all in this process, on the clock of package synctest.
type bench struct {
	*Net
	t      *testing.T
	stacks []*Stack
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func home(mbit, lossPercent float64) plan.Node {
	return plan.Node{NAT: scenario.Open, Link: plan.Link{DownMbit: mbit, UpMbit: mbit, DelayMs: 10, BufferMs: 100, LossPercent: lossPercent}}
}

func behind(nat scenario.NAT) plan.Node {
	n := home(10, 0)
	n.NAT = nat
	return n
}

func onBench(t *testing.T, nodes []plan.Node, test func(*bench)) {
	t.Helper()
	for id := range nodes {
		nodes[id].ID = id
	}
	synctest.Test(t, func(t *testing.T) {
		p := &plan.Plan{Scenario: &scenario.Scenario{Scale: 1}, Seed: 1, Nodes: nodes}
		b := &bench{Net: must(Create(filepath.Join(t.TempDir(), "links"), p)), t: t, stacks: make([]*Stack, len(nodes))}
		b.now.Store(int64(clock.Now()))
		b.StartClock()
		for id := range nodes {
			b.restart(id)
		}
		test(b)
		for _, s := range b.stacks {
			s.crash()
		}
		synctest.Wait()
		b.Close()
	})
}

// crash ends all of a Stack's sockets without a word.
func (s *Stack) crash() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.tcp.conns {
		c.reader.close()
		c.writer.close()
		c.end(nil)
	}
	if s.tcp.listener != nil {
		s.tcp.listener.acceptor.close()
	}
	if s.udp != nil {
		s.udp.reader.close()
		s.udp.options.Close()
	}
}

func (b *bench) restart(id int) {
	if b.stacks[id] != nil {
		b.stacks[id].crash()
	}
	b.Start(id)
	b.stacks[id] = newStack(b.shared, id)
}

func (b *bench) public(id int) netip.AddrPort { return netip.AddrPortFrom(publicAddr(id), port) }

// run plays windows for a while, as the drivers of the nodes would.
func (b *bench) run(d time.Duration) {
	each := func(do func(*Stack)) {
		for _, s := range b.stacks {
			if s.wire.site.live {
				do(s)
			}
		}
	}
	for end := b.Now() + d; b.Now() < end; b.closeWindow() {
		synctest.Wait()
		b.openWindow(end)
		each(func(s *Stack) {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.wire.beginWindow()
		})
		for clock.Now() < b.shared.until {
			each(func(s *Stack) { s.deliver(clock.Now()) })
			time.Sleep(tick)
			synctest.Wait()
		}
		each(func(s *Stack) {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.wire.endWindow()
		})
	}
}

// await plays windows until do has returned, and returns how long it took.
func (b *bench) await(do func()) time.Duration {
	began := time.Now()
	took := make(chan time.Duration, 1)
	go func() {
		do()
		took <- time.Since(began)
	}()
	for len(took) == 0 && time.Since(began) < time.Hour {
		b.run(b.window)
	}
	if len(took) == 0 {
		b.t.Fatal("it is still waiting after an hour")
	}
	return <-took
}
