package lean

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const oneWay = 50 * time.Millisecond

// A path joins two Endpoints, in the pretend time of package synctest.
type path struct {
	t        *testing.T
	accepted chan *Stream
	ended    atomic.Int32

	mu             sync.Mutex
	rng            *rand.Rand
	client, server *Endpoint
	clientAddr     netip.AddrPort
	loss, repeats  float64
	jitter         time.Duration
	order          time.Duration // keeps packets that are sent together in order
	toServer       [][]byte      // all that has been sent
}

type socket struct {
	*path
	isClient bool
}

func (s socket) WriteMsgUDPAddrPort(b, _ []byte, _ netip.AddrPort) (n, oobn int, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	to, from := s.client, netip.AddrPort{}
	if s.isClient {
		to, from, s.toServer = s.server, s.clientAddr, append(s.toServer, slices.Clone(b))
	}
	for again := true; again; again = s.rng.Float64() < s.repeats {
		packet := slices.Clone(b)
		if s.rng.Float64() >= s.loss {
			s.order += time.Nanosecond
			time.AfterFunc(oneWay+s.order+time.Duration(s.rng.Float64()*float64(s.jitter)), func() { to.Receive(packet, from) })
		}
	}
	return len(b), 0, nil
}

func (p *path) change(f func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	f()
}

func (p *path) must(err error) {
	p.t.Helper()
	if err != nil {
		p.t.Fatal(err)
	}
}

// connect returns both ends of a link's first stream.
func connect(t *testing.T) (p *path, client, server *Stream) {
	p = &path{t: t, accepted: make(chan *Stream, 8), rng: rand.New(rand.NewPCG(1, 2)), clientAddr: netip.MustParseAddrPort("192.0.2.1:1")}
	p.client, p.server = NewEndpoint(socket{p, true}, []byte("a")), NewEndpoint(socket{p, false}, []byte("b"))
	t.Cleanup(p.client.Close)
	t.Cleanup(p.server.Close)
	h := Handshake{Remote: p.clientAddr, RoundTrip: 2 * oneWay}
	copy(h.Secret[:], randomBytes(len(h.Secret)))
	token, err := p.server.Accept(h, func(s *Stream) { p.accepted <- s }, func() { p.ended.Add(1) })
	p.must(err)
	client, err = p.client.Dial(h, token)
	p.must(err)
	return p, client, p.greet(client)
}

// greet returns the other end of a new stream.
func (p *path) greet(client *Stream) (server *Stream) {
	_, err := client.Write([]byte{1})
	p.must(err)
	server = <-p.accepted
	_, err = server.Read(make([]byte, 1))
	p.must(err)
	return server
}

func randomBytes(n int) []byte {
	b := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{byte(n)}).Read(b)
	return b
}

func send(s *Stream, data []byte) {
	_, _ = s.Write(data) // a failure shows at the reader
	_ = s.CloseWrite()
}

func wantError(t *testing.T, s *Stream, want error) {
	t.Helper()
	if _, err := s.Read(make([]byte, 1)); !errors.Is(err, want) {
		t.Errorf("Read returned %v, want %v", err, want)
	}
}

func TestBytesArriveInOrderBothWaysOnBadPaths(t *testing.T) {
	for name, tt := range map[string]struct {
		loss, repeats float64
		jitter        time.Duration
	}{
		"clean":      {},
		"1% lost":    {loss: 0.01},
		"20% lost":   {loss: 0.2},
		"reordering": {repeats: 0.2, jitter: 80 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p, client, server := connect(t)
				p.change(func() { p.loss, p.repeats, p.jitter = tt.loss, tt.repeats, tt.jitter })
				up, down, began := randomBytes(200_001), randomBytes(600_000), time.Now()
				go send(client, up)
				go send(server, down)
				for s, want := range map[*Stream][]byte{server: up, client: down} {
					if got, err := io.ReadAll(s); err != nil || !bytes.Equal(got, want) {
						t.Errorf("got %d bytes of %d, and %v", len(got), len(want), err)
					}
				}
				t.Log("took", time.Since(began))
			})
		})
	}
}

func TestASlowReaderStopsTheWriterAndALostReportOfRoomDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, client, server := connect(t)
		data := randomBytes(4 * window * maxSegmentBytes)
		p.must(client.SetWriteDeadline(time.Now().Add(10 * time.Second)))
		n, err := client.Write(data)
		if !errors.Is(err, os.ErrDeadlineExceeded) || n > 2*window*maxSegmentBytes {
			t.Fatalf("with nobody reading, Write took %d bytes and returned %v", n, err)
		}

		p.change(func() { p.loss = 1 })
		first := make([]byte, window*maxSegmentBytes)
		_, err = io.ReadFull(server, first)
		p.must(errors.Join(err, client.SetWriteDeadline(time.Time{})))
		p.change(func() { p.loss = 0 })
		go send(client, data[n:])
		if rest, err := io.ReadAll(server); err != nil || !bytes.Equal(append(first, rest...), data) {
			t.Errorf("got %d more bytes, and %v", len(rest), err)
		}
	})
}

func TestAParkedReaderIsResumedByBytesOrItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, client, server := connect(t)
		resumed := make(chan time.Time)
		waits := func(want time.Duration, meanwhile func()) {
			t.Helper()
			began := time.Now()
			p.must(server.SetReadDeadline(began.Add(5 * time.Second)))
			if !server.Park(func() { resumed <- time.Now() }) {
				t.Fatal("an idle reader could not park")
			}
			meanwhile()
			if got := (<-resumed).Sub(began).Round(time.Millisecond); got != want {
				t.Errorf("resumed after %v, want %v", got, want)
			}
		}
		waits(oneWay, func() { _, _ = client.Write([]byte{1}) })
		if server.Park(nil) {
			t.Error("it parked with a byte to read")
		}
		wantError(t, server, nil)
		waits(5*time.Second, func() {}) // although the alarm is set for the earlier deadline
		wantError(t, server, os.ErrDeadlineExceeded)
		waits(0, func() { _ = server.Close() })
	})
}

func TestALinkEndsWithItsLastStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, first, firstServed := connect(t)
		second, err := first.Link().Open()
		p.must(err)
		secondServed := p.greet(second)

		p.must(first.Close())
		wantError(t, firstServed, errReset)
		p.must(firstServed.Close())
		go send(second, nil)
		wantError(t, secondServed, io.EOF)
		if p.ended.Load() != 0 {
			t.Error("the link ended with a stream open")
		}
		p.must(secondServed.Close())
		if p.ended.Load() != 1 || len(p.server.links) != 0 {
			t.Error("the link outlasts its streams")
		}
	})
}

func TestEachEndFindsOutWhenTheOtherIsGone(t *testing.T) {
	for name, tt := range map[string]struct {
		fault          func(*path)
		client, server error
		within         time.Duration
	}{
		"silence":  {func(p *path) { p.loss = 1 }, errIdle, errIdle, IdleTimeout},
		"restart":  {func(p *path) { p.server = NewEndpoint(socket{p, false}, []byte("b")) }, errGone, errIdle, 2 * oneWay},
		"impostor": {func(p *path) { p.server = NewEndpoint(socket{p, false}, []byte("c")) }, errIdle, errIdle, IdleTimeout},
		"move":     {func(p *path) { p.clientAddr = netip.MustParseAddrPort("192.0.2.9:1") }, errGone, errMoved, 2 * oneWay},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p, client, server := connect(t)
				time.Sleep(time.Second)
				p.change(func() { tt.fault(p) })
				began := time.Now()
				go send(client, []byte{1})
				wantError(t, client, tt.client)
				if took := time.Since(began).Round(time.Millisecond); took > tt.within {
					t.Errorf("it took %v to find out", took)
				}
				wantError(t, server, tt.server)
			})
		})
	}
}

func TestAlteredAndReplayedPacketsChangeNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, client, server := connect(t)
		time.Sleep(time.Second)
		p.change(func() { p.loss = 1 })
		_, err := client.Write([]byte("abc"))
		p.must(err)
		old, unseen, elsewhere := p.toServer[0], p.toServer[1], netip.MustParseAddrPort("192.0.2.9:1")

		p.server.Receive(slices.Clone(old), elsewhere)
		for i := range unseen {
			altered := slices.Clone(unseen)
			altered[i] ^= 1
			p.server.Receive(altered, p.clientAddr)
		}
		p.must(server.SetReadDeadline(time.Now().Add(time.Second)))
		wantError(t, server, os.ErrDeadlineExceeded)
	})
}

// The frames are properly sealed, as a hostile peer's would be.
func FuzzFrames(f *testing.F) {
	f.Add((&frame{kind: dataFrame, stream: 1, seq: 5, data: []byte("x")}).appendTo(nil), uint32(1))
	f.Add((&frame{kind: dataFrame, stream: 2, seq: 1<<32 - 9, ack: ack{next: 1 << 31, limit: 1<<32 - 1}}).appendTo(nil), uint32(7))
	f.Fuzz(func(t *testing.T, raw []byte, step uint32) {
		hostile, ok := parseFrame(raw)
		if !ok {
			return
		}
		synctest.Test(t, func(t *testing.T) {
			_, client, server := connect(t)
			go send(server, randomBytes(50_000))
			client.link.mu.Lock()
			for i := range uint32(2 * window) {
				client.link.send(&hostile)
				hostile.seq += step
				hostile.stream += i % 2 * (step % 2)
				hostile.ack.next += step % 3
			}
			client.link.mu.Unlock()
			time.Sleep(time.Second)
			server.link.mu.Lock()
			defer server.link.mu.Unlock()
			for _, s := range server.link.streams {
				if len(s.in.queue) > window || s.out.inFlight < 0 || len(server.link.streams) > maxStreams {
					t.Errorf("%d streams, %d segments held and %d in flight", len(server.link.streams), len(s.in.queue), s.out.inFlight)
				}
			}
		})
	})
}
