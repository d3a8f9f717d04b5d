//go:build linux

package nat

import (
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"testing"

	"github.com/kestrel-commons/kestrel/lab/netns"
)

// offerNATPMP has a router map ports on request (RFC 6886). It never grants the
// port that was asked for, as a router may not.
func offerNATPMP(t *testing.T, router *netns.Router) {
	const (
		serverPort, portOffset     = 5351, 16_000
		askAddress, mapUDP, mapTCP = 0, 1, 2
	)
	var socket *net.UDPConn
	check(t, router.Do(func() (err error) {
		socket, err = net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(router.Inner(), serverPort)))
		return err
	}))
	done := make(chan struct{})
	t.Cleanup(func() {
		socket.Close()
		<-done
	})
	go func() {
		defer close(done)
		var request [12]byte
		for {
			_, from, err := socket.ReadFromUDPAddrPort(request[:])
			if err != nil {
				return
			}
			reply := []byte{0, 128 + request[1], 0, 0, 0, 0, 0, 1} // version, answer, success, uptime
			switch innerPort, lifetime := request[4:6], request[8:]; request[1] {
			case askAddress:
				reply = append(reply, outerAddress(t, router)...)
			case mapUDP, mapTCP:
				grantedPort := binary.BigEndian.Uint16(innerPort) + portOffset
				protocol := map[byte]string{mapUDP: "udp", mapTCP: "tcp"}[request[1]]
				rule := "add rule ip router prerouting iifname eth0 %s dport %d dnat to %s:%d"
				if err := router.Nft(fmt.Sprintf(rule, protocol, grantedPort, from.Addr(), binary.BigEndian.Uint16(innerPort))); err != nil {
					t.Error(err)
				}
				reply = append(binary.BigEndian.AppendUint16(append(reply, innerPort...), grantedPort), lifetime...)
			}
			socket.WriteToUDPAddrPort(reply, from)
		}
	}()
}

// outerAddress returns the router's present IPv4 address on the Internet.
func outerAddress(t *testing.T, router *netns.Router) (ip net.IP) {
	err := router.Do(func() error {
		c, err := net.Dial("udp4", "198.18.0.1:1") // it sends nothing
		if err != nil {
			return err
		}
		ip = c.LocalAddr().(*net.UDPAddr).IP.To4()
		return c.Close()
	})
	if err != nil {
		t.Error(err)
	}
	return ip
}
