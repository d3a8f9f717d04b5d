package network

import (
	"errors"
	"io"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// usedLanes returns the lanes over which a Host has sent weights to a peer.
func usedLanes(h, peer *Host) []*transport.Stream {
	return slices.DeleteFunc(h.sockets.Streams(), func(p *transport.Stream) bool {
		used := false
		if p.Remote() == peer.id && p.TCP() != nil {
			controlSocket(p, func(fd int) {
				info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
				used = err == nil && info.Bytes_acked > 10_000
			})
		}
		return !used
	})
}

// A connection may end, or go on over QUIC.
func TestAFaultAmongStripedLanesNeitherHangsNorGarblesAStream(t *testing.T) {
	for name, fault := range map[string]func(callee *Host, lane *transport.Stream){
		"one is reset":       func(_ *Host, lane *transport.Stream) { resetLane(lane) },
		"one is half closed": func(_ *Host, lane *transport.Stream) { lane.TCP().CloseWrite() },
		"one stalls": func(_ *Host, lane *transport.Stream) {
			controlSocket(lane, func(fd int) {
				dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
				unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
			})
		},
		"the caller is banned": func(callee *Host, _ *transport.Stream) {
			callee.SetGate(func(wire.PeerID, netip.Addr, Ticket) wire.Denial { return wire.Banned })
		},
		"the callee pauses": func(callee *Host, _ *transport.Stream) { callee.SetPaused(true) },
	} {
		t.Run(name, func(t *testing.T) {
			hosts := eagerPeers(newWorld(t), wire.ReachDialable, wire.ReachDialable)
			for _, h := range hosts {
				h.pacer.SetLaneBounds(transport.LaneBounds{MaxRoundTrip: patience, RoundTripPerLane: 1})
			}
			c := dialOverQUIC(t, hosts, Direct)
			var lanes []*transport.Stream
			eventually(t, "both ends to use several lanes", func() bool {
				if err := roundTrip(c, 20_000); err != nil {
					t.Fatal(err)
				}
				lanes = usedLanes(hosts[1], hosts[0])
				return min(len(lanes), len(usedLanes(hosts[0], hosts[1]))) > 1
			})

			fault(hosts[1], lanes[0])
			var err error
			for i := 0; i < 10 && err == nil; i++ {
				err = roundTrip(c, 100_000)
			}
			if errors.Is(err, wire.ErrMalformed) || errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("the connection ended with %v", err)
			}
			if shutOut := hosts[1].Paused() || hosts[1].gate.Load() != nil; shutOut && err == nil {
				t.Error("the caller is still served")
			}
			c.Close()
			eventually(t, "its lanes to end", func() bool { return len(usedLanes(hosts[0], hosts[1]))+len(usedLanes(hosts[1], hosts[0])) == 0 })
		})
	}
}

func TestAPathThatKeepsResettingLanesIsLeftToQUIC(t *testing.T) {
	hosts := eagerPeers(newWorld(t), wire.ReachDialable, wire.ReachDialable)
	const maxResets = 10
	for range maxResets {
		c := dialOverQUIC(t, hosts, Direct)
		var err error
		for began := time.Now(); err == nil && time.Since(began) < time.Second; {
			for _, lane := range usedLanes(hosts[1], hosts[0]) {
				resetLane(lane)
			}
			err = roundTrip(c, 100_000)
		}
		t.Log("the connection ended with", err)
		if c.Close(); err == nil {
			return
		}
	}
	t.Errorf("%d connections in a row were lost with their lanes", maxResets)
}

// The end of the QUIC connection closes its lanes, and with them the evidence of the reset.
func TestAResetLaneCountsEvenIfThePeerHangsUpFirst(t *testing.T) {
	hosts := eagerPeers(newWorld(t), wire.ReachDialable, wire.ReachDialable)
	hosts[1].Handle(Exchange, func(c Conn) { io.Copy(c, c) }) // The test says when the callee hangs up.
	for range 2 {
		c := dialOverQUIC(t, hosts, Direct)
		eventually(t, "both ends to use a lane", func() bool {
			if err := roundTrip(c, 20_000); err != nil {
				t.Fatal(err)
			}
			return len(usedLanes(hosts[1], hosts[0])) > 0 && len(usedLanes(hosts[0], hosts[1])) > 0
		})
		resetLane(usedLanes(hosts[1], hosts[0])[0])
		for _, p := range hosts[1].sockets.Streams() {
			if p.Remote() == hosts[0].id {
				p.Abort()
			}
		}
		eventually(t, "the caller to close its lane", func() bool { return len(usedLanes(hosts[0], hosts[1])) == 0 })
		c.Close()
	}

	c := dialOverQUIC(t, hosts, Direct)
	for began := time.Now(); time.Since(began) < time.Second; {
		if err := roundTrip(c, 100_000); err != nil {
			t.Fatal(err)
		}
	}
	if len(usedLanes(hosts[1], hosts[0])) > 0 {
		t.Error("the third connection uses a lane")
	}
}

func resetLane(lane *transport.Stream) {
	lane.TCP().SetLinger(0)
	lane.TCP().Close()
}
