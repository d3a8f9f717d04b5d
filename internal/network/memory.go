package network

import (
	"context"
	"log/slog"
	"math"
	"net/netip"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// The limits on each connection and each subnet add up to far more memory than a machine has, if enough subnets take part.
// So a process also has a limit, which is the sum of these for its Hosts.
const (
	volunteerMemoryBytes = 512 << 20
	seedMemoryBytes      = 1 << 30
	// trackerMemoryBytes is over twice what 50,000 peers need.
	trackerMemoryBytes = 1536 << 20
)

const (
	// maxUnderestimate is how many times its estimate (Stream.HeldBytes) a connection may really hold. If the estimates are too small to
	// explain the memory in use even so, the peers are not to blame.
	maxUnderestimate = 32
	// releaseTime is how long the users of broken connections are given to let go of their memory.
	releaseTime = 100 * time.Millisecond
	// lightBytes is more than a few idle connections hold. If no subnet holds more, the excess may belong to connections that
	// have just ended, so the guard waits for lingerTime before it breaks any.
	lightBytes = 256 << 10
	lingerTime = 5 * time.Second
)

// A MemoryGuard bounds the memory that peers can make a whole process hold. After each garbage collection it compares what
// is still in use with a limit. While that is exceeded, it breaks connections of the subnets that hold the most. It leaves
// new connections to the admission control, so a peer whose subnet holds little keeps its connections, and can make more.
//
// It measures the heap, and uses estimates only to choose the connections, so the bound covers what nobody thought to count.
// All the Hosts of a process share one. The zero value is ready for use, and it is safe for concurrent use.
type MemoryGuard struct {
	// checking means that a goroutine is comparing the memory with the limit, or breaking connections.
	checking atomic.Bool

	mu    sync.Mutex
	hosts []*Host
	// waiting means that the guard will be told of the next garbage collection.
	waiting bool
	// warnedAt is when the guard last logged that it had broken connections.
	warnedAt time.Time
}

// watch adds a Host's connections to those that the guard may break, until the Host is closed.
func (g *MemoryGuard) watch(h *Host) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.hosts = append(g.hosts, h)
	if !g.waiting {
		g.awaitCollection()
	}
	context.AfterFunc(h.ctx, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.hosts = slices.DeleteFunc(slices.Clone(g.hosts), func(other *Host) bool { return other == h })
	})
}

// awaitCollection has collected called after the next garbage collection. Unlike a timer, that never wakes an idle node.
// The lock must be held.
func (g *MemoryGuard) awaitCollection() {
	g.waiting = true
	runtime.AddCleanup(new(*MemoryGuard), (*MemoryGuard).collected, g)
}

func (g *MemoryGuard) collected() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.waiting = false
	if len(g.hosts) == 0 {
		return
	}
	g.awaitCollection()
	if !g.checking.Swap(true) {
		go g.check(g.hosts)
	}
}

// check breaks connections until the memory in use is within the limit, or the peers are not to blame for it.
func (g *MemoryGuard) check(hosts []*Host) {
	defer g.checking.Store(false)
	limit := memoryLimitBytes(hosts)
	heavyAt := time.Now()
	for used := memoryInUseBytes(); used > limit; used = memoryInUseBytes() {
		// A quarter of the limit is freed too, so that an attacker cannot force a collection with every connection.
		chosen, heaviestBytes := heaviestHolders(holdersAt(hosts), used-limit*3/4, limit/maxUnderestimate)
		if len(chosen) == 0 {
			return
		}
		if heaviestBytes > lightBytes {
			heavyAt = time.Now()
		}
		if heaviestBytes > lightBytes || time.Since(heavyAt) > lingerTime {
			for _, holder := range chosen {
				holder.abort()
			}
			g.warn(hosts[0].log, used, limit, chosen)
		}
		time.Sleep(releaseTime)
		// It takes two collections to free the buffers that have gone back to their pools.
		runtime.GC()
		runtime.GC()
	}
}

func (g *MemoryGuard) warn(log *slog.Logger, used, limit int64, broken []holder) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if time.Since(g.warnedAt) < time.Minute {
		return
	}
	g.warnedAt = time.Now()
	log.Warn("peers hold too much of this program's memory, so the networks that hold the most have lost some connections; "+
		"to allow more, set the environment variable GOMEMLIMIT to twice the limit that you want",
		"used_mib", used>>20, "limit_mib", limit>>20, "connections", len(broken), "one_network", broken[0].subnet)
}

// memoryLimitBytes returns how much memory a process with some Hosts may have in use. Garbage can take as much again, so the
// limit is half of GOMEMLIMIT if the owner has set that.
func memoryLimitBytes(hosts []*Host) (limit int64) {
	if total := debug.SetMemoryLimit(-1); total != math.MaxInt64 {
		return total / 2
	}
	for _, h := range hosts {
		limit += memoryBytesFor(h.role)
	}
	return limit
}

func memoryBytesFor(role wire.Role) int64 {
	switch role {
	case wire.Tracker:
		return trackerMemoryBytes
	case wire.Seed:
		return seedMemoryBytes
	default:
		return volunteerMemoryBytes
	}
}

// memoryInUseBytes returns the size of the goroutines' stacks, and of the objects that the last garbage collection found in use.
func memoryInUseBytes() int64 {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64() + samples[1].Value.Uint64())
}

// A holder is one connection, with an estimate of the memory that it holds.
type holder struct {
	subnet netip.Prefix
	bytes  int64
	began  time.Time
	abort  func()
}

func holdersAt(hosts []*Host) (holders []holder) {
	for _, h := range hosts {
		for _, p := range h.sockets.Streams() {
			holders = append(holders, holderOf(p))
		}
	}
	return holders
}

func holderOf(p *transport.Stream) holder {
	return holder{subnet: SubnetOf(p.From().Addr()), bytes: p.HeldBytes(), began: p.Began(), abort: p.Abort}
}

// heaviestHolders chooses connections that hold up to excessBytes together, but stops once the rest hold only minBytes.
// It spares any subnet that is down to half of what the heaviest held, since the estimates may be too low, and the caller
// should measure again first. The newest go first, so that in an honest crowd the oldest transfers finish.
// It also returns what the heaviest subnet holds.
func heaviestHolders(holders []holder, excessBytes, minBytes int64) (chosen []holder, heaviest int64) {
	bySubnet := make(map[netip.Prefix]int64)
	var total int64
	for _, h := range holders {
		total += h.bytes
		bySubnet[h.subnet] += h.bytes
		heaviest = max(heaviest, bySubnet[h.subnet])
	}
	goal := max(total-excessBytes, minBytes)
	slices.SortFunc(holders, func(a, b holder) int { return b.began.Compare(a.began) })
	for _, h := range holders {
		if total > goal && bySubnet[h.subnet] > heaviest/2 {
			total -= h.bytes
			bySubnet[h.subnet] -= h.bytes
			chosen = append(chosen, h)
		}
	}
	return chosen, heaviest
}

// Hold tells the MemoryGuard that the user of a Conn keeps a large buffer for it, until release is called.
// A Write that is in progress is counted without that.
func Hold(c Conn, bytes int) (release func()) {
	plain, ok := c.(*conn)
	if !ok {
		return func() {}
	}
	plain.Hold(bytes)
	return func() { plain.Hold(-bytes) }
}
