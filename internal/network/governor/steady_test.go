package governor

import "testing"

func TestTheUplinksQueueStaysNearItsTargetWhileItsOverheadSwings(t *testing.T) {
	w := newWorld(t)
	home := w.node(Polite, 50, 2.5)
	upload(w.peers(home, 6, 200, 200))
	var acknowledge func()
	acknowledge = func() {
		if downloading := w.now/s%2 == 0; downloading {
			const bytes = 100
			home.Overhead(bytes)
			home.up.busyUntil += seconds(bytes / (home.up.mbit * mbit))
		}
		w.at(w.now+2*ms, acknowledge)
	}
	w.at(0, acknowledge)
	w.run(10 * s)
	w.run(20 * s)
	if p50, p95 := home.up.waitMs(0.5), home.up.waitMs(0.95); p50 < 3 || p95 > 35 {
		t.Errorf("the queue is %.0f ms at p50 and %.0f at p95", p50, p95)
	}
}

func TestAcknowledgementsAreDelayedOnlyWhereTheyCompeteWithUploads(t *testing.T) {
	for name, c := range map[string]struct {
		upMbit        float64
		uploads, want bool
	}{
		"a thin uplink in use": {5, true, true},
		"an idle one":          {5, false, false},
		"a symmetric link":     {50, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			home := w.node(Polite, 50, c.upMbit)
			ends := w.peers(home, 4, 200, 200)
			download(ends)
			if c.uploads {
				upload(ends)
			}
			w.run(5 * s)
			if told := ends[0].other.window.peerDelaysAcks; home.DelaysAcks() != c.want || told != c.want {
				t.Errorf("it delays them: %t; its peer thinks so: %t", home.DelaysAcks(), told)
			}
		})
	}
}

func TestJitterDoesNotWearTheCapacityDown(t *testing.T) {
	w := newWorld(t)
	home := w.node(Polite, 100, 40)
	home.up.jitter = 8 * ms
	ends := w.peers(home, 4, 200, 200)
	upload(ends)
	w.run(5 * s)
	w.expectFullAndShort(15*s, home.up, others(ends), 37)
}
