package transport

import (
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"
)

// narrowPath returns the address of a proxy for one client of a server, which drops datagrams of over maxBytes.
func narrowPath(t *testing.T, server netip.AddrPort, maxBytes int) netip.AddrPort {
	t.Helper()
	return lossyPath(t, server, func(bytes int) bool { return bytes > maxBytes })
}

// lossyPath is like narrowPath, and asks drops about the size of each datagram.
func lossyPath(t *testing.T, server netip.AddrPort, drops func(bytes int) bool) netip.AddrPort {
	t.Helper()
	proxy, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { proxy.Close() })
	go func() {
		var client netip.AddrPort
		for packet := make([]byte, 1<<16); ; {
			n, from, err := proxy.ReadFromUDPAddrPort(packet)
			switch {
			case err != nil:
				return
			case drops(n):
			case from == server:
				proxy.WriteToUDPAddrPort(packet[:n], client)
			default:
				client = from
				proxy.WriteToUDPAddrPort(packet[:n], server)
			}
		}
	}()
	return addrPortOf(proxy.LocalAddr())
}

func TestQUICCrossesAPathWithTheLeastMTUOfIPv6(t *testing.T) {
	const mtu, sentBytes = 1280, 200_000
	key := newKey()
	server := listen(t, key)
	server.Accept(func(s *Stream) { go io.Copy(s.Conn, s.Conn) })
	addr := narrowPath(t, server.Addr(), mtu-ipv6HeaderBytes-udpHeaderBytes)
	stream, err := listen(t, newKey()).DialQUIC(t.Context(), idOf(key), addr)
	if err != nil {
		t.Fatal(err)
	}
	stream.SetDeadline(time.Now().Add(patience))
	go stream.Write(make([]byte, sentBytes))
	if _, err := io.CopyN(io.Discard, stream, sentBytes); err != nil {
		t.Fatal(err)
	}
}

func TestQUICOutlastsAPathThatNarrowsToTheLeastMTUOfIPv6(t *testing.T) {
	const mtu, sentBytes = 1280, 20_000
	key := newKey()
	server := listen(t, key)
	server.Accept(func(s *Stream) { go io.Copy(s.Conn, s.Conn) })
	var narrowed atomic.Bool
	addr := lossyPath(t, server.Addr(), func(bytes int) bool { return narrowed.Load() && bytes > mtu-ipv6HeaderBytes-udpHeaderBytes })
	stream, err := listen(t, newKey()).DialQUIC(t.Context(), idOf(key), addr)
	if err != nil {
		t.Fatal(err)
	}
	// QUIC would try larger packets every few round trips.
	for round := range 100 {
		narrowed.Store(round == 99)
		stream.SetDeadline(time.Now().Add(patience))
		stream.Write(make([]byte, sentBytes))
		if _, err := io.CopyN(io.Discard, stream, sentBytes); err != nil {
			t.Fatalf("in round %d: %v", round, err)
		}
	}
}
