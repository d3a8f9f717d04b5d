package transport

import (
	"net"
	"net/netip"
	"time"

	"golang.org/x/net/ipv4"

	"github.com/kestrel-commons/kestrel/internal/network/governor"
)

const (
	// maxBatch is how many packets may gather while the reader pauses. Even a small socket buffer holds that many.
	maxBatch = 96

	// coalesceGap is the time between packets below which they are read joined. It makes 200 Mbit/s.
	coalesceGap = 50 * time.Microsecond

	// trackerPause is how long a busy tracker lets packets gather. A wake-up costs it more than most requests do.
	trackerPause = time.Millisecond

	// waitedFor is the duration above which a read must have blocked, and so found the socket empty.
	waitedFor = 40 * time.Microsecond
	countSpan = 50 * time.Millisecond
)

// A batchingSocket pauses briefly between reads while many packets are arriving, so that they are handled in batches.
//
// QUIC acknowledges whatever it has been handed, and a prompt reader hands it two packets
// at a time. The acknowledgements for 300 Mbit/s then fill most of a 10 Mbit/s uplink, and
// most of the CPU goes on waking up.
//
// It also removes the packets that are not QUIC's. QUIC would pass them on, but through a queue of only 32.
type batchingSocket struct {
	udpSocket
	meter *wireMeter
	// take handles a packet of a datagram session, and reports false for any other packet.
	take func(packet, control []byte, from netip.AddrPort) bool
	// probed handles a probe, and reports whether it belongs to a connection.
	probed  func(packet []byte, held time.Duration) bool
	tracker bool
	backlog backlogClock
	muted   muteList
	gate    packetGate

	// packets counts the packets read since countedFrom.
	packets     int
	countedFrom time.Time
	// gatherTime is the longest pause between reads at the present packet rate, or zero for none.
	gatherTime time.Duration
	// emptied means that the last read left the socket empty.
	emptied bool
}

// ReadBatch returns only QUIC's packets. QUIC reads through it on every system but Windows.
func (s *batchingSocket) ReadBatch(messages []ipv4.Message, flags int) (kept int, _ error) {
	for kept == 0 {
		began := s.gather()
		n, err := s.udpSocket.ReadBatch(messages, flags)
		if err != nil {
			return 0, err
		}
		s.count(began, n, len(messages))
		s.backlog.noteRead(n < len(messages))
		for i := range messages[:n] {
			m := &messages[i]
			if s.divert(m.Buffers[0][:m.N], m.OOB[:m.NN], m.Addr, i) {
				continue
			}
			// QUIC identifies its buffers by their positions in the list. So to close the gap that a packet of
			// another protocol has left, copy the bytes, and leave the buffers in place.
			if to := &messages[kept]; to != m {
				to.N = copy(to.Buffers[0], m.Buffers[0][:m.N])
				to.NN = copy(to.OOB, m.OOB[:m.NN])
				to.Addr = m.Addr
				to.Flags = m.Flags
			}
			kept++
		}
	}
	return kept, nil
}

func (s *batchingSocket) ReadFrom(b []byte) (int, net.Addr, error) {
	for {
		began := s.gather()
		n, from, err := s.udpSocket.ReadFrom(b)
		if err != nil {
			return 0, nil, err
		}
		s.count(began, 1, 1)
		if !s.divert(b[:n], nil, from, 0) {
			return n, from, nil
		}
	}
}

// divert handles the packet at an index of the last read and reports true, unless it is to be given to QUIC.
func (s *batchingSocket) divert(packet, control []byte, sender net.Addr, index int) bool {
	// QUIC would answer the packet with a refusal or a reset, and a paused node sends nothing.
	if s.meter.paused() {
		return true
	}
	from := addrPortOf(sender)
	if isProbe(packet) {
		if s.probed(packet, s.heldFor(index)) {
			s.meter.receivedUDP(len(packet), from.Addr())
		}
		return true
	}
	return s.take(packet, control, from) || s.muted.has(from.Addr()) || !s.gate.admits(packet, !s.tracker)
}

// gather pauses before a read if packets should be left to accumulate, and returns the time at which the read begins.
func (s *batchingSocket) gather() time.Time {
	if s.emptied && s.gatherTime > 0 {
		s.pause(min(s.gatherTime, untilNext(governor.Beat)))
	}
	return time.Now()
}

// count records a read that returned some packets and had room for the given
// number, and sets the next pause from the packet rate.
func (s *batchingSocket) count(began time.Time, packets, room int) {
	now := time.Now()
	s.emptied = packets < room || (room == 1 && now.Sub(began) > waitedFor)

	s.packets += packets
	span := now.Sub(s.countedFrom)
	if span < countSpan {
		return
	}
	gap := span / time.Duration(max(s.packets, 1))
	s.packets = 0
	s.countedFrom = now
	s.gatherTime = 0
	if gap < coalesceGap && !s.tracker {
		s.coalesce()
	}
	switch {
	case s.tracker && gap < trackerPause/4:
		s.gatherTime = trackerPause
	// Pausing saves wake-ups only if more than one packet arrives in each governor.Beat.
	case !s.tracker && gap < governor.Beat:
		s.gatherTime = min(maxPause, maxBatch*gap)
	}
}

// WriteMsgUDPAddrPort sends a packet that is not QUIC's, and counts its bytes. Each quicGuard counts its connection's.
func (s *batchingSocket) WriteMsgUDPAddrPort(b, oob []byte, to netip.AddrPort) (n, oobn int, err error) {
	n, oobn, err = s.udpSocket.WriteMsgUDPAddrPort(b, oob, to)
	s.meter.sentUDP(n, to.Addr())
	return n, oobn, err
}
