//go:build linux

package nat

import (
	"fmt"
	"testing"

	"github.com/kestrel-commons/kestrel/lab/netns"
)

// TestEachAddressFamily has two machines that cannot meet over IPv4, and have firewalls on IPv6. The tracker has no IPv6.
func TestEachAddressFamily(t *testing.T) {
	s := newRig(t).newSwarm(t).usual()
	s.chatter(s.open()) // It shows the others that their NATs are symmetric.
	s.awaitPeers("chatter", "dialable", 1)
	s.seed(s.behindCarrierNAT(1))
	s.awaitPeers("seed", "symmetric", 1)
	chatter := s.chatter(s.behindCarrierNAT(2))
	s.awaitPeers("chatter", "symmetric", 1)
	check(t, chatter.chat())
	// A plain dial over IPv6 may pass through the hole that the punch has made, and then counts as direct, as the other chatter does.
	if chatter.metric("neighbours", `path="punched"`) != 1 && chatter.metric("neighbours", `path="direct"`) != 2 {
		t.Error("the chatter has no path of its own to the seed")
	}
}

// behindCarrierNAT returns a machine whose IPv4 is behind a symmetric NAT, and whose IPv6 is behind a firewall.
// Like most machines, it has private IPv6 addresses too.
func (s *swarm) behindCarrierNAT(number int) *netns.Host {
	router := s.router(netns.Symmetric)
	host := s.behind(router)
	home := fmt.Sprintf("2001:db8:%d:", number)
	check(s.t, router.Run("", "sh", "-c", "echo 1 >/proc/sys/net/ipv6/conf/all/forwarding"))
	check(s.t, router.IP(fmt.Sprintf("addr add 2001:db8::%d/64 dev eth0 nodad", number), "addr add "+home+":1/64 dev lan nodad",
		fmt.Sprintf("route add 2001:db8:%[1]d::/48 via 2001:db8::%[1]d", 3-number)))
	check(s.t, router.Nft("table ip6 firewall { chain forward { type filter hook forward priority 0; iifname eth0 ct state new drop; }; }"))
	check(s.t, host.IP("addr add "+home+":2/64 dev eth0 nodad", "addr add fd00::2/64 dev eth0 nodad", "addr add fd00::3/64 dev eth0 nodad",
		"route add ::/0 via "+home+":1"))
	return host
}
