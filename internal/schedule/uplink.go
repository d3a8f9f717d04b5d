package schedule

import (
	"slices"
	"time"
)

const (
	// queueS is the delay that the uplink is allowed to add to a round trip.
	// Some is needed to know that the link is full.
	queueS = 0.15
	// The window's bounds, in chunks.
	leastWindow = 2.0
	firstWindow = 16.0
	mostWindow  = 4096.0
	// leastPatienceS is the least time after which a flight that is still out
	// is put down to its receiver, and stops counting against the window.
	leastPatienceS = 0.4
)

// uplink is one congestion window over all connections. It grows while receipts
// come back promptly, and shrinks when they are late from a receiver that says
// its own downlink has room: that delay can only be ours.
type uplink struct {
	gauge
	chunkBytes int // of the slices last sent
	window     float64
	flights    []*flight // that count against the window, oldest first
	inFlight   int       // chunks in them
	latencyS   float64   // of receipts that say something about this link
	blocked    time.Time // when the window last held an ask back
	shrunk     time.Time
}

// flight is one batch of chunks that has been sent and not acknowledged.
type flight struct {
	at      time.Time
	chunks  int
	counted bool
}

// limited reports whether more is asked of the uplink than it can carry.
func (u *uplink) limited(now time.Time) bool { return now.Sub(u.blocked) < 3*busyBeat }

// batch returns how many chunks to send at once: few enough that several
// batches are in flight, so that receipts keep coming.
func (u *uplink) batch() int { return min(max(int(u.window/6), 1), 8) }

// open reports whether the window has room for a batch.
func (u *uplink) open(now time.Time) bool {
	patienceS := max(leastPatienceS, 2*u.latencyS)
	for len(u.flights) > 0 && (!u.flights[0].counted || now.Sub(u.flights[0].at).Seconds() > patienceS) {
		u.discount(u.flights[0])
		u.flights = u.flights[1:]
	}
	if float64(u.inFlight+u.batch()) > u.window {
		u.blocked = now
		return false
	}
	return true
}

func (u *uplink) discount(f *flight) {
	if f.counted {
		f.counted = false
		u.inFlight -= f.chunks
	}
}

func (u *uplink) launch(now time.Time, n *neighbour, chunks int) {
	f := &flight{at: now, chunks: chunks, counted: true}
	u.flights, n.flights = append(u.flights, f), append(n.flights, f)
	u.inFlight += chunks
}

// land takes a receipt for all that a neighbour has read so far.
func (u *uplink) land(now time.Time, n *neighbour, full bool) {
	for len(n.flights) > 0 && n.acked+uint64(n.flights[0].chunks) <= n.reported+n.unsent {
		f := n.flights[0]
		n.flights = slices.Delete(n.flights, 0, 1)
		n.acked += uint64(f.chunks)
		u.discount(f)
		u.add(now, float64(f.chunks))
		n.traffic.add(now, trafficSpanS, float64(f.chunks))
		u.adjust(now, f, now.Sub(f.at).Seconds(), n.rttS, full)
	}
}

func (u *uplink) adjust(now time.Time, f *flight, latencyS, rttS float64, full bool) {
	if !full {
		u.latencyS += (latencyS - u.latencyS) / 8
	}
	// Over one window of receipts, the window changes by the share that the
	// delay is off its target.
	off := (queueS - (latencyS - rttS)) / queueS
	switch {
	case off < 0 && !full:
		u.window = min(u.window, 2*float64(u.inFlight+f.chunks)) + float64(f.chunks)*max(off, -1)/3
		u.shrunk = now
	case !u.limited(now):
	case off > 0:
		u.window += float64(f.chunks) * off
	case now.Sub(u.shrunk) > time.Second:
		u.window += float64(f.chunks) / 4
	}
	u.window = min(max(u.window, leastWindow), mostWindow)
}

// forget takes a departed neighbour's flights out of the window.
func (u *uplink) forget(n *neighbour) {
	for _, f := range n.flights {
		u.discount(f)
	}
}

// Load returns the capacity of the uplink as measured so far, and the share of
// it that is in use.
func (s *Scheduler) Load() (upBytesPerS int64, load float64) {
	return int64(s.up.peak * float64(s.up.chunkBytes)), s.up.load(s.now)
}
