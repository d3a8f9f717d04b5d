package transport

import (
	"context"
	"io"
	"net/netip"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/governor"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// The governor's own tests are given the acknowledgements. These check that a real connection supplies them.

func TestAConnectionTimesItsOwnAcknowledgements(t *testing.T) {
	const sentBytes = 100_000
	key := newKey()
	receiver := listen(t, key)
	receiver.Accept(func(s *Stream) { go io.Copy(io.Discard, s) })
	sender := listen(t, newKey())
	dialers := map[string]func(context.Context, wire.PeerID, netip.AddrPort) (*Stream, error){"QUIC": sender.DialQUIC}
	if runtime.GOOS == "linux" {
		dialers["TCP"] = sender.DialTCP
	}
	for name, dial := range dialers {
		t.Run(name, func(t *testing.T) {
			stream, err := dial(t.Context(), idOf(key), receiver.Addr())
			if err != nil {
				t.Fatal(err)
			}
			var acks ackSource
			if stream.quic != nil {
				stream.quic.follow(10 * sentBytes)
				acks = &stream.quic.window
			} else {
				acks = newTCPAcks(stream.tcp)
			}
			var ackedBytes int
			var timed bool
			for deadline := time.Now().Add(patience); ackedBytes < sentBytes || !timed; time.Sleep(10 * time.Millisecond) {
				if _, err := stream.Write(make([]byte, sentBytes/10)); err != nil || time.Now().After(deadline) {
					t.Fatalf("%d bytes were acknowledged; a round trip was timed: %t; error: %v", ackedBytes, timed, err)
				}
				bytes, roundTrip := acks.takeAcks()
				ackedBytes += bytes
				timed = timed || roundTrip > 0
			}
		})
	}
}

func TestAWriteThatWaitsForAcknowledgementsStillFails(t *testing.T) {
	for name, end := range map[string]func(*Stream) error{
		"at its deadline":          func(s *Stream) error { return s.SetWriteDeadline(time.Now()) },
		"when the connection ends": func(s *Stream) error { return s.quic.raw.CloseWithError(0, "") },
	} {
		t.Run(name, func(t *testing.T) {
			key := newKey()
			receiver := listen(t, key)
			receiver.Accept(func(s *Stream) { go io.Copy(io.Discard, s) })
			var cut atomic.Bool
			path := lossyPath(t, receiver.Addr(), func(int) bool { return cut.Load() })
			stream, err := listen(t, newKey()).DialQUIC(t.Context(), idOf(key), path)
			if err != nil {
				t.Fatal(err)
			}
			paced := NewPacer(governor.Polite).Pace(stream, netip.MustParsePrefix("192.0.2.0/24"), false)
			defer paced.Abort()
			cut.Store(true)
			failed := make(chan error, 1)
			go func() {
				_, err := paced.Write(make([]byte, 10<<20))
				failed <- err
			}()
			time.Sleep(time.Second) // The window fills meanwhile.
			if err := end(paced); err != nil {
				t.Fatal(err)
			}
			select {
			case err := <-failed:
				if err == nil {
					t.Error("the write succeeded")
				}
			case <-time.After(patience):
				t.Error("the write is still waiting")
			}
		})
	}
}

// steadyAcks is an ackSource that always says the same.
type steadyAcks struct {
	bytes     int
	roundTrip time.Duration
}

func (a *steadyAcks) takeAcks() (int, time.Duration) { return a.bytes, a.roundTrip }

func TestAQueueThatOnlyAcknowledgementsShowSlowsAFlow(t *testing.T) {
	const deliveredBytesPerS = 200_000
	pacer := NewPacer(governor.Polite)
	g := pacer.governor
	acks := &steadyAcks{bytes: int(deliveredBytesPerS * governor.TickEvery.Seconds())}
	f := &flow{pacer: pacer, peer: g.Add(nil, netip.MustParsePrefix("192.0.2.0/24")), acks: acks}
	var now time.Duration
	rateWith := func(roundTrip time.Duration) float64 {
		acks.roundTrip = roundTrip
		for end := now + time.Second/2; now < end; now += governor.TickEvery {
			g.Wake(now)
			g.Reserve(now, f.peer, acks.bytes)
			f.wroteAt = now
			f.report(now)
			g.Tick(now)
		}
		return g.RateTo(f.peer)
	}
	calm := rateWith(20 * time.Millisecond)
	queued := rateWith(300 * time.Millisecond)
	if calm <= deliveredBytesPerS || queued > deliveredBytesPerS {
		t.Errorf("it may send %.0f bytes a second with no queue and %.0f with one, while %d get through", calm, queued, deliveredBytesPerS)
	}
}
