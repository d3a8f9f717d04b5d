package schedule

import (
	"math"
	"slices"
)

const (
	// mostBatch is the most chunks that are sent at once, and maxBatchBytes bounds the memory that they take.
	mostBatch     = 8
	maxBatchBytes = 2 << 20
	// unackedS is how long a neighbour may leave a flight unacknowledged before it gets no more.
	unackedS = 2.0
	// receiptJitterS is how much receipts may bunch on their way back.
	receiptJitterS = 0.08
	// firstWindow chunks may be in flight until the uplink has carried a few times that.
	firstWindow = 16
	// heldSpanS is for how long a network's use of the window counts against it.
	heldSpanS = 10.0
)

// uplink lets just enough into the network to fill this node's link, so that
// the queue forms in the node, where it can be ordered.
//
// There are two ways in. A window over all connections opens as receipts come, and finds out when the link is faster than
// was thought. But slow receivers can fill a window while the link idles, so a clock also admits a little less than the capacity.
type uplink struct {
	*state
	gauge
	rttS     float64   // typical of the receivers
	flights  []*flight // oldest first; all that count are here
	inFlight float64   // bytes in those that count
	paced    instant   // when the clock next admits a batch
	blocked  instant   // when an ask was last held back
	busy     meter     // seconds for which chats' asks waited
	held     meter     // as in share, for all networks
	proven   bool
	provenAt float64
	chunks   int // that have landed
}

// flight is one batch of chunks that has been sent and not acknowledged.
type flight struct {
	payer   *share
	at      instant
	chunks  int
	bytes   float64
	full    bool
	counted bool // against the window
}

// batchFor returns how many chunks to send at once at a rate. A message costs far
// more than a chunk in it, but a batch must not hold the link for long.
func (s *state) batchFor(rate, chunkBytes float64) int {
	return int(max(1, min(1+rate*s.BatchS/chunkBytes, mostBatch, maxBatchBytes/chunkBytes)))
}

func (u *uplink) window() float64 {
	least := max(1.5*float64(u.batchFor(u.peak, u.chunkBytes)), firstWindow-float64(u.chunks)/4)
	gain := 1.0
	if !u.proven {
		gain = u.StartGain
	}
	return max(gain*u.peak*(u.WindowTrips*u.rttS+u.WindowS), least*u.chunkBytes)
}

// open reports whether a batch may be sent now.
func (u *uplink) open() bool {
	for len(u.flights) > 0 && (!u.flights[0].counted || u.now.since(u.flights[0].at) > unackedS) {
		u.discount(u.flights[0])
		u.flights = u.flights[1:]
	}
	if u.FullHold < 100 {
		holdS := u.FullHold * (u.WindowTrips*u.rttS + u.WindowS)
		for _, f := range u.flights {
			if u.now.since(f.at) < holdS {
				break
			}
			if f.full {
				u.discount(f)
			}
		}
	}
	if window := u.window(); u.inFlight < window || (u.now >= u.paced && u.inFlight < u.PaceWindows*window) {
		return true
	}
	u.blocked = u.now
	return false
}

func (u *uplink) discount(f *flight) {
	if f.counted {
		f.counted = false
		held := f.bytes * u.now.since(f.at)
		f.payer.held.add(u.now, held)
		u.held.add(u.now, held)
		u.inFlight = max(0, u.inFlight-f.bytes)
	}
}

func (u *uplink) launch(n *neighbour, chunks int, bytes float64) {
	f := &flight{full: n.full, payer: n.share, at: u.now, chunks: chunks, bytes: bytes, counted: true}
	u.flights, n.flights = append(u.flights, f), append(n.flights, f)
	u.inFlight += bytes
	if u.OracleUp {
		u.peak = u.TrueUp
	}
	u.rttS += (min(n.rttS, 1) - u.rttS) / 8
	if u.peak == 0 {
		u.paced = u.now.plus(unackedS)
		return
	}
	sendS := bytes / (u.PaceShare * u.peak)
	u.paced = min(max(u.paced, u.now.plus(-0.01)).plus(sendS), u.now.plus(max(sendS, u.window()/u.peak)))
}

// land takes a neighbour's latest receipt. If its downlink is full, any delay may be its own.
func (u *uplink) land(n *neighbour, full bool) {
	for len(n.flights) > 0 && n.acked+uint64(n.flights[0].chunks) <= n.reported+n.unsent {
		f := n.flights[0]
		n.flights = slices.Delete(n.flights, 0, 1)
		n.acked += uint64(f.chunks)
		u.chunks += f.chunks
		u.discount(f)
		u.errorS = u.ErrorS
		before := u.peak
		u.add(u.now, max(n.landed, f.at.plus(n.rttS)), f.bytes)
		n.landed = u.now
		if u.peak > 1.3*u.provenAt && u.peak > before {
			u.proven, u.provenAt = false, u.peak
		}
		if !full {
			u.doubt(f, u.now.since(f.at)-n.rttS)
		}
	}
}

// doubt lowers the capacity towards the rate at hand if a flight has queued for longer than the window
// explains. An uplink that is thought faster than it is loses the power to choose whom it serves.
func (u *uplink) doubt(f *flight, queuedS float64) {
	rate := u.recent.rate(u.now)
	u.proven = u.proven || (rate > 0.5*u.peak && queuedS > 0.6*u.window()/u.peak)
	if rate < u.peak && queuedS > u.LateFactor*u.window()/u.peak {
		u.peak *= math.Pow(rate/u.peak, min(1, f.bytes/rate)/2)
	}
}

// forget takes a neighbour's flights out of the window.
func (u *uplink) forget(n *neighbour) {
	for _, f := range n.flights {
		u.discount(f)
	}
}

// report returns the capacity as measured so far, and the share of it that is in use.
func (u *uplink) report() (upBytesPerS int64, load float64) {
	return int64(u.estimate()), u.load()
}

// estimate returns the capacity to tell others of, or zero while it has hardly been tried.
func (u *uplink) estimate() float64 {
	switch {
	case u.OracleUp:
		return u.TrueUp
	case u.proven || u.peak == 0:
		return u.peak
	}
	return max(1.5*u.peak, u.ordinary())
}

func (u *uplink) load() float64 { return min(1, u.busy.rate(u.now)) }

func (u *uplink) pass(until instant, backlogged bool) {
	if backlogged {
		u.busy.add(until, min(until.since(u.now), 1))
	}
}
