package tracker_test

import (
	"bytes"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/tracker"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// longManifest returns metadata with a model m whose manifest has over 100 kB, and a later catalogue of 6 kB with a ban in it.
func longManifest(t *testing.T) (meta *metadata.Store, raw, withBan []byte) {
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	self := wire.Peer{ID: wire.PeerID(trackerKey[32:]), Addrs: []string{"192.0.2.1:4100"}}
	folder, err := publish.Init(filepath.Join(dir, "operator"), []wire.Peer{self}, nil)
	must(err)
	spec := synth.DefaultSpec()
	spec.Layers = 16
	spec.Experts = 200
	spec.Routing.Hot = 0
	spec.SliceBytes = 2048
	spec.DenseBytes = 16 << 10
	must(synth.Generate(filepath.Join(dir, "m.gguf"), spec))
	m, err := folder.Publish(t.Context(), filepath.Join(dir, "m.gguf"), publish.Options{Name: "m"})
	must(err)
	for i := range 50 {
		must(folder.Ban([]wire.PeerID{{1, byte(i)}}, nil))
	}
	invite, err := folder.Invite()
	must(err)
	meta, err = metadata.Open(filepath.Join(dir, "library"), invite)
	must(err)
	before, err := folder.Envelope()
	must(err)
	_, err = meta.Offer(before)
	must(err)
	_, err = meta.Add(m.Raw())
	must(err)
	must(folder.Ban([]wire.PeerID{{2}}, nil))
	withBan, err = folder.Envelope()
	must(err)
	return meta, m.Raw(), withBan
}

// A lockedStream lets a test read what has been sent while the tracker goes on writing.
type lockedStream struct {
	*stream
	mu sync.Mutex
}

func (s *lockedStream) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.stream.Write(p)
}

func TestOnlyAnswersWaitBehindAManifestInParts(t *testing.T) {
	meta, raw, withBan := longManifest(t)
	synctest.Test(t, func(t *testing.T) {
		uplink := network.NewCap(rate.NewLimiter(1000, 1000))
		tr := tracker.New(tracker.Config{Key: trackerKey, Metadata: meta, NewSwarm: true, Uplink: uplink})
		tr.Step()
		r, w := io.Pipe()
		defer w.Close()
		s := &lockedStream{stream: &stream{n: 2, Reader: r, sent: new(bytes.Buffer)}}
		go tr.Serve(t.Context(), s)
		first := hello(s.n, wire.Donor)
		first.CatalogHash[0] = 1
		wire.Write(w, first, &wire.GetManifest{Name: "m", InParts: true}, new(wire.GetDemand), &wire.GetManifest{Name: "m"})

		var parts []byte
		var whole *wire.Manifest
		takeSent := func(after time.Duration) (kinds []wire.Kind) {
			time.Sleep(after)
			synctest.Wait()
			s.mu.Lock()
			defer s.mu.Unlock()
			for reader := wire.NewReader(s.sent); ; {
				switch m, _ := reader.Read(); m := m.(type) {
				case nil:
					return kinds
				case *wire.ManifestPart:
					parts = append(parts, m.Raw...)
				case *wire.Manifest:
					whole = m
					kinds = append(kinds, m.Kind())
				default:
					kinds = append(kinds, m.Kind())
				}
			}
		}
		takeSent(45 * time.Second)
		meta.Offer(withBan)
		tr.Step()
		if got := takeSent(time.Second); !slices.Contains(got, wire.KindCatalog) || len(parts) == 0 || len(parts) == len(raw) {
			t.Errorf("a second after the ban, the peer has %d bytes of %d, and messages of kinds %v", len(parts), len(raw), got)
		}
		want := []wire.Kind{wire.KindManifest, wire.KindDemands, wire.KindManifest}
		if got := takeSent(time.Hour); !slices.Equal(got, want) {
			t.Fatalf("the answers are of kinds %v, want %v", got, want)
		}
		if !bytes.Equal(parts, raw) || !bytes.Equal(whole.Raw, raw) {
			t.Error("the manifest has not come in parts when it was asked for so, and whole otherwise")
		}
	})
}
