package schedule

import (
	"cmp"
	"slices"
)

const (
	// mostBatch is the most chunks that are sent at once, and maxBatchBytes bounds the memory that they take.
	mostBatch     = 8
	maxBatchBytes = 2 << 20
	// unackedS is how long a neighbour may leave a flight unacknowledged before it gets no more.
	unackedS = 2.0
	// heldSpanS is for how long a network's use of the window counts against it.
	heldSpanS = 20.0
)

// UplinkRates is what the transport's governor has found out about the node's uplink.
type UplinkRates struct {
	// AllowedBytesPerS is the rate at which weights may leave now. It is zero if none have needed pacing, as on a LAN.
	AllowedBytesPerS float64
	// CapacityBytesPerS is the rate at which the uplink has been seen to be full, or zero if it has not been.
	CapacityBytesPerS float64
	Full              bool
	DownBytesPerS     float64
}

// uplink hands the transport just enough to fill this node's link, so that the queue forms in the scheduler,
// where it can be ordered. It has one window over all connections. A flight leaves the window when the transport has taken it.
type uplink struct {
	*state
	rates  UplinkRates
	recent meter // bytes that the transport has taken
	busy   meter // seconds for which chats' asks had to wait
	held   meter // the same as share.held, for all networks together

	// toChats is the traffic to chats, and chatPeak is the highest rate that it has had.
	toChats  meter
	chatPeak float64

	flights           []*flight // oldest first; every flight in the window is here
	nextSend, drained instant
	inFlight          float64 // bytes in the window
}

func newUplink(s *state) uplink {
	return uplink{state: s, recent: meter{spanS: 1}, busy: meter{spanS: 1}, held: meter{spanS: heldSpanS}, toChats: meter{spanS: momentS}}
}

// flight is one batch of chunks that has been sent and not acknowledged.
type flight struct {
	at       instant
	chunks   int
	bytes    float64
	forChat  bool
	payer    *share
	sponsor  *share // pays as well, if it is not nil
	written  bool
	inWindow bool
}

// batchFor returns how many chunks to send at once at a rate. A message costs far
// more than a chunk in it, but a batch must not hold the link for long.
func (s *state) batchFor(rate, chunkBytes float64) int {
	return int(max(1, min(1-X.Floor+rate*s.BatchS/chunkBytes, mostBatch, maxBatchBytes/chunkBytes)))
}

// rate returns the bytes a second that the uplink may be given. Traffic within a LAN is not governed, and sets its own pace.
func (u *uplink) rate() float64 {
	return max(u.rates.AllowedBytesPerS, u.recent.rate(u.now), u.chunkBytes)
}

// window returns the bytes that the transport may hold at a time.
func (u *uplink) window() float64 {
	batchBytes := float64(u.batchFor(u.rate(), u.chunkBytes)) * u.chunkBytes
	return max(u.rate()*u.WindowS, u.MinWindowBatches*batchBytes)
}

// admits reports whether a batch may be sent now. If not, it returns when one may be even if nothing more is written.
func (u *uplink) admits() (ok bool, retry instant) {
	for len(u.flights) > 0 && (!u.flights[0].inWindow || u.now.since(u.flights[0].at) >= unackedS) {
		u.release(u.flights[0])
		u.flights = u.flights[1:]
	}
	if X.K > 0 && u.rates.Full && u.inFlight >= u.window() {
		return false, max(u.nextSend, u.now.plus(X.K))
	}
	if u.inFlight < u.window() || u.now >= u.nextSend {
		return true, u.now
	}
	return false, u.nextSend
}

// release takes a flight out of the window, and charges its network for the room that it took.
// The least charge is that of a prompt flight, or a quick receiver's chunks would be free.
func (u *uplink) release(f *flight) {
	if !f.inWindow {
		return
	}
	f.inWindow = false
	u.inFlight = max(0, u.inFlight-f.bytes)
	held := f.bytes * max(u.now.since(f.at), 0.2)
	f.payer.held.add(u.now, held)
	if f.sponsor != nil {
		f.sponsor.held.add(u.now, held)
	}
	u.held.add(u.now, held)
}

// launch puts a flight to a neighbour into the window.
func (u *uplink) launch(n *neighbour, f *flight) {
	f.at = u.now
	f.inWindow = true
	u.flights = append(u.flights, f)
	n.flights = append(n.flights, f)
	bytes := f.bytes
	u.inFlight += bytes
	u.drained = max(u.drained, u.now).plus(bytes / u.rate())
	sendS := bytes / (X.Clock * max(cmp.Or(u.rates.CapacityBytesPerS, u.rate()), u.chunkBytes))
	u.nextSend = min(max(u.nextSend, u.now.plus(-0.01)).plus(sendS), u.now.plus(sendS+X.Ahead))
}

// written notes that the transport has taken the next of a neighbour's flights.
func (u *uplink) written(n *neighbour) {
	if i := slices.IndexFunc(n.flights, func(f *flight) bool { return !f.written }); i >= 0 {
		u.leave(n.flights[i])
	}
}

// leave books a flight that has left this node.
func (u *uplink) leave(f *flight) {
	if f.written {
		return
	}
	f.written = true
	u.release(f)
	u.recent.add(u.now, f.bytes)
	if f.forChat {
		u.toChats.add(u.now, f.bytes)
		u.chatPeak = max(u.chatPeak, u.toChats.rate(u.now))
	}
}

// land takes a neighbour's latest receipt.
func (u *uplink) land(n *neighbour) {
	for len(n.flights) > 0 && n.acked+uint64(n.flights[0].chunks) <= n.reported+n.unsent {
		n.acked += uint64(n.flights[0].chunks)
		u.leave(n.flights[0])
		n.flights = slices.Delete(n.flights, 0, 1)
	}
}

// forget takes a neighbour's flights out of the window.
func (u *uplink) forget(n *neighbour) {
	for _, f := range n.flights {
		u.release(f)
	}
}

// load returns the share of the last second or so for which chats' asks had to wait.
func (u *uplink) load() float64 { return min(1, u.busy.rate(u.now)) }

// estimate returns the capacity to tell others of, or zero if nothing is known. Until the
// uplink has been full the estimate errs on the high side, so that it is put to the test.
func (u *uplink) estimate() float64 {
	switch {
	case u.rates.CapacityBytesPerS > 0:
		return u.rates.CapacityBytesPerS
	case u.chatPeak > 0:
		return max(1.5*u.chatPeak, u.ordinary())
	default:
		return 0
	}
}

func (u *uplink) report() (upBytesPerS int64, load float64) { return int64(u.estimate()), u.load() }
