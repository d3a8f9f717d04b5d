package network

import (
	"cmp"
	"net"
	"net/netip"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/loopback"
	"github.com/kestrel-commons/kestrel/internal/tracker/broker"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func refuseHandshakes(tracker *Host) {
	a := tracker.admission
	a.mu.Lock()
	defer a.mu.Unlock()
	a.shedder.assured.SetBurst(0)
	a.shedder.further.SetBurst(0)
}

func TestAPeerRejoinsARestartedTrackerWithoutAHandshake(t *testing.T) {
	w := newWorld(t)
	// This address stays reserved, so the tracker can listen there again after its restart.
	addr, err := loopback.FreeAddr()
	if err != nil {
		t.Fatal(err)
	}
	cfg := Config{Key: newKey(), Listen: addr, Role: wire.Tracker}
	tracker := w.tracker(cfg)
	// Forbid TCP, or a slow QUIC handshake could lose the race and leave the peer without a ticket.
	w.forbidTCPTo(tracker)
	peer := w.peers(cone)[0]
	tracker.Close()

	cfg.Paused = true
	back := w.start(dialable, cfg)
	refuseHandshakes(back)
	back.SetPaused(false)
	eventually(t, "the peer to be back", func() bool { return hasMember(back, peer) })
}

func (w *world) forbidTCPTo(h *Host) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.noTCPTo = h.id
}

// A firewall passes UDP to a tracker, from a port of its own.
type firewall struct {
	addr     string
	blockUDP atomic.Bool
}

// newFirewall takes UDP only from where it has sent, as a NAT does. It serves one peer.
func newFirewall(t *testing.T, tracker netip.AddrPort) *firewall {
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	addr, err := loopback.FreeAddr()
	check(err)
	f := &firewall{addr: addr}
	inner, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(addr)))
	check(err)
	outer, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(tracker))
	check(err)
	t.Cleanup(func() { inner.Close(); outer.Close() })
	var peer atomic.Pointer[net.UDPAddr]
	forward := func(from *net.UDPConn, write func([]byte, *net.UDPAddr)) {
		buf := make([]byte, 2048)
		for n, source, err := from.ReadFromUDP(buf); err == nil; n, source, err = from.ReadFromUDP(buf) {
			if !f.blockUDP.Load() {
				write(buf[:n], source)
			}
		}
	}
	go forward(inner, func(b []byte, source *net.UDPAddr) { peer.Store(source); outer.Write(b) })
	go forward(outer, func(b []byte, _ *net.UDPAddr) { inner.WriteToUDP(b, peer.Load()) })
	return f
}

// behindFirewall starts a peer whose UDP goes to a tracker through a firewall, and waits until it has a session that way.
func (w *world) behindFirewall(tracker *Host, at netip.AddrPort) (*Host, *firewall) {
	f := newFirewall(w.t, at)
	w.trackers = []wire.Peer{{ID: tracker.id, Role: wire.Tracker, Addrs: []string{f.addr}}}
	w.forbidTCPTo(tracker)
	return w.peers(cone)[0], f
}

// By default the system would answer from 127.0.0.1, and a NAT would drop that reply.
func TestATrackerAnswersFromTheAddressThatWasDialled(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs a second loopback address")
	}
	w := newWorld(t)
	tracker := w.start(dialable, Config{Role: wire.Tracker, Listen: ":0"})
	w.behindFirewall(tracker, netip.AddrPortFrom(netip.MustParseAddr("127.0.9.9"), tracker.Port()))
}

// losingUDP returns a peer whose session's datagrams have just begun to be lost, though TCP still works.
func (w *world) losingUDP(tracker *Host) (*Host, *firewall) {
	peer, f := w.behindFirewall(tracker, tracker.sockets.Addr())
	peer.mu.Lock()
	// Give the peer the tracker's real address for TCP, which the firewall does not forward.
	peer.links[tracker.id].tracker.Addrs = tracker.Self().Addrs
	peer.mu.Unlock()
	w.mu.Lock()
	w.noTCPTo = wire.PeerID{}
	w.noUDP = true
	w.mu.Unlock()
	f.blockUDP.Store(true)
	return peer, f
}

func TestAPeerWhoseUDPBecomesBlockedMovesToTCP(t *testing.T) {
	w := newWorld(t)
	tracker := w.start(dialable, Config{Role: wire.Tracker})
	peer, _ := w.losingUDP(tracker)

	time.Sleep(wire.Silence + firstHandshakeWait/2)
	eventually(t, "a session over TCP", func() bool {
		s := sessionWith(peer, tracker)
		return s != nil && !s.overUDP && hasMember(tracker, peer)
	})
	dial(t, tracker, peer.Self(), Reverse)
}

// A large tracker that resumes after a pause answers over TCP while it still drops datagrams.
func TestASessionOutlastsLossesThatGoOnAfterTCPHasWorked(t *testing.T) {
	w := newWorld(t)
	tracker := w.start(dialable, Config{Role: wire.Tracker})
	peer, f := w.losingUDP(tracker)
	session := sessionWith(peer, tracker)
	dials := func() int {
		w.mu.Lock()
		defer w.mu.Unlock()
		return w.dialled[tracker.id]
	}
	before := dials()

	time.Sleep(wire.Silence)
	eventually(t, "a try over TCP", func() bool { return dials() > before })
	time.Sleep(7 * time.Second)
	f.blockUDP.Store(false)
	eventually(t, "the tracker to be heard", func() bool { return sessionWith(peer, tracker) != session || session.silentFor() < wire.Heartbeat })
	if sessionWith(peer, tracker) != session {
		t.Error("the peer gave its session up")
	}
}

func TestADatagramSessionCarriesNoWeights(t *testing.T) {
	w := newWorld(t)
	tracker := w.tracker(Config{})
	w.trackers = nil
	peer := w.start(cone, Config{})
	p, err := peer.LinkTo(tracker.Self()).requestTicket(t.Context(), tracker.id, tracker.sockets.Addr(), nil)
	if err != nil {
		t.Fatal(err)
	}
	c, err := peer.open(p, Exchange, Direct)
	if err == nil && roundTrip(c, 1) == nil {
		t.Error("it was served")
	}
}

// fakeSource is a broker.Source for a fake member, which is there only to make the tracker seem large.
type fakeSource int

func (a fakeSource) Remote() wire.PeerID    { return wire.PeerID{byte(a), byte(a >> 8)} }
func (fakeSource) Observed() netip.AddrPort { return netip.AddrPort{} }
func (fakeSource) OverUDP() bool            { return false }

// enlarge has a tracker think that it has thousands of peers.
func (w *world) enlarge(tracker *Host) {
	for i := range broker.ManyMembers {
		w.brokers[tracker].Join(fakeSource(i), func(wire.Message) {})
	}
}

func TestALargeTrackerJudgesAPeerAgainOnceItHasUDP(t *testing.T) {
	w := newWorld(t)
	w.noUDP = true
	w.enlarge(w.tracker(Config{}))
	regainUDP(t, w)
}

func TestALargeTrackerDialsBackOnlyThoseThatHaveMoved(t *testing.T) {
	w := newWorld(t)
	tracker := w.tracker(Config{})
	// Forbid TCP, or a slow QUIC handshake would cause an extra session over TCP first.
	w.forbidTCPTo(tracker)
	peer := w.peers(dialable)[0]
	w.enlarge(tracker)
	rejoin := func(tested netip.AddrPort) (dialBacks int) {
		w.mu.Lock()
		before := w.dialled[peer.id]
		w.mu.Unlock()
		peer.mu.Lock()
		l := peer.links[tracker.id]
		old := l.session
		l.tested = cmp.Or(tested, l.tested)
		peer.mu.Unlock()
		old.Close()
		eventually(t, "a new session", func() bool {
			peer.mu.Lock()
			defer peer.mu.Unlock()
			return l.session != old && l.seenAt.IsValid() && (l.reachability != nil || !tested.IsValid())
		})
		// Leave time for a dial-back, which should not come.
		time.Sleep(200 * time.Millisecond)
		w.mu.Lock()
		defer w.mu.Unlock()
		return w.dialled[peer.id] - before
	}
	if n := rejoin(netip.AddrPort{}); n != 0 || peer.Self().Reach != dialable {
		t.Errorf("in the same place it was dialled %d times, and is %v", n, peer.Self().Reach)
	}
	if n := rejoin(netip.MustParseAddrPort("192.0.2.1:1")); n != 1 {
		t.Errorf("after a move it was dialled %d times", n)
	}
}
