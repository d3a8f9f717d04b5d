//go:build linux

package kernel

import (
	"bytes"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

// linePackets is over 100 ms of small packets at 1 Gbit/s.
const linePackets = 10_000

// backbone carries packets between sites, after their delay. It has no limit of its own.
type backbone struct {
	sites   map[netip.Addr]*site
	delayed atomic.Bool
	lag     lateness
	running sync.WaitGroup
}

// flight is a packet that is crossing the backbone.
type flight struct {
	packet []byte
	due    time.Time
}

func newBackbone() *backbone { return &backbone{sites: make(map[netip.Addr]*site)} }

// run carries the sites' packets until their tun devices are closed.
func (b *backbone) run(sites []*site) {
	for _, s := range sites {
		b.sites[s.public] = s
	}
	for _, s := range sites {
		b.running.Go(func() { b.carry(s) })
	}
}

func (b *backbone) wait() { b.running.Wait() }

func (b *backbone) startClock(sites []*site) {
	b.delayed.Store(true)
	b.lag.reset()
	for _, s := range sites {
		s.meter.reset()
	}
}

// carry takes the packets that leave a site. Those with the same delay fall due
// in order, so each delay has a line of its own, and there are few.
func (b *backbone) carry(from *site) {
	lines := make(map[time.Duration]chan flight)
	for buf := make([]byte, maxPacketBytes); ; {
		n, err := from.tun.Read(buf)
		if err != nil {
			break
		}
		addr, payloadBytes := inspect(buf[:n])
		to := b.sites[addr]
		if to == nil || !from.reaches(to) {
			continue
		}
		count(from, to, payloadBytes)
		var delay time.Duration
		if b.delayed.Load() {
			delay = from.delay() + to.delay()
		}
		line := lines[delay]
		if line == nil {
			line = make(chan flight, linePackets)
			lines[delay] = line
			b.running.Go(func() { b.land(from, line) })
		}
		line <- flight{bytes.Clone(buf[:n]), time.Now().Add(delay)}
	}
	for _, line := range lines {
		close(line)
	}
}

// land hands packets back to the kernel as they fall due, which routes them on.
func (b *backbone) land(from *site, line <-chan flight) {
	for f := range line {
		time.Sleep(time.Until(f.due))
		b.lag.add(time.Since(f.due))
		_, _ = from.tun.Write(f.packet) // or it is lost, as a packet may be
	}
}
