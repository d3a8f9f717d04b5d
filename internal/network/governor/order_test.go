package governor

import (
	"net/netip"
	"testing"
	"time"
)

// sharesInOrder returns how much of an uplink each of some writers gets in a second. They are queued in the given order, and their
// peers allow the given shares. The first is held up by its connection if firstStalls is set.
func sharesInOrder(firstStalls bool, allowedShares ...float64) []float64 {
	g := New(Greedy, nil)
	g.dips.nextAt = 2 * s
	var peers []*Peer
	for i, share := range allowedShares {
		p := g.Add(nil, netip.Prefix{})
		p.allowed = share * g.upRate()
		g.Order(0, p, float64(i+1))
		peers = append(peers, p)
	}
	dueAt := make([]time.Duration, len(peers))
	shares := make([]float64, len(peers))
	if firstStalls {
		dueAt[0] = s
	}
	for now := time.Duration(0); now < s; now += step {
		for i := len(peers) - 1; i >= 0; i-- { // The last asks first, which is the worst case.
			for dueAt[i] <= now {
				var burst int
				burst, dueAt[i] = g.Reserve(now, peers[i], endless)
				shares[i] += float64(burst) / g.upRate()
			}
		}
	}
	return shares
}

func TestWritersBehindGetOnlyWhatThoseAheadLeave(t *testing.T) {
	shares := sharesInOrder(false, 0.4, 0.3, 1, 1)
	if left := shares[2] + shares[3]; shares[0] < 0.37 || shares[1] < 0.27 || left < 0.28 || left > 0.36 {
		t.Errorf("their shares are %.2f", shares)
	}
}

func TestAWriterThatIsHeldUpKeepsNobodyWaiting(t *testing.T) {
	if shares := sharesInOrder(true, 1000, 1, 1); shares[1] < 0.95 {
		t.Errorf("their shares are %.2f", shares)
	}
}

func TestAHeldUpConnectionTakesOnlyWhatItHasCarried(t *testing.T) {
	g := New(Greedy, nil)
	p := g.Add(nil, netip.Prefix{})
	g.Hear(0, p, Probe{Allowance: 1000 * mbit})
	g.Order(0, p, 1)
	if before, after := p.Takes(0), p.Takes(stalledAfter); before < 1000*mbit || after > busyRate {
		t.Errorf("it takes %.0f bytes a second, and %.0f once it is held up", before, after)
	}
}
