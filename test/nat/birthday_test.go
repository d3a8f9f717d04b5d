//go:build linux

package nat

import (
	"fmt"
	"testing"

	"github.com/kestrel-commons/kestrel/lab/netns"
)

// portBlock is a carrier's symmetric NAT that gives a home 512 ports. Against it, a birthday punch leaves nothing to chance.
const portBlock netns.NAT = "meta l4proto udp masquerade to :40000-40511 fully-random; oifname eth0 masquerade"

func TestBirthdayPunch(t *testing.T) {
	r := newRig(t)
	for name, test := range map[string]func(*swarm){
		"the symmetric end calls": func(s *swarm) { meetByBirthday(s, s.router(netns.Cone), "cone", s.router(portBlock), "symmetric") },
		"the cone end calls":      func(s *swarm) { meetByBirthday(s, s.router(portBlock), "symmetric", s.router(netns.Cone), "cone") },
		"no stranger is reached":  guessesReachNoStranger,
	} {
		t.Run(name, func(t *testing.T) {
			s := r.newSwarm(t)
			s.noLAN = true
			test(s.usual())
		})
	}
}

// meetByBirthday has a chatter behind one router get a slice from the seed behind another.
func meetByBirthday(s *swarm, seedAt *netns.Router, seedReach string, chatterAt *netns.Router, chatterReach string) {
	// A second observer shows a node that its NAT is symmetric. It serves nobody, but it may be a neighbour.
	s.start(s.open(), "serve", s.t.TempDir(), "--join", s.invite, "--headroom=0B", "--no-relay")
	s.awaitPeers("chatter", "dialable", 1)
	s.seed(s.behind(seedAt))
	s.awaitPeers("seed", seedReach, 1)
	chatter := s.chatter(s.behind(chatterAt))
	s.awaitPeers("chatter", chatterReach, 1)

	check(s.t, chatter.chat())
	if chatter.metric("neighbours", `path="punched"`) != 1 {
		s.t.Error("the chatter has no punched path to the seed")
	}
	s.tracker.relayed(false)
}

// The symmetric end shares its address with a stranger, to whom the router would forward any UDP packet that is for nobody else.
func guessesReachNoStranger(s *swarm) {
	carrier := s.router(portBlock)
	stranger := s.behind(carrier)
	const guess = "udp length 9"
	check(s.t, carrier.Nft(fmt.Sprintf("add rule ip router prerouting iifname eth0 %s counter dnat to %s", guess, stranger.Addr)))
	check(s.t, stranger.Nft("table ip guard { chain input { type filter hook input priority 0; "+guess+" counter; }; }"))

	meetByBirthday(s, s.router(netns.Cone), "cone", carrier, "symmetric")

	const hasCounted = "nft list table ip %s | grep -q 'counter packets [1-9]'"
	if err := carrier.Run("", "sh", "-c", fmt.Sprintf(hasCounted, "router")); err != nil {
		s.t.Errorf("no guess came as far as the carrier, which is the second router: %v", err)
	}
	if stranger.Run("", "sh", "-c", fmt.Sprintf(hasCounted, "guard")) == nil {
		s.t.Error("a guess has reached the stranger")
	}
}
