package trackerclient

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// withSessions returns a Client that is not running, with sessions whose trackers say nothing.
func withSessions(t *testing.T, trackers int) (c *Client, sessions []*session) {
	meta, err := metadata.Open(t.TempDir(), catalog.Invite{})
	if err != nil {
		t.Fatal(err)
	}
	c = &Client{metadata: meta, patience: defaultPatience, transfers: make(map[wire.PeerID]transfer)}
	c.trackers = newLinkSet(wire.Chatter, nil, &c.mu)
	for i := range trackers {
		l := &link{client: c, tracker: wire.PeerID{byte(i)}, tried: true}
		l.session = &session{client: c, link: l, urgent: make(chan struct{}, 1)}
		c.trackers.links = append(c.trackers.links, l)
		sessions = append(sessions, l.session)
	}
	return c, sessions
}

// trickle has a manifest arrive from the first tracker at some rate, for some time.
func trickle(ctx context.Context, c *Client, bytesPerS int, lasts time.Duration) {
	for s := 1; time.Duration(s)*time.Second <= lasts && ctx.Err() == nil; s++ {
		c.NoteProgress(wire.PeerID{}, wire.Header{Kind: wire.KindManifest}, s*bytesPerS)
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
		}
	}
}

func TestAManifestIsWaitedForWhileItArrivesAndAskedForOnce(t *testing.T) {
	for name, c := range map[string]struct {
		bytesPerS        int
		lasts            time.Duration
		minWait, maxWait time.Duration
	}{
		"nothing comes":        {0, 0, time.Minute, 61 * time.Second},
		"the source goes away": {50_000, 5 * time.Second, time.Minute, 75 * time.Second},
		"it comes slowly":      {3000, 3 * time.Minute, 4 * time.Minute, 5 * time.Minute},
		"it is only a trickle": {10, time.Hour, time.Minute, 75 * time.Second},
		"it is far too long":   {3000, time.Hour, time.Minute, 11 * time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			client, sessions := withSessions(t, 1)
			go trickle(t.Context(), client, c.bytesPerS, c.lasts)
			began := time.Now()
			_, err := client.Model(t.Context(), "m")
			if waited := time.Since(began); err == nil || waited < c.minWait || waited > c.maxWait {
				t.Errorf("%s: got %v after %v", name, err, waited)
			}
			if asked := len(sessions[0].queue); asked != 1 {
				t.Errorf("%s: the tracker was asked %d times", name, asked)
			}
		})
	}
}

func TestASlowManifestKeepsOtherTrackersFromBeingAskedOnlyForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, sessions := withSessions(t, 2)
		go trickle(t.Context(), client, 3000, time.Hour)
		synctest.Wait()
		go client.Model(t.Context(), "m")
		asked := func() int {
			client.mu.Lock()
			defer client.mu.Unlock()
			return len(sessions[1].queue)
		}
		time.Sleep(soleSourceFor - time.Second)
		if asked() != 0 {
			t.Error("a second tracker was asked while the manifest was on its way")
		}
		time.Sleep(5 * time.Second)
		if asked() != 1 {
			t.Errorf("after a minute, the second tracker has been asked %d times", asked())
		}
	})
}

// A stopped process is one whose goroutines do not run while the clock does. Holding the Client's lock does that.
func TestTimeSpentStoppedDoesNotCountAgainstTheWaitForAManifest(t *testing.T) {
	client, _ := withSessions(t, 1)
	client.patience = 600 * time.Millisecond
	client.mu.Lock()
	ctx, cancel := client.withPatience(t.Context(), "m")
	defer cancel()
	time.Sleep(2 * client.patience)
	woke := time.Now()
	client.mu.Unlock()
	<-ctx.Done()
	if waited := time.Since(woke); waited < client.patience/2 {
		t.Errorf("it gave up %v after waking", waited)
	}
}

func TestPartsCountAsOneTransferAndCannotGrowWithoutEnd(t *testing.T) {
	client, sessions := withSessions(t, 1)
	part := &wire.ManifestPart{Raw: make([]byte, 32<<10)}
	for arrived := len(part.Raw); arrived <= wire.MaxFieldBytes; arrived += len(part.Raw) {
		err := sessions[0].takePart(part)
		if counted, _ := client.arriving(); err != nil || counted != arrived {
			t.Fatalf("after %d bytes, %d are counted: %v", arrived, counted, err)
		}
	}
	sessions[0].noteProgress(wire.Header{Kind: wire.KindCatalog}, 1)
	if !client.AwaitsTransfer() {
		t.Error("a catalogue between two parts has ended the wait for the manifest")
	}
	if sessions[0].takePart(part) == nil {
		t.Error("the parts are longer than any manifest")
	}
}

func TestAPlaceInLineIsWaitedForButNoLongerThanATrickle(t *testing.T) {
	for name, c := range map[string]struct{ inLine, minWait, maxWait time.Duration }{
		"the tracker falls silent": {3 * time.Minute, 4 * time.Minute, 4*time.Minute + 15*time.Second},
		"the line never moves":     {time.Hour, time.Minute, 11 * time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			client, sessions := withSessions(t, 1)
			inLine, cancel := context.WithTimeout(t.Context(), c.inLine)
			defer cancel()
			go func() {
				for range ctxtime.Tick(inLine, wire.Heartbeat) {
					if err := sessions[0].takePart(new(wire.ManifestPart)); err != nil {
						t.Error(err)
					}
				}
			}()
			began := time.Now()
			_, err := client.Model(t.Context(), "m")
			if waited := time.Since(began); err == nil || waited < c.minWait || waited > c.maxWait {
				t.Errorf("%s: got %v after %v", name, err, waited)
			}
		})
	}
}
