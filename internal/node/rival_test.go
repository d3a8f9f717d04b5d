package node_test

import (
	"os"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// confirmed returns a folder as it is when a tracker is sure that its catalogue is the newest.
func confirmed(f *publish.Folder) *publish.Folder {
	return f.WithCopies(func() []publish.Copy {
		envelope, _ := f.Envelope()
		return []publish.Copy{{Envelope: envelope, Newest: true}}
	})
}

func TestANodeWithNoOperatorsFolderHeedsARivalsReplacementUnlessThatIsStale(t *testing.T) {
	for name, rivalIsStale := range map[string]bool{"a spare machine": true, "a restored server": false} {
		t.Run(name, func(t *testing.T) {
			r := newReplacement(t)
			dir := t.TempDir()
			r.check(os.CopyFS(dir, withoutHistory{os.DirFS(r.seed.OperatorDir)}))
			theirs, err := publish.Open(dir)
			r.check(err)
			ours := r.Operator
			if !rivalIsStale {
				theirs = confirmed(theirs)
			}
			_, err = theirs.Publish(t.Context(), r.modelFile(2), publish.Options{Name: "m"})
			r.check(err)
			mallory := catalog.NewSigner()
			r.check(theirs.Ban([]wire.PeerID{wire.PeerID(mallory.Key())}, nil))
			r.check(ours.TrustEveryone(true))
			r.Await("the server's own change", func() bool { return r.Tracker.Metadata().Catalog().TrustsEveryone })
			rival, err := theirs.Envelope()
			r.check(err)
			_, err = r.Tracker.Metadata().Offer(rival)
			r.check(err)

			invite, err := ours.Invite()
			r.check(err)
			r.Await("the tracker to heed the ban", func() bool {
				heard, _ := node.AskCatalogs(t.Context(), invite, mallory)
				return heard.Denial != nil
			})
			if _, offered := r.Tracker.Metadata().Offered("m"); offered != rivalIsStale {
				t.Errorf("the first version is offered: %v", offered)
			}
		})
	}
}
