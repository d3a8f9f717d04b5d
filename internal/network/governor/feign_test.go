package governor

import (
	"fmt"
	"testing"
)

func TestTwoNetworksCannotChokeAThinUplinkByFeigningLoss(t *testing.T) {
	for _, share := range []float64{0.09, 0.2, 0.4, 0.6, 0.9} {
		t.Run(fmt.Sprint(share), func(t *testing.T) {
			w := newWorld(t)
			home := w.node(Polite, 50, 3)
			ends := w.peers(home, 4, 200, 200)
			for _, e := range ends[:2] {
				e.other.node.dropsAcks = share
			}
			upload(ends)
			w.run(10 * s)
			w.run(20 * s)
			got := mbitTo(others(ends[2:]), 20*s)
			t.Logf("two honest peers get %.2f Mbit/s of 3", got)
			if got < 1 {
				t.Error("their share is 1.5")
			}
		})
	}
}
