package network

import (
	"net/netip"
	"testing"
	"testing/synctest"
)

func TestSubnetLimiterBoundsEachSubnetAndAllTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const burst = 10
		l := NewSubnetLimiter(1, burst)
		for i := range 2 * subnetsPerLimiter {
			allowed := 0
			for range 100 * burst {
				if l.Allow(SubnetOf(netip.AddrFrom4([4]byte{198, 51, byte(i), 1}))) {
					allowed++
				}
			}
			want := burst
			if i >= subnetsPerLimiter {
				want = 0
			}
			if allowed != want {
				t.Errorf("subnet %d was allowed %d events; want %d", i, allowed, want)
			}
		}
	})
}
