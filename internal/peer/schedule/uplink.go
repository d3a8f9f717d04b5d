package schedule

import (
	"math"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// mostBatch is the most chunks that are sent at once, and maxBatchBytes bounds the memory that they take.
	mostBatch     = 8
	maxBatchBytes = 2 << 20
	// unackedS is how long a neighbour may leave a flight unacknowledged before it gets no more.
	unackedS = 2.0
	// receiptJitterS is how much receipts may bunch on their way back.
	receiptJitterS = 0.2
	// The clock runs slower than the capacity by clockSlack chunks a second, which is about the error in measuring
	// that, but at leastClockShare of it or more. Were it the least bit fast, a queue would stand in the link.
	clockSlack, leastClockShare = 1.5, 0.7
	// firstWindow chunks may be in flight until the uplink has carried a few times that.
	firstWindow = 16
	// heldSpanS is for how long a network's use of the window counts against it.
	heldSpanS = 20.0
	// A transport that paces itself is handed handedS of the uplink at a time, and at least handedBatches.
	handedS       = 0.2
	handedBatches = 2.5
)

// uplink lets just enough into the network to fill this node's link, so that
// the queue forms in the node, where it can be ordered. It has one window over all connections.
//
// Where the transport paces itself to the link, a flight leaves the window once it has been written. Elsewhere a write may only
// fill a buffer, so a flight stays until its receipt comes, and the window is sized by the measured capacity. Slow receivers
// can fill that window while the link idles, so a clock also admits flights, nearly as fast as the link is known to carry them.
type uplink struct {
	*state
	gauge
	proven   bool    // flights have queued since the capacity last leapt, so it is the link's and not just the demand's
	leaptTo  float64 // the capacity after that leap
	rttS     float64 // typical of the receivers
	lagS     float64 // that receipts have lately taken beyond it, however idle the link; a seed's only
	chatted  instant // when a chat was last served
	landed   int     // chunks, ever
	pacedAt  float64 // the transport's bytes a second, or zero if it does not pace
	busy     meter   // seconds for which chats' asks waited
	held     meter   // as in share, for all networks
	nextSend instant // by the clock

	flights  []*flight // oldest first; all that count are here
	inFlight float64   // bytes in those that count
}

func newUplink(s *state) uplink {
	return uplink{state: s, gauge: newGauge(receiptJitterS), rttS: unknownRTTS, busy: meter{spanS: 1}, held: meter{spanS: heldSpanS}}
}

// flight is one batch of chunks that has been sent and not acknowledged.
type flight struct {
	at      instant
	chunks  int
	bytes   float64
	alone   bool // it had the link nearly to itself
	payer   *share
	sponsor *share // pays as well, if it is not nil
	written bool
	counted bool // against the window
}

// batchFor returns how many chunks to send at once at a rate. A message costs far
// more than a chunk in it, but a batch must not hold the link for long.
func (s *state) batchFor(rate, chunkBytes float64) int {
	return int(max(1, min(1+rate*s.BatchS/chunkBytes, mostBatch, maxBatchBytes/chunkBytes)))
}

// window returns the bytes that may be in flight.
func (u *uplink) window() float64 {
	batch := float64(u.batchFor(u.peak, u.chunkBytes)) * u.chunkBytes
	if u.pacedAt > 0 {
		return max(u.pacedAt*handedS, handedBatches*batch)
	}
	bytes := u.peak * (u.WindowTrips*(u.rttS+u.lagS) + u.WindowS)
	if !u.proven {
		bytes *= u.StartGain
	}
	return max(bytes, 1.5*batch, (firstWindow-float64(u.landed)/4)*u.chunkBytes)
}

// admits reports whether a batch may be sent now. If not, it returns when one may be even if no receipt comes.
func (u *uplink) admits() (ok bool, retry instant) {
	u.pacedAt = u.Facts.PacedBytesPerS()
	window, patienceS := u.window(), unackedS
	if u.pacedAt > 0 { // a write that takes longer is held up by its receiver
		patienceS = min(patienceS, 2*window/u.pacedAt)
	}
	for len(u.flights) > 0 && (!u.flights[0].counted || u.now.since(u.flights[0].at) >= patienceS) {
		u.discount(u.flights[0])
		u.flights = u.flights[1:]
	}
	switch {
	case u.inFlight < window || len(u.flights) == 0:
		return true, u.now
	case u.pacedAt == 0 && u.inFlight < u.PacedWindows*window:
		return u.now >= u.nextSend, u.nextSend
	default:
		return false, u.flights[0].at.plus(patienceS)
	}
}

// discount takes a flight out of the window, and charges its network for the room that it took.
// The least charge is that of a prompt flight, or receipts sent early would make chunks free.
func (u *uplink) discount(f *flight) {
	if f.counted {
		f.counted = false
		u.inFlight = max(0, u.inFlight-f.bytes)
		held := f.bytes * max(u.now.since(f.at), u.WindowS)
		f.payer.held.add(u.now, held)
		if f.sponsor != nil {
			f.sponsor.held.add(u.now, held)
		}
		u.held.add(u.now, held)
	}
}

// servesChat notes that a chat has asked for something.
func (u *uplink) servesChat() {
	if u.now.since(u.chatted) > afreshS {
		u.gauge.forget()
		u.proven, u.leaptTo, u.landed = false, 0, 0
	}
	u.chatted = u.now
}

func (u *uplink) launch(n *neighbour, chunks int, bytes float64, sponsor *share) {
	f := &flight{at: u.now, chunks: chunks, bytes: bytes, alone: u.inFlight < 2*bytes, payer: n.share, sponsor: sponsor, counted: true}
	u.flights, n.flights = append(u.flights, f), append(n.flights, f)
	u.inFlight += bytes
	u.rttS += (min(n.rttS, mostRTTS) - u.rttS) / 8
	if u.peak == 0 {
		u.nextSend = u.now.plus(unackedS)
		return
	}
	// The clock makes up for a late wake-up, and never runs more than a window ahead.
	const lateS = 0.01
	sendS := bytes / max(u.peak-clockSlack*u.chunkBytes, leastClockShare*u.peak)
	u.nextSend = min(max(u.nextSend, u.now.plus(-lateS)).plus(sendS), u.now.plus(max(sendS, u.window()/u.peak)))
}

// written notes that the transport has taken the next of a neighbour's flights.
func (u *uplink) written(n *neighbour) {
	i := slices.IndexFunc(n.flights, func(f *flight) bool { return !f.written })
	if i < 0 {
		return
	}
	n.flights[i].written = true
	if u.pacedAt > 0 {
		u.discount(n.flights[i])
	}
}

// land takes a neighbour's latest receipt. If its downlink is full, any delay may be its own.
func (u *uplink) land(n *neighbour, full bool) {
	for len(n.flights) > 0 && n.acked+uint64(n.flights[0].chunks) <= n.reported+n.unsent {
		f := n.flights[0]
		n.flights = slices.Delete(n.flights, 0, 1)
		n.acked += uint64(f.chunks)
		u.landed += f.chunks
		u.discount(f)
		u.add(u.now, max(n.landed, f.at.plus(n.rttS)), f.bytes)
		n.landed = u.now
		u.timeLag(f, u.now.since(f.at)-n.rttS)
		u.revise(f, u.now.since(f.at)-n.rttS-u.lagS, full)
	}
}

// timeLag notes receipts that are late although their flight was alone. No seed is that slow, so they were held up
// elsewhere. Taken for a queue here, they would shrink the window to nothing. One prompt receipt ends it.
func (u *uplink) timeLag(f *flight, queuedS float64) {
	switch {
	case queuedS < u.WindowS:
		u.lagS = 0
	case f.alone && u.role == wire.Seed:
		u.lagS = min(queuedS, unackedS/2)
	}
}

// revise corrects the capacity by how long a flight has queued. An uplink that
// is thought faster than it is loses the power to choose whom it serves.
func (u *uplink) revise(f *flight, queuedS float64, full bool) {
	const leap, longQueue, overlongQueue = 1.3, 0.6, 1.5 // the last two in windows
	if u.peak > leap*u.leaptTo {
		u.proven, u.leaptTo = false, u.peak
	}
	rate, queue := u.recent.rate(u.now), queuedS*u.peak/u.window()
	switch {
	case u.pacedAt > 0:
		if u.load() > u.BusyLoad { // the transport's rate follows the link's only while that is full
			u.peak, u.leaptTo, u.proven = u.pacedAt, u.pacedAt, true
		}
	case !full:
		u.proven = u.proven || (queue > longQueue && rate > u.peak/2)
		if queue > overlongQueue && rate < u.peak {
			u.peak *= math.Pow(rate/u.peak, min(1, f.bytes/rate)/2)
		}
	}
}

// forget takes a neighbour's flights out of the window.
func (u *uplink) forget(n *neighbour) {
	for _, f := range n.flights {
		u.discount(f)
	}
}

// load returns the share of the last second or so for which chats' asks had to wait.
func (u *uplink) load() float64 { return min(1, u.busy.rate(u.now)) }

// estimate returns the capacity to tell others of, or zero if nothing has been sent.
// Until it is proven, it errs on the high side, so that it is put to the test.
func (u *uplink) estimate() float64 {
	switch {
	case u.now.since(u.chatted) > afreshS:
		return min(u.peak, 2*u.ordinary())
	case u.proven || u.peak == 0:
		return u.peak
	default:
		return max(1.5*u.peak, u.ordinary())
	}
}

func (u *uplink) report() (upBytesPerS int64, load float64) { return int64(u.estimate()), u.load() }
