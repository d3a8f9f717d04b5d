package transport

import (
	"net"
	"net/netip"
	"time"

	"golang.org/x/net/ipv4"
)

const (
	// A pause is made if it should gather leastBatch packets. It ends before mostBatch have come,
	// which even a small socket buffer holds.
	longestPause = 2 * time.Millisecond
	leastBatch   = 4
	mostBatch    = 96

	// QUIC drops packets when 256 wait for one connection. So a backlog in the socket, as
	// after the process has been kept from running, is handed over longestRun at a time.
	longestRun = 160
	runPause   = 200 * time.Microsecond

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
	*net.UDPConn
	batches *ipv4.PacketConn
	take    func(packet []byte, from netip.AddrPort) bool // reports whether it was one of those
	meter   *wireMeter
	prompt  bool // it never pauses

	packets int // since counting began
	since   time.Time
	pause   time.Duration
	run     int // packets since the socket was last empty
}

func newBatchingSocket(c *net.UDPConn, meter *wireMeter, take func([]byte, netip.AddrPort) bool, prompt bool) *batchingSocket {
	return &batchingSocket{UDPConn: c, batches: ipv4.NewPacketConn(c), meter: meter, take: take, prompt: prompt}
}

// ReadBatch is how QUIC reads, except on Windows.
func (s *batchingSocket) ReadBatch(messages []ipv4.Message, flags int) (kept int, _ error) {
	for kept == 0 {
		began := time.Now()
		n, err := s.batches.ReadBatch(messages, flags)
		if err != nil {
			return 0, err
		}
		s.gather(began, n)
		for i := range messages[:n] {
			m := &messages[i]
			from := addrPortOf(m.Addr)
			s.meter.receivedUDP(m.N, from.Addr())
			if s.take(m.Buffers[0][:m.N], from) {
				continue
			}
			if to := &messages[kept]; to != m { // QUIC knows its buffers by their places, so they must stay there
				to.N, to.NN = copy(to.Buffers[0], m.Buffers[0][:m.N]), copy(to.OOB, m.OOB[:m.NN])
				to.Addr, to.Flags = m.Addr, m.Flags
			}
			kept++
		}
	}
	return kept, nil
}

func (s *batchingSocket) ReadFrom(b []byte) (int, net.Addr, error) {
	for {
		began := time.Now()
		n, from, err := s.UDPConn.ReadFrom(b)
		s.gather(began, 1)
		if err != nil {
			return n, from, err
		}
		s.meter.receivedUDP(n, addrPortOf(from).Addr())
		if !s.take(b[:n], addrPortOf(from)) {
			return n, from, nil
		}
	}
}

// WriteMsgUDP is how QUIC writes, except on Windows.
func (s *batchingSocket) WriteMsgUDP(b, oob []byte, to *net.UDPAddr) (n, oobn int, err error) {
	n, oobn, err = s.UDPConn.WriteMsgUDP(b, oob, to)
	s.meter.sentUDP(n, addrPortOf(to).Addr())
	return n, oobn, err
}

func (s *batchingSocket) WriteTo(b []byte, to net.Addr) (int, error) {
	n, err := s.UDPConn.WriteTo(b, to)
	s.meter.sentUDP(n, addrPortOf(to).Addr())
	return n, err
}

// gather follows each read.
func (s *batchingSocket) gather(began time.Time, packets int) {
	if s.prompt {
		return
	}
	now := time.Now()
	s.packets += packets
	if span := now.Sub(s.since); span > countSpan {
		gap := span / time.Duration(max(s.packets, 1))
		s.packets, s.since, s.pause = 0, now, 0
		if leastBatch*gap < longestPause {
			s.pause = min(longestPause, mostBatch*gap)
		}
	}
	s.run += packets
	switch {
	case now.Sub(began) > waitedFor:
		s.run = 0
		time.Sleep(s.pause)
	case s.run > longestRun:
		s.run = 0
		time.Sleep(runPause)
	}
}
