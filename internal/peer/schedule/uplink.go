package schedule

import (
	"math"
	"slices"
)

const (
	// maxBatchChunks is the most chunks that are sent at once, and maxBatchBytes bounds the memory that they take.
	maxBatchChunks = 8
	maxBatchBytes  = 2 << 20
	// unackedS is how long a neighbour may leave a flight unacknowledged before it gets no more.
	unackedS = 2.0
	// maxUnwritten flights may wait in the transport for one neighbour: one that is leaving, and the next.
	maxUnwritten = 2
	// An uplink that has never been full is taken to have unmeasuredHeadroom times the rate that it has carried.
	unmeasuredHeadroom = 1.5
	// On a LAN, the uplink is tried at a higher rate for one second in every lanProbeS.
	lanProbeS = 20.0
	// Batches make a measured rate swing, so a peak may be peakNoise times the true rate.
	peakNoise = 1.05
)

// uplink hands the transport just enough to fill this node's link, so that the queue forms in the scheduler, where it can be ordered.
//
// The link is shared equally by the connections that have something to send, so a chat that ranks first gains nothing
// unless few others are sent to beside it. A batch is therefore admitted when the transport has taken all earlier ones.
// A slow receiver would then idle the link, so a clock also admits batches, a little slower than the link carries them.
type uplink struct {
	*state
	recent rateMeter // the bytes that the transport has taken
	busy   rateMeter // the seconds for which chats' asks had to wait

	// peak is the highest rate that recent has had, and peakAt is when it had it.
	peak   float64
	peakAt instant

	// toChats is the traffic to chats, and chatPeak is the highest rate that it has had.
	toChats  rateMeter
	chatPeak float64

	unwritten int     // the flights that the transport has yet to take
	nextSend  instant // when the clock admits the next batch
}

func newUplink(s *state) uplink {
	return uplink{state: s, recent: rateMeter{spanS: recentS}, busy: rateMeter{spanS: recentS}, toChats: rateMeter{spanS: momentS}}
}

// sentBatch is one batch of chunks that has been sent and not acknowledged.
type sentBatch struct {
	at      instant
	chunks  int
	bytes   float64
	forChat bool
}

// batchFor returns how many chunks to send at once at a rate. A message costs far
// more than a chunk in it, but a batch must not hold the link for long.
func (s *state) batchFor(rate, chunkBytes float64) int {
	return int(max(1, min(rate*(s.BatchS+2*s.cpu.graceS())/chunkBytes, maxBatchChunks, maxBatchBytes/chunkBytes)))
}

// rate returns the bytes a second that the uplink is thought to carry.
//
// While the governor sees no queue it allows more than the capacity. A little of that is taken up, or a link that has become faster would never be found out.
func (u *uplink) rate() float64 {
	allowed := u.rates.UpAllowedBytesPerS
	capacity := u.rates.UpCapacityBytesPerS
	switch {
	case allowed == 0:
		return max(u.lanRate(), u.chunkBytes)
	case capacity == 0:
		return max(allowed, unmeasuredHeadroom*u.recent.rate(u.now), u.chunkBytes)
	default:
		return min(allowed, capacity+u.ProbeShare*(allowed-capacity))
	}
}

// lanRate returns the rate of an uplink that no governor watches. More than its peak is tried for as long as the peak grows, and then now and again.
func (u *uplink) lanRate() float64 {
	if math.Mod(u.now.since(u.peakAt), lanProbeS) < recentS {
		return unmeasuredHeadroom * u.peak
	}
	return u.peak / peakNoise
}

// clockRate returns the bytes a second that the clock admits. It is furthest below the rate on a slow link, which one
// batch fills, and where a second holds the first up for long. A fast link needs several batches at once to be full.
func (u *uplink) clockRate() float64 {
	rate := u.rate()
	chunkS := min(u.chunkBytes/rate, momentS)
	return u.ClockShare * rate / (1 + chunkS/recentS)
}

// admits reports whether a batch may be sent now.
func (u *uplink) admits() bool { return u.unwritten == 0 || u.now >= u.nextSend }

// add books a flight to a neighbour.
func (u *uplink) add(n *neighbour, f sentBatch) {
	f.at = u.now
	n.unacked = append(n.unacked, f)
	n.unwritten = append(n.unwritten, f)
	u.unwritten++

	// The clock makes up for a late wake-up, and is never left far behind by batches that went without it.
	const lateWakeS = 0.01
	sendS := f.bytes / u.clockRate()
	from := min(max(u.nextSend, u.now.plus(-lateWakeS-u.cpu.graceS())), u.now.plus(momentS))
	u.nextSend = from.plus(sendS)
}

// written notes that the transport has taken the next of a neighbour's flights.
func (u *uplink) written(n *neighbour) {
	if len(n.unwritten) == 0 {
		return
	}
	f := n.unwritten[0]
	n.unwritten = slices.Delete(n.unwritten, 0, 1)
	u.unwritten--
	u.recent.add(u.now, f.bytes)
	if rate := u.recent.rate(u.now); rate > peakNoise*u.peak {
		u.peak = rate
		u.peakAt = u.now
	}
	if f.forChat {
		u.toChats.add(u.now, f.bytes)
		u.chatPeak = max(u.chatPeak, u.toChats.rate(u.now))
	}
}

// forget drops the flights to a neighbour that has gone.
func (u *uplink) forget(n *neighbour) {
	u.unwritten -= len(n.unwritten)
	n.unwritten = nil
}

// load returns the share of the last second or so for which chats' asks had to wait.
func (u *uplink) load() float64 { return min(1, u.busy.rate(u.now)) }

// estimate returns the capacity to tell others of, or zero if nothing is known. Until the uplink has been full the
// estimate errs on the high side, so that it is put to the test. It leaves out copying, which may have gone over another link.
func (u *uplink) estimate() float64 {
	switch {
	case u.rates.UpCapacityBytesPerS > 0:
		return u.rates.UpCapacityBytesPerS
	case u.chatPeak > 0:
		return max(unmeasuredHeadroom*u.chatPeak, u.typicalRate())
	default:
		return 0
	}
}

// report returns what others are told of the uplink. A node with no CPU to spare has no uplink to spare.
func (u *uplink) report() (upBytesPerS int64, load float64) {
	if u.cpu.overloaded() {
		return int64(u.estimate()), 1
	}
	return int64(u.estimate()), u.load()
}
