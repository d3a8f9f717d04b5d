package transport

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"golang.org/x/net/ipv4"
)

func listenQuietly(t *testing.T, addr string) udpSocket {
	t.Helper()
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(addr)))
	if err != nil {
		t.Skip("this machine lacks that kind of address:", err)
	}
	s, err := newUDPSocket(conn)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	s.SetReadDeadline(time.Now().Add(patience))
	return s
}

func sendTo(t *testing.T, from udpSocket, to netip.AddrPort, text string) {
	t.Helper()
	if _, _, err := from.WriteMsgUDPAddrPort([]byte(text), nil, to); err != nil {
		t.Error(err)
	}
}

func expectDatagram(t *testing.T, s udpSocket, want string) (from netip.AddrPort) {
	t.Helper()
	b := make([]byte, 100)
	n, sender, err := s.ReadFrom(b)
	if err != nil || string(b[:n]) != want {
		t.Fatalf("got %q and %v, want %q", b[:n], err, want)
	}
	return addrPortOf(sender)
}

func TestARawUDPSocketIsAnsweredAtItsOwnAddress(t *testing.T) {
	for name, tt := range map[string]struct{ server, client string }{
		"IPv4":           {"127.0.0.1:0", "127.0.0.1:0"},
		"IPv6":           {"[::1]:0", "[::1]:0"},
		"IPv4 to either": {"[::]:0", "127.0.0.1:0"},
		"IPv6 to either": {"[::]:0", "[::1]:0"},
	} {
		t.Run(name, func(t *testing.T) {
			server := listenQuietly(t, tt.server)
			client := listenQuietly(t, tt.client)
			clientAddr := addrPortOf(client.LocalAddr())
			sendTo(t, client, netip.AddrPortFrom(clientAddr.Addr(), addrPortOf(server.LocalAddr()).Port()), "ping")
			from := expectDatagram(t, server, "ping")
			if from != clientAddr {
				t.Errorf("it came from %v, want %v", from, clientAddr)
			}
			sendTo(t, server, from, "pong")
			expectDatagram(t, client, "pong")
		})
	}
}

// The reader's wake-up is switched off and on as packets come, and no packet that arrives in between may be missed.
func TestARawUDPSocketMissesNoPacketAroundItsPauses(t *testing.T) {
	reader := listenQuietly(t, "127.0.0.1:0")
	writer := listenQuietly(t, "127.0.0.1:0")
	for i := range 2000 {
		go sendTo(t, writer, addrPortOf(reader.LocalAddr()), "next")
		if i%3 > 0 {
			reader.pause(0)
		}
		expectDatagram(t, reader, "next")
	}
}

func TestARawUDPSocketsReadEndsAtItsDeadlineOrItsClose(t *testing.T) {
	s := listenQuietly(t, "127.0.0.1:0")
	s.SetReadDeadline(time.Now().Add(time.Millisecond))
	if _, _, err := s.ReadFrom(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("at the deadline: %v", err)
	}
	s.SetReadDeadline(time.Now().Add(patience))
	time.AfterFunc(10*time.Millisecond, func() { s.Close() })
	if _, _, err := s.ReadFrom(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("at the close: %v", err)
	}
}

func TestAPacketCarriesItsTimeOfArrivalAndNothingElseOfOurs(t *testing.T) {
	reader := listenQuietly(t, "127.0.0.1:0")
	writer := listenQuietly(t, "127.0.0.1:0")
	// The kernel takes a moment to begin stamping packets, and until then stamps them as they are read.
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); {
		sendTo(t, writer, addrPortOf(reader.LocalAddr()), "early")
		const pause = 5 * time.Millisecond
		reader.pause(pause)
		messages := []ipv4.Message{{Buffers: [][]byte{make([]byte, 100)}, OOB: make([]byte, 128)}}
		if _, err := reader.ReadBatch(messages, 0); err != nil || messages[0].NN > 0 {
			t.Fatalf("got %d bytes of control messages, and %v", messages[0].NN, err)
		}
		if reader.heldFor(0) >= pause {
			return
		}
	}
	t.Error("no packet was seen to have waited")
}
