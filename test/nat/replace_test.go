//go:build linux

package nat

import (
	"fmt"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/network/lan"
	"github.com/kestrel-commons/kestrel/lab/netns"
)

func TestAConnectionThatServesBadlyIsReplaced(t *testing.T) {
	r := newRig(t)
	for name, test := range map[string]func(*swarm){"UDP is throttled": udpIsThrottled, "found on the LAN late": foundOnTheLANLate} {
		t.Run(name, func(t *testing.T) { test(r.newSwarm(t)) })
	}
}

func udpIsThrottled(s *swarm) {
	s.noLAN = true
	s.useSmallModel()
	s.usual().seed(s.open())
	s.awaitPeers("seed", "dialable", 1)
	router := s.router(netns.Cone)
	check(s.t, router.Nft("insert rule ip router forward iifname eth0 meta l4proto udp limit rate over 4 kbytes/second burst 32 kbytes drop"))
	check(s.t, s.chatter(s.behind(router)).chat())
}

// At this cap, a slice would take over ten minutes.
func foundOnTheLANLate(s *swarm) {
	s.useSmallModel()
	router := s.router(netns.Cone)
	server, laptop := s.behind(router), s.behind(router)
	s.startTracker(server, server.Addr.String()).seed(s.behind(router))
	s.awaitPeers("seed", "dialable", 1)
	check(s.t, laptop.Nft(fmt.Sprintf(`table ip deaf {
		chain in { type filter hook input priority 0; udp dport %d drop; }
		chain out { type filter hook output priority 0; udp dport %[1]d drop; }
	}`, lan.Port)))
	chatter := s.start(laptop, "serve", s.t.TempDir(), "--join", s.invite, "--headroom=0B", "--max-download=10kbit")
	chatted := make(chan error, 1)
	go func() { chatted <- chatter.chat() }()
	s.await("the chatter connects to the seed", func() bool { return chatter.metric("neighbours") > 0 })
	check(s.t, laptop.Nft("delete table ip deaf"))
	check(s.t, <-chatted)
}
