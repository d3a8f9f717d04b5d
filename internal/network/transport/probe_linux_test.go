package transport

import (
	"crypto/ed25519"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/governor"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// strictNAT forwards one client's packets to a server, and takes answers only from the address that it sends to.
// It signals each probe that comes back.
func strictNAT(t *testing.T, server netip.AddrPort) (inside netip.AddrPort, probed <-chan struct{}) {
	loopback := &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}
	in, err := net.ListenUDP("udp4", loopback)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { in.Close() })
	out, err := net.DialUDP("udp4", loopback, net.UDPAddrFromAddrPort(server))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { out.Close() })
	probes := make(chan struct{}, 1)
	answer := func(client netip.AddrPort) {
		buf := make([]byte, 2048)
		for n, err := out.Read(buf); err == nil; n, err = out.Read(buf) {
			if isProbe(buf[:n]) && len(probes) == 0 {
				probes <- struct{}{}
			}
			in.WriteToUDPAddrPort(buf[:n], client)
		}
	}
	go func() {
		buf := make([]byte, 2048)
		for first := true; ; first = false {
			n, client, err := in.ReadFromUDPAddrPort(buf)
			if err != nil {
				return
			}
			if first {
				go answer(client)
			}
			out.Write(buf[:n])
		}
	}()
	return addrPortOf(in.LocalAddr()), probes
}

func TestProbesComeFromTheAddressThatWasDialled(t *testing.T) {
	key := newKey()
	server, err := Listen(Config{Key: key, Addr: ":0", Admission: admitAll{}})
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	accepted := make(chan *Stream, 1)
	server.Accept(func(p *Stream) { accepted <- p })
	second := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.2"), server.Addr().Port())
	nat, probed := strictNAT(t, second)
	dialled, err := listen(t, newKey()).DialQUIC(t.Context(), wire.PeerID(key.Public().(ed25519.PublicKey)), nat)
	if err != nil {
		t.Fatal(err)
	}
	dialled.Write([]byte{0})

	pacer := NewPacer(governor.Polite)
	defer pacer.Pace(<-accepted, netip.Prefix{}, true).Abort()
	pacer.mu.Lock()
	for f := range pacer.flows {
		f.sendProbe(governor.Probe{})
	}
	pacer.mu.Unlock()
	select {
	case <-probed:
	case <-time.After(patience):
		t.Error("no probe came through the NAT")
	}
}
