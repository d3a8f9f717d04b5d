package transport

import (
	"testing"
	"time"
)

// A laneWorld feeds a laneChoice the facts of one connection.
type laneWorld struct {
	laneChoice
	now   time.Duration
	facts laneFacts
}

func newLaneWorld() *laneWorld {
	return &laneWorld{
		laneChoice: laneChoice{LaneBounds: defaultLaneBounds()},
		facts:      laneFacts{minRoundTrip: 2 * time.Millisecond, allowedBytesPerS: 1e9 / 8, lanes: 1, lane: tcpState{open: true, windowBytesPerS: 1e9}},
	}
}

// send lets one span pass, in which the connection sends at a rate.
func (w *laneWorld) send(mbit float64) {
	w.now += laneSpan
	bytes := mbit * 1e6 / 8 * laneSpan.Seconds()
	w.facts.sentBytes += int64(bytes)
	if w.taken > 0 {
		w.facts.lane.ackedBytes += uint64(bytes)
	}
	w.step(w.now, w.facts)
}

func TestOnlyAFastShortPathTakesALane(t *testing.T) {
	cases := map[string]struct {
		mbit          float64
		roundTrip     time.Duration
		open          bool
		wanted, taken bool
	}{
		"a home's uplink":          {100, 2 * time.Millisecond, true, false, false},
		"400 Mbit/s, far away":     {400, 30 * time.Millisecond, true, false, false},
		"a gigabit, nearby":        {950, 2 * time.Millisecond, true, true, true},
		"the same, but TCP failed": {950, 2 * time.Millisecond, false, true, false},
	}
	for name, c := range cases {
		w := newLaneWorld()
		w.facts.minRoundTrip = c.roundTrip
		w.facts.lane.open = c.open
		w.send(c.mbit)
		if (w.wanted > 0) != c.wanted || (w.taken > 0) != c.taken {
			t.Errorf("%s: wanted is %t, and taken %t", name, w.wanted > 0, w.taken > 0)
		}
	}
}

func TestAReceiverWantsALaneButDoesNotWriteToIt(t *testing.T) {
	w := newLaneWorld()
	w.facts.receivedBytes = 10e6
	w.send(0.1)
	if w.wanted == 0 || w.taken > 0 {
		t.Errorf("wanted is %t, and taken %t", w.wanted > 0, w.taken > 0)
	}
}

func TestWhenALaneIsLeftAndWhetherItRests(t *testing.T) {
	cases := map[string]struct {
		mbit        float64
		lane        tcpState
		left, rests bool
	}{
		"it keeps up":                   {900, tcpState{windowBytesPerS: 1e9, inFlight: true, backlog: true}, false, false},
		"it keeps up in spite of loss":  {900, tcpState{windowBytesPerS: 1e9, repeatedPackets: 5}, false, false},
		"loss has shrunk its window":    {400, tcpState{windowBytesPerS: 50e6, repeatedPackets: 5}, true, true},
		"something slows TCP alone":     {20, tcpState{windowBytesPerS: 1e9, inFlight: true, backlog: true}, true, true},
		"there is nothing more to send": {0, tcpState{windowBytesPerS: 1e9}, true, false},
		"the receiver's disk hangs":     {0, tcpState{windowBytesPerS: 1e9, backlog: true}, true, false},
	}
	for name, c := range cases {
		w := newLaneWorld()
		w.send(900)
		w.facts.lane = c.lane
		w.facts.lane.open = true
		w.send(c.mbit)
		left := w.taken == 0
		w.send(900)
		if rests := w.taken == 0; left != c.left || rests != c.rests {
			t.Errorf("%s: left is %t, and rests %t", name, left, rests)
		}
	}
}

func TestALaneToAPeersFormerAddressIsNotTaken(t *testing.T) {
	w := newLaneWorld()
	w.facts.moved = true
	w.send(900)
	if w.taken > 0 {
		t.Error("it is taken")
	}
}

func TestALossyLaneIsTriedEverMoreSeldom(t *testing.T) {
	w := newLaneWorld()
	w.facts.lane.windowBytesPerS = 5e6
	tries := 0
	for w.now < time.Hour {
		if w.taken > 0 {
			tries++
			w.facts.lane.repeatedPackets++
		}
		w.send(500)
	}
	if tries < 6 || tries > 15 {
		t.Errorf("the lane was tried %d times in an hour", tries)
	}
}

func TestALaneStallsOnlyIfItsPacketsGoUnanswered(t *testing.T) {
	for _, inFlight := range []bool{false, true} {
		w := newLaneWorld()
		w.send(900)
		w.facts.lane.inFlight = inFlight
		w.facts.lane.backlog = true
		w.send(900)
		for began := w.now; w.now-began < laneStallTime; w.send(0) {
			if w.stalled {
				t.Fatalf("stalled after only %v", w.now-began)
			}
		}
		if w.stalled != inFlight {
			t.Errorf("in flight is %t, and stalled %t", inFlight, w.stalled)
		}
	}
}

func TestALongPathTakesManyLanesOnceItHasThem(t *testing.T) {
	w := newLaneWorld()
	w.facts.minRoundTrip = 30 * time.Millisecond
	if w.send(1200); w.wanted != 13 || w.taken != 0 {
		t.Fatalf("%d lanes are wanted, and %d are taken when there is one", w.wanted, w.taken)
	}
	w.facts.lanes = w.wanted
	w.send(1200)
	w.facts.lane.inFlight = true
	w.facts.lane.backlog = true
	if w.send(50); w.taken != 13 {
		t.Errorf("%d lanes are taken while TCP starts slowly", w.taken)
	}
	for range 3 {
		w.send(50)
	}
	if w.taken != 0 {
		t.Error("the lanes are kept although they stay slow")
	}
}

func TestASpanOnQUICEndsOnceItHasProvedFast(t *testing.T) {
	const early = laneSpan / 4
	w := newLaneWorld()
	if w.isDue(early, 3e6, 3e6) || !w.isDue(early, 4e6, 0) || !w.isDue(early, 0, 4e6) || !w.isDue(laneSpan, 0, 0) {
		t.Error("a span is to end when its time is up, or it has carried a whole span's worth at 250 Mbit/s")
	}
	w.send(950)
	if w.isDue(w.now+early, 1e9, 0) {
		t.Error("a lane was judged by part of a span")
	}
}

func TestALaneThatOnlyTricklesHasStalled(t *testing.T) {
	for bytesPerSpan, want := range map[uint64]bool{7_000: true, 100_000: false} {
		w := newLaneWorld()
		w.send(900)
		w.facts.lane.inFlight = true
		for w.now < 2*laneStallTime && !w.stalled {
			w.facts.lane.ackedBytes += bytesPerSpan
			w.send(0)
		}
		if w.stalled != want {
			t.Errorf("at %d bytes in a span, stalled is %t", bytesPerSpan, w.stalled)
		}
	}
}
