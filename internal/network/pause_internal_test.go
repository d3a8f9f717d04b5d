package network

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestATaskOfTheHostEndsForAPause(t *testing.T) {
	_, key, _ := ed25519.GenerateKey(nil)
	h, err := New(Config{Key: key, Role: wire.Chatter, Listen: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	defer h.Close()
	running := make(chan bool, 4)
	h.spawn(func() {
		h.whileUnpaused(func(ctx context.Context) {
			running <- true
			<-ctx.Done()
			running <- false
		})
	})
	for _, want := range []bool{true, false, true} {
		h.SetPaused(!want)
		if got := <-running; got != want {
			t.Fatalf("the task runs: %v, want %v", got, want)
		}
	}
}

// quietFor fails the test if a socket is sent anything for a while.
func quietFor(t *testing.T, socket net.PacketConn, d time.Duration) {
	t.Helper()
	socket.SetReadDeadline(time.Now().Add(d))
	if n, _, err := socket.ReadFrom(make([]byte, 2000)); err == nil {
		t.Errorf("the paused host sent a packet of %d bytes", n)
	}
}

func listenUDP(t *testing.T) net.PacketConn {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	return socket
}

func TestAPausedHostAnswersNoPacket(t *testing.T) {
	t.Parallel()
	paused, caller := echoHost(t, Config{Paused: true}), echoHost(t, Config{})
	socket := listenUDP(t)
	go caller.sockets.DialQUIC(t.Context(), paused.id, addrOf(socket))
	first := make([]byte, 2000)
	n, _, err := socket.ReadFrom(first)
	if err != nil {
		t.Fatal(err)
	}
	// A running host would refuse the first of these, and reset the connection of the second.
	other := listenUDP(t)
	for _, packet := range [][]byte{first[:n], bytes.Repeat([]byte{0x41}, 100)} {
		other.WriteTo(packet, net.UDPAddrFromAddrPort(paused.sockets.Addr()))
	}
	quietFor(t, other, time.Second)

	paused.SetPaused(false)
	if _, err := caller.sockets.DialQUIC(t.Context(), paused.id, paused.sockets.Addr()); err != nil {
		t.Errorf("after the pause: %v", err)
	}
}

func TestAPauseSilencesAHandshakeThatAPeerHasBegun(t *testing.T) {
	t.Parallel()
	h, caller := echoHost(t, Config{}), echoHost(t, Config{})
	socket := listenUDP(t)
	go caller.sockets.DialQUIC(t.Context(), h.id, addrOf(socket))
	// The caller's first packets reach the host, whose answers are never acknowledged, and so are repeated.
	deaf := listenUDP(t)
	packet := make([]byte, 2000)
	for range 2 {
		n, _, _ := socket.ReadFrom(packet)
		deaf.WriteTo(packet[:n], net.UDPAddrFromAddrPort(h.sockets.Addr()))
	}
	deaf.ReadFrom(packet)

	h.SetPaused(true)
	// Whatever was sent before the pause is ahead of this mark.
	socket.WriteTo([]byte{0}, deaf.LocalAddr())
	for n := 0; n != 1; {
		n, _, _ = deaf.ReadFrom(packet)
	}
	quietFor(t, deaf, 2*time.Second)
}

func TestAPauseEndsTheDialsInProgress(t *testing.T) {
	t.Parallel()
	h := echoHost(t, Config{})
	silent := listenUDP(t)
	failed := make(chan error)
	go func() {
		_, err := h.sockets.DialQUIC(t.Context(), wire.PeerID{1}, addrOf(silent))
		failed <- err
	}()
	silent.ReadFrom(make([]byte, 2000))
	h.SetPaused(true)
	if err := <-failed; !errors.Is(err, context.Canceled) {
		t.Errorf("the dial went on until it failed with: %v", err)
	}
	// A dial's fallback may begin after the pause has.
	other := listenUDP(t)
	go h.sockets.DialQUIC(t.Context(), wire.PeerID{1}, addrOf(other))
	quietFor(t, other, time.Second)
}

func addrOf(socket net.PacketConn) netip.AddrPort {
	return socket.LocalAddr().(*net.UDPAddr).AddrPort()
}

// After an ordinary close, the system would go on repeating whatever a silent peer had not acknowledged.
func TestAPauseResetsEveryTCPConnection(t *testing.T) {
	t.Parallel()
	h, caller := echoHost(t, Config{}), echoHost(t, Config{})
	inHandshake, err := net.Dial("tcp", h.sockets.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer inHandshake.Close()
	secured, err := caller.sockets.DialTCP(t.Context(), h.id, h.sockets.Addr())
	if err != nil {
		t.Fatal(err)
	}
	h.SetPaused(true)
	for name, c := range map[string]net.Conn{"in its handshake": inHandshake, "secured": secured.TCP()} {
		if _, err := io.Copy(io.Discard, c); err == nil {
			t.Errorf("a connection that was %s was closed, and not reset", name)
		}
	}
}
