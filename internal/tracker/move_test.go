package tracker_test

import (
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/loopback"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A QUIC connection survives a change of address, so a session can end in
// another network than it began in.
func TestAPeerThatMovesToAnotherNetworkCanLeave(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs a second loopback network")
	}
	t.Parallel()
	s := trackertest.New(t, 1)
	tracker := s.Trackers[0]
	chatters := func() (n int) {
		for _, census := range tracker.Tracker.Status().Peers {
			if census.Role == wire.Chatter.String() {
				n += census.Count
			}
		}
		return n
	}
	s.Await("the tracker is serving", func() bool { return len(tracker.Tracker.Status().Peers) > 0 })

	nat, to := newNAT(t, tracker.Listen), s.Invite.Trackers[0]
	to.Addrs = []string{nat.inside.LocalAddr().String()}
	nat.moveTo("127.0.1.1")
	conn, self := stranger(t, to)
	conn.SetDeadline(time.Now().Add(time.Minute))
	wire.Write(conn, &wire.Hello{Self: self})
	s.Await("it has joined", func() bool { return chatters() == 1 })

	nat.moveTo("127.0.2.1")
	wire.Write(conn, &wire.GetStatus{})
	for r := wire.NewReader(conn); ; {
		m, err := r.Read()
		if err != nil {
			t.Fatalf("no answer came to the new address: %v", err)
		}
		if m.Kind() == wire.KindStatus {
			break
		}
	}
	conn.Close()
	s.Await("it has left", func() bool { return chatters() == 0 })
}

// nat forwards one client's UDP to a server, from an address that can be changed.
type nat struct {
	t      *testing.T
	server *net.UDPAddr
	inside net.PacketConn
	// client holds the client's net.Addr.
	client  atomic.Value
	outside atomic.Pointer[net.UDPConn]
}

// newNAT also hangs up on TCP, which makes a dialler turn to QUIC.
func newNAT(t *testing.T, server string) *nat {
	n := &nat{t: t}
	addr, err := loopback.FreeAddr()
	n.must(err)
	n.server, err = net.ResolveUDPAddr("udp", server)
	n.must(err)
	n.inside, err = net.ListenPacket("udp", addr)
	n.must(err)
	t.Cleanup(func() { n.inside.Close() })
	tcp, err := net.Listen("tcp", addr)
	n.must(err)
	t.Cleanup(func() { tcp.Close() })

	go func() {
		for c, err := tcp.Accept(); err == nil; c, err = tcp.Accept() {
			c.Close()
		}
	}()
	go eachPacket(n.inside, func(packet []byte, from net.Addr) {
		n.client.Store(from)
		n.outside.Load().WriteTo(packet, n.server)
	})
	return n
}

// moveTo makes the NAT send from a new IP address. Packets to its old address are lost.
func (n *nat) moveTo(ip string) {
	outside, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.ParseIP(ip)})
	n.must(err)
	n.t.Cleanup(func() { outside.Close() })
	if old := n.outside.Swap(outside); old != nil {
		old.Close()
	}
	go eachPacket(outside, func(packet []byte, _ net.Addr) {
		if client, ok := n.client.Load().(net.Addr); ok {
			n.inside.WriteTo(packet, client)
		}
	})
}

func (n *nat) must(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

func eachPacket(c net.PacketConn, handle func(packet []byte, from net.Addr)) {
	for buf := make([]byte, 2048); ; {
		n, from, err := c.ReadFrom(buf)
		if err != nil {
			return
		}
		handle(buf[:n], from)
	}
}
