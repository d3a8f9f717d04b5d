//go:build linux

package nat

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/lan"
	"github.com/kestrel-commons/kestrel/lab/netns"
)

// TestMembersOnTheLAN has the machines of a home fetch from its NAS.
func TestMembersOnTheLAN(t *testing.T) {
	r := newRig(t)
	for name, test := range map[string]func(*swarm){
		"the line is down":  lineIsDown,
		"named by the user": namedByTheUser,
		"named with no-lan": namedWithNoLAN,
		"a banned address":  bannedAddress,
		"outside the caps":  outsideTheCaps,
		"who keeps quiet":   whoKeepsQuiet,
	} {
		t.Run(name, func(t *testing.T) { test(r.newSwarm(t)) })
	}
}

// homeWithNAS returns a home's router, and a chatter behind it that has the whole model.
func (s *swarm) homeWithNAS(flags ...string) (*netns.Router, *node) {
	s.useSmallModel()
	s.usual().seed(s.open())
	router := s.router(netns.Cone)
	at := s.behind(router)
	data := s.t.TempDir()
	s.terminal(at).run(fmt.Sprintf("kestrel pull --all model --data %s --join %s", data, s.invite))
	return router, s.start(at, "serve", data, append(flags, "--join", s.invite, "--headroom=0B")...)
}

const cutLine = "insert rule ip router forward oifname eth0 drop"

func lineIsDown(s *swarm) {
	router, _ := s.homeWithNAS()
	check(s.t, router.Nft(cutLine))
	s.terminal(s.behind(router)).chats("kestrel run model --join " + s.invite)
}

// The NAS hears no multicast and sends none, as behind many Wi-Fi routers.
func namedByTheUser(s *swarm) {
	router, nas := s.homeWithNAS()
	check(s.t, router.Nft(cutLine))
	check(s.t, nas.at.Nft(`table ip deaf {
		chain in { type filter hook input priority 0; ip daddr 224.0.0.0/4 drop; }
		chain out { type filter hook output priority 0; ip daddr 224.0.0.0/4 drop; }
	}`))
	for _, port := range []string{"", ":" + peerPort} {
		laptop := s.terminal(s.behind(router))
		laptop.run("kestrel config peer " + nas.at.Addr.String() + port)
		laptop.chats("kestrel run model --private --join " + s.invite)
	}
}

func namedWithNoLAN(s *swarm) {
	router, nas := s.homeWithNAS("--no-lan")
	check(s.t, router.Nft(cutLine))
	laptop := s.terminal(s.behind(router))
	laptop.run("kestrel config peer " + nas.at.Addr.String() + ":" + peerPort)
	laptop.chats("kestrel run model --join " + s.invite)
}

// The LAN leaves by two public addresses, and the NAS cannot see that the laptop's is banned.
func bannedAddress(s *swarm) {
	router, nas := s.homeWithNAS()
	at, banned := s.behind(router), router.Addr.Next()
	check(s.t, router.IP(fmt.Sprintf("addr add %s/24 dev eth0", banned)))
	check(s.t, router.Nft(fmt.Sprintf("insert rule ip router postrouting oifname eth0 ip saddr %s snat to %s", at.Addr, banned)))
	s.terminal(s.tracker.at).run(fmt.Sprintf("kestrel ban %s/32 --data %s", banned, s.operator))
	laptop := s.start(at, "serve", s.t.TempDir(), "--join", s.invite, "--headroom=0B", "--patience=15s")
	s.await("the laptop hears of its ban", func() bool {
		resp, err := laptop.client.Get(laptop.url + "/healthz")
		check(s.t, err)
		defer resp.Body.Close()
		health, _ := io.ReadAll(resp.Body)
		return strings.Contains(string(health), "banned")
	})
	if err := laptop.chat(); err == nil || nas.metric("sent_bytes_total") > 0 {
		s.t.Errorf("the NAS has sent %d bytes, and the chat's error is %v", nas.metric("sent_bytes_total"), err)
	}
}

// At these caps, a slice would take over ten minutes.
func outsideTheCaps(s *swarm) {
	router, nas := s.homeWithNAS("--max-upload=10kbit")
	laptop := s.terminal(s.behind(router))
	laptop.chats("timeout 60 kestrel run model --max-download=10kbit --join " + s.invite)
	var status struct {
		Traffic struct {
			ReceivedBytes int `json:"received_bytes"`
		}
	}
	check(s.t, json.Unmarshal([]byte(laptop.run("kestrel config --json")), &status))
	counted, fromNAS := status.Traffic.ReceivedBytes, nas.metric("sent_bytes_total")
	if counted == 0 || counted > fromNAS/2 {
		s.t.Errorf("%d bytes count against the monthly cap, though the NAS sent %d", counted, fromNAS)
	}
}

func whoKeepsQuiet(s *swarm) {
	s.useSmallModel()
	s.usual().seed(s.open())
	router := s.router(netns.Cone)
	heard := announcersAt(s, router)
	serve := func(at *netns.Host, flags ...string) *node {
		return s.start(at, "serve", s.t.TempDir(), append(flags, "--join", s.invite)...)
	}
	quiet := make(map[string]*node)
	for _, flag := range []string{"--private", "--paused", "--offline", "--no-lan"} {
		quiet[flag] = serve(s.behind(router), flag)
	}
	wasPrivate := s.t.TempDir()
	at := s.behind(router)
	s.terminal(at).run(fmt.Sprintf("kestrel run model hello --max-tokens 1 --private --data %s --join %s", wasPrivate, s.invite))
	quiet["private slices"] = s.start(at, "donate", wasPrivate, "--disk=1GB", "--join", s.invite)
	tunnel := s.behind(router)
	check(s.t, tunnel.IP("link set eth0 down", "link set eth0 name tap0", "link set tap0 up"))
	quiet["a tunnel"] = serve(tunnel)

	usual := serve(s.behind(router))
	s.await("a usual node announces itself three times", func() bool { return heard(usual) >= 3 })
	for why, n := range quiet {
		if heard(n) > 0 {
			s.t.Errorf("the node with %s has announced itself", why)
		}
	}
	s.terminal(quiet["--paused"].at).run("kestrel resume --data " + quiet["--paused"].data)
	s.await("a node announces itself when it is resumed", func() bool { return heard(quiet["--paused"]) > 0 })
}

// announcersAt listens at a router, and returns a function that says how many announcements a node has made.
func announcersAt(s *swarm, router *netns.Router) func(*node) int {
	var socket *net.UDPConn
	check(s.t, router.Do(func() error {
		bridge, err := net.InterfaceByName("lan")
		if err == nil {
			socket, err = net.ListenMulticastUDP("udp4", bridge, &net.UDPAddr{IP: net.IPv4(239, 255, 75, 67), Port: lan.Port})
		}
		return err
	}))
	s.t.Cleanup(func() { socket.Close() })
	counts := make(map[netip.Addr]int)
	return func(n *node) int {
		for {
			socket.SetReadDeadline(time.Now().Add(20 * time.Millisecond))
			_, from, err := socket.ReadFromUDPAddrPort(make([]byte, 1500))
			if err != nil {
				return counts[n.at.Addr]
			}
			counts[from.Addr().Unmap()]++
		}
	}
}
