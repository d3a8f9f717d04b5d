package network

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"io"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/tracker/broker"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// patience bounds waits for what must happen, generously enough for a loaded machine.
const patience = 30 * time.Second

// A world is some Hosts on loopback, with pretend NATs. Real ones are in test/nat.
type world struct {
	t        *testing.T
	trackers []wire.Peer
	brokers  map[*Host]*broker.Broker

	mu      sync.Mutex
	nats    map[wire.PeerID]wire.Reach
	noPunch bool
	noUDP   bool
	// slowness is a delay that is added to every handshake.
	slowness time.Duration
	noTCPTo  wire.PeerID
	attempts map[Path]int
	dialled  map[wire.PeerID]int
}

func newWorld(t *testing.T) *world {
	t.Parallel()
	return &world{
		t: t, brokers: make(map[*Host]*broker.Broker),
		nats: make(map[wire.PeerID]wire.Reach), attempts: make(map[Path]int), dialled: make(map[wire.PeerID]int),
	}
}

func newKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(rand.Reader)
	return key
}

// start runs a Host that echoes on Exchange, behind the given kind of NAT.
func (w *world) start(nat wire.Reach, cfg Config) *Host {
	w.t.Helper()
	if cfg.Key == nil {
		cfg.Key = newKey()
	}
	if cfg.Listen == "" {
		cfg.Listen = "127.0.0.1:0"
	}
	id := idOf(cfg.Key)
	w.mu.Lock()
	w.nats[id] = nat
	w.mu.Unlock()
	cfg.Trackers = w.trackers
	cfg.Edge = pretendNAT{world: w, self: id}
	h, err := New(cfg)
	if err != nil {
		w.t.Fatal(err)
	}
	w.t.Cleanup(func() {
		if err := h.Close(); err != nil {
			w.t.Errorf("Close: %v", err)
		}
	})
	h.mu.Lock()
	h.paceLoopback = true
	h.mu.Unlock()
	h.Handle(Exchange, echo)
	if cfg.Role == wire.Tracker {
		b := broker.New(h.Switchboard())
		w.brokers[h] = b
		h.Handle(Tracker, func(c Conn) { b.Serve(c) })
	}
	return h
}

func echo(c Conn) {
	defer c.Close()
	_, _ = io.CopyBuffer(c, c, make([]byte, 1024))
}

func (w *world) tracker(cfg Config) *Host {
	cfg.Role = wire.Tracker
	h := w.start(wire.ReachDialable, cfg)
	w.trackers = append(w.trackers, h.Self())
	return h
}

// peers starts a Host behind each kind of NAT, and waits until each has connected to the trackers and detected its kind.
func (w *world) peers(nats ...wire.Reach) []*Host {
	w.t.Helper()
	var hosts []*Host
	for _, nat := range nats {
		hosts = append(hosts, w.start(nat, Config{}))
	}
	for i, h := range hosts {
		eventually(w.t, "a peer to meet every tracker over UDP", func() bool {
			h.mu.Lock()
			defer h.mu.Unlock()
			return len(h.reach.observedAddrs()) == len(w.trackers)
		})
		awaitReach(w.t, h, nats[i])
	}
	return hosts
}

// hasMember reports whether a tracker's broker can put a call through to a peer.
func hasMember(tracker, peer *Host) bool {
	_, err := tracker.switchboard.channelsTo(peer.id)
	return err == nil
}

// sessionWith returns nil if a peer has no session with a tracker.
func sessionWith(peer, tracker *Host) *TrackerSession {
	peer.mu.Lock()
	defer peer.mu.Unlock()
	return peer.links[tracker.id].session
}

func awaitReach(t *testing.T, h *Host, want wire.Reach) {
	t.Helper()
	for deadline := time.After(patience); ; {
		changed := h.Changed()
		if h.Self().Reach == want {
			return
		}
		select {
		case <-changed:
		case <-deadline:
			t.Fatalf("reach is %s, want %s", h.Self().Reach, want)
		}
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("still waiting for %s", what)
		}
	}
}

// dial connects from one Host to another, and checks that bytes get there and back.
func dial(t *testing.T, from *Host, to wire.Peer, want Path) Conn {
	t.Helper()
	c, err := from.Dial(t.Context(), to, Exchange, DialOptions{AllowRelay: true})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	if c.Path() != want || c.Remote() != to.ID {
		t.Fatalf("got a %s path to %s, want a %s one to %s", c.Path(), c.Remote(), want, to.ID)
	}
	if err := roundTrip(c, 100_000); err != nil {
		t.Fatal(err)
	}
	return c
}

func roundTrip(c Conn, n int) error {
	sent, got := make([]byte, n), make([]byte, n)
	rand.Read(sent)
	_ = c.SetDeadline(time.Now().Add(patience))
	// If the write fails, the read below reports it.
	go c.Write(sent)
	if _, err := io.ReadFull(c, got); err != nil {
		return err
	}
	if string(got) != string(sent) {
		return wire.ErrMalformed
	}
	return nil
}

type pretendNAT struct {
	noEdge
	*world
	self wire.PeerID
}

func (n pretendNAT) Connect(ctx context.Context, a Attempt) error {
	n.mu.Lock()
	n.attempts[a.Path]++
	n.dialled[a.Remote]++
	mine, theirs := n.nats[n.self], n.nats[a.Remote]
	allowed := theirs == wire.ReachDialable || a.Path == Relayed ||
		(a.Path == Punched && mine == wire.ReachCone && theirs == wire.ReachCone && !n.noPunch)
	if overUDP := a.RoundTrips == 1 && a.Path != Relayed; overUDP && n.noUDP {
		allowed = false
	}
	if overTCP := a.RoundTrips == 2; overTCP && a.Remote == n.noTCPTo {
		allowed = false
	}
	slowness := n.slowness
	n.mu.Unlock()
	if slowness > 0 {
		ctxtime.Sleep(ctx, slowness)
	}
	if !allowed {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (n pretendNAT) Observe(remote wire.PeerID, addr netip.AddrPort) netip.AddrPort {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.nats[remote] != wire.ReachSymmetric {
		return addr
	}
	return netip.AddrPortFrom(addr.Addr(), uint16(n.self[0])<<8|uint16(n.self[1]))
}
