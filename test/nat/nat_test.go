//go:build linux

package nat

import (
	"errors"
	"path/filepath"
	"sync"
	"testing"

	"github.com/kestrel-commons/kestrel/lab/netns"
)

// TestBehindNAT has a chatter get a 20 MB slice from the seed, in every setting.
func TestBehindNAT(t *testing.T) {
	r := newRig(t)
	for name, test := range map[string]func(*swarm){
		"direct":           direct,
		"reverse dial":     reverseDial,
		"punch":            punch,
		"volunteer relay":  volunteerRelay,
		"full volunteer":   fullVolunteerRelay,
		"tracker relay":    trackerRelay,
		"UDP blocked":      udpBlocked,
		"narrow, no UDP":   narrowPathWithoutUDP,
		"same router":      sameRouter,
		"LAN swarm":        lanSwarm,
		"IPv6 only":        ipv6Only,
		"port mapping":     portMapping,
		"network change":   networkChange,
		"new outer IP":     newOuterAddress,
		"fifty at a home":  fiftyBehindOneAddress,
		"stand-in punch":   func(s *swarm) { throughADonor(s, s.cone(), s.cone(), "punched") },
		"stand-in reverse": func(s *swarm) { throughADonor(s, s.open(), s.symmetric(), "reverse") },
	} {
		t.Run(name, func(t *testing.T) {
			s := r.newSwarm(t)
			s.noLAN = true
			test(s)
		})
	}
}

func direct(s *swarm) {
	s.usual().seed(s.open())
	s.awaitPeers("seed", "dialable", 1)
	chatter := s.chatter(s.symmetric())
	chatter.chatsOver("direct")
	s.awaitPeers("chatter", "symmetric", 1) // which takes the seed as a mirror
	s.tracker.relayed(false)
}

func reverseDial(s *swarm) {
	chatter := s.usual().chatter(s.open())
	s.awaitPeers("chatter", "dialable", 1)
	s.seed(s.symmetric())
	s.awaitPeers("seed", "symmetric", 1)
	chatter.chatsOver("reverse")
	s.tracker.relayed(false)
}

func punch(s *swarm) {
	s.usual().seed(s.cone())
	chatter := s.chatter(s.cone())
	s.awaitPeers("seed", "cone", 1)
	s.awaitPeers("chatter", "cone", 1)
	chatter.chatsOver("punched")
	s.tracker.relayed(false)
}

// The volunteer has never heard of the model, and fetches its slices because the chatter wishes for them.
func volunteerRelay(s *swarm) { relayThrough(s, s.usual().chatter(s.open())) }

// The volunteer has no room for a slice, and keeps them in memory.
func fullVolunteerRelay(s *swarm) {
	volunteer := s.usual().start(s.open(), "serve", s.t.TempDir(), "--join", s.invite, "--headroom=0B", "--cache=1kB")
	relayThrough(s, volunteer)
}

func relayThrough(s *swarm, volunteer *node) {
	s.awaitPeers("chatter", "dialable", 1)
	s.seed(s.symmetric())
	s.awaitPeers("seed", "symmetric", 1)
	s.chatter(s.symmetric()).chatsOver("direct")
	volunteer.relayed(true)
	s.tracker.relayed(false)
}

// With no mirror to tell them otherwise, both ends first try a punch, which fails.
func trackerRelay(s *swarm) {
	s.usual().seed(s.symmetric())
	s.chatter(s.symmetric()).chatsOver("relayed")
	s.tracker.relayed(true)
}

func udpBlocked(s *swarm) {
	router := s.usual().router(netns.Cone)
	check(s.t, router.Nft("insert rule ip router forward meta l4proto udp drop"))
	s.seed(s.behind(router))
	chatter := s.chatter(s.open())
	s.awaitPeers("seed", "symmetric", 1)
	s.awaitPeers("chatter", "dialable", 1)
	chatter.chatsOver("reverse")
}

// The chatter's router drops large packets, and tells nobody.
func narrowPathWithoutUDP(s *swarm) {
	router := s.router(netns.Cone)
	check(s.t, router.Nft("insert rule ip router forward meta l4proto udp drop"))
	check(s.t, router.Nft("insert rule ip router forward meta length > 1280 drop"))
	tracker, seed, chatter := s.open(), s.open(), s.behind(router)
	for _, host := range []*netns.Host{tracker, seed, chatter} {
		// Otherwise a batch of packets would cross the path as one.
		check(s.t, host.IP("link set eth0 gso_max_segs 1"))
	}
	s.startTracker(tracker, tracker.Addr.String()).seed(seed)
	s.awaitPeers("seed", "dialable", 1)
	s.chatter(chatter).chatsOver("direct")
}

func sameRouter(s *swarm) {
	router := s.usual().router(netns.Symmetric)
	s.seed(s.behind(router))
	chatter := s.chatter(s.behind(router))
	s.awaitPeers("seed", "cone", 1) // for want of a mirror
	s.awaitPeers("chatter", "cone", 1)
	chatter.chatsOver("direct")
	s.tracker.relayed(false)
}

func lanSwarm(s *swarm) {
	router := s.router(netns.Cone)
	at := s.behind(router)
	s.startTracker(at, at.Addr.String()).seed(s.behind(router))
	s.awaitPeers("seed", "dialable", 1)
	s.chatter(s.behind(router)).chatsOver("direct")
}

func ipv6Only(s *swarm) {
	host := func(addr string) *netns.Host {
		h := s.open()
		check(s.t, h.IP("addr flush dev eth0 scope global", "addr add "+addr+"/32 dev eth0 nodad"))
		return h
	}
	s.startTracker(host("2001:db8:1::1"), "2001:db8:1::1").seed(host("2001:db8:2::1"))
	s.awaitPeers("seed", "dialable", 1)
	s.chatter(host("2001:db8:3::1")).chatsOver("direct")
}

func portMapping(s *swarm) {
	router := s.usual().router(netns.Symmetric)
	offerNATPMP(s.t, router)
	s.seed(s.behind(router))
	s.awaitPeers("seed", "dialable", 1)
	s.chatter(s.symmetric()).chatsOver("direct")
	s.tracker.relayed(false)
}

// The seed's cable is moved from its router straight to the Internet.
func networkChange(s *swarm) {
	router := s.usual().router(netns.Cone)
	laptop := s.behind(router)
	s.seed(laptop)
	s.awaitPeers("seed", "cone", 1)

	check(s.t, router.IP("link set eth0 master lan"))
	check(s.t, laptop.IP("addr flush dev eth0 scope global", "addr add 198.19.255.1/15 dev eth0"))
	s.awaitPeers("seed", "dialable", 1)
	s.chatter(s.symmetric()).chatsOver("direct")
}

// The provider renumbers the seed's router, of which the seed's machine sees nothing.
func newOuterAddress(s *swarm) {
	router := s.usual().router(netns.Cone)
	s.seed(s.behind(router))
	s.awaitPeers("seed", "cone", 1)
	check(s.t, router.IP("addr flush dev eth0 scope global", "addr add 198.19.255.1/15 dev eth0"))
	chatter := s.chatter(s.open())
	s.awaitPeers("chatter", "dialable", 1)
	chatter.chatsOver("reverse")
}

// useSmallModel is for crowds: fifty copies of the usual model would take 2 GB.
func (s *swarm) useSmallModel() {
	small := *s.rig
	small.model = filepath.Join(s.t.TempDir(), "small.gguf")
	small.generate(s.t, sliceBytes/20)
	s.rig = &small
}

func fiftyBehindOneAddress(s *swarm) {
	s.useSmallModel()
	s.usual().seed(s.open())
	s.awaitPeers("seed", "dialable", 1)
	router := s.router(netns.Symmetric)
	chatters := make([]*node, 50)
	for i := range chatters {
		chatters[i] = s.chatter(s.behind(router))
	}
	s.awaitPeers("chatter", "symmetric", len(chatters))

	errs := make([]error, len(chatters))
	var chats sync.WaitGroup
	for i, chatter := range chatters {
		chats.Go(func() { errs[i] = chatter.chat() })
	}
	chats.Wait()
	check(s.t, errors.Join(errs...))
	s.tracker.relayed(false)
}
