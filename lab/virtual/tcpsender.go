//go:build linux

package virtual

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// These are Linux's defaults.
const (
	sendBufferBytes   = 4 << 20
	defaultMinTimeout = 200 * time.Millisecond
	maxTimeout        = 2 * time.Minute
	maxTimeouts       = 15
)

// A tcpSender sends a stream, and repeats what is lost. No link reorders packets, so a segment is lost
// as soon as one that was sent after it has been acknowledged.
type tcpSender struct {
	// unacked holds the stream's bytes from the offset acked on. Those from next on have yet to be sent.
	unacked     queue[byte]
	acked, next int64
	// limit is the offset up to which the peer has room.
	limit          int64
	maxUnsentBytes int
	// closed means that no more will be written, and finSent that the end has been sent.
	closed, finSent bool

	// segments holds those that have been sent and not acknowledged in order. Of them, flying are
	// taken to be on their way, and lost wait to be repeated.
	segments     queue[segment]
	flying, lost int
	// sends and repeats count all the segments that have been sent, and those that were sent again.
	sends, repeats int
	// newestDelivered is the highest number among the sends that have arrived.
	newestDelivered int
	// recovery is what had been sent when the window was last cut. Losses before that offset cut it no further.
	recovery int64
	window   cubic
	// windowFull means that the congestion window has held the sender back since the last acknowledgement.
	windowFull bool
	sentAt     time.Duration

	roundTrip, variation, minTimeout time.Duration
	// dueAt is when the sender stops waiting for an acknowledgement. It has done that timeouts times in a row, and the first is only a probe.
	dueAt    time.Duration
	timeouts int
}

type segment struct {
	offset int64
	length int
	// number is that of its latest sending.
	number       int
	sacked, lost bool
}

// end counts the end of the stream, which has no data, as one byte.
func (s *segment) end() int64 { return s.offset + int64(max(s.length, 1)) }

// A sendFunc sends one segment.
type sendFunc func(h tcpHeader, data []byte, now time.Duration)

func newTCPSender() tcpSender {
	return tcpSender{limit: receiveWindowBytes, maxUnsentBytes: sendBufferBytes, window: newCubic(), minTimeout: defaultMinTimeout, dueAt: never}
}

func (s *tcpSender) unsentBytes() int { return max(0, s.unacked.length()-int(s.next-s.acked)) }
func (s *tcpSender) isFinished() bool { return s.finSent && s.segments.length() == 0 }

// room returns how many bytes may be written now.
func (s *tcpSender) room() int {
	return min(sendBufferBytes-s.unacked.length(), s.maxUnsentBytes-s.unsentBytes())
}

// transmit repeats what is lost, and then sends what is new, as far as the windows allow.
func (s *tcpSender) transmit(now time.Duration, send sendFunc) {
	if s.segments.length() == 0 && now-s.sentAt > s.timeout() {
		s.window.restart(int((now - s.sentAt) / s.timeout()))
		s.sentAt = now
	}
	mayFly := func() bool { return s.flying < int(s.window.segments) }
	for i := 0; s.lost > 0 && mayFly(); i++ {
		if seg := &s.segments.all()[i]; seg.lost {
			seg.lost = false
			s.lost--
			s.flying++
			s.repeats++
			s.send(seg, now, send)
		}
	}
	for mayFly() && !s.finSent {
		length := min(s.unsentBytes(), segmentDataBytes)
		if length == 0 && !s.closed || s.next+int64(length) > s.limit {
			break
		}
		s.finSent = length == 0
		seg := segment{offset: s.next, length: length}
		s.next = seg.end()
		s.flying++
		s.send(&seg, now, send)
		s.segments.push(seg)
	}
	s.windowFull = s.windowFull || !mayFly() || s.window.isStarting() && 2*s.flying > int(s.window.segments)
	if isWaiting := s.segments.length() > 0 || s.unsentBytes() > 0; isWaiting && s.dueAt == never {
		s.dueAt = now + s.patience()
	}
}

func (s *tcpSender) send(seg *segment, now time.Duration, send sendFunc) {
	s.sends++
	seg.number = s.sends
	s.sentAt = now
	send(tcpHeader{offset: seg.offset, fin: seg.length == 0}, s.unacked.all()[seg.offset-s.acked:][:seg.length], now)
}

// takeAck takes in what a segment from the peer acknowledges.
func (s *tcpSender) takeAck(h *tcpHeader, now time.Duration) {
	s.limit = max(s.limit, h.limit)
	if h.echo != 0 {
		s.sampleRoundTrip(now - h.echo)
		s.window.sampleRoundTrip(now - h.echo)
	}
	delivered := 0
	for s.segments.length() > 0 && s.segments.all()[0].end() <= h.acked {
		seg := s.segments.pop()
		delivered += s.noteDelivered(&seg)
		s.unacked.drop(seg.length)
		s.acked = seg.end()
	}
	all := s.segments.all()
	for _, sacked := range h.sacked {
		i, _ := slices.BinarySearchFunc(all, sacked.from, func(seg segment, from int64) int { return cmp.Compare(seg.offset, from) })
		for ; i < len(all) && all[i].end() <= sacked.to; i++ {
			delivered += s.noteDelivered(&all[i])
		}
	}
	if delivered > 0 || len(all) == 0 {
		s.timeouts = 0
		s.dueAt = never
	}
	if hasGaps := h.sacked[0].to > 0; hasGaps && s.markLost(s.newestDelivered) && s.acked >= s.recovery {
		s.recovery = s.next
		s.window.cut()
	}
	if isRecovering := s.acked < s.recovery && !s.window.isStarting(); s.windowFull && !isRecovering {
		s.window.grow(delivered, now)
	}
	s.windowFull = s.windowFull && len(all) > 0 && s.unsentBytes() > 0
}

// noteDelivered returns 1 if the segment was not known to have arrived.
func (s *tcpSender) noteDelivered(seg *segment) int {
	switch {
	case seg.sacked:
		return 0
	case seg.lost:
		s.lost--
	default:
		s.flying--
	}
	seg.sacked = true
	seg.lost = false
	s.newestDelivered = max(s.newestDelivered, seg.number)
	return 1
}

// markLost takes each flying segment that was sent before a number for lost, and reports whether there was any.
func (s *tcpSender) markLost(before int) (found bool) {
	all := s.segments.all()
	for i := range all {
		if seg := &all[i]; !seg.sacked && !seg.lost && seg.number < before {
			seg.lost = true
			s.flying--
			s.lost++
			found = true
		}
	}
	return found
}

// timeOut is called at dueAt. It reports false if the connection is to be given up.
func (s *tcpSender) timeOut(now time.Duration, send sendFunc) bool {
	s.timeouts++
	s.dueAt = never
	all := s.segments.all()
	switch {
	case len(all) == 0:
		send(tcpHeader{kind: probe}, nil, now)
	case s.timeouts == 1:
		// The acknowledgement of the last segment shows which others are missing.
		s.repeats++
		s.send(&all[len(all)-1], now, send)
	default:
		s.markLost(s.sends + 1)
		s.recovery = s.next
		s.window.collapse(s.timeouts == 2)
	}
	return s.timeouts <= maxTimeouts+1
}

func (s *tcpSender) sampleRoundTrip(sample time.Duration) {
	if s.roundTrip == 0 {
		s.roundTrip = sample
		s.variation = sample / 2
	}
	s.variation += ((sample - s.roundTrip).Abs() - s.variation) / 4
	s.roundTrip += (sample - s.roundTrip) / 8
}

func (s *tcpSender) timeout() time.Duration {
	if s.roundTrip == 0 {
		return time.Second
	}
	return s.roundTrip + max(4*s.variation, s.minTimeout)
}

// patience returns how long to wait for an acknowledgement.
func (s *tcpSender) patience() time.Duration {
	switch {
	case s.timeouts > 0:
		return min(s.timeout()<<(s.timeouts-1), maxTimeout)
	case s.flying > 1 && s.roundTrip > 0:
		return min(2*s.roundTrip+2*time.Millisecond, s.timeout())
	default:
		return s.timeout()
	}
}

func (s *tcpSender) info() *unix.TCPInfo {
	return &unix.TCPInfo{
		Rtt: uint32(s.roundTrip.Microseconds()), Snd_mss: segmentDataBytes, Snd_cwnd: uint32(s.window.segments),
		Snd_wnd: uint32(max(0, s.limit-s.acked)), Bytes_acked: uint64(s.acked), Notsent_bytes: uint32(s.unsentBytes()),
		Unacked: uint32(s.segments.length()), Data_segs_out: uint32(s.sends), Total_retrans: uint32(s.repeats),
	}
}
