package transport

import (
	"net"
	"net/netip"
	"time"

	"golang.org/x/net/ipv4"

	"github.com/kestrel-commons/kestrel/internal/network/governor"
)

const (
	// A pause ends at the next beat, or before maxBatch packets have come, which even a small socket buffer holds.
	maxBatch = 96

	// QUIC drops packets when 256 wait for one connection. So a backlog in the socket, as
	// after the process has been kept from running, is handed over maxRun at a time.
	maxRun   = 160
	runPause = 200 * time.Microsecond

	// trackerPause is how long a busy tracker lets packets gather. A wake-up costs it more than most requests do.
	trackerPause = time.Millisecond

	// A read that takes longer than waitedFor has found the socket empty.
	waitedFor = 40 * time.Microsecond
	countSpan = 50 * time.Millisecond
)

// A batchingSocket lets packets gather for a moment while many are coming.
//
// QUIC acknowledges whatever it has been handed, and a prompt reader hands it two packets
// at a time. The acknowledgements for 300 Mbit/s then fill most of a 10 Mbit/s uplink, and
// most of the CPU goes on waking up.
//
// It also takes out the packets that are not QUIC's. QUIC would pass them on, but through a queue of only 32.
type batchingSocket struct {
	udpSocket
	meter   *wireMeter
	take    func(packet, control []byte, from netip.AddrPort) bool // reports whether it was one of those
	probed  func(packet []byte, held time.Duration)
	tracker bool
	backlog backlogClock

	packets     int // since countedFrom
	countedFrom time.Time
	gatherTime  time.Duration // the longest pause for the present rate of packets, or zero
	run         int           // packets since the socket was last empty
	emptied     bool          // the last read left the socket empty
}

// ReadBatch is how QUIC reads, except on Windows.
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
			if to := &messages[kept]; to != m { // QUIC knows its buffers by their places, so they must stay there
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

// divert meters the packet at an index of the last read, and reports whether it has been taken from QUIC.
func (s *batchingSocket) divert(packet, control []byte, sender net.Addr, index int) bool {
	from := addrPortOf(sender)
	s.meter.receivedUDP(len(packet), from.Addr())
	if isProbe(packet) {
		s.probed(packet, s.heldFor(index))
		return true
	}
	return s.take(packet, control, from)
}

// gather makes any pause that is due before a read, and returns the time at which that read begins.
func (s *batchingSocket) gather() time.Time {
	switch {
	case s.emptied && s.gatherTime > 0:
		s.pause(min(s.gatherTime, untilNext(governor.Beat)))
	case s.run > maxRun && !s.tracker:
		s.run = 0
		s.pause(runPause)
	}
	return time.Now()
}

// count follows a read that had room for so many packets.
func (s *batchingSocket) count(began time.Time, packets, room int) {
	now := time.Now()
	s.emptied = packets < room || (room == 1 && now.Sub(began) > waitedFor)
	s.run += packets
	if s.emptied {
		s.run = 0
	}

	s.packets += packets
	span := now.Sub(s.countedFrom)
	if span < countSpan {
		return
	}
	gap := span / time.Duration(max(s.packets, 1))
	s.packets = 0
	s.countedFrom = now
	s.gatherTime = 0
	switch {
	case s.tracker && gap < trackerPause/4:
		s.gatherTime = trackerPause
	case !s.tracker && gap < governor.Beat: // or else the beats would be more wake-ups than the packets are
		s.gatherTime = min(maxPause, maxBatch*gap)
	}
}

// WriteMsgUDP is how QUIC writes, except on Windows.
func (s *batchingSocket) WriteMsgUDP(b, oob []byte, to *net.UDPAddr) (n, oobn int, err error) {
	n, oobn, err = s.udpSocket.WriteMsgUDP(b, oob, to)
	s.meter.sentUDP(n, addrPortOf(to).Addr())
	return n, oobn, err
}

func (s *batchingSocket) WriteMsgUDPAddrPort(b, oob []byte, to netip.AddrPort) (n, oobn int, err error) {
	n, oobn, err = s.udpSocket.WriteMsgUDPAddrPort(b, oob, to)
	s.meter.sentUDP(n, to.Addr())
	return n, oobn, err
}

func (s *batchingSocket) WriteTo(b []byte, to net.Addr) (int, error) {
	n, err := s.udpSocket.WriteTo(b, to)
	s.meter.sentUDP(n, addrPortOf(to).Addr())
	return n, err
}
