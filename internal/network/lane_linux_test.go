package network

import (
	"bytes"
	"crypto/rand"
	"io"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// eagerPeers returns two Hosts behind the given kinds of NAT, for which any rate and any path are worth a lane.
func eagerPeers(w *world, caller, callee wire.Reach) []*Host {
	w.tracker(Config{})
	w.tracker(Config{})
	hosts := w.peers(caller, callee)
	for _, h := range hosts {
		h.pacer.SetLaneBounds(transport.LaneBounds{MaxRoundTrip: time.Hour})
	}
	return hosts
}

// dialOverQUIC connects the first Host to the second. On a busy machine a dial may fall back to TCP, which gets no lane.
func dialOverQUIC(t *testing.T, hosts []*Host, path Path) (c Conn) {
	t.Helper()
	eventually(t, "a dial over QUIC", func() bool {
		if c = dial(t, hosts[0], hosts[1].Self(), path); !c.OverUDP() {
			c.Close()
		}
		return c.OverUDP()
	})
	return c
}

// laneTo returns a Host's TCP connection to a peer and the bytes that it has delivered, or nil.
func laneTo(h, peer *Host) (_ *transport.Stream, ackedBytes uint64) {
	for _, p := range h.sockets.Streams() {
		if p.Remote() == peer.id && p.TCP() != nil {
			controlSocket(p, func(fd int) {
				if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
					ackedBytes = info.Bytes_acked
				}
			})
			return p, ackedBytes
		}
	}
	return nil, 0
}

func controlSocket(p *transport.Stream, f func(fd int)) {
	if raw, err := p.TCP().SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) { f(int(fd)) })
	}
}

// driveOntoLane echoes bytes until both directions of a connection have used its lane.
func driveOntoLane(t *testing.T, c Conn, hosts []*Host) {
	t.Helper()
	const bytes = 100_000
	eventually(t, "both ends to write to the lane", func() bool {
		if err := roundTrip(c, bytes); err != nil {
			t.Fatal(err)
		}
		_, there := laneTo(hosts[0], hosts[1])
		_, back := laneTo(hosts[1], hosts[0])
		return min(there, back) > bytes
	})
}

func TestWeightsMoveToALaneUnderTheGovernor(t *testing.T) {
	for path, callee := range map[Path]wire.Reach{Direct: wire.ReachDialable, Reverse: wire.ReachSymmetric} {
		t.Run(path.String(), func(t *testing.T) {
			hosts := eagerPeers(newWorld(t), wire.ReachDialable, callee)
			c := dialOverQUIC(t, hosts, path)
			driveOntoLane(t, c, hosts)

			const bytes = 1_000_000
			before := hosts[0].pacer.State().SentBytes
			if err := roundTrip(c, bytes); err != nil {
				t.Fatal(err)
			}
			eventually(t, "the governor to count the lane's bytes", func() bool { return hosts[0].pacer.State().SentBytes >= before+bytes })

			c.Close()
			eventually(t, "the lane to end with its connection", func() bool {
				there, _ := laneTo(hosts[0], hosts[1])
				back, _ := laneTo(hosts[1], hosts[0])
				return there == nil && back == nil
			})
		})
	}
}

func TestWhatWasWrittenToALaneArrivesAfterClose(t *testing.T) {
	hosts := eagerPeers(newWorld(t), wire.ReachDialable, wire.ReachDialable)
	type result struct {
		bytes []byte
		err   error
	}
	results := make(chan result, 1)
	hosts[1].Handle(Exchange, func(c Conn) {
		defer c.Close()
		got, err := io.ReadAll(c)
		results <- result{got, err}
	})
	c, err := hosts[0].Dial(t.Context(), hosts[1].Self(), Exchange, DialOptions{})
	if err != nil {
		t.Fatal(err)
	}
	go io.Copy(io.Discard, c)
	var sent []byte
	eventually(t, "the caller to write to the lane", func() bool {
		part := make([]byte, 100_000)
		rand.Read(part)
		if _, err := c.Write(part); err != nil {
			t.Fatal(err)
		}
		sent = append(sent, part...)
		_, acked := laneTo(hosts[0], hosts[1])
		return acked > uint64(len(part))
	})
	c.Close()
	if got := <-results; got.err != nil || !bytes.Equal(got.bytes, sent) {
		t.Errorf("%d of %d bytes arrived, and then %v", len(got.bytes), len(sent), got.err)
	}
}

func TestAStalledLaneEndsItsConnectionAndTheNextKeepsToQUIC(t *testing.T) {
	hosts := eagerPeers(newWorld(t), wire.ReachDialable, wire.ReachDialable)
	c := dialOverQUIC(t, hosts, Direct)
	driveOntoLane(t, c, hosts)

	// From now on the callee's socket drops every packet, as a NAT does that has forgotten the connection.
	lane, _ := laneTo(hosts[1], hosts[0])
	controlSocket(lane, func(fd int) {
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		if err := unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll); err != nil {
			t.Error(err)
		}
	})
	began := time.Now()
	for roundTrip(c, 100_000) == nil && time.Since(began) < patience {
	}
	if time.Since(began) >= patience {
		t.Fatal("the connection outlived its lane")
	}

	c = dialOverQUIC(t, hosts, Direct)
	for began := time.Now(); time.Since(began) < time.Second; {
		if err := roundTrip(c, 100_000); err != nil {
			t.Fatal(err)
		}
	}
	if _, acked := laneTo(hosts[0], hosts[1]); acked > 10_000 {
		t.Errorf("%d bytes went over a new lane", acked)
	}
}

func TestAConnectionWhoseLaneCannotBeDialledGoesOn(t *testing.T) {
	w := newWorld(t)
	hosts := eagerPeers(w, wire.ReachDialable, wire.ReachDialable)
	w.mu.Lock()
	w.noTCPTo = hosts[1].id
	w.mu.Unlock()
	c := dialOverQUIC(t, hosts, Direct)
	for began := time.Now(); time.Since(began) < time.Second/2; {
		if err := roundTrip(c, 100_000); err != nil {
			t.Fatal(err)
		}
	}
	if lane, _ := laneTo(hosts[0], hosts[1]); lane != nil {
		t.Error("there is a lane")
	}
}

func TestALaneForNoConnectionIsClosed(t *testing.T) {
	w := newWorld(t)
	caller, callee := w.start(wire.ReachDialable, Config{}), w.start(wire.ReachDialable, Config{})
	c := dial(t, caller, callee.Self(), Direct)
	lane, err := caller.laneDialer(c.(*conn).Stream, Direct)(t.Context(), 7)
	if err != nil {
		t.Fatal(err)
	}
	defer time.AfterFunc(patience, func() { t.Error("the lane was kept"); lane.Abort() }).Stop()
	if n, _ := io.Copy(io.Discard, lane); n > 0 {
		t.Errorf("%d bytes came over it", n)
	}
}

func TestALongPathsWeightsAreStripedOverManyLanes(t *testing.T) {
	hosts := eagerPeers(newWorld(t), wire.ReachDialable, wire.ReachDialable)
	for _, h := range hosts {
		h.pacer.SetLaneBounds(transport.LaneBounds{MaxRoundTrip: time.Hour, RoundTripPerLane: time.Nanosecond})
	}
	busyLanes := func(h, peer *Host) (lanes int) {
		for _, p := range h.sockets.Streams() {
			if p.Remote() == peer.id && p.TCP() != nil {
				controlSocket(p, func(fd int) {
					if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Bytes_acked > 5000 {
						lanes++
					}
				})
			}
		}
		return lanes
	}
	c := dialOverQUIC(t, hosts, Direct)
	eventually(t, "both ends to write to a second lane", func() bool {
		if err := roundTrip(c, 20_000); err != nil {
			t.Fatal(err)
		}
		return busyLanes(hosts[0], hosts[1]) > 1 && busyLanes(hosts[1], hosts[0]) > 1
	})
	c.Close()
	eventually(t, "the lanes to end with their connection", func() bool { return busyLanes(hosts[0], hosts[1])+busyLanes(hosts[1], hosts[0]) == 0 })
}

func TestALaneRepeatsLostPacketsSoon(t *testing.T) {
	hosts := eagerPeers(newWorld(t), wire.ReachDialable, wire.ReachDialable)
	driveOntoLane(t, dialOverQUIC(t, hosts, Direct), hosts)
	lane, _ := laneTo(hosts[1], hosts[0])
	controlSocket(lane, func(fd int) {
		// A kernel older than 6.15 has no such option.
		if us, err := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US); err == nil && us > 60_000 {
			t.Errorf("its shortest timeout is %d µs", us)
		}
	})
}
