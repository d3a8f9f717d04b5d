package tracker_test

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/tracker"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// askForManifest has peer n ask for the manifest. If it stalls, it reads nothing.
func askForManifest(t *testing.T, tr *tracker.Tracker, n int, stalls bool) *lockedStream {
	r, w := io.Pipe()
	s := &lockedStream{stream: &stream{n: n, Reader: r, sent: new(bytes.Buffer)}}
	t.Cleanup(func() { w.Close() })
	go tr.Serve(t.Context(), s)
	wire.Write(w, hello(n, wire.Chatter))
	synctest.Wait()
	if stalls {
		s.stall = make(chan struct{})
		t.Cleanup(func() { close(s.stall) })
	}
	wire.Write(w, &wire.GetManifest{Name: "m", InParts: true, WaitsInLine: true})
	synctest.Wait()
	return s
}

// manifestNews returns how often the peer has been told that it is in line, and whether its manifest has ended.
func (s *lockedStream) manifestNews() (reminders int, ended bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for reader := wire.NewReader(bytes.NewReader(s.sent.Bytes())); ; {
		switch m, _ := reader.Read(); m := m.(type) {
		case nil:
			return reminders, ended
		case *wire.ManifestPart:
			if len(m.Raw) == 0 {
				reminders++
			}
		case *wire.Manifest:
			ended = true
		}
	}
}

func TestACrowdGetsALongManifestInTurnsThatFitTheUplink(t *testing.T) {
	meta, raw, _ := longManifest(t)
	const crowd = 60
	for name, c := range map[string]struct {
		bytesPerS rate.Limit
		stalled   int
		// Within the time, so many peers must have their manifests.
		within time.Duration
		served int
	}{
		"a slow uplink serves the first few early": {rate.Limit(len(raw)), 0, 20 * time.Second, 12},
		"a slow uplink is kept full":               {rate.Limit(len(raw)), 0, (crowd + 2) * time.Second, crowd},
		"a few stalled readers hold nobody up":     {rate.Inf, 7, 0, crowd},
		"many lose their places":                   {rate.Inf, 8, wire.Silence + 2*wire.Heartbeat, crowd},
	} {
		synctest.Test(t, func(t *testing.T) {
			tr := tracker.New(tracker.Config{Key: trackerKey, Metadata: meta, NewSwarm: true, Uplink: network.NewCap(rate.NewLimiter(c.bytesPerS, 1000))})
			tr.Step()
			for i := range c.stalled {
				askForManifest(t, tr, 2+crowd+i, true)
			}
			var peers []*lockedStream
			for i := range crowd {
				peers = append(peers, askForManifest(t, tr, 2+i, false))
			}
			time.Sleep(c.within)
			synctest.Wait()
			served := 0
			for _, s := range peers {
				if _, ended := s.manifestNews(); ended {
					served++
				}
			}
			if served < c.served {
				t.Errorf("%s: after %v, %d peers have the manifest, want %d", name, c.within, served, c.served)
			}
			if reminders, ended := peers[crowd-1].manifestNews(); !ended && reminders < int(c.within/wire.Heartbeat) {
				t.Errorf("%s: in %v, the last peer was told %d times that it is in line", name, c.within, reminders)
			}
		})
	}
}

func TestAFewSlowReadersDoNotHoldUpTheirOwnSubnetsManifests(t *testing.T) {
	meta, _, _ := longManifest(t)
	synctest.Test(t, func(t *testing.T) {
		tr := tracker.New(tracker.Config{Key: trackerKey, Metadata: meta, NewSwarm: true})
		tr.Step()
		for i := range 7 {
			askForManifest(t, tr, 2+(1+i)*sameNetwork, true)
		}
		if _, ended := askForManifest(t, tr, 2, false).manifestNews(); !ended {
			t.Error("a peer waits at an idle tracker for others in its subnet")
		}
	})
}
