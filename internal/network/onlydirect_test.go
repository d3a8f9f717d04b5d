package network_test

import (
	"crypto/ed25519"
	"errors"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestADirectDialWaitsForNoTracker(t *testing.T) {
	_, key, _ := ed25519.GenerateKey(nil)
	tracker := wire.Peer{ID: wire.PeerID{1}, Role: wire.Tracker}
	host, err := network.New(network.Config{Key: key, Listen: "127.0.0.1:0", Trackers: []wire.Peer{tracker}})
	if err != nil {
		t.Fatal(err)
	}
	defer host.Close()
	behindNAT := wire.Peer{ID: wire.PeerID{2}, Reach: wire.ReachCone}
	if _, err := host.Dial(t.Context(), behindNAT, network.StandIn, network.DialOptions{OnlyDirect: true}); !errors.Is(err, network.ErrNoPath) {
		t.Errorf("got %v, want no path at once", err)
	}
}
