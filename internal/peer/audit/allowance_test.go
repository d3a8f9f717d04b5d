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
		"under a small uplink": {2, 10 * proofBytes, 195, 216},
		"under a middling one": {2, 100 * proofBytes, 1950, 2016}, // Most of these come from the trusted allowance.
	} {
		synctest.Test(t, func(t *testing.T) {
			upload := rate.NewLimiter(c.bytesPerS, proofBytes)
			allowances := []allowance{smallAllowance(upload), trustedAllowance(upload)}[:c.allowances]
			subnet := netip.MustParsePrefix("198.51.100.0/24")
			proved := 0
			for began := time.Now(); time.Since(began) < 20*time.Second; {
				if spent := spend(allowances, subnet); spent != nil && spent.charge(t.Context(), subnet, 2000, false) == nil {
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

func TestProofsOnTheLANTakeNothingOfTheCap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		upload := rate.NewLimiter(proofBytes, proofBytes)
		small := smallAllowance(upload)
		for range 100 {
			if err := small.charge(t.Context(), netip.MustParsePrefix("192.168.1.0/24"), 2000, true); err != nil {
				t.Fatal(err)
			}
		}
		if upload.Tokens() < proofBytes {
			t.Errorf("the cap has %.0f bytes left", upload.Tokens())
		}
	})
}

func TestASeedsAllowanceEndsForOneNetworkAndNotForAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		allowances := []allowance{seedsAllowance(nil)}
		for _, subnet := range []string{"198.51.100.0/24", "203.0.113.0/24"} {
			readings := 0
			for readings < 2000 && spend(allowances, netip.MustParsePrefix(subnet)) != nil {
				readings++
			}
			if readings != 1024 {
				t.Errorf("%s got %d readings at once", subnet, readings)
			}
		}
	})
}
