package datagram

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

const oneWay = 25 * time.Millisecond

var (
	trackerAddr = netip.MustParseAddrPort("192.0.2.1:4100")
	peerAddr    = netip.MustParseAddrPort("198.51.100.1:1000")
	victimAddr  = netip.MustParseAddrPort("203.0.113.1:53")
	identity    = Identity{Peer: wire.PeerID{1}, Invite: [32]byte{2}}
)

// A world is a peer and a tracker, and the network between them. It must be in a synctest bubble.
type world struct {
	*testing.T
	client   *Client
	ticket   *Ticket
	accepted chan *Conn

	// delivering is locked while a packet is delivered, since only one goroutine reads a real socket.
	delivering sync.Mutex

	mu     sync.Mutex
	server *Server
	rng    *rand.Rand
	// loss is the share of packets that are lost. As many are duplicated, and as many come late.
	loss float64
	// sent has every packet, by where it was sent.
	sent map[netip.AddrPort][][]byte
}

// inWorld runs a test, in which the peer already has a ticket.
func inWorld(t *testing.T, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, accepted: make(chan *Conn, 8), rng: rand.New(rand.NewPCG(1, 2)), sent: make(map[netip.AddrPort][][]byte)}
		w.client = NewClient(w, peerAddr)
		w.startTracker()
		w.ticket = w.server.Grant(identity, peerAddr)
		test(w)
	})
}

func (w *world) startTracker() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.server = NewServer(w, trackerAddr, []byte("the tracker's key"), func(c *Conn, who Identity) bool {
		if who != identity {
			w.Errorf("a session is in the name of %v", who)
		}
		w.accepted <- c
		return true
	})
}

func (w *world) setLoss(share float64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.loss = share
}

// WriteMsgUDPAddrPort implements Socket for both ends.
func (w *world) WriteMsgUDPAddrPort(b, _ []byte, to netip.AddrPort) (int, int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(b) > maxPacketBytes {
		w.Errorf("a packet has %d bytes", len(b))
	}
	packet := slices.Clone(b)
	w.sent[to] = append(w.sent[to], packet)
	// Each packet is delayed a nanosecond more than the last, which keeps them in order.
	delays := []time.Duration{oneWay + time.Duration(len(w.sent[to]))}
	switch draw := w.rng.Float64(); {
	case draw < w.loss:
		delays = nil
	case draw < 2*w.loss:
		delays = append(delays, 2*oneWay)
	case draw < 3*w.loss:
		delays[0] += oneWay / 2
	}
	for _, delay := range delays {
		time.AfterFunc(delay, func() { w.deliver(packet, peerAddr, to) })
	}
	return len(b), 0, nil
}

func (w *world) deliver(packet []byte, from, to netip.AddrPort) {
	w.mu.Lock()
	server := w.server
	w.mu.Unlock()
	w.delivering.Lock()
	defer w.delivering.Unlock()
	switch to {
	case trackerAddr:
		server.Receive(slices.Clone(packet), nil, from)
	case peerAddr:
		w.client.Receive(slices.Clone(packet))
	}
}

// takeSent returns the packets that have been sent to an address since the last call.
func (w *world) takeSent(to netip.AddrPort) [][]byte {
	w.mu.Lock()
	defer w.mu.Unlock()
	defer delete(w.sent, to)
	return w.sent[to]
}

func (w *world) dial() (*Conn, error) {
	ctx, cancel := context.WithTimeout(w.Context(), time.Second)
	defer cancel()
	return w.client.Dial(ctx, w.ticket, trackerAddr)
}

// connect returns both ends of a new session, once the network is quiet again.
func (w *world) connect() (peer, tracker *Conn) {
	w.Helper()
	peer, err := w.dial()
	if err != nil {
		w.Fatal(err)
	}
	w.Cleanup(func() { peer.Close() })
	peer.Write([]byte("hello"))
	tracker = <-w.accepted
	w.Cleanup(func() { tracker.Close() })
	w.expect(tracker, "hello")
	time.Sleep(time.Second)
	return peer, tracker
}

func (w *world) expect(c *Conn, want string) {
	w.Helper()
	c.SetReadDeadline(time.Now().Add(5 * time.Minute))
	got := make([]byte, len(want))
	if _, err := io.ReadFull(c, got); err != nil || string(got) != want {
		w.Fatalf("read %.20q and %v, want %.20q", got, err, want)
	}
}

// echo has the tracker's end answer each request with the same bytes, without a goroutine.
func (w *world) echo(tracker *Conn) {
	respond := func(request []byte) (int, bool) {
		tracker.Write(request)
		return len(request), true
	}
	if !tracker.Park(respond, func() {}) {
		w.Fatal("an idle reader could not park")
	}
}

func TestLongMessagesArriveWholeOverABadNetwork(t *testing.T) {
	long := make([]byte, 1<<20)
	rand.NewChaCha8([32]byte{}).Read(long)
	for _, loss := range []float64{0, 0.005, 0.05, 0.25} {
		inWorld(t, func(w *world) {
			peer, tracker := w.connect()
			w.setLoss(loss)
			began := time.Now()
			tracker.Write(long[:1<<19])
			// The peer's next request fetches the tracker's data, even if every packet of that was lost.
			peer.Write([]byte("a heartbeat"))
			w.expect(peer, string(long[:1<<19]))
			t.Logf("at a loss of %v, half a megabyte took %d round trips", loss, time.Since(began)/(2*oneWay))
			peer.Write(long)
			w.expect(tracker, "a heartbeat"+string(long))
		})
	}
}

func TestAQuestionTakesOneDatagramEachWay(t *testing.T) {
	inWorld(t, func(w *world) {
		peer, tracker := w.connect()
		w.echo(tracker)
		w.takeSent(trackerAddr)
		w.takeSent(peerAddr)
		peer.Write([]byte("who has it?"))
		w.expect(peer, "who has it?")
		time.Sleep(time.Minute)
		if requests, replies := len(w.takeSent(trackerAddr)), len(w.takeSent(peerAddr)); requests != 1 || replies != 1 {
			t.Errorf("it took %d requests and %d replies", requests, replies)
		}
	})
}

func TestARepeatedQuestionIsHandledOnce(t *testing.T) {
	inWorld(t, func(w *world) {
		peer, tracker := w.connect()
		w.echo(tracker)
		w.setLoss(0.3)
		for i := range 200 {
			question := string(rune('a' + i%26))
			peer.Write([]byte(question))
			w.expect(peer, question)
		}
	})
}

func TestAPushIsRepeatedAndThenLeftForTheNextRequest(t *testing.T) {
	inWorld(t, func(w *world) {
		peer, tracker := w.connect()
		w.takeSent(peerAddr)
		w.setLoss(1)
		tracker.Write([]byte("orders"))
		time.Sleep(time.Minute)
		if n := len(w.takeSent(peerAddr)); n != 1+maxPushRepeats {
			t.Errorf("the push was sent %d times", n)
		}
		w.setLoss(0)
		peer.Write([]byte("a heartbeat"))
		w.expect(peer, "orders")
	})
}

func TestASilentTrackerIsSentLittleAndKeepsTheSession(t *testing.T) {
	inWorld(t, func(w *world) {
		peer, tracker := w.connect()
		w.takeSent(trackerAddr)
		w.setLoss(1)
		for range 60 {
			peer.Write([]byte("?"))
			time.Sleep(time.Second)
		}
		if n := len(w.takeSent(trackerAddr)); n > 30 {
			t.Errorf("it was sent %d packets in a minute", n)
		}
		w.setLoss(0)
		w.server.Sweep()
		w.expect(tracker, string(bytes.Repeat([]byte("?"), 60)))
	})
}

// An overloaded tracker drops requests at random, so among thousands of peers a few are unlucky for a whole lease.
func TestAPeerThatKeepsAskingKeepsItsSession(t *testing.T) {
	inWorld(t, func(w *world) {
		peer, tracker := w.connect()
		w.setLoss(0.95)
		var err error
		for end := time.Now().Add(2 * time.Hour); time.Now().Before(end) && err == nil; time.Sleep(wire.Heartbeat) {
			peer.Write([]byte("?"))
			w.server.Sweep()
			if !tracker.lasts() {
				err = errors.New("the tracker has dropped a peer that never stopped asking")
			}
		}
		if err != nil {
			w.Error(err)
		}
	})
}

func TestATicketOutlastsARestart(t *testing.T) {
	inWorld(t, func(w *world) {
		peer, _ := w.connect()
		w.startTracker()
		peer.Write([]byte("a heartbeat"))
		if _, err := peer.Read(make([]byte, 1)); !errors.Is(err, errForgotten) {
			t.Errorf("the old session ended with %v", err)
		}
		w.connect()

		time.Sleep(ticketLife)
		if _, err := w.dial(); !errors.Is(err, ErrTicketExpired) {
			t.Errorf("an old ticket gave %v", err)
		}
	})
}

func TestARepeatedProbeFindsATrackerThatHasJustComeBack(t *testing.T) {
	inWorld(t, func(w *world) {
		peer, _ := w.connect()
		peer.Close()
		w.setLoss(1)
		time.AfterFunc(time.Second/2, func() {
			w.setLoss(0)
			w.client.Repeat(w.ticket)
		})
		again, err := w.dial()
		if err != nil {
			t.Fatal(err)
		}
		again.Close()
	})
}

func TestARepeatedRequestFindsATrackerThatHasJustComeBack(t *testing.T) {
	inWorld(t, func(w *world) {
		peer, _ := w.connect()
		w.setLoss(1)
		peer.Write([]byte("a heartbeat"))
		time.Sleep(50 * time.Second)
		w.startTracker()
		w.setLoss(0)
		w.takeSent(trackerAddr)
		if w.client.Repeat(w.ticket); len(w.takeSent(trackerAddr)) != 1 {
			t.Error("the request was not repeated at once")
		}
		if _, err := peer.Read(make([]byte, 1)); !errors.Is(err, errForgotten) {
			t.Errorf("the old session ended with %v", err)
		}
	})
}

// runFor lets time pass for a tracker that is running, and so sweeps.
func (w *world) runFor(d time.Duration) {
	for range d / time.Second {
		time.Sleep(time.Second)
		w.server.Sweep()
	}
}

// A newcomer may be given its cookie just as the tracker is paused, before its first request is read.
func TestACookieExpiresOnlyWhileTheTrackerRuns(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(*world)
		begins    bool
	}{
		"paused":            {func(*world) { time.Sleep(2 * cookieLife) }, true},
		"paused, and swept": {func(w *world) { time.Sleep(2 * cookieLife); w.runFor(3 * time.Second) }, true},
		"running":           {func(w *world) { w.runFor(cookieLife) }, false},
	} {
		inWorld(t, func(w *world) {
			peer, err := w.dial()
			if err != nil {
				w.Fatal(err)
			}
			defer peer.Close()
			c.meanwhile(w)
			peer.Write([]byte("hello"))
			time.Sleep(time.Second)
			if began := len(w.accepted) > 0; began != c.begins {
				w.Errorf("%s: a session began: %v", name, began)
			}
		})
	}
}

func TestAReplayDoesNothing(t *testing.T) {
	for name, meanwhile := range map[string]func(*world, *Conn){
		"during the session": func(*world, *Conn) {},
		"after it":           func(w *world, peer *Conn) { peer.Close(); time.Sleep(time.Second); w.server.Sweep() },
		"long after it":      func(w *world, peer *Conn) { peer.Close(); w.runFor(cookieLife) },
		"after a restart":    func(w *world, _ *Conn) { w.startTracker() },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				peer, _ := w.connect()
				recorded := w.takeSent(trackerAddr)
				meanwhile(w, peer)
				w.takeSent(peerAddr)
				for _, packet := range recorded {
					w.deliver(packet, peerAddr, trackerAddr)
				}
				isReply := func(packet []byte) bool { return packet[0] == replyMark }
				if len(w.accepted) > 0 || slices.ContainsFunc(w.takeSent(peerAddr), isReply) {
					t.Error("a replayed request began a session, or got a reply")
				}
			})
		})
	}
}

func TestAReplayRenewsNoLease(t *testing.T) {
	inWorld(t, func(w *world) {
		_, tracker := w.connect()
		recorded := w.takeSent(trackerAddr)[0]
		for range wire.Lease / time.Second {
			w.runFor(time.Second)
			w.deliver(recorded, peerAddr, trackerAddr)
		}
		w.server.Sweep()
		if _, err := tracker.Read(make([]byte, 1)); !errors.Is(err, errLeaseOver) || len(w.server.sessions) > 0 {
			t.Errorf("reading gave %v, and %d sessions are left", err, len(w.server.sessions))
		}
	})
}

// The forger has a good ticket and cookie of its own, and a long answer is waiting for it.
func TestAForgedAddressIsSentLessThanTheForgerSends(t *testing.T) {
	inWorld(t, func(w *world) {
		peer, tracker := w.connect()
		w.setLoss(1)
		tracker.Write(make([]byte, 100_000))
		peer.Write([]byte("more"))
		peer.Close()
		second, _ := w.server.Grant(identity, peerAddr), w.takeSent(peerAddr)
		unbegun, _ := w.client.Dial(t.Context(), second, trackerAddr)
		unbegun.Write([]byte("hello"))
		unbegun.Close()
		// Dialling sends the tracker a probe.
		w.dial()

		for _, packet := range w.takeSent(trackerAddr) {
			w.deliver(packet, victimAddr, trackerAddr)
			if got := w.takeSent(victimAddr); len(got) != 1 || 2*len(got[0]) > len(packet) {
				t.Errorf("a request of %d bytes sent the victim %d bytes", len(packet), len(slices.Concat(got...)))
			}
		}
		if len(w.accepted) > 0 {
			t.Error("a session began at the victim's address")
		}
	})
}

// An attacker who replays a request from another address gets a genuine
// retry packet, which must not end the real session.
func TestARetryForACopyEndsNoSession(t *testing.T) {
	inWorld(t, func(w *world) {
		peer, tracker := w.connect()
		w.deliver(w.takeSent(trackerAddr)[0], victimAddr, trackerAddr)
		w.deliver(w.takeSent(victimAddr)[0], trackerAddr, peerAddr)
		peer.Write([]byte("still here"))
		w.expect(tracker, "still here")
	})
}

// An attacker who has seen a request can forge every part of a retry packet except its MAC.
func TestAForgedRetryEndsNoSession(t *testing.T) {
	inWorld(t, func(w *world) {
		peer, tracker := w.connect()
		w.takeSent(trackerAddr)
		// Lose every packet, so that the request stays unanswered.
		w.setLoss(1)
		peer.Write([]byte("first"))
		w.setLoss(0)
		seen := request{packet: w.takeSent(trackerAddr)[0], from: peerAddr}
		w.server.retry(seen, secret{}, cookie{1})
		time.Sleep(time.Second)
		peer.Write([]byte("second"))
		w.expect(tracker, "firstsecond")
	})
}

func TestAnAlteredPacketDoesNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		w.setLoss(1)
		peer, _ := w.dial()
		defer peer.Close()
		peer.Write([]byte("hello"))
		packet := w.takeSent(trackerAddr)[0]
		for i := range packet {
			altered := slices.Clone(packet)
			altered[i] ^= 0x10
			w.deliver(altered, peerAddr, trackerAddr)
			w.deliver(packet[:i], peerAddr, trackerAddr)
		}
		if len(w.accepted) > 0 {
			t.Error("a session began")
		}
	})
}

// Whatever frames a peer with a good ticket sends, the tracker keeps little for it, and sends it little.
func FuzzFrames(f *testing.F) {
	f.Add([]byte{byte(flagTimeout), 0, 0, 0, 0, byte(flagGap), 1, 9, 9, 200, byte(flagAckNow), 90, 255, 3, 255})
	f.Fuzz(func(t *testing.T, script []byte) {
		inWorld(t, func(w *world) {
			const writtenBytes, unit = 200_000, 700
			_, tracker := w.connect()
			w.setLoss(1)
			tracker.Write(make([]byte, writtenBytes))
			tracker.mu.Lock()
			defer tracker.mu.Unlock()
			frames := 0
			for ; len(script) >= 5; script = script[5:] {
				frames++
				offset := uint64(script[2]) * unit
				data := make([]byte, int(script[4])*4)
				end := offset + uint64(len(data)) + uint64(script[3])
				tracker.handle(&frame{flags: flags(script[0]), ack: uint64(script[1]) * unit, offset: offset, end: end, data: data}, tracker.newest+1)
			}
			kept := len(tracker.in.unread)
			for _, p := range tracker.in.early {
				kept += len(p.data)
			}
			sent := len(slices.Concat(w.takeSent(peerAddr)...))
			if kept > 2*tracker.in.maxBufferBytes || sent > 3*writtenBytes+2*frames*maxPacketBytes {
				t.Errorf("after %d frames it keeps %d bytes, and has sent %d", frames, kept, sent)
			}
		})
	})
}

// A closed session is remembered until its cookie has expired. A peer can begin thousands in that time.
func TestAClosedSessionHoldsNoMemory(t *testing.T) {
	inWorld(t, func(w *world) {
		_, tracker := w.connect()
		w.setLoss(1)
		tracker.Write(make([]byte, maxUnsentBytes))
		tracker.Close()
		w.server.mu.Lock()
		defer w.server.mu.Unlock()
		for _, conn := range w.server.sessions {
			if bytes := conn.BufferedBytes(); bytes > 0 {
				w.Errorf("the tracker still keeps %d bytes", bytes)
			}
		}
	})
}
