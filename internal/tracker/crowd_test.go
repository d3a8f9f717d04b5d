//go:build linux

package tracker_test

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// The crowd of TestLoad. One peer in eight is a donor, and between them they
// hold 11 copies, so the tracker always has more to order. Chatters hold most of
// the hot slices, where nine lookups in ten go.
const (
	donorEvery = 8
	copies     = 11
	hotSlices  = 300
	hotShare   = 0.9
	perNetwork = 50
)

// tally is what a crowd saw while it was measuring.
type tally struct {
	Waits  []time.Duration // from when each lookup was due, not from when it was sent
	Failed int             // lookups that found no source
}

// dropCounter is the log of a crowd's directories. They redial by themselves, so
// only their logs tell of a session that ended. A dial that must be repeated costs only time.
type dropCounter struct {
	slog.Handler
	quiet atomic.Bool // once drops are expected
	count atomic.Int64
}

func (*dropCounter) Enabled(context.Context, slog.Level) bool { return true }

func (d *dropCounter) Handle(ctx context.Context, r slog.Record) error {
	if r.Message != "lost a tracker" {
		return nil
	}
	if d.count.Add(1); d.quiet.Load() {
		return nil
	}
	return d.Handler.Handle(ctx, r)
}

// askDrops is the line that has a crowd say its count, and stop printing each
// drop, since the tracker is killed next. Any other has it measure.
const askDrops = "drops"

// member is a real Host and Directory. Only the weights are make-believe: it
// gains a slice without fetching it, and answers audits from the model's file.
type member struct {
	*store.Origin
	model     *manifest.Manifest
	directory *trackerclient.Client

	mu      sync.Mutex
	held    map[manifest.ModelID]bool // by the start of the slice's hash
	watcher func(store.Event)
}

func (p part) beCrowd() {
	source, lib := p.open()
	origin := store.NewOrigin()
	check(origin.Set(store.Source{Manifest: source.Manifest, Paths: source.Paths, ChunkHashes: source.ChunkHashes}))

	members := make([]*member, p.Peers)
	drops := &dropCounter{Handler: slog.NewTextHandler(os.Stderr, nil)}
	var joining sync.WaitGroup
	for i := range members {
		members[i] = &member{Origin: origin, model: source.Manifest, held: make(map[manifest.ModelID]bool)}
		joining.Go(func() {
			time.Sleep(rand.N(p.JoinWithin))
			members[i].join(p, lib, slog.New(drops), p.First+i)
		})
	}
	joining.Wait()
	for in := bufio.NewScanner(os.Stdin); in.Scan(); {
		if in.Text() == askDrops {
			drops.quiet.Store(true)
			tellParent(drops.count.Load())
		} else {
			tellParent(p.measure(members))
		}
	}
}

func (m *member) join(p part, lib *metadata.Store, log *slog.Logger, n int) {
	role := wire.Chatter
	if n%donorEvery == 0 {
		role = wire.Donor
	}
	_, key, _ := ed25519.GenerateKey(nil)
	net := n / perNetwork
	addr := netip.AddrFrom4([4]byte{127, byte(200 + net/256), byte(net), byte(1 + n%perNetwork)})
	listen := netip.AddrPortFrom(addr, 0)
	if first, err := netip.ParseAddrPort(p.Listen); err == nil {
		listen = netip.AddrPortFrom(first.Addr(), first.Port()+uint16(n-p.First))
	}
	host, err := network.New(network.Config{Key: key, Role: role, Listen: listen.String()})
	check(err)
	m.directory = trackerclient.New(trackerclient.Config{Host: host, Library: lib, Holdings: m, Log: log})
	upBytesPerS := 1 + rand.Int64N(1000)
	m.directory.SetLoad(func() (int64, float64) { return upBytesPerS, 0 })

	if role == wire.Donor {
		m.donate(n/donorEvery, (p.AllPeers+donorEvery-1)/donorEvery)
	} else {
		for range hotSlices {
			m.use(m.pick())
		}
	}
	go m.directory.Run(context.Background())
}

func (m *member) donate(nth, donors int) {
	for i := range copies {
		for slice := (nth + i*(1+donors/copies)) % donors; slice < m.model.Len(); slice += donors {
			m.gain(m.model.Ref(slice))
		}
	}
	m.directory.SetSpace(func() (int64, int64) { return 0, 1e9 })
	m.directory.SetStanding(wire.Keeping)
	go func() {
		for orders := range m.directory.Orders() {
			for _, a := range orders.Fetch {
				m.gain(a.Ref)
			}
		}
	}()
}

func (p part) measure(members []*member) (seen tally) {
	var mu sync.Mutex
	var asking sync.WaitGroup
	gap := func() time.Duration {
		return time.Duration(rand.ExpFloat64() * float64(p.LookupGap) / float64(p.Peers))
	}
	for due, end := time.Now().Add(gap()), time.Now().Add(p.For); due.Before(end); due = due.Add(gap()) {
		time.Sleep(time.Until(due))
		m := members[rand.IntN(len(members))]
		asking.Go(func() {
			ref := m.pick()
			lists, err := m.directory.Lookup(context.Background(), []manifest.Ref{ref}, wire.ClassDemand)
			wait := time.Since(due)
			m.use(ref)
			mu.Lock()
			defer mu.Unlock()
			if seen.Waits = append(seen.Waits, wait); err != nil || len(lists[0]) == 0 {
				seen.Failed++
			}
		})
	}
	asking.Wait()
	return seen
}

func (m *member) pick() manifest.Ref {
	if rand.Float64() < hotShare {
		return m.model.Ref(rand.IntN(hotSlices))
	}
	return m.model.Ref(rand.IntN(m.model.Len()))
}

func (m *member) use(ref manifest.Ref) {
	m.gain(ref)
	m.directory.Used(ref)
}

func (m *member) gain(ref manifest.Ref) {
	hash := m.model.Slice(int(ref.Index)).Hash
	m.mu.Lock()
	m.held[hash.ModelID()] = true
	watcher := m.watcher
	m.mu.Unlock()
	if watcher != nil {
		watcher(store.Event{Hash: hash, Kind: store.Stored})
	}
}

func (m *member) Durable(h manifest.Hash) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.held[h.ModelID()]
}

func (m *member) Watch(f func(store.Event)) (stop func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.watcher = f
	return func() {}
}
