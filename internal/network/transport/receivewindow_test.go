package transport

import (
	"context"
	"net/netip"
	"testing"
	"testing/synctest"
)

func TestASubnetsWindowsGrowOnlySoFarTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		greedy := netip.MustParsePrefix("192.0.2.0/24")
		other := netip.MustParsePrefix("198.51.100.0/24")
		quota := &growthQuota{maxBytes: 100, grown: make(map[netip.Prefix]uint64)}
		firstConn, hangUp := context.WithCancel(t.Context())
		defer hangUp()

		if !quota.take(firstConn, greedy, 80) || quota.take(t.Context(), greedy, 80) {
			t.Error("a subnet's second connection was given more than the first had left")
		}
		if !quota.take(t.Context(), other, 80) {
			t.Error("one subnet used up another's quota")
		}
		hangUp()
		synctest.Wait()
		if !quota.take(t.Context(), greedy, 80) {
			t.Error("a closed connection kept its share")
		}
	})
}
