//go:build unix

package network

import (
	"context"
	"io"
	"net/netip"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A connectFunc makes one more connection to something that echoes.
type connectFunc func() io.ReadWriteCloser

// BenchmarkCost measures both ends together. Run it with -cpu 1, as the lab runs a node.
func BenchmarkCost(b *testing.B) {
	// This run only sleeps, to show how much of the sparse run's cost is the sleeping itself.
	b.Run("sleep", func(b *testing.B) {
		defer reportCPU(b)()
		for b.Loop() {
			time.Sleep(time.Millisecond)
		}
	})
	b.Run("tcp", func(b *testing.B) { measureCosts(b, connectorFor(b, (*connector).dialTCP)) })
	b.Run("quic", func(b *testing.B) { measureCosts(b, connectorFor(b, (*connector).dialQUIC)) })
}

func connectorFor(b *testing.B, dial func(*connector, context.Context, wire.PeerID, netip.AddrPort) (*transport.Stream, error)) connectFunc {
	var hosts [2]*Host
	for i := range hosts {
		h, err := New(Config{Key: newKey(), Listen: "127.0.0.1:0", MaxConns: 100_000})
		if err != nil {
			b.Fatal(err)
		}
		b.Cleanup(func() { h.Close() })
		h.Handle(Exchange, echo)
		hosts[i] = h
	}
	return func() io.ReadWriteCloser {
		p, err := dial(&hosts[0].connector, b.Context(), hosts[1].id, hosts[1].sockets.Addr())
		if err != nil {
			b.Fatal(err)
		}
		c, err := hosts[0].open(p, Exchange, Direct)
		if err != nil {
			b.Fatal(err)
		}
		return c
	}
}

func measureCosts(b *testing.B, connect connectFunc) {
	const neighbours = 80
	buf := make([]byte, 300)
	ask := func(c io.ReadWriter) {
		if _, err := c.Write(buf); err != nil {
			b.Fatal(err)
		}
		if _, err := io.ReadFull(c, buf); err != nil {
			b.Fatal(err)
		}
	}
	b.Run("connection", func(b *testing.B) {
		defer reportCPU(b)()
		for b.Loop() {
			c := connect()
			ask(c)
			c.Close()
		}
	})
	// This run sends one message at a time to each neighbour in turn, and sleeps in
	// between. A real node works like that, so nothing gets batched.
	b.Run("sparse", func(b *testing.B) {
		before, goroutines := liveBytes(), runtime.NumGoroutine()
		conns := make([]io.ReadWriteCloser, neighbours)
		for i := range conns {
			conns[i] = connect()
			defer conns[i].Close()
			ask(conns[i])
		}
		each, goroutines := (liveBytes()-before)/neighbours, runtime.NumGoroutine()-goroutines
		report := reportCPU(b)
		for i := 0; b.Loop(); i++ {
			ask(conns[i%neighbours])
			time.Sleep(time.Millisecond)
		}
		report()
		b.ReportMetric(each/1000, "kB/conn")
		b.ReportMetric(float64(goroutines)/neighbours, "goroutines/conn")
	})
}

func reportCPU(b *testing.B) func() {
	used := func() float64 {
		var u syscall.Rusage
		if err := syscall.Getrusage(syscall.RUSAGE_SELF, &u); err != nil {
			b.Fatal(err)
		}
		return float64(u.Utime.Nano()+u.Stime.Nano()) / 1000
	}
	before := used()
	return func() { b.ReportMetric((used()-before)/float64(b.N), "cpu-µs/op") }
}

func liveBytes() float64 {
	// Wait for the connections of earlier runs to close.
	time.Sleep(3 * time.Second)
	runtime.GC()
	// A second collection is needed, because the first only ages the buffer pools.
	runtime.GC()
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc + m.StackInuse)
}
