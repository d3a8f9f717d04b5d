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
		"for a trusted donor":  {2, rate.Inf, 4200, 4400},
		"under a small uplink": {2, 10 * proofBytes, 800, 930},
	} {
		synctest.Test(t, func(t *testing.T) {
			allowances := []allowance{smallAllowance(), largeAllowance(rate.NewLimiter(c.bytesPerS, proofBytes))}[:c.allowances]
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

// Once its first allowance is used up, a witness must prove 250 slices in 3 s for a donor to shed 5,000 within its minute.
func TestAWitnessKeepsUpWithALoweredCap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		allowances := []allowance{smallAllowance(), largeAllowance(nil)}
		drain := func() (proved int) {
			for spend(allowances, netip.MustParsePrefix("198.51.100.0/24")) != nil {
				proved++
			}
			return proved
		}
		drain()
		time.Sleep(3 * time.Second)
		if proved := drain(); proved < 250 {
			t.Errorf("the witness proved %d slices in 3 s", proved)
		}
	})
}
