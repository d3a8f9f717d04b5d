package network_test

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/network"
)

func TestFreeAddrNeverGivesOneAddressTwice(t *testing.T) {
	given := make(map[string]bool)
	for range 400 {
		addr, err := network.FreeAddr()
		if err != nil || given[addr] {
			t.Fatalf("got %q, %v, after %d others", addr, err, len(given))
		}
		given[addr] = true
	}
}
