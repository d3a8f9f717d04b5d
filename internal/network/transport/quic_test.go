package transport

import (
	"io"
	"net"
	"net/netip"
	"testing"
	"time"
)

// narrowPath returns the address of a proxy for one client of a server, which drops datagrams of over maxBytes.
func narrowPath(t *testing.T, server netip.AddrPort, maxBytes int) netip.AddrPort {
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
			case n > maxBytes:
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
