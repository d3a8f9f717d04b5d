package transport

import (
	"cmp"
	"errors"
	"math"
	"net"
	"slices"
	"sync"
	"time"
)

// Where UDP is blocked, the system's congestion control takes each lost packet for congestion, and holds a TCP connection to a few
// Mbit/s. So such a stream is bonded: it is cut into numbered frames, and each takes whichever of several connections has room.
// Those are the stream's own connection, which also carries the governor's probes, and its lanes (bondlanes.go).
//
//	2 bytes   the length of the frame's data
//	4 bytes   the frame's number, counted from zero in each direction
//
// A frame without data is no part of the stream. Its number is how many lanes its sender would like the two ends to have.
const (
	// bondsSince is the first version of the protocol that bonds an exchange over TCP.
	bondsSince = 16

	bondHeaderBytes = 6
	// bondOverheadBytes is what TLS and the headers add to a frame on a lane.
	bondOverheadBytes = 22 + bondHeaderBytes
	// A frame fills whole packets, since TCP counts its window in those.
	minBondFrameBytes = 2*tcpPayloadBytes - bondOverheadBytes
	maxBondFrameBytes = 54*tcpPayloadBytes - bondOverheadBytes

	// maxEarlyFrames bounds the frames that wait for an earlier one, however short they are.
	maxEarlyFrames = 1024

	// laneIdleTime is how long a lane may carry nothing before it is closed. That outlasts a user's pause between two turns.
	laneIdleTime = 45 * time.Second
	// untimedEvery is how often a bond may leave its probes untimed while it awaits its first lanes.
	untimedEvery = 10 * time.Second
	// carriedMemory is the time over which the use of a bond's lanes is judged.
	carriedMemory = 3 * time.Second
)

var errLaneHangs = errors.New("the peer has not closed an idle lane")

// A carrier is one of the TCP connections of a bond. The bond's lock guards its fields.
type carrier struct {
	*Stream
	// released is called when the carrier has left the bond.
	released func()
	// busy means that a frame is being written to it.
	busy bool
	// used means that it has carried a frame since the last look for idle lanes.
	used bool
	// retired means that it takes no more frames, and drained that it brings no more.
	retired, drained bool
	// seen is what the kernel last said of it. The pacer's lock guards it.
	seen tcpState
}

// A bond is a stream over several TCP connections. One goroutine may read while another writes.
type bond struct {
	// Conn is the stream's own connection, of which only the addresses are used directly.
	net.Conn
	// windowBytes bounds the memory of the frames that wait to be read, apart from the next one.
	windowBytes int
	// onWish takes the number of lanes that the peer asks for.
	onWish  func(lanes int)
	account laneAccount

	mu                 sync.Mutex
	readable, writable waiter
	first              *carrier
	lanes              []*carrier
	// err is why the bond has broken, or nil.
	err      error
	finished bool
	sweep    *time.Timer
	// recentBytes is a sum of the bytes carried each way, which fades over carriedMemory. It is as of recentAt.
	recentBytes float64
	recentAt    time.Time

	frameBytes int
	nextOut    uint32
	// wishing means that a wish for lanes is being written.
	wishing bool
	totals  bondTotals
	// blockedSince is when the writer began to wait for a carrier, or zero.
	blockedSince time.Time
	// heldAloneAt is when TCP began to hold the writer back while there was no lane.
	heldAloneAt time.Time

	nextIn uint32
	// arrived holds the frames that have not been read, by their numbers. One that is still arriving is nil.
	arrived map[uint32]*bondFrame
	// heldBytes is the length of those frames.
	heldBytes int
	// movedAt is when the stream last moved on, a gap in it opened, or a lane delivered a frame.
	movedAt time.Time
	// gapTimer runs checkGap. It is nil unless a frame has lately come ahead of its turn.
	gapTimer *time.Timer
}

// bondTotals count what a bond has done so far.
type bondTotals struct {
	sentBytes, receivedBytes int64
	// recentBytes is about what it has carried each way in the last carriedMemory.
	recentBytes float64
	// blocked is the time for which the writer has waited for TCP.
	blocked time.Duration
	// lanes is how many lanes it can write to now.
	lanes int
}

// A bondFrame holds a frame's bytes, in memory of the pool's if they are many.
type bondFrame struct {
	bytes  []byte
	pooled *scratch
}

func newBondFrame(length int) *bondFrame {
	if length <= len(scratch{})/2 {
		return &bondFrame{bytes: make([]byte, length)}
	}
	pooled := scratchPool.Get().(*scratch)
	return &bondFrame{bytes: pooled[:length], pooled: pooled}
}

func (f *bondFrame) release() {
	if f.pooled != nil {
		scratchPool.Put(f.pooled)
	}
}

// A waiter is a condition variable with a deadline.
type waiter struct {
	sync.Cond
	deadline time.Time
	timer    *time.Timer
}

func (w *waiter) isLate() bool { return !w.deadline.IsZero() && time.Until(w.deadline) <= 0 }

func (w *waiter) setDeadline(t time.Time) {
	w.L.Lock()
	defer w.L.Unlock()
	w.deadline = t
	if w.timer != nil {
		w.timer.Stop()
	}
	if !t.IsZero() {
		w.timer = time.AfterFunc(time.Until(t), func() {
			w.L.Lock()
			defer w.L.Unlock()
			w.Broadcast()
		})
	}
}

// newBond returns a bond that has no lanes yet. The caller must call start.
func newBond(first *Stream, windowBytes int, onWish func(lanes int)) *bond {
	b := &bond{
		Conn: first.Conn, windowBytes: windowBytes, onWish: onWish,
		first: &carrier{Stream: first}, frameBytes: minBondFrameBytes, arrived: make(map[uint32]*bondFrame),
	}
	b.readable.L = &b.mu
	b.writable.L = &b.mu
	return b
}

func (b *bond) start() { go b.receive(b.first) }

// attach adds a lane, and calls released when that has ended.
func (b *bond) attach(lane *Stream, released func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	c := &carrier{Stream: lane, released: released, used: true}
	b.lanes = append(b.lanes, c)
	go b.receive(c)
	b.tune(c)
	switch {
	case b.err != nil:
		b.drop(c)
	case b.finished:
		b.retire(c)
	case b.sweep == nil:
		b.sweep = time.AfterFunc(laneIdleTime, b.retireIdle)
	}
	b.writable.Broadcast()
}

// setFrameBytes sets about how much a frame holds, and how much the kernel may queue on each carrier.
func (b *bond) setFrameBytes(bytes int) {
	bytes = max(minBondFrameBytes, min(bytes/tcpPayloadBytes*tcpPayloadBytes-bondOverheadBytes, maxBondFrameBytes))
	b.mu.Lock()
	defer b.mu.Unlock()
	if bytes == b.frameBytes {
		return
	}
	b.frameBytes = bytes
	for _, c := range b.carriers() {
		b.limitUnsent(c)
	}
}

// tune readies a new carrier. The whole stream waits for a timeout on any of them, so that is made short.
func (b *bond) tune(c *carrier) {
	if c.tcp != nil {
		repeatSooner(c.tcp)
	}
	b.limitUnsent(c)
}

// limitUnsent lets the kernel queue one frame on a carrier.
func (b *bond) limitUnsent(c *carrier) {
	if c.tcp != nil {
		limitUnsentTo(c.tcp, b.frameBytes+bondOverheadBytes)
	}
}

func (b *bond) carriers() []*carrier { return append([]*carrier{b.first}, b.lanes...) }

func (b *bond) state() bondTotals {
	b.mu.Lock()
	defer b.mu.Unlock()
	totals := b.totals
	if !b.blockedSince.IsZero() {
		totals.blocked += time.Since(b.blockedSince)
	}
	for _, c := range b.lanes {
		if !c.retired {
			totals.lanes++
		}
	}
	b.noteCarried(0)
	totals.recentBytes = b.recentBytes
	return totals
}

func (b *bond) noteCarried(bytes int) {
	now := time.Now()
	b.recentBytes = b.recentBytes*math.Exp(-now.Sub(b.recentAt).Seconds()/carriedMemory.Seconds()) + float64(bytes)
	b.recentAt = now
}

// giveUpLane closes one lane.
func (b *bond) giveUpLane() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if i := slices.IndexFunc(b.lanes, func(c *carrier) bool { return !c.retired }); i >= 0 {
		b.lanes[i].used = true // The peer has a whole laneIdleTime to close it too.
		b.retire(b.lanes[i])
	}
}

func (b *bond) unread() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return int64(b.heldBytes)
}

// retireIdle closes the lanes that have carried nothing since it last ran.
func (b *bond) retireIdle() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, c := range slices.Clone(b.lanes) {
		switch {
		case c.used || c.busy || b.heldBytes > 0:
			c.used = false
		case c.retired:
			b.fail(errLaneHangs)
		default:
			b.retire(c)
		}
	}
	b.sweep = nil
	if len(b.lanes) > 0 {
		b.sweep = time.AfterFunc(laneIdleTime, b.retireIdle)
	}
}

// retire half-closes a carrier once its frame has been written. The peer answers that on a lane by doing the same.
func (b *bond) retire(c *carrier) {
	c.retired = true
	b.closeIfRetired(c)
	b.writable.Broadcast()
}

func (b *bond) closeIfRetired(c *carrier) {
	if !c.retired || c.busy {
		return
	}
	_ = c.finish() // That fails only if it is closed already.
	if c.drained {
		b.drop(c)
	}
}

// drop frees a lane.
func (b *bond) drop(c *carrier) {
	if i := slices.Index(b.lanes, c); i >= 0 {
		b.lanes = slices.Delete(b.lanes, i, i+1)
		go func() {
			c.Abort()
			c.released()
		}()
	}
}

// finish half-closes the stream, after what has been written.
func (b *bond) finish() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.finished = true
	for _, c := range b.carriers() {
		b.retire(c)
	}
}

// abort frees the lanes, and ends every read and write.
func (b *bond) abort() {
	b.mu.Lock()
	b.fail(net.ErrClosed)
	b.mu.Unlock()
	_ = b.SetDeadline(time.Time{})
}

// fail breaks the bond, since a frame may have been lost. The frames before it can still be read.
func (b *bond) fail(err error) {
	b.err = cmp.Or(b.err, err)
	for len(b.lanes) > 0 {
		b.drop(b.lanes[0])
	}
	for _, timer := range []*time.Timer{b.sweep, b.gapTimer} {
		if timer != nil {
			timer.Stop()
		}
	}
	b.readable.Broadcast()
	b.writable.Broadcast()
}

func (b *bond) SetReadDeadline(t time.Time) error {
	b.readable.setDeadline(t)
	return nil
}

func (b *bond) SetWriteDeadline(t time.Time) error {
	b.writable.setDeadline(t)
	return nil
}

func (b *bond) SetDeadline(t time.Time) error {
	return errors.Join(b.SetReadDeadline(t), b.SetWriteDeadline(t))
}
