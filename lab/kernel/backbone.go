//go:build linux

package kernel

import (
	"bytes"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// readBatch bounds the packets taken in before those that are due go out.
	readBatch = 32

	// longestSleep is how soon an idle carrier notices the end of the run.
	longestSleep = 100 * time.Millisecond
)

// backbone carries packets between sites, after their delay. It has no limit of its own.
type backbone struct {
	sites   map[netip.Addr]*site
	delayed atomic.Bool
	lag     lateness
	stopped atomic.Bool
	running sync.WaitGroup
}

func newBackbone() *backbone { return &backbone{sites: make(map[netip.Addr]*site)} }

// run carries the sites' packets until stop.
func (b *backbone) run(sites []*site) {
	for _, s := range sites {
		b.sites[s.public] = s
	}
	for _, s := range sites {
		c := &carrier{backbone: b, from: s, lines: make(map[time.Duration]*line)}
		b.running.Go(c.run)
	}
}

func (b *backbone) stop() {
	b.stopped.Store(true)
	b.running.Wait()
}

func (b *backbone) startClock() {
	b.delayed.Store(true)
	b.lag.reset()
	for _, s := range b.sites {
		s.meter.reset()
	}
}

// carrier takes the packets that leave one site, and hands them back to the
// kernel as they fall due, which routes them on.
type carrier struct {
	*backbone
	from  *site
	lines map[time.Duration]*line // by delay, of which there are few
	buf   [maxPacketBytes]byte
}

// run has a thread to itself that goes ahead of the nodes, and sleeps in the
// kernel: Go's timers and poller were tens of milliseconds late under load.
func (c *carrier) run() {
	runtime.LockOSThread()
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), -20) // if not, the lag tells
	tun := []unix.PollFd{{Fd: int32(c.from.tun), Events: unix.POLLIN}}
	for !c.stopped.Load() {
		sleep := unix.NsecToTimespec(int64(c.forward()))
		if n, _ := unix.Ppoll(tun, &sleep, nil); n > 0 {
			c.receive()
		}
	}
}

// receive queues the packets that the site has sent, and drops those that must not arrive.
func (c *carrier) receive() {
	for range readBatch {
		n, err := unix.Read(c.from.tun, c.buf[:])
		if err != nil {
			return
		}
		addr, payloadBytes := inspect(c.buf[:n])
		to := c.sites[addr]
		if to == nil || !c.from.reaches(to) {
			continue
		}
		count(c.from, to, payloadBytes)
		var delay time.Duration
		if c.delayed.Load() {
			delay = c.from.delay() + to.delay()
		}
		if c.lines[delay] == nil {
			c.lines[delay] = new(line)
		}
		c.lines[delay].push(c.buf[:n], time.Now().Add(delay))
	}
}

// forward passes on the packets that are due, and returns the time until the next is.
func (c *carrier) forward() (sleep time.Duration) {
	sleep = longestSleep
	now := time.Now()
	for _, l := range c.lines {
		for len(l.flights) > 0 {
			if early := l.flights[0].due.Sub(now); early > 0 {
				sleep = min(sleep, early)
				break
			}
			c.lag.add(now.Sub(l.flights[0].due))
			_, _ = unix.Write(c.from.tun, l.pop()) // or it is lost, as a packet may be
		}
	}
	return max(0, sleep-time.Since(now))
}

// line is a queue of packets that have one delay, and so fall due in order.
type line struct {
	flights []flight
	packets bytes.Buffer // end to end
}

type flight struct {
	bytes int
	due   time.Time
}

func (l *line) push(packet []byte, due time.Time) {
	l.flights = append(l.flights, flight{len(packet), due})
	l.packets.Write(packet)
}

// pop returns the first packet, which is good until the next push.
func (l *line) pop() []byte {
	packet := l.packets.Next(l.flights[0].bytes)
	l.flights = l.flights[1:]
	return packet
}
