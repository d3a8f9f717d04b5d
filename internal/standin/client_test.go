package standin

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/knownbug"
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

func TestAPrivateChatterAsksAStandInOnItsLANLast(t *testing.T) {
	cfg, _ := withSeed(t)
	cfg.Private = true
	synctest.Test(t, func(t *testing.T) {
		c := NewClient(cfg)
		near := c.newLink(t.Context(), wire.Peer{ID: wire.PeerID{2}}, time.Now())
		c.isUnnamedOnLAN = func(p wire.Peer) bool { return p.ID == near.peer.ID }
		refs := []manifest.Ref{{Index: 0}, {Index: 1}}
		wantTold := func(l *link, want []manifest.Ref) {
			t.Helper()
			if got := c.mayTell(l, refs); !slices.Equal(got, want) {
				t.Errorf("the stand-in is asked about %v, want %v", got, want)
			}
		}
		wantTold(near, refs) // There is nobody else.

		far := c.newLink(t.Context(), wire.Peer{ID: wire.PeerID{3}}, time.Now())
		wantTold(far, refs)
		for range 2 {
			c.seek(refs[1])
			wantTold(near, nil)
			time.Sleep(searchFor / 2)
		}
		wantTold(near, refs[1:])
	})
}

// searchAmong returns how many donors a search asks in a chat's patience. Each answers at once, and suggests as many others as it may.
func searchAmong(t *testing.T, donors int) int {
	cfg, _ := withSeed(t)
	donor := func(number int) wire.Source {
		return wire.Source{Peer: wire.Peer{ID: wire.PeerID{2, byte(number >> 8), byte(number)}, Role: wire.Donor, Reach: wire.ReachDialable}}
	}
	cfg.Trackers.Remember([][]wire.Source{{donor(0)}})
	asked := make(map[wire.PeerID]bool)
	synctest.Test(t, func(t *testing.T) {
		c := NewClient(cfg)
		random := rand.New(rand.NewPCG(1, 2))
		for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(tendEvery) {
			c.seek(manifest.Ref{})
			for _, p := range c.chooseLinks(time.Now()) {
				l := c.newLink(t.Context(), p, time.Now())
				if l.seed {
					continue
				}
				asked[p.ID] = true
				l.attached = true
				l.attachedAt = time.Now()
				l.explored = true
				for range maxCandidates {
					l.candidates = append(l.candidates, donor(random.IntN(donors)))
				}
			}
			for _, l := range slices.Clone(c.links) {
				if l.ctx.Err() != nil {
					c.forget(l)
				}
			}
		}
	})
	return len(asked)
}

func TestASearchMovesOnAsSoonAsADonorHasAnswered(t *testing.T) {
	if asked := searchAmong(t, 600); asked < 300 {
		t.Errorf("a chat asks %d of 600 donors before it gives up", asked)
	}
}

func TestASearchWithoutTrackersOrSeedCoversThousandsOfDonors(t *testing.T) {
	const donors = 5000
	asked := searchAmong(t, donors)
	// What a donor holds is known to itself, and to the stand-ins that it has attached to.
	if covered := asked * (1 + anchorLinks); covered < donors {
		t.Errorf("a chat hears about %d of %d donors at most before it gives up", covered, donors)
	}
}

func TestASearchWithoutTrackersOrSeedMissesNoDonor(t *testing.T) {
	if asked := searchAmong(t, 600); asked < 590 {
		t.Fatalf("a chat asks only %d of 600 donors", asked)
	}
	var err error
	if asked := searchAmong(t, 5000); asked < 5000 {
		err = fmt.Errorf("a chat asks %d of 5,000 donors before it gives up", asked)
	}
	knownbug.Shows(t, "9.12-rare-slice-with-no-tracker-or-seed", err, "donors before it gives up")
}

func TestASearchNarrowsWhenADonorHasNoRoom(t *testing.T) {
	cfg, _ := withSeed(t)
	c := NewClient(cfg)
	c.seek(manifest.Ref{})
	for range 100 {
		c.forget(&link{stream: new(stream), attached: true, explored: true})
	}
	wide := c.wantedDonorLinks()
	c.forget(&link{stream: new(stream)})
	if narrow := c.wantedDonorLinks(); wide != cfg.Host.MaxConns()/4 || narrow != searchLinks {
		t.Errorf("the search went from %d links to %d", wide, narrow)
	}
}
