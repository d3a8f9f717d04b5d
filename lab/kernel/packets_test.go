//go:build linux

package kernel

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-commons/kestrel/lab/netns/netnstest"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// homes starts a network with one node behind each of the NATs, all on the same kind of link.
func homes(t testing.TB, l plan.Link, nats ...scenario.NAT) *Net {
	netnstest.Require(t)
	p := &plan.Plan{Scenario: &scenario.Scenario{Scale: 1}}
	for id, nat := range nats {
		p.Nodes = append(p.Nodes, plan.Node{ID: id, NAT: nat, Misbehaviour: scenario.Honest, Link: l})
	}
	for !plan.PunchWorks(p.Seed, 1, 2) {
		p.Seed++
	}
	n, err := Create(filepath.Join(t.TempDir(), "links"), p)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { n.Close() })
	for id := range nats {
		n.Start(id)
	}
	n.StartClock()
	return n
}

func (n *Net) udp(t testing.TB, id int) (c *net.UDPConn) {
	err := n.Do(id, func() (err error) { c, err = net.ListenUDP("udp4", net.UDPAddrFromAddrPort(n.Listen(id))); return err })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

// tcp connects the node from to the node to.
func (n *Net) tcp(t testing.TB, from, to int) (dialled, accepted *net.TCPConn) {
	var l net.Listener
	if err := n.Do(to, func() (err error) { l, err = net.Listen("tcp", n.Listen(to).String()); return err }); err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	a, err := n.dial(from, to, patience)
	if err != nil {
		t.Fatal(err)
	}
	b, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { a.Close(); b.Close() })
	return a.(*net.TCPConn), b.(*net.TCPConn)
}

func TestTCPSurvivesLossAndHasOnlyCubic(t *testing.T) {
	t.Parallel()
	n := homes(t, plan.Link{DownMbit: 200, UpMbit: 200, DelayMs: 0.5, LossPercent: 1, BufferMs: 100}, scenario.Open, scenario.Cone)
	dialled, accepted := n.tcp(t, 1, 0)
	sent := make([]byte, 4e6)
	rand.Read(sent)
	go func() {
		dialled.Write(sent)
		dialled.CloseWrite()
	}()
	accepted.SetDeadline(time.Now().Add(patience))
	if got, err := io.ReadAll(accepted); !bytes.Equal(got, sent) {
		t.Errorf("got %d bytes that are not the %d sent: %v", len(got), len(sent), err)
	}
	for _, c := range []*net.TCPConn{dialled, accepted} {
		raw, _ := c.SyscallConn()
		raw.Control(func(fd uintptr) {
			unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
			if name, _ := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION); !strings.HasPrefix(name, "cubic") {
				t.Errorf("a connection got %q", name)
			}
		})
	}
}

func TestBatchedDatagramsAreLostOneByOne(t *testing.T) {
	t.Parallel()
	const batches, perBatch, size = 50, 20, 1200
	n := homes(t, plan.Link{DownMbit: 50, UpMbit: 50, LossPercent: 10, BufferMs: 1000}, scenario.Open, scenario.Symmetric)
	receiver := n.udp(t, 0)
	sender := n.udp(t, 1)
	control := func(c *net.UDPConn, level, option, value int) {
		raw, _ := c.SyscallConn()
		raw.Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), level, option, value) })
	}
	control(receiver, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 8<<20)
	control(sender, unix.IPPROTO_UDP, unix.UDP_SEGMENT, size)
	for b := range batches {
		payload := make([]byte, perBatch*size)
		for i := range perBatch {
			binary.BigEndian.PutUint32(payload[i*size:], uint32(b*perBatch+i))
		}
		if _, err := sender.WriteToUDPAddrPort(payload, n.Listen(0)); err != nil {
			t.Fatal(err)
		}
	}
	var numbers []uint32
	for buf := make([]byte, 1<<16); ; {
		receiver.SetDeadline(time.Now().Add(4 * quiet))
		got, err := receiver.Read(buf)
		if err != nil {
			break
		} else if got != size {
			t.Fatalf("a datagram has %d bytes", got)
		}
		numbers = append(numbers, binary.BigEndian.Uint32(buf))
	}
	// A path loses at both ends, so 81% should arrive.
	if len(numbers) < 760 || len(numbers) > 860 || !slices.IsSorted(numbers) || len(slices.Compact(slices.Clone(numbers))) != len(numbers) {
		t.Errorf("%d of 1,000 datagrams came: %v", len(numbers), numbers)
	}
}

func TestOnlyConesCanPunchByUDP(t *testing.T) {
	t.Parallel()
	n := homes(t, plan.Link{DownMbit: 50, UpMbit: 50, BufferMs: 100}, scenario.Open, scenario.Cone, scenario.Cone, scenario.Symmetric)
	var sockets []*net.UDPConn
	var seen []netip.AddrPort // by node 0
	for id := range n.sites {
		sockets = append(sockets, n.udp(t, id))
		sockets[id].WriteToUDPAddrPort([]byte("hello"), n.Listen(0))
		sockets[0].SetDeadline(time.Now().Add(patience))
		_, from, err := sockets[0].ReadFromUDPAddrPort(make([]byte, 10))
		if err != nil || from.Addr() != n.Public(id) {
			t.Fatalf("node %d was seen at %v: %v", id, from, err)
		}
		seen = append(seen, from)
	}
	punch := func(a, b int, wait time.Duration) bool {
		for deadline := time.Now().Add(wait); time.Now().Before(deadline); {
			sockets[b].WriteToUDPAddrPort([]byte("punch"), seen[a])
			sockets[a].WriteToUDPAddrPort([]byte("punch"), seen[b])
			sockets[b].SetReadDeadline(time.Now().Add(quiet / 10))
			if _, err := sockets[b].Read(make([]byte, 10)); err == nil {
				return true
			}
		}
		return false
	}
	if !punch(1, 2, patience) {
		t.Error("two cones could not punch")
	}
	if punch(1, 3, quiet) {
		t.Error("a cone punched through to a symmetric NAT")
	}
}

// The added delay is read from the queues. A real packet must wait at least as long.
func TestAddedDelayIsWhatAPacketMeets(t *testing.T) {
	t.Parallel()
	n := homes(t, plan.Link{DownMbit: 100, UpMbit: 1, BufferMs: 2000}, scenario.Open, scenario.Open)
	receiver := n.udp(t, 0)
	sender := n.udp(t, 1)
	began := time.Now()
	for range 100 { // about a second's worth
		sender.WriteToUDPAddrPort(make([]byte, 1250), n.Listen(0))
	}
	sender.WriteToUDPAddrPort([]byte("probe"), n.Listen(0))
	receiver.SetDeadline(time.Now().Add(patience))
	for buf := make([]byte, 2000); ; {
		if got, err := receiver.Read(buf); err != nil {
			t.Fatal(err)
		} else if got == len("probe") {
			break
		}
	}
	took := time.Since(began)
	sampled := n.Queues(1).AddedDelays
	if took < 500*time.Millisecond || len(sampled) == 0 || slices.Max(sampled) > took || slices.Max(sampled) < 100*time.Millisecond {
		t.Errorf("the probe took %v, and the samples are %v", took, sampled)
	}
}

// BenchmarkGigabit reports what one TCP connection carries through a NAT, and the cores that both ends and the links take.
func BenchmarkGigabit(b *testing.B) {
	n := homes(b, plan.Link{DownMbit: 1000, UpMbit: 1000, DelayMs: 2, BufferMs: 100}, scenario.Open, scenario.Cone)
	dialled, accepted := n.tcp(b, 1, 0)
	go io.Copy(io.Discard, accepted)
	cpuS := func() float64 {
		var u unix.Rusage
		unix.Getrusage(unix.RUSAGE_SELF, &u)
		return time.Duration(u.Utime.Nano() + u.Stime.Nano()).Seconds()
	}
	before := cpuS()
	megabit := make([]byte, 1e6/8)
	for b.Loop() {
		dialled.Write(megabit)
	}
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "Mbit/s")
	b.ReportMetric((cpuS()-before)/b.Elapsed().Seconds(), "cores")
}

func TestALinkForTCPOnlyDropsUDP(t *testing.T) {
	t.Parallel()
	n := homes(t, plan.Link{DownMbit: 50, UpMbit: 50, BufferMs: 100, TCPOnly: true}, scenario.Open, scenario.Open)
	receiver := n.udp(t, 1)
	n.udp(t, 0).WriteToUDPAddrPort([]byte("hello"), n.Listen(1))
	n.tcp(t, 0, 1)
	receiver.SetReadDeadline(time.Now().Add(quiet))
	if _, err := receiver.Read(make([]byte, 10)); err == nil {
		t.Error("a datagram passed")
	}
}
