//go:build linux

package virtual

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

func (b *bench) listenUDP() (sockets []transport.PacketConn) {
	for id, s := range b.stacks {
		sockets = append(sockets, must(s.ListenUDP(b.Listen(id))))
	}
	return sockets
}

// passes sends one packet, and returns where it seems to come from, if it arrives.
func (b *bench) passes(from, to transport.PacketConn, addr netip.AddrPort) (sender netip.AddrPort, ok bool) {
	from.WriteMsgUDPAddrPort([]byte("hello"), nil, addr)
	to.SetReadDeadline(time.Now().Add(time.Second))
	b.await(func() {
		_, seen, err := to.ReadFrom(make([]byte, 100))
		if ok = err == nil; ok {
			sender = seen.(*net.UDPAddr).AddrPort()
		} else if !errors.Is(err, os.ErrDeadlineExceeded) {
			b.t.Error(err)
		}
	})
	return sender, ok
}

func TestAPacketTakesBothDelaysAndBothRates(t *testing.T) {
	slow := home(1, 0)
	slow.Link.DelayMs = 35
	onBench(t, []plan.Node{home(2, 0), slow}, func(b *bench) {
		sockets := b.listenUDP()
		sockets[0].WriteMsgUDPAddrPort(make([]byte, 1472), nil, b.public(1))
		took := b.await(func() { sockets[1].ReadFrom(make([]byte, 1500)) })
		// A full packet counts as 1,448 bytes of a link's rate.
		if want := 45*time.Millisecond + 1448*8*3/2*time.Microsecond; took < want || took > want+tick {
			t.Errorf("it took %v, want %v", took, want)
		}
	})
}

func TestALinkLosesWhatItsRateAndItsLossSay(t *testing.T) {
	for name, tt := range map[string]struct {
		sender, receiver plan.Node
		want             int
	}{
		"neither":         {home(20, 0), home(20, 0), 5000},
		"a full uplink":   {home(5, 0), home(20, 0), 2201}, // 5 s of 5 Mbit/s, and the queue
		"a full downlink": {home(20, 0), home(5, 0), 2201},
		"loss at both":    {home(20, 10), home(20, 10), 4050},
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, []plan.Node{tt.sender, tt.receiver}, func(b *bench) {
				sockets := b.listenUDP()
				sockets[1].SetReadBuffer(10 << 20)
				b.await(func() {
					for range 5000 {
						sockets[0].WriteMsgUDPAddrPort(make([]byte, 1472), nil, b.public(1))
						time.Sleep(time.Millisecond)
					}
				})
				b.run(time.Second)
				got := b.stacks[1].udp.unread.length()
				if got < tt.want*98/100 || got > tt.want*102/100 || b.Counts(1).WeightsReceived != int64(got)*1472 {
					t.Errorf("%d packets came, want %d; the counts are %+v", got, tt.want, b.Counts(1))
				}
				if delays := append(b.Queues(0).AddedDelays, b.Queues(1).AddedDelays...); len(delays) < 90 {
					t.Errorf("two busy links were probed %d times in 5 s", len(delays))
				}
			})
		})
	}
}

func TestANATLetsInOnlyWhatItsNodeHasAskedFor(t *testing.T) {
	const first, second, cone, symmetric = 0, 1, 2, 3
	onBench(t, []plan.Node{home(10, 0), home(10, 0), behind(scenario.Cone), behind(scenario.Symmetric)}, func(b *bench) {
		sockets := b.listenUDP()
		for _, id := range []int{cone, symmetric} {
			if _, ok := b.passes(sockets[first], sockets[id], b.public(id)); ok {
				t.Errorf("node %d was reached unasked", id)
			}
			seen, _ := b.passes(sockets[id], sockets[first], b.public(first))
			if _, ok := b.passes(sockets[first], sockets[id], seen); !ok || seen.Addr() == b.Listen(id).Addr() {
				t.Errorf("node %d was seen at %v; answered: %v", id, seen, ok)
			}
			if _, ok := b.passes(sockets[second], sockets[id], seen); ok {
				t.Errorf("node %d was reached through another's hole", id)
			}
			if other, _ := b.passes(sockets[id], sockets[second], b.public(second)); (other == seen) != (id == cone) {
				t.Errorf("node %d was seen at %v and at %v", id, seen, other)
			}
			b.run(answeredLife)
			if _, ok := b.passes(sockets[first], sockets[id], seen); ok {
				t.Errorf("the router of node %d never forgets", id)
			}
		}
	})
}

func TestOnlyThePlansPairsOfConesCanPunch(t *testing.T) {
	nodes := make([]plan.Node, 8)
	for id := range nodes {
		nodes[id] = behind(scenario.Cone)
	}
	onBench(t, nodes, func(b *bench) {
		sockets := b.listenUDP()
		outcomes := map[bool]int{}
		for id := 1; id < len(nodes); id++ {
			b.passes(sockets[0], sockets[id], b.public(id))
			_, ok := b.passes(sockets[id], sockets[0], b.public(0))
			if outcomes[ok]++; ok != b.plan.Punchable(0, id) {
				t.Errorf("nodes 0 and %d punched: %v", id, ok)
			}
		}
		if len(outcomes) != 2 {
			t.Errorf("the pairs all fared alike: %v", outcomes)
		}
	})
}

func TestACutLeavesItsVictimsOnlyEachOther(t *testing.T) {
	onBench(t, []plan.Node{home(10, 0), home(10, 0), home(10, 0)}, func(b *bench) {
		sockets := b.listenUDP()
		heal := b.Cut([]int{0, 1})
		_, within := b.passes(sockets[0], sockets[1], b.public(1))
		_, out := b.passes(sockets[0], sockets[2], b.public(2))
		_, in := b.passes(sockets[2], sockets[0], b.public(0))
		heal()
		if _, healed := b.passes(sockets[0], sockets[2], b.public(2)); !within || out || in || !healed {
			t.Errorf("packets passed within: %v, out: %v, in: %v, and once healed: %v", within, out, in, healed)
		}
	})
}

func TestALinkForTCPOnlyDropsUDPBothWays(t *testing.T) {
	walled := home(10, 0)
	walled.Link.TCPOnly = true
	onBench(t, []plan.Node{walled, home(10, 0)}, func(b *bench) {
		sockets := b.listenUDP()
		_, out := b.passes(sockets[0], sockets[1], b.public(1))
		if _, in := b.passes(sockets[1], sockets[0], b.public(0)); in || out {
			t.Errorf("packets passed in: %v, and out: %v", in, out)
		}
		b.connect()
	})
}

func TestATrackersPacketWaitsInItsSeedsQueue(t *testing.T) {
	seed, tracker := home(1, 0), home(100, 0)
	seed.Role = scenario.Seed
	tracker.Link.SeedsUplink = true
	onBench(t, []plan.Node{seed, tracker, home(100, 0)}, func(b *bench) {
		sockets := b.listenUDP()
		for range 6 {
			sockets[0].WriteMsgUDPAddrPort(make([]byte, 1472), nil, netip.MustParseAddrPort("192.0.2.1:1"))
		}
		sockets[1].WriteMsgUDPAddrPort(make([]byte, 1472), nil, b.public(2))
		var from net.Addr
		took := b.await(func() { _, from, _ = sockets[2].ReadFrom(make([]byte, 1500)) })
		if want := 20*time.Millisecond + 7*1448*8*time.Microsecond; took < want || took > want+2*tick {
			t.Errorf("it took %v, want %v", took, want)
		}
		if from.String() != b.public(1).String() {
			t.Errorf("it came from %v", from)
		}
	})
}
