package chatter_test

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
)

func TestImportUsesWhatAnUnfinishedDownloadHas(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	halve := func(path string) error { return os.Truncate(path, must(os.Stat(path))(t).Size()/2) }
	for name, spoil := range map[string]func(path string) error{
		"missing":   os.Remove,
		"cut short": halve,
		"empty":     func(path string) error { return os.Truncate(path, 0) },
	} {
		for spoilt := range 2 {
			t.Run(name, func(t *testing.T) {
				u := newUser(t, s, node.Config{})
				parts := split(t, s.File)
				must(0, spoil(parts[spoilt]))(t)
				m := must(u.Import(t.Context(), u.model, parts[1-spoilt]))(t)
				if m.LocalSlices < m.Slices/4 || m.LocalSlices == m.Slices {
					t.Errorf("it has %d of %d slices", m.LocalSlices, m.Slices)
				}
				u.pull(u.model)
				u.wantOffline(u.model, s.File)
			})
		}
	}
}

func TestImportTakesTheNameThatASplitExportWasGiven(t *testing.T) {
	t.Parallel()
	parts := split(t, nodetest.New(t).File)
	u := newUser(t, nodetest.Publish(t, parts[0], publish.Options{ChunkBytes: 500}), node.Config{})
	path := filepath.Join(t.TempDir(), "out.gguf")
	must(u.Export(t.Context(), u.model, path))(t)
	must(u.Remove(t.Context(), u.model))(t)
	if m := must(u.Import(t.Context(), u.model, path))(t); m.LocalSlices != m.Slices {
		t.Errorf("it has %d of %d slices", m.LocalSlices, m.Slices)
	}
}

func TestAnImportedModelStaysWholeWhileItIsCopied(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	must(u.Import(t.Context(), u.model, s.File))(t)
	u.SetPaused("offline")
	p := must(u.Pager(t.Context(), u.model))(t)
	copied := make(chan error, 1)
	go func() {
		_, err := u.Copy(t.Context(), u.model, s.File)
		copied <- err
	}()
	for len(copied) == 0 {
		if m := must(u.Show(t.Context(), u.model))(t); m.LocalSlices != m.Slices {
			t.Fatalf("it has %d of %d slices", m.LocalSlices, m.Slices)
		}
		for i := range s.Model.Len() {
			must(p.Acquire(t.Context(), []int{i}))(t)()
		}
	}
	must(0, <-copied)(t)
}

func TestAnImportIsWholeBesideRemovals(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	must(u.Show(t.Context(), u.model))(t)
	var removing sync.WaitGroup
	defer removing.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	removing.Go(func() {
		for ctx.Err() == nil {
			u.Remove(ctx, u.model)
		}
	})
	for range 100 {
		if m := must(u.Import(ctx, u.model, s.File))(t); m.LocalSlices != m.Slices {
			t.Fatalf("it has %d of %d slices", m.LocalSlices, m.Slices)
		}
	}
}

func TestAnExportSparesTheImportOfAModelThatIsAlsoCached(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	u.publishOther("other", 1)
	_, mine := copyInto(t, "mine", s.File)
	u.pull(u.model)
	must(u.Import(t.Context(), u.model, mine))(t)
	if _, err := u.Export(t.Context(), "other", mine); err == nil {
		t.Error("another model was written over the imported file")
	}
}

// pullingSink pulls the model while the export is writing its first piece.
type pullingSink struct{ pull func() }

func (pullingSink) Begin([]string) error { return nil }

func (s pullingSink) Write(chatter.ExportPiece) error {
	s.pull()
	return nil
}

func TestAnExportLeavesWhatAPullHasFetchedMeanwhile(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{DiskBytes: s.Model.Bytes() / 2})
	sink := pullingSink{sync.OnceFunc(func() {
		u.SetLimits(node.Limits{})
		if _, err := u.Pull(t.Context(), u.model, true); err != nil {
			t.Error(err)
		}
	})}
	must(u.StreamExport(t.Context(), u.model, chatter.Destination{Path: filepath.Join(t.TempDir(), "out"), FreeBytes: 1 << 30}, sink))(t)
	u.wantOffline(u.model, s.File)
}

func TestAnExportKeepsItsRoomFromOtherExportsAndTheCache(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	u.pull(u.model)
	export := func(meanwhile func()) error {
		to := chatter.Destination{Path: filepath.Join(t.TempDir(), "out"), FreeBytes: s.Model.Bytes() * 3 / 2, SharesDisk: true}
		_, err := u.StreamExport(t.Context(), u.model, to, pullingSink{sync.OnceFunc(meanwhile)})
		return err
	}
	must(0, export(func() {
		if export(func() {}) == nil {
			t.Error("two exports were let onto a disk that has room for one")
		}
	}))(t)
	must(0, export(func() {}))(t)
	if bytes := u.Store().Room.SetAsideBytes(); bytes != 0 {
		t.Errorf("%d bytes are still set aside", bytes)
	}
}
