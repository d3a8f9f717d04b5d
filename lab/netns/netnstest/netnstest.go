//go:build linux

// Package netnstest is for tests that need network namespaces.
package netnstest

import (
	"errors"
	"os"
	"testing"

	"github.com/kestrel-commons/kestrel/lab/netns"
)

// Require skips a test if this machine or user cannot make namespaces. In CI it
// fails the test instead, so that a green run has left nothing out.
func Require(t testing.TB) {
	t.Helper()
	internet, err := netns.NewInternet()
	if errors.Is(err, netns.ErrUnavailable) && os.Getenv("CI") == "" {
		t.Skipf("this test needs root, ip and nft: %v", err)
	} else if err != nil {
		t.Fatal(err)
	}
	internet.Close()
}
