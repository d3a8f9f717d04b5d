package main

import (
	"context"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/httpd/release"
)

// Share prints the checksum as soon as it has the archives, and a friend may then download one at once.
func TestThePageOffersTheArchivesBeforeAnyoneElseGetsThem(t *testing.T) {
	impatient, stop := context.WithCancel(t.Context())
	stop()
	opts := hostOptions{offer: func() (release.Offer, error) { return release.Offer{}, nil }}
	for range 100 {
		offer, ready := opts.prepareReleases(impatient, false, t.Logf)
		offer()
		select {
		case <-ready:
		default:
			t.Fatal("the page would still say that the archive is being packed")
		}
	}
}
