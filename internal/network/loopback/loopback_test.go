package loopback_test

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/network/loopback"
)

func TestFreeAddrNeverGivesOneAddressTwice(t *testing.T) {
	given := make(map[string]bool)
	for range 400 {
		addr, err := loopback.FreeAddr()
		if err != nil || given[addr] {
			t.Fatalf("got %q, %v, after %d others", addr, err, len(given))
		}
		given[addr] = true
	}
}
