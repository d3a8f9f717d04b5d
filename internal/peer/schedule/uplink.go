package schedule

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// A batch takes at most batchS of an uplink, and has at most mostBatch chunks.
	batchS    = 0.15
	mostBatch = 8

	// The window holds windowTrips round trips and windowS of the uplink.
	// What exceeds one round trip lets a faster uplink show itself.
	windowTrips = 2.0
	windowS     = 0.1
	// The flights of a fast uplink also wait at their receivers, for which it has up
	// to waitingS more, in full at fastUplink. On a slow one they would wait in the modem,
	// ahead of the node's own receipts. A seed does without: links are shared by
	// connection, so its pioneer gets its share only if the queue is short.
	waitingS   = 0.17
	fastUplink = 5 * unknownRate
	// It holds at least leastBatches, so that one can follow another without a
	// gap, and firstWindow chunks until the uplink has carried a few times that.
	leastBatches = 1.5
	firstWindow  = 16

	// A flight that is still out after this many windows' time is held up at its
	// receiver, and stops counting so as not to idle this link. At 1 a queue in
	// the network would never drain. A seed gives up a little throughput for a
	// shorter queue, since the order in which it serves matters more.
	peerPatience = 1.5
	seedPatience = 1.6

	// A flight that takes sluggish times as long as the capacity would explain,
	// and jitterS more, shows that the capacity has fallen.
	sluggish = 3.0
	jitterS  = 0.5
	// While flights outlast the window, a queue stands in the network, and the
	// capacity sinks towards the rate at hand within about settlingS.
	settlingS = 1.0
	// When no chat has been served for afreshS, the capacity is that of copying,
	// perhaps over another network. Believing too much costs chats their first
	// seconds, so they are promised at most copyingPeak, and measure it afresh.
	afreshS     = 600.0
	copyingPeak = 2 * unknownRate
	// receiptJitterS is how much receipts may bunch on their way back.
	receiptJitterS = 0.08
)

// uplink is one window over all connections, sized by the measured capacity.
// Judging by delay instead would blame this link for its receivers' queues.
type uplink struct {
	gauge
	chatted  instant // when a chat was last served
	trial    float64 // what is left of firstWindow
	patience float64
	waitingS float64
	rttS     float64 // typical of the receivers
	lagS     float64 // that every receipt has lately taken, however idle the link; a seed's only
	seed     bool
	flights  []*flight // oldest first; all that count are here
	inFlight float64   // the weight of those that count
	charged  meter     // to all subnets
	blocked  instant   // when the window last held an ask back
}

func newUplink(role wire.Role) uplink {
	u := uplink{gauge: gauge{doubtS: receiptJitterS}, trial: firstWindow, patience: peerPatience, waitingS: waitingS, rttS: unknownRTTS}
	if role == wire.Seed {
		u.seed, u.waitingS, u.patience = true, 0, seedPatience
	}
	return u
}

// flight is one batch of chunks that has been sent and not acknowledged.
type flight struct {
	payer   *subnet // nil if nobody is charged for it
	at      instant
	chunks  int
	weight  float64 // in the window
	copying bool    // rather than for a chat
	counted bool    // against the window
	after   int64   // chunks that had landed when it set out
	among   int     // chunks in flight then, its own included
}

// batchFor returns how many chunks an uplink sends at once. A message costs far
// more than a chunk in it, but a batch must not hold the link for long.
func batchFor(uplink float64) int { return int(min(1+uplink*batchS, mostBatch)) }

func (u *uplink) batch() int { return batchFor(u.peak) }

// forChats returns the capacity that chats can count on.
func (u *uplink) forChats(now instant) float64 {
	if now.since(u.chatted) > afreshS {
		return min(u.peak, copyingPeak)
	}
	return u.peak
}

func (u *uplink) spanS() float64 {
	return windowTrips*u.rttS + windowS + u.waitingS*min(1, u.peak/fastUplink)
}

// window returns the chunks that may be in flight, and how long they would take.
func (u *uplink) window() (chunks, seconds float64) {
	seconds = u.spanS()
	chunks = max(u.peak*seconds, float64(u.batch())*leastBatches, u.trial)
	if u.peak > 0 {
		seconds = max(seconds, (chunks+float64(u.batch())/2)/u.peak)
	}
	return chunks, min(seconds, 4*unackedS)
}

// open reports whether the window has room for a batch.
func (u *uplink) open(now instant) bool {
	chunks, seconds := u.window()
	for len(u.flights) > 0 && (!u.flights[0].counted || now.since(u.flights[0].at) > u.patience*seconds) {
		u.discount(now, u.flights[0])
		u.flights = u.flights[1:]
	}
	if u.inFlight >= chunks {
		u.blocked = now
		return false
	}
	return true
}

func (u *uplink) discount(now instant, f *flight) {
	if f.counted {
		f.counted = false
		u.charge(now, f)
		u.inFlight = max(0, u.inFlight-f.weight)
	}
}

func (u *uplink) launch(now instant, n *neighbour, chunks int, weight float64, copying bool) *flight {
	if !copying {
		if now.since(u.chatted) > afreshS {
			u.peak, u.trial = 0, firstWindow
			clear(u.laps[:])
		}
		u.chatted = now
	}
	f := &flight{at: now, chunks: chunks, copying: copying, counted: true, after: u.chunks, among: int(u.inFlight) + chunks, weight: weight}
	u.flights, n.flights = append(u.flights, f), append(n.flights, f)
	if u.inFlight += f.weight; n.lossy {
		u.discount(now, f)
	}
	// Averaged over less than a window, it would shut the window on a near receiver after a chunk or two.
	window, _ := u.window()
	u.rttS += (min(u.tripS(n), 1) - u.rttS) * min(1.0/8, float64(chunks)/window)
	return f
}

// land takes a neighbour's latest receipt.
func (u *uplink) land(now instant, n *neighbour, full bool) {
	for len(n.flights) > 0 && n.acked+uint64(n.flights[0].chunks) <= n.reported+n.unsent {
		f := n.flights[0]
		n.flights = slices.Delete(n.flights, 0, 1)
		n.acked += uint64(f.chunks)
		n.carried(now, f.chunks, f.copying)
		u.discount(now, f)
		u.timeLag(f, now.since(f.at), n.rttS)
		u.add(now, max(n.landed, f.at+instant(n.rttS)), f.chunks)
		n.landed = now
		if !full && !n.lossy { // or the delay may be the receiver's own
			u.doubt(now, f, now.since(f.at)-u.tripS(n))
		}
		u.trial = max(0, u.trial-float64(f.chunks)/4)
	}
}

// timeLag notes receipts that are late although their flight had the link nearly to itself.
// No seed is that slow, so they were held up on their way back, as behind full modems.
// Taken for a queue here, they would shrink the window to nothing. One quick receipt ends it.
func (u *uplink) timeLag(f *flight, tookS, rttS float64) {
	switch {
	case tookS < rttS+jitterS:
		u.lagS = 0
	case u.seed && u.chunks-f.after <= int64(2*f.chunks):
		u.lagS = min(tookS, 1)
	}
}

// tripS returns how long a neighbour's receipt takes when nothing queues here.
func (u *uplink) tripS(n *neighbour) float64 { return max(n.rttS, u.lagS) }

// doubt lowers the capacity if a flight took longer than it would explain: an
// uplink that is thought faster than it is loses the power to choose whom it
// serves. A false alarm costs little, as the window regrows within a second.
func (u *uplink) doubt(now instant, f *flight, tookS float64) {
	carried, rate := float64(u.chunks-f.after), u.rate(now)
	_, drainS := u.window()
	switch {
	case tookS > sluggish*max(carried, float64(f.among))/u.peak+jitterS:
		u.peak = carried / tookS
		clear(u.laps[:])
	case tookS > drainS && rate < u.peak && now.since(u.blocked) < drainS:
		u.peak -= (u.peak - rate) * min(1, float64(f.chunks)/rate/settlingS)
	}
}

// forget takes a neighbour's flights out of the window.
func (u *uplink) forget(now instant, n *neighbour) {
	for _, f := range n.flights {
		u.discount(now, f)
	}
}

// Load returns the capacity of the uplink as measured so far, and the share of
// it that is in use.
func (s *Scheduler) Load() (upBytesPerS int64, load float64) {
	return int64(s.up.forChats(s.now) * float64(s.chunkBytes)), s.up.load(s.now)
}
