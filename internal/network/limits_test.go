package network

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestOneMachineCannotExhaustATracker(t *testing.T) {
	needLoopbackSubnets(t)
	w := newWorld(t)
	tracker := w.tracker(Config{MaxConns: 600})

	// The attacker is the bare sockets: it has no use for a rendezvous.
	var admitted, closed atomic.Int64
	tracker.Handle(Tracker, func(c Conn) {
		admitted.Add(1)
		echo(c)
		closed.Add(1)
	})
	for i := range 1000 {
		s, err := transport.Listen(transport.Config{Key: newKey(), Addr: "127.66.0.1:0", Admission: newAdmission(1, 1, usualShare)})
		if err != nil {
			t.Fatal(err)
		}
		dial := s.DialTCP
		if i%2 == 1 {
			dial = s.DialQUIC
		}
		p, err := dial(t.Context(), tracker.id, tracker.sockets.Addr())
		if err != nil || (opening{Protocol: Tracker}).send(p) != nil {
			s.Close()
			continue
		}
		defer s.Close()
	}
	eventually(t, "the attacker's share to fill", func() bool { return admitted.Load() >= maxPerAddress })

	var neighbours []*Host
	for range 50 {
		neighbours = append(neighbours, w.start(dialable, Config{Listen: "127.67.0.1:0"}))
	}
	for _, h := range neighbours {
		awaitReach(t, h, dialable)
		dial(t, h, tracker.Self(), Direct)
	}
	if n := admitted.Load() - closed.Load(); n > maxPerAddress {
		t.Errorf("one address holds %d connections", n)
	}
}

func TestAdmission(t *testing.T) {
	spread := func(i int) string { return fmt.Sprintf("10.%d.%d.1", i/256, i%256) }
	tests := map[string]struct {
		addr       func(i int) string
		descriptor bool
		want       int
	}{
		"one address":       {func(int) string { return "203.0.113.1" }, false, maxPerAddress},
		"one /24":           {func(i int) string { return fmt.Sprintf("203.0.113.%d", i%256) }, false, maxPerSubnet},
		"one /64":           {func(i int) string { return fmt.Sprintf("2001:db8::%x", i) }, false, maxPerAddress},
		"one /48":           {func(i int) string { return fmt.Sprintf("2001:db8:0:%x::1", i) }, false, maxPerSubnet},
		"a crowd over TCP":  {spread, true, maxDescriptors},
		"a crowd over QUIC": {spread, false, 50_000},
	}
	for name, tt := range tests {
		t.Run(name, func(t *testing.T) {
			a := newAdmission(trackerConns, 1, trackerShare)
			a.door.admissions.least.SetLimit(rate.Inf) // this is about how many, not how fast
			var leaves []func()
			for i := range 50_000 {
				if leave, ok := a.Admit(netip.MustParseAddr(tt.addr(i)), tt.descriptor); ok {
					leaves = append(leaves, leave)
				}
			}
			if len(leaves) != tt.want {
				t.Errorf("admitted %d, want %d", len(leaves), tt.want)
			}
			for _, leave := range leaves {
				leave()
				leave()
			}
			if a.places.taken != 0 || a.descriptors != 0 || len(a.byHome)+len(a.tcpByHome)+len(a.places.bySubnet) != 0 {
				t.Errorf("left over: %d places, %d descriptors, %d prefixes", a.places.taken, a.descriptors, len(a.byHome)+len(a.places.bySubnet))
			}
		})
	}
}

func TestPeersThatHaveUDPLeaveDescriptorsForThoseWithout(t *testing.T) {
	a := newAdmission(trackerConns, 1, trackerShare)
	a.door.admissions.least.SetLimit(rate.Inf)
	for i := range maxDescriptors {
		ip := netip.AddrFrom4([4]byte{11, byte(i >> 8), byte(i), 1})
		a.Admit(ip, false)
		a.Admit(ip, true)
	}
	for _, purpose := range []string{"rendezvous", "reports"} {
		if _, ok := a.Admit(netip.MustParseAddr("203.0.113.1"), true); !ok {
			t.Errorf("a peer without UDP got no connection for its %s", purpose)
		}
	}
}

func TestHandshakesAreRationed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAdmission(trackerConns, 1, trackerShare)
		churn := func() (admitted int) {
			for range 10_000 {
				if leave, ok := a.Admit(netip.MustParseAddr("203.0.113.1"), true); ok {
					leave()
					admitted++
				}
			}
			return admitted
		}
		churn()
		time.Sleep(time.Second)
		if n := churn(); n != handshakesPerS {
			t.Errorf("%d handshakes in a second, want %d", n, handshakesPerS)
		}
	})
}

func TestAFullHostTurnsAwayAllButTrackers(t *testing.T) {
	w := newWorld(t)
	tracker := w.tracker(Config{})
	full := w.start(dialable, Config{MaxConns: 2}) // its rendezvous, and one more
	caller := w.peers(dialable)[0]
	awaitReach(t, full, dialable)
	works := func() bool {
		c, err := caller.Dial(t.Context(), full.Self(), Exchange, DialOptions{})
		return err == nil && errors.Join(roundTrip(c, 1), c.Close()) == nil
	}

	held := dial(t, caller, full.Self(), Direct)
	if works() {
		t.Error("a full Host took a caller")
	}
	dial(t, tracker, full.Self(), Direct).Close()
	held.Close()
	eventually(t, "room", works)
}

// The tracker fills in addresses itself, so a member cannot aim anybody at a victim.
func TestACallCarriesOnlyTheObservedAddress(t *testing.T) {
	w := newWorld(t)
	tracker := w.tracker(Config{})
	w.trackers = nil
	member := func() (*Host, *channel) {
		h := w.start(symmetric, Config{})
		c, err := h.Dial(t.Context(), tracker.Self(), Rendezvous, DialOptions{})
		if err != nil {
			t.Fatal(err)
		}
		l := newChannel(c)
		t.Cleanup(l.cut)
		l.send(&wire.Register{Port: 7})
		if _, err := l.read(patience); err != nil {
			t.Fatal(err)
		}
		return h, l
	}
	liar, fromLiar := member()
	target, toTarget := member()
	fromLiar.send(&wire.Call{Token: 1, Peer: target.id, Addr: netip.MustParseAddrPort("127.9.9.9:9")})
	for {
		m, err := toTarget.read(patience)
		if err != nil {
			t.Fatal(err)
		}
		if call, ok := m.(*wire.Call); ok {
			if want := (wire.Call{Token: 1, Peer: liar.id, Addr: netip.AddrPortFrom(localhost(), 7)}); *call != want {
				t.Errorf("got %+v, want %+v", *call, want)
			}
			return
		}
	}
}

// Each verdict may name peers to dial, and a tracker may send any number of verdicts.
func TestAFloodOfVerdictsStartsFewDials(t *testing.T) {
	w := newWorld(t)
	tracker := w.tracker(Config{})
	h := w.peers(cone)[0]
	channels, err := tracker.broker.channelTo(h.id)
	if err != nil {
		t.Fatal(err)
	}
	victim := wire.Peer{ID: wire.PeerID{1}, Addrs: []string{"127.0.0.1:9"}}
	for port := range uint16(channelBacklog / 2) {
		channels[0].send(&wire.Verdict{Addr: netip.AddrPortFrom(localhost(), port), Mirrors: []wire.Peer{victim}})
	}
	channels[0].send(&wire.Verdict{Addr: netip.MustParseAddrPort("127.0.0.2:1"), Dialable: true})
	awaitReach(t, h, dialable) // so it has read them all

	h.Close()
	w.mu.Lock()
	defer w.mu.Unlock()
	if n := w.dialled[victim.ID]; n > 4 { // two tries for the first verdict, and two for the latest
		t.Errorf("the victim was dialled %d times", n)
	}
}

func FuzzOpening(f *testing.F) {
	f.Add(make([]byte, binary.Size(opening{})))
	f.Add([]byte{1, 9})
	f.Fuzz(func(t *testing.T, data []byte) {
		o, err := readOpening(bytes.NewReader(data))
		if err != nil {
			return
		}
		again, _ := binary.Append(nil, binary.BigEndian, o)
		if !bytes.HasPrefix(data, again) || o.Path.String() == "" {
			t.Errorf("read %+v from %x", o, data)
		}
	})
}

// Whatever a member sends, the tracker survives it, and forgets the member after it.
func FuzzBroker(f *testing.F) {
	tracker, err := New(Config{Key: newKey(), Role: wire.Tracker, Listen: "127.0.0.1:0"})
	if err != nil {
		f.Fatal(err)
	}
	defer tracker.Close()
	id := wire.PeerID{1}
	for _, m := range []wire.Message{
		&wire.Register{Port: 1}, &wire.KeepAlive{}, &wire.Chunks{Count: 1, Data: []byte{1}},
		&wire.Call{Peer: id, Way: wire.WayPunch}, &wire.Reply{Peer: tracker.id}, &wire.Reply{Peer: id},
	} {
		f.Add(wire.Append(nil, m))
	}
	tracker.edge = nowhere{}
	f.Fuzz(func(t *testing.T, data []byte) {
		ours, theirs := net.Pipe()
		c := fakeConn{theirs, id}
		var peer sync.WaitGroup
		peer.Go(func() { _, _ = io.Copy(io.Discard, ours) })
		peer.Go(func() {
			_, _ = ours.Write(data)
			ours.Close()
		})
		tracker.broker.serve(c, c)
		peer.Wait()
		if _, err := tracker.broker.channelTo(id); err == nil {
			t.Error("the member is still there")
		}
	})
}

// nowhere is an Edge that lets no dial out.
type nowhere struct{ noEdge }

func (nowhere) Connect(context.Context, Attempt) error { return ErrNoPath }

// fakeConn is a Conn, and its own source, on any net.Conn.
type fakeConn struct {
	net.Conn
	id wire.PeerID
}

func (c fakeConn) Remote() wire.PeerID { return c.id }
func (fakeConn) Path() Path            { return Direct }
func (fakeConn) Ticket() Ticket        { return Ticket{} }
func (fakeConn) Subnet() netip.Prefix  { return SubnetOf(localhost()) }
func (fakeConn) From() netip.AddrPort  { return netip.AddrPortFrom(localhost(), 1) }
func (fakeConn) OverUDP() bool         { return false }
