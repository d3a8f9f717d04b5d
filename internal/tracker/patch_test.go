package tracker_test

import (
	"bytes"
	"crypto/ed25519"
	"io"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/tracker"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// longCatalogues returns an empty Store, and some successive versions of a long catalogue that it accepts.
func longCatalogues(t *testing.T, versions int) (meta *metadata.Store, envelopes [][]byte) {
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	self := wire.Peer{ID: wire.PeerID(trackerKey.Public().(ed25519.PublicKey)), Addrs: []string{"192.0.2.1:4100"}}
	folder, err := publish.Init(filepath.Join(t.TempDir(), "operator"), []wire.Peer{self}, nil)
	must(err)
	var banned []wire.PeerID
	for i := range 250 {
		banned = append(banned, wire.PeerID{1, byte(i)})
	}
	must(folder.Ban(banned, nil))
	for i := range versions {
		must(folder.Ban([]wire.PeerID{{2, byte(i)}}, nil))
		snapshot, err := folder.Snapshot()
		must(err)
		envelopes = append(envelopes, snapshot.Envelope)
	}
	invite, err := folder.Invite()
	must(err)
	meta, err = metadata.Open(filepath.Join(t.TempDir(), "library"), invite)
	must(err)
	return meta, envelopes
}

func TestAPeerThatHeardOfChangesFromAnotherTrackerStillGetsPatches(t *testing.T) {
	meta, envelopes := longCatalogues(t, 4)
	meta.Offer(envelopes[0])
	synctest.Test(t, func(t *testing.T) {
		tr := tracker.New(tracker.Config{Key: trackerKey, Metadata: meta, NewSwarm: true})
		r, w := io.Pipe()
		defer w.Close()
		s := &stream{n: 2, Reader: r, sent: new(bytes.Buffer)}
		go tr.Serve(t.Context(), s)
		first := hello(s.n, wire.Donor)
		first.CatalogVersion = meta.Catalog().Version
		first.CatalogHash = manifest.Sum(envelopes[0])
		// The peer is two versions ahead before this tracker hears of either.
		later := hello(s.n, wire.Donor)
		later.CatalogVersion = first.CatalogVersion + 2
		wire.Write(w, first, later)
		for _, envelope := range envelopes[1:] {
			synctest.Wait()
			meta.Offer(envelope)
			tr.Step()
		}
		synctest.Wait()

		base := envelopes[0]
		reader := wire.NewReader(s.sent)
		for m, err := reader.Read(); err == nil; m, err = reader.Read() {
			if c, ok := m.(*wire.Catalog); ok {
				if base, err = catalog.Patch(base, c.Patch); err != nil {
					t.Fatalf("the peer was sent a whole catalogue of %d bytes, or a patch that does not fit", len(c.Envelope))
				}
			}
		}
		if !bytes.Equal(base, envelopes[3]) {
			t.Error("the peer lacks the last change")
		}
	})
}
