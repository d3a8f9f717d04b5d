package network

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestWhenAPeerTriesAgain(t *testing.T) {
	const span = 10 * time.Minute
	for name, tt := range map[string]struct {
		linkState                    linkState
		longestWait                  time.Duration
		minHandshakes, maxHandshakes int
		noHandshakeFor               time.Duration
		never                        ways
	}{
		"without a ticket": {noTicket, 8 * time.Second, 75, 155, 0, byTicket},
		"turned away":      {turnedAway, 30 * time.Second, 25, 37, 0, byTicket},
		"with one":         {hasTicket, 8 * time.Second, 6, 13, 8 * time.Second, 0},
		"over TCP":         {overTCP, recheckEvery, 8, 10, time.Second, byTicket | byTCP},
		"gone silent":      {silentOverUDP, 2 * time.Minute, 7, 13, 8 * time.Second, byTicket | byQUIC},
	} {
		for seed := range uint64(100) {
			p := redialPolicy{rng: rand.New(rand.NewPCG(seed, 0))}
			handshakes := 0
			for at := time.Duration(0); at < span; {
				wait, use := p.next(tt.linkState)
				at += wait
				if use&^byTicket != 0 {
					handshakes++
				}
				if wait > tt.longestWait || use&tt.never != 0 || (handshakes > 0 && at < tt.noHandshakeFor) {
					t.Fatalf("%s: at %v, after a wait of %v, it tries the ways %03b", name, at, wait, use)
				}
			}
			if handshakes < tt.minHandshakes || handshakes > tt.maxHandshakes {
				t.Fatalf("%s: %d handshakes in %v", name, handshakes, span)
			}
		}
	}
}

func TestOnlyASessionThatLastedResetsTheWait(t *testing.T) {
	p := redialPolicy{rng: rand.New(rand.NewPCG(1, 0))}
	for range 8 {
		p.noteSession(time.Second)
		p.next(hasTicket)
	}
	if wait, _ := p.next(hasTicket); wait < 4*time.Second {
		t.Errorf("a peer that is turned away each time waits only %v", wait)
	}
	p.noteSession(2 * wire.Heartbeat)
	if wait, use := p.next(hasTicket); wait > time.Second/4 || use != byTicket {
		t.Errorf("after a good session it waits %v, and tries the ways %03b", wait, use)
	}
}

func TestAPeerThatWasTurnedAwayStaysPatientUntilItGetsIn(t *testing.T) {
	p := redialPolicy{rng: rand.New(rand.NewPCG(1, 0))}
	for range 4 {
		p.next(turnedAway)
		// This attempt gets no answer at all.
		p.next(noTicket)
	}
	if wait, _ := p.next(noTicket); wait < longestRefusedWait/2 {
		t.Errorf("it waits only %v", wait)
	}
	p.noteSession(2 * wire.Heartbeat)
	if wait, _ := p.next(noTicket); wait > time.Second/4 {
		t.Errorf("after a good session it still waits %v", wait)
	}
}

func TestARefusalIsToldFromATrackerThatIsDown(t *testing.T) {
	w := newWorld(t)
	tracker := w.tracker(Config{})
	w.trackers = nil
	peer := w.start(dialable, Config{})
	addr := tracker.sockets.Addr()
	tracker.admission.mu.Lock()
	tracker.admission.shedder.assured.SetBurst(0)
	tracker.admission.shedder.further.SetBurst(0)
	tracker.admission.mu.Unlock()
	for name, dial := range map[string]dialer{"QUIC": peer.connector.dialQUIC, "TCP": peer.connector.dialTCP} {
		if _, err := dial(t.Context(), tracker.id, addr); !isRefusal(err) {
			t.Errorf("over %s, a tracker that sheds handshakes gave %v", name, err)
		}
	}
	tracker.Close()
	if _, err := peer.connector.dialTCP(t.Context(), tracker.id, addr); err == nil || isRefusal(err) {
		t.Errorf("a tracker that is down gave %v", err)
	}
}
