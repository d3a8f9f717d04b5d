package main

import "testing"

func TestAMappedPrefixIsBannedAsIPv4(t *testing.T) {
	if n, _ := parseNetwork("::ffff:198.51.100.0/120"); n.String() != "198.51.100.0/24" {
		t.Errorf("got %v", n)
	}
}
