package lan

import (
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"
)

func TestAnAddressOnTheLinkIsAskedDirectly(t *testing.T) {
	ip := netip.MustParseAddr("127.0.0.77")
	member, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(ip, Port)))
	if err != nil {
		t.Skip("this machine cannot listen at a second loopback address: ", err)
	}
	defer member.Close()
	speaker, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	s := searchOf(t, 1)
	s.Paused = func() bool { return false }
	s.finder.current.Store(s)
	s.finder.Ask(netip.MustParseAddr("127.0.1.5"))
	s.Quiet = true
	s.finder.Ask(ip)
	if len(s.asking.left) > 0 {
		t.Error("an address beyond the link is to be asked, or a quiet node asks")
	}
	s.Quiet = false
	s.finder.Ask(ip)
	var running sync.WaitGroup
	t.Cleanup(func() { running.Wait(); speaker.Close() })
	running.Go(func() { s.keepAsking(speaker, s.links[0]) })

	datagram := make([]byte, 1000)
	member.SetReadDeadline(time.Now().Add(time.Minute))
	n, err := member.Read(datagram)
	if a, ok := searchOf(t, 2).sealer.open(datagram[:n]); !ok || a.Kind != directQuery {
		t.Errorf("the member got %+v, %v", a, err)
	}
}
