package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/node"
)

func TestACatalogueThatCouldNotBeSavedIsSavedOnceTheDiskWorks(t *testing.T) {
	r := newReplacement(t)
	for _, stops := range []bool{true, false} {
		dir := t.TempDir()
		n := r.StartTracker(node.Config{DataDir: dir})
		path := node.CatalogPaths(dir)[0]
		envelope, err := r.Operator.Envelope()
		r.check(errors.Join(err, os.Mkdir(path, 0o700)))
		if _, err := n.Metadata().Offer(envelope); err == nil {
			t.Fatal("the catalogue is saved in place of a folder")
		}
		r.check(os.Rename(path, filepath.Join(t.TempDir(), "gone")))
		isSaved := func() bool {
			_, err := os.Stat(path)
			return err == nil
		}
		if !stops {
			r.Await("the catalogue to be saved", isSaved)
		}
		if r.check(n.Close()); !isSaved() {
			t.Fatal("the node has stopped without saving its catalogue")
		}
	}
}
