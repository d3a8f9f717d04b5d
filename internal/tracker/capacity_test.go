package tracker_test

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/tracker"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A caller is a peer's session that can be hung up on, and that keeps what it is sent.
type caller struct {
	stream
	to *io.PipeWriter

	mu       sync.Mutex
	received bytes.Buffer
	hungUp   bool
}

func (c *caller) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.received.Write(p)
}

func (c *caller) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.hungUp = true
	return c.to.Close()
}

// turnedAway reports whether the caller has been told that the tracker is full, and been hung up on.
func (c *caller) turnedAway(t *testing.T) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	told := false
	for r := wire.NewReader(bytes.NewReader(c.received.Bytes())); ; {
		m, err := r.Read()
		if err != nil {
			break
		}
		told = told || m.Kind() == wire.KindFull
	}
	if told != c.hungUp {
		t.Errorf("peer %d was told that the tracker is full: %v; it was hung up on: %v", c.n, told, c.hungUp)
	}
	return told
}

// call has the nth peer send a Hello, as a peer does: with a report just behind it.
func call(t *testing.T, tr *tracker.Tracker, n int, h *wire.Hello) *caller {
	r, w := io.Pipe()
	context.AfterFunc(t.Context(), func() { w.Close() })
	c := &caller{stream: stream{n: n, Reader: io.MultiReader(bytes.NewReader(frames(h, &wire.Report{Vitals: wire.Vitals{Standing: wire.Keeping}})), r)}, to: w}
	go tr.Serve(t.Context(), c)
	synctest.Wait()
	return c
}

// customer returns the number of a peer in the seed's network. The seed is customer 0.
func customer(i int) int { return 1 + i*sameNetwork }

func TestANetworkMayHaveThousandsOfPeersWhileThereIsRoom(t *testing.T) {
	meta, _ := published(t)
	synctest.Test(t, func(t *testing.T) {
		tr := tracker.New(tracker.Config{Key: trackerKey, Metadata: meta, NewSwarm: true})
		const customers = 2100
		for i := 1; i <= customers; i++ {
			call(t, tr, customer(i), hello(customer(i), wire.Chatter))
		}
		time.Sleep(5 * time.Second)
		if got := tr.Indexed(); got != customers || tr.Turnaways() != (tracker.Turnaways{}) {
			t.Errorf("the tracker has %d peers, and has turned away %+v", got, tr.Turnaways())
		}
	})
}

func TestAFullTrackerDisplacesOnlyWithinTheLargestNetwork(t *testing.T) {
	meta, _ := published(t)
	synctest.Test(t, func(t *testing.T) {
		tr := tracker.New(tracker.Config{Key: trackerKey, Metadata: meta, NewSwarm: true, MaxPeers: 8})
		present := map[string]*caller{}
		arrive := func(name string, n int, h *wire.Hello, wantGone ...string) {
			t.Helper()
			present[name] = call(t, tr, n, h)
			time.Sleep(2 * time.Second)
			var gone []string
			for name, c := range present {
				if c.turnedAway(t) {
					gone = append(gone, name)
					delete(present, name)
				}
			}
			if !slices.Equal(gone, wantGone) || tr.Indexed() != len(present) {
				t.Fatalf("when %s came, %q were turned away and %d remain; want %q and %d", name, gone, tr.Indexed(), wantGone, len(present))
			}
		}
		chatter := func(name string, n int, wantGone ...string) {
			t.Helper()
			arrive(name, n, hello(n, wire.Chatter), wantGone...)
		}

		chatter("idle elsewhere", 2)
		chatter("also idle elsewhere", 2+sameNetwork)
		chatter("idle", customer(1))
		chatter("busy", customer(2))
		arrive("new donor", customer(3), hello(customer(3), wire.Donor))
		for i, name := range []string{"donor a", "donor b", "donor c"} {
			arrive(name, customer(4+i), vouched(customer(4+i)))
		}
		time.Sleep(2 * time.Minute)
		wire.Write(present["busy"].to, &wire.Lookup{Refs: make([]manifest.Ref, 1)})

		// A customer of the largest network displaces only one that is idle.
		arrive("donor d", customer(7), vouched(customer(7)), "idle")
		chatter("late", customer(8), "late")
		// A peer that comes back keeps its place.
		delete(present, "donor a")
		arrive("donor a again", customer(4), vouched(customer(4)))
		// Other networks take from the largest, and its donors go last.
		chatter("third network", 3, "busy")
		chatter("fourth network", 4, "new donor")
		arrive("seed", customer(0), hello(customer(0), wire.Seed))
		if got, want := tr.Turnaways(), (tracker.Turnaways{Refused: 1, Displaced: 3}); got != want {
			t.Errorf("got %+v, want %+v", got, want)
		}
	})
}
