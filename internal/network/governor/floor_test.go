package governor

import "testing"

func TestUploadsDoNotBuryTheRequestsOfANodeWhoseUplinkIsThinnerThanTheFloor(t *testing.T) {
	w := newWorld(t)
	home := w.node(Polite, 4, 0.256)
	ends := w.peers(home, 4, 200, 200)
	upload(ends)
	var waited []float64
	for second := range 60 {
		home.Expect(w.now, ends[0].Peer, 1e5, 0)
		if w.run(s); second >= 30 {
			waited = append(waited, home.up.wait(w.now).Seconds())
		}
	}
	sum := 0.0
	for _, seconds := range waited {
		sum += seconds
	}
	if mean := sum / float64(len(waited)); mean > 0.15 {
		t.Errorf("a request waits %.2f s in the uplink's queue", mean)
	}
	if w.run(downloadsFor + s); home.Governor.up.minRate != uplinkPolicy(Polite).minRate {
		t.Error("the floor stays low after the downloads have ended")
	}
}
