package audit

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"
)

func TestHowManySmallSlicesOneWitnessProvesWithinARepairsBound(t *testing.T) {
	for name, c := range map[string]struct {
		allowances int
		bytesPerS  rate.Limit
		min, max   int
	}{
		"for a stranger":       {1, rate.Inf, 700, 720},
		"for a trusted donor":  {2, rate.Inf, 58_000, 58_100},
		"under a small uplink": {2, 10 * proofBytes, 800, 930},
	} {
		synctest.Test(t, func(t *testing.T) {
			allowances := []allowance{smallAllowance(), trustedAllowance(rate.NewLimiter(c.bytesPerS, proofBytes))}[:c.allowances]
			subnet := netip.MustParsePrefix("198.51.100.0/24")
			proved := 0
			for began := time.Now(); time.Since(began) < 20*time.Second; {
				if spent := spend(allowances, subnet); spent != nil && spent.charge(t.Context(), subnet, 2000) == nil {
					proved++
				} else {
					time.Sleep(time.Millisecond)
				}
			}
			if proved < c.min || proved > c.max {
				t.Errorf("%s, it proved %d slices", name, proved)
			}
		})
	}
}
