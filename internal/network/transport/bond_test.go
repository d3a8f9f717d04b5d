package transport

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A halfPipes is a connection that can be half-closed, and that takes some time over each write.
type halfPipes struct {
	net.Conn
	in         *io.PipeReader
	out        *io.PipeWriter
	writeTakes time.Duration
}

func (c halfPipes) Read(b []byte) (int, error) { return c.in.Read(b) }

func (c halfPipes) Write(b []byte) (int, error) {
	time.Sleep(c.writeTakes)
	return c.out.Write(b)
}

func pipedStreams(t testing.TB, writeTakes time.Duration) (a, b *Stream) {
	end := func(in *io.PipeReader, out *io.PipeWriter) *Stream {
		abort := func() {
			in.CloseWithError(net.ErrClosed)
			out.CloseWithError(net.ErrClosed)
		}
		t.Cleanup(func() {
			abort()
			time.Sleep(writeTakes)
		})
		return &Stream{Conn: halfPipes{in: in, out: out, writeTakes: writeTakes}, finish: out.Close, abort: abort}
	}
	aIn, bOut := io.Pipe()
	bIn, aOut := io.Pipe()
	return end(aIn, aOut), end(bIn, bOut)
}

const testWindowBytes = 100_000

// bondedPair returns the ends of a bond that has a lane for each of the given times of a write, and counts the ends of lanes that are open.
func bondedPair(t *testing.T, lanes ...time.Duration) (a, b *bond, open *atomic.Int32) {
	here, there := pipedStreams(t, time.Millisecond)
	a, b = newBond(here, testWindowBytes, func(int) {}), newBond(there, testWindowBytes, func(int) {})
	open = new(atomic.Int32)
	for _, takes := range lanes {
		here, there := pipedStreams(t, takes)
		open.Add(2)
		a.attach(here, func() { open.Add(-1) })
		b.attach(there, func() { open.Add(-1) })
	}
	for _, end := range []*bond{a, b} {
		end.start()
		t.Cleanup(end.abort)
	}
	return a, b, open
}

func randomBytes(n int) []byte {
	b := make([]byte, n)
	rand.NewChaCha8([32]byte{}).Read(b)
	return b
}

func TestABondKeepsItsOrderAndGoesAtThePaceOfAllItsLanes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b, _ := bondedPair(t, 10*time.Millisecond, 10*time.Millisecond, 20*time.Millisecond, 100*time.Millisecond)
		const frames = 520 // The lanes carry 260 a second together, and 40 if each had to wait for its turn.
		sent := randomBytes(frames * minBondFrameBytes)
		began := time.Now()
		go func() {
			a.Write(sent[:5])
			a.Write(sent[5:])
			a.finish()
		}()
		got, err := io.ReadAll(b)
		if took := time.Since(began); err != nil || !bytes.Equal(got, sent) || took > 2200*time.Millisecond {
			t.Errorf("%d of %d bytes came in %v, and then %v", len(got), len(sent), took, err)
		}
	})
}

func TestABondHoldsNoMoreThanItsWindowBehindAStalledLane(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b, _ := bondedPair(t, 5*time.Second, time.Millisecond)
		sent := randomBytes(5 * testWindowBytes)
		go a.Write(sent)
		got := make([]byte, len(sent))
		b.SetReadDeadline(time.Now().Add(4 * time.Second))
		if _, err := b.Read(got); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("a read behind the stalled lane gave %v", err)
		}
		if held := b.unread(); held < testWindowBytes/2 || held > testWindowBytes {
			t.Errorf("%d bytes are held", held)
		}
		b.SetReadDeadline(time.Time{})
		if _, err := io.ReadFull(b, got); err != nil || !bytes.Equal(got, sent) {
			t.Errorf("afterwards the bytes differ, or %v", err)
		}
	})
}

func TestIdleLanesAreClosedThoughShortMessagesGoOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b, open := bondedPair(t, time.Millisecond, time.Millisecond)
		began := time.Now()
		for range 3 * laneIdleTime / time.Second {
			a.Write([]byte("have"))
			if _, err := io.ReadFull(b, make([]byte, 4)); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Second)
			if isPause := time.Since(began) < 40*time.Second; isPause && open.Load() != 4 {
				t.Fatalf("a lane was closed after only %v", time.Since(began))
			}
		}
		sent := randomBytes(50_000)
		go b.Write(sent)
		got := make([]byte, len(sent))
		if _, err := io.ReadFull(a, got); err != nil || !bytes.Equal(got, sent) || open.Load() != 0 {
			t.Errorf("%d ends of lanes are open, and a read gave %v", open.Load(), err)
		}
	})
}

func TestABrokenLaneBreaksItsBond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b, open := bondedPair(t, time.Millisecond, time.Millisecond)
		a.lanes[0].Abort()
		synctest.Wait()
		_, readErr := b.Read(make([]byte, 1))
		_, writeErr := a.Write([]byte{1})
		if readErr == nil || errors.Is(readErr, io.EOF) || writeErr == nil || open.Load() != 0 {
			t.Errorf("a read gave %v and a write %v, and %d ends of lanes are open", readErr, writeErr, open.Load())
		}
	})
}

func TestALaneThatStallsBreaksItsBondThoughShortMessagesArrive(t *testing.T) {
	for name, othersDeliver := range map[string]bool{"alone": false, "not while other lanes deliver": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const stall = 3 * maxGapTime
				a, b, _ := bondedPair(t, stall, time.Millisecond)
				a.Write(randomBytes(minBondFrameBytes))
				go func() {
					for range stall / time.Second {
						time.Sleep(time.Second)
						a.Write([]byte("pong"))
						if othersDeliver {
							a.Write(randomBytes(minBondFrameBytes))
						}
					}
				}()
				_, err := b.Read(make([]byte, 1))
				if (othersDeliver && err != nil) || (!othersDeliver && !errors.Is(err, errLaneStalled)) {
					t.Errorf("the read gave %v", err)
				}
				time.Sleep(stall)
			})
		})
	}
}

func bondFrameOf(number byte, data string) []byte {
	return append([]byte{0, byte(len(data)), 0, 0, 0, number}, data...)
}

func readBond(stream []byte) ([]byte, error) {
	b := newBond(&Stream{Conn: readerConn{reader: bytes.NewReader(stream)}}, testWindowBytes, func(int) {})
	b.start()
	defer b.abort()
	b.SetReadDeadline(time.Now().Add(time.Minute))
	return io.ReadAll(b)
}

func TestABondsFrames(t *testing.T) {
	tests := map[string]struct {
		stream []byte
		want   string
		err    error
	}{
		"out of order": {slices.Concat(bondFrameOf(1, "lo"), bondFrameOf(9, ""), bondFrameOf(0, "hel")), "hello", nil},
		"a gap":        {slices.Concat(bondFrameOf(0, "a"), bondFrameOf(2, "c")), "a", io.ErrUnexpectedEOF},
		"cut short":    {bondFrameOf(0, "abc")[:bondHeaderBytes], "", io.ErrUnexpectedEOF},
		"repeated":     {slices.Concat(bondFrameOf(0, "a"), bondFrameOf(0, "b")), "a", wire.ErrMalformed},
	}
	for name, tt := range tests {
		if got, err := readBond(tt.stream); string(got) != tt.want || !errors.Is(err, tt.err) {
			t.Errorf("%s: got %q and %v", name, got, err)
		}
	}
}

// FuzzBond checks that no stream makes a bond give more than it was sent, or hang beyond its deadline.
func FuzzBond(f *testing.F) {
	f.Add(slices.Concat(bondFrameOf(1, "lo"), bondFrameOf(4, ""), bondFrameOf(0, "hel")))
	f.Fuzz(func(t *testing.T, stream []byte) {
		synctest.Test(t, func(t *testing.T) {
			if got, _ := readBond(stream); len(got) > len(stream) {
				t.Errorf("%d bytes became %d", len(stream), len(got))
			}
		})
	})
}

func TestAWriterWishesForLanesOnlyWhileTCPHoldsItBack(t *testing.T) {
	const allowedBytesPerS = 10e6
	var demand laneDemand
	var totals bondTotals
	var now time.Duration
	span := func(laneBytesPerS float64) {
		bytesPerS := min(allowedBytesPerS, laneBytesPerS*float64(max(totals.lanes, 1)))
		totals.sentBytes += int64(bytesPerS * bondSpan.Seconds())
		totals.blocked += time.Duration(float64(bondSpan) * (1 - bytesPerS/allowedBytesPerS))
		now += bondSpan
		wish, _ := demand.step(now, totals, allowedBytesPerS)
		totals.lanes = max(totals.lanes, wish)
	}
	for _, tt := range []struct {
		laneBytesPerS float64
		lanes         int
	}{{allowedBytesPerS, 0}, {allowedBytesPerS / 8, 8}, {allowedBytesPerS / 1000, maxBondLanes}} {
		for range 10 {
			span(tt.laneBytesPerS)
		}
		if totals.lanes != tt.lanes {
			t.Errorf("at %g bytes a second in each, it has %d lanes, and not %d", tt.laneBytesPerS, totals.lanes, tt.lanes)
		}
	}
}
