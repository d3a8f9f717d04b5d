package transport

import (
	"bytes"
	"crypto/rand"
	"io"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/governor"
)

func TestWhatEndsTheWaitForMorePackets(t *testing.T) {
	const soon = time.Millisecond
	arrive := func(packets, bytes int) func(*ackHold) {
		return func(h *ackHold) {
			for range packets {
				h.noteArrived(bytes)
			}
		}
	}
	for name, c := range map[string]struct {
		event func(*ackHold)
		want  time.Duration
	}{
		"a few full packets":   {arrive(governor.AckEveryPackets-1, quicPacketBytes), governor.AckDelay},
		"many full packets":    {arrive(governor.AckEveryPackets, quicPacketBytes), soon},
		"the end of a message": {arrive(1, 100), soon},
		"a write":              {(*ackHold).beginWrite, soon},
	} {
		synctest.Test(t, func(t *testing.T) {
			h := &ackHold{wake: make(chan struct{}, 1)}
			h.on.Store(true)
			for range 2 {
				h.endWrite()
				h.noteSent(new(atomic.Int32))
				began := time.Now()
				time.AfterFunc(soon, func() { c.event(h) })
				h.wait()
				h.wait() // Nothing more waits until a packet has been sent.
				if took := time.Since(began); took != c.want {
					t.Errorf("%s: the wait took %v, want %v", name, took, c.want)
				}
			}
		})
	}
}

func TestBurstsFillTheirPacketsAndArriveWhileAcknowledgementsAreDelayed(t *testing.T) {
	sent := make([]byte, 1<<20)
	rand.Read(sent)
	subnet := netip.MustParsePrefix("192.0.2.0/24")
	key := newKey()
	receiver := listen(t, key)
	received := make(chan []byte, 1)
	receiver.Accept(func(s *Stream) {
		s.quic.guard.paced.Store(s.quic)
		s.quic.guard.queue.hold.on.Store(true)
		got := make([]byte, len(sent))
		io.ReadFull(s, got)
		received <- got
	})
	stream, err := listen(t, newKey()).DialQUIC(t.Context(), idOf(key), receiver.Addr())
	if err != nil {
		t.Fatal(err)
	}
	paced := NewPacer(governor.Polite).Pace(stream, subnet, false)
	defer paced.Abort()
	if _, err := paced.Write(sent); err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(<-received, sent) {
		t.Error("other bytes arrived than were sent")
	}
	// A short packet at the end of each burst would make this 1.1%.
	if share := float64(stream.quic.guard.overheadBytes.Load()) / float64(len(sent)); share > 0.005 {
		t.Errorf("short packets added %.1f%%", 100*share)
	}
}
