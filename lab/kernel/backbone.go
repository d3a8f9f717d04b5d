//go:build linux

package kernel

import (
	"cmp"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-commons/kestrel/lab/packetlink"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

const (
	// tick is how often packets are taken from the sites and handed to them. A
	// packet is on average one tick late, and a busy site wakes once for many.
	tick = 500 * time.Microsecond

	// maxReads bounds the frames taken from one site in a tick.
	maxReads = 512

	coresPerCarrier = 3
	slabBytes       = 1 << 20
)

// backbone carries packets between sites. It has no limit of its own.
type backbone struct {
	sites   map[netip.Addr]*site
	began   time.Time
	lag     lateness
	stopped atomic.Bool
	running sync.WaitGroup
}

func newBackbone() *backbone { return &backbone{sites: make(map[netip.Addr]*site), began: time.Now()} }

func (b *backbone) now() time.Duration { return time.Since(b.began) }

// run deals the sites out among a few carriers, which work until stop.
func (b *backbone) run(sites []*site) {
	carriers := make([]carrier, min(len(sites), 1+runtime.NumCPU()/coresPerCarrier))
	for i, s := range sites {
		b.sites[s.public] = s
		c := &carriers[i%len(carriers)]
		c.backbone = b
		c.served = append(c.served, s)
		c.tuns = append(c.tuns, unix.PollFd{Fd: int32(s.tun), Events: unix.POLLIN})
	}
	for i := range carriers {
		b.running.Go(carriers[i].run)
	}
}

func (b *backbone) stop() {
	b.stopped.Store(true)
	b.running.Wait()
}

// carrier moves packets through the links of some sites.
type carrier struct {
	*backbone
	served []*site
	// tuns holds the tun device of each site in served, ready for poll.
	tuns []unix.PollFd

	// slab is spare memory, into which the next frames are read.
	slab     []byte
	headers  []byte
	arrivals []flight
}

// run has a thread to itself that goes ahead of the nodes, and sleeps in the
// kernel: Go's timers and poller were tens of milliseconds late under load.
func (c *carrier) run() {
	runtime.LockOSThread()
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), -20) // If this fails, the run's lag shows the effect.
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(tick/10), 0, 0, 0)
	for lastPolled := c.now(); !c.stopped.Load(); {
		for _, s := range c.served {
			c.deliver(s)
		}
		polled := c.now()
		_, _ = unix.Poll(c.tuns, 0) // If a signal interrupts the poll, the next tick makes up for it.
		for i, s := range c.served {
			c.collect(s, c.tuns[i].Revents != 0, lastPolled)
		}
		lastPolled = polled
		sleep := unix.NsecToTimespec(int64(tick - c.now()%tick))
		_ = unix.Nanosleep(&sleep, nil)
	}
}

// collect puts what s has sent since some time into its uplink, and passes on what comes out.
func (c *carrier) collect(s *site, readable bool, since time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for reads := 0; readable && reads < maxReads; reads++ {
		frame, err := c.read(s)
		if err != nil {
			break
		}
		if b, ok := parse(frame); ok && s.live.Load() && s.carries(b) {
			s.up.enter(flight{batch: b, from: s, to: c.sites[b.destination()]}, since, c.now())
		}
	}
	now := c.now()
	for f, ok := s.up.leave(now); ok; f, ok = s.up.leave(now) {
		if f.to != nil && s.reaches(f.to) && f.to.carries(f.batch) {
			f.to.inbox.put(f)
		}
	}
	s.probe(now)
}

func (c *carrier) read(s *site) (frame []byte, err error) {
	if len(c.slab) < maxFrameBytes {
		c.slab = make([]byte, slabBytes)
	}
	n, err := unix.Read(s.tun, c.slab[:maxFrameBytes])
	if err != nil {
		return nil, err
	}
	frame = c.slab[:n]
	c.slab = c.slab[n:]
	return frame, nil
}

// deliver puts what has come for s into its downlink, and hands it what comes out.
func (c *carrier) deliver(s *site) {
	c.arrivals = s.inbox.swap(c.arrivals)
	slices.SortStableFunc(c.arrivals, func(a, b flight) int { return cmp.Compare(a.due, b.due) })
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range c.arrivals {
		s.down.enter(f, f.due, f.due)
	}
	now := c.now()
	for f, ok := s.down.leave(now); ok; f, ok = s.down.leave(now) {
		if !s.live.Load() {
			continue
		}
		c.lag.add(now - f.due)
		packetlink.Count(&f.from.meter, &s.meter, s.Role == scenario.Chatter, len(f.payload), f.packetBytes)
		c.headers = f.appendHeaders(c.headers[:0])
		_, _ = unix.Writev(s.tun, [][]byte{c.headers, f.payload}) // A packet that cannot be written is lost, as any packet may be.
	}
}

// inbox holds the flights that have left other sites' uplinks for one site.
type inbox struct {
	mu      sync.Mutex
	flights []flight
}

func (in *inbox) put(f flight) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.flights = append(in.flights, f)
}

// swap returns the flights, and keeps the memory of spare for the next.
func (in *inbox) swap(spare []flight) (flights []flight) {
	clear(spare)
	in.mu.Lock()
	defer in.mu.Unlock()
	flights = in.flights
	in.flights = spare[:0]
	return flights
}
