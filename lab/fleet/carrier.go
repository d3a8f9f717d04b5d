//go:build linux

package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-commons/kestrel/lab/netns"
	"github.com/kestrel-commons/kestrel/lab/packetlink"
	"github.com/kestrel-commons/kestrel/lab/plan"
)

const (
	// tick is how often packets are taken from the nodes and handed to them.
	tick = 2 * time.Millisecond
	// Packets spend most of their delay waiting for others that go to the same machine. They leave bundleLead before the first is due.
	bundleLead = 3 * tick
	// wheelTicks bounds how far ahead a packet can be due.
	wheelTicks = 2048

	// In a bundle, each packet follows its length in two bytes, and the microseconds until it is due in four.
	parcelHeadBytes = 6
	mtuBytes        = 1500
	device          = "internet"
)

// A carrier takes the packets of one machine's nodes through their routers and links.
type carrier struct {
	namespace *netns.Namespace
	tun       int
	plan      *plan.Plan
	machineOf []int
	// sites has an entry for each node, which is nil if the node is on another machine.
	sites   []*site
	began   time.Time
	stopped atomic.Bool
	running sync.WaitGroup

	// packets counts those that the nodes have sent, late those that were handed over more than maxLateness after they were due,
	// and lost those for which another machine had no room.
	packets, late, lost atomic.Int64

	mu sync.Mutex
	// wheel holds the packets that are on their way to this machine's nodes, by the tick at which they are due.
	wheel    [wheelTicks][]flight
	nextTick int64
}

// maxLateness is the lag at which the lab voids a run.
const maxLateness = 50 * time.Millisecond

// A site is a node's router and link.
type site struct {
	live atomic.Bool

	mu       sync.Mutex
	router   router
	up, down packetlink.Queue
}

type flight struct {
	packet
	due time.Duration
	// queued means that the packet is in its receiver's downlink already.
	queued bool
}

// newCarrier makes the namespace for the nodes of machine nth.
func newCarrier(p *plan.Plan, machineOf []int, nth int) (*carrier, error) {
	namespace, err := netns.New()
	if err != nil {
		return nil, err
	}
	c := &carrier{namespace: namespace, tun: -1, plan: p, machineOf: machineOf, sites: make([]*site, len(p.Nodes)), began: time.Now()}
	for id := range p.Nodes {
		if n := &p.Nodes[id]; machineOf[id] == nth {
			s := &site{router: router{plan: p, node: n}}
			s.up.Seed(p.Rand("uplink loss", id))
			s.down.Seed(p.Rand("downlink loss", id))
			s.up.Shape(n.Link, n.Link.UpMbit)
			s.down.Shape(n.Link, n.Link.DownMbit)
			c.sites[id] = s
		}
	}
	err = namespace.Do(c.openTun)
	if err == nil {
		// Every address is the namespace's own, but what is sent there goes out through the device, even to a node on this machine.
		err = namespace.IP(
			"link set "+device+" up txqueuelen 30000",
			"route add local "+internet+" dev lo",
			"route add "+internet+" dev "+device+" table 1 congctl lock cubic",
			"rule add pref 1 iif lo lookup 1", "rule add pref 2 lookup local", "rule del pref 0")
	}
	if err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

func (c *carrier) openTun() error {
	request, err := unix.NewIfreq(device)
	if err != nil {
		return err
	}
	c.tun, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("/dev/net/tun: %w", err)
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	set := func(name, value string) error { return os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(value), 0) }
	return errors.Join(unix.IoctlIfreq(c.tun, unix.TUNSETIFF, request),
		set("conf/all/accept_local", "1"), set("conf/all/rp_filter", "0"), set("conf/"+device+"/rp_filter", "0"),
		// The namespace stands for hundreds of machines, which would not share what each has learnt of a path.
		set("tcp_no_metrics_save", "1"))
}

func (c *carrier) now() time.Duration { return time.Since(c.began) }

// run carries packets until close.
func (c *carrier) run(p *party) {
	out := &bundler{carrier: c, party: p, bundles: make([]bundle, len(p.outboxes))}
	c.running.Go(func() { c.eachTick(out.collect) })
	c.running.Go(func() { c.eachTick(c.deliver) })
}

func (c *carrier) close() {
	c.stopped.Store(true)
	c.running.Wait()
	if c.tun >= 0 {
		unix.Close(c.tun)
	}
	c.namespace.Close()
}

// eachTick sleeps in the kernel, since Go's timers are late on a busy machine.
func (c *carrier) eachTick(work func()) {
	runtime.LockOSThread()
	for !c.stopped.Load() {
		work()
		sleep := unix.NsecToTimespec(int64(tick - c.now()%tick))
		_ = unix.Nanosleep(&sleep, nil)
	}
}

// A bundler gathers the packets for each machine, since one large message costs far less than many small ones.
type bundler struct {
	*carrier
	party   *party
	bundles []bundle
	buffer  [mtuBytes]byte
	// sweeping is the next node whose router is to forget its old flows.
	sweeping int
}

// A bundle is a message in the making. The times in it count from began, until it is sent.
type bundle struct {
	message []byte
	began   time.Duration
	// firstDue is the earliest time at which one of its packets is due.
	firstDue time.Duration
}

func (b *bundler) collect() {
	for until := b.now() + tick; ; {
		n, err := unix.Read(b.tun, b.buffer[:])
		if err != nil {
			break
		}
		now := b.now()
		if k := packet(b.buffer[:n]); k.isValid(len(b.sites)) {
			b.send(k, now)
		}
		if now > until {
			b.flush()
			until = now + tick
		}
	}
	b.flush()
	b.sweeping = (b.sweeping + 1) % len(b.sites)
	if s := b.sites[b.sweeping]; s != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.router.forgetExpired(b.now())
	}
}

func (b *bundler) send(k packet, now time.Duration) {
	s := b.sites[k.nodeAt(sourceAt)]
	if s == nil || !s.live.Load() || s.blocks(k) {
		return
	}
	b.packets.Add(1)
	to := k.nodeAt(destinationAt)
	s.mu.Lock()
	s.router.send(k, now)
	admitted := s.up.Admit(len(k), now, now)
	due := s.up.Free + s.up.Delay + time.Duration(b.plan.Nodes[to].Link.DelayMs*float64(time.Millisecond))
	s.mu.Unlock()
	if !admitted {
		return
	}
	next := &b.bundles[b.machineOf[to]]
	if len(next.message) == 0 {
		next.message = append(next.message, make([]byte, messageHeadBytes+4)...)
		next.began = now
		next.firstDue = due
	}
	next.firstDue = min(next.firstDue, due)
	next.message = binary.BigEndian.AppendUint16(next.message, uint16(len(k)))
	next.message = binary.BigEndian.AppendUint32(next.message, uint32((due - next.began).Microseconds()))
	next.message = append(next.message, k...)
}

func (s *site) blocks(k packet) bool { return k.isUDP() && s.router.node.Link.TCPOnly }

// flush sends the bundles that can wait no longer. Each begins with its age in microseconds.
func (b *bundler) flush() {
	now := b.now()
	for machine := range b.bundles {
		next := &b.bundles[machine]
		if len(next.message) == 0 || next.firstDue-now > bundleLead {
			continue
		}
		binary.BigEndian.PutUint32(next.message[messageHeadBytes:], uint32((now - next.began).Microseconds()))
		if !b.party.sendPackets(machine, next.message) {
			b.lost.Add(1)
		}
		next.message = make([]byte, 0, 2*len(next.message))
	}
}

// unbundle takes in packets from a machine. The time that they took to get here is not known, and adds to their delay.
func (c *carrier) unbundle(body []byte) {
	microseconds := func(b []byte) time.Duration { return time.Duration(binary.BigEndian.Uint32(b)) * time.Microsecond }
	began := c.now() - microseconds(body)
	c.mu.Lock()
	defer c.mu.Unlock()
	for body = body[4:]; len(body) > 0; {
		end := parcelHeadBytes + int(binary.BigEndian.Uint16(body))
		c.schedule(flight{packet: body[parcelHeadBytes:end], due: began + microseconds(body[2:])})
		body = body[end:]
	}
}

// schedule puts a flight in the wheel. The caller holds c.mu.
func (c *carrier) schedule(f flight) {
	slot := &c.wheel[min(max(int64(f.due/tick), c.nextTick), c.nextTick+wheelTicks-1)%wheelTicks]
	*slot = append(*slot, f)
}

func (c *carrier) deliver() {
	for {
		c.mu.Lock()
		if c.nextTick > int64(c.now()/tick) {
			c.mu.Unlock()
			return
		}
		slot := &c.wheel[c.nextTick%wheelTicks]
		flights := *slot
		*slot = nil
		c.nextTick++
		c.mu.Unlock()
		for _, f := range flights {
			c.arrive(f)
		}
	}
}

// arrive puts a packet through its receiver's router and downlink, or hands it over if it has been through them.
func (c *carrier) arrive(f flight) {
	s := c.sites[f.nodeAt(destinationAt)]
	if s == nil || !s.live.Load() || s.blocks(f.packet) {
		return
	}
	now := c.now()
	if !f.queued {
		s.mu.Lock()
		admitted := s.router.receive(f.packet, now) && s.down.Admit(len(f.packet), f.due, f.due)
		f.due = s.down.Free
		s.mu.Unlock()
		if !admitted {
			return
		}
		f.queued = true
	}
	if f.due > now+tick {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.schedule(f)
		return
	}
	if now-f.due > maxLateness {
		c.late.Add(1)
	}
	_, _ = unix.Write(c.tun, f.packet) // A packet that cannot be written is lost, as any packet may be.
}
