package standin

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// withSeed returns the settings of a chatter whose invite names a seed, and that seed.
func withSeed(t *testing.T) (Config, wire.Peer) {
	seed := wire.Peer{ID: wire.PeerID{1}, Role: wire.Seed, Reach: wire.ReachDialable, Addrs: []string{"127.0.0.1:1"}}
	meta, err := metadata.Open(t.TempDir(), catalog.Invite{Seeds: []wire.Peer{seed}})
	if err != nil {
		t.Fatal(err)
	}
	_, key, _ := ed25519.GenerateKey(nil)
	host, err := network.New(network.Config{Key: key, Listen: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { host.Close() })
	trackers := trackerclient.New(trackerclient.Config{Host: host, Metadata: meta, Holdings: store.NewOrigin()})
	return Config{Host: host, Metadata: meta, Trackers: trackers}, seed
}

func TestAWaitingChatDoesNotSitOutTheSeedsBackoff(t *testing.T) {
	cfg, seed := withSeed(t)
	synctest.Test(t, func(t *testing.T) {
		c := NewClient(cfg)
		for range 20 {
			c.forget(&link{peer: seed, seed: true, began: time.Now()})
		}
		time.Sleep(10 * time.Second)
		if chosen := c.chooseLinks(time.Now()); len(chosen) > 0 {
			t.Error("a seed that keeps failing is dialled again soon, though nothing waits")
		}
		c.noteQuestion()
		if chosen := c.chooseLinks(time.Now()); len(chosen) != 1 {
			t.Error("the seed is not dialled for a waiting chat")
		}
	})
}

func TestTrackersThatNameNoSeedAreNotBelievedForLong(t *testing.T) {
	cfg, seed := withSeed(t)
	holder := wire.Source{Peer: wire.Peer{ID: wire.PeerID{2}, Reach: wire.ReachDialable, Addrs: seed.Addrs}, Whole: true}
	synctest.Test(t, func(t *testing.T) {
		c := NewClient(cfg)
		refs := []manifest.Ref{{Index: 0}, {Index: 1}, {Index: 2}}
		lists := [][]wire.Source{nil, {holder}, {{Peer: seed, Whole: true}}}
		for _, want := range [][]int{nil, {0}, {0}, {0, 1}} {
			if got := c.unhelped(refs, lists, wire.ClassDemand); !slices.Equal(got, want) {
				t.Errorf("stand-ins are asked about %v, want %v", got, want)
			}
			time.Sleep(8 * time.Second)
		}
	})
}
