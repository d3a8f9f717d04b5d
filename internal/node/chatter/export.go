package chatter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/peer/pager"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
	"github.com/kestrel-commons/kestrel/internal/units"
)

// Exported describes the model that Export wrote, and lists its files.
type Exported struct {
	Model inventory.Model `json:"model"`
	Paths []string        `json:"paths"`
	// SharedWith names the other models, as NAME@VERSION, for which a move has left some weights in the cache.
	SharedWith []string `json:"shared_with,omitempty"`
}

// Export writes a model's files exactly as they were published, and fetches whatever slices this machine lacks. The
// cache need not have room for the whole model. A model in several parts gets the numbered names that llama.cpp looks
// for. No file gets its final name until all the files are complete.
func (c *Chatter) Export(ctx context.Context, model, path string) (Exported, error) {
	e := exporter{c}
	return e.onUsersDrive(ctx, func(ctx context.Context) (Exported, error) { return e.export(ctx, model, path) })
}

// An exporter writes a chatter's models to its user's files.
type exporter struct{ *Chatter }

// cancelPatience is how long an export that has been cancelled may take to end, before its drive is given up.
const cancelPatience = 5 * time.Second

// onUsersDrive calls write, which may wait for a drive that does not answer. Nothing can interrupt that, so once ctx has ended or the
// node has stopped, write is left behind as if it had been killed.
func (c exporter) onUsersDrive(ctx context.Context, write func(context.Context) (Exported, error)) (Exported, error) {
	ctx, cancel := c.within(ctx)
	defer cancel()
	var exported Exported
	done := make(chan error, 1)
	go func() {
		var err error
		exported, err = write(ctx)
		done <- err
	}()
	select {
	case err := <-done:
		return exported, err
	case <-ctx.Done():
	}
	select {
	case err := <-done:
		return exported, err
	case <-time.After(cancelPatience):
		return Exported{}, fmt.Errorf("%w; the drive is slow or does not answer, so keep any unfinished files there, and run the same command again later", context.Cause(ctx))
	}
}

func (c exporter) export(ctx context.Context, model, path string) (Exported, error) {
	m, err := c.resolver.choose(ctx, model)
	if err != nil {
		return Exported{}, err
	}
	path, err = gguf.AbsPath(path)
	if err != nil {
		return Exported{}, err
	}
	paths := partPaths(path, len(m.FileBytes()))
	release, err := c.destinations.reserve(paths)
	if err != nil {
		return Exported{}, err
	}
	defer release()
	if _, err := c.destinations.check(m, path, paths); err != nil {
		return Exported{}, err
	}
	record := recordExport(c.cfg.DataDir, paths)
	defer record.discardUnlessComplete()
	record.noteReplaced()
	if err := c.destinations.checkContents(ctx, m, paths); err != nil {
		return Exported{}, err
	}
	to, err := MeasureDestination(path, c.cfg.Store.Dir())
	if err != nil {
		return Exported{}, err
	}
	plan, err := c.planExport(ctx, m, to)
	if err != nil {
		return Exported{}, err
	}
	defer plan.room.release()

	files, err := record.create()
	defer closeAll(files)
	if err != nil {
		return Exported{}, err
	}
	if err := c.writeModel(ctx, m, plan, func(p ExportPiece) error { return p.writeTo(files) }); err != nil {
		return Exported{}, err
	}
	// The download may have taken hours, and the sync minutes, in which an old file may have been imported or published.
	if _, err := syncAll(files); err != nil {
		return Exported{}, err
	}
	overImport, err := c.destinations.check(m, path, paths)
	if err := cmp.Or(err, record.checkUndisturbed()); err != nil {
		return Exported{}, err
	}
	if overImport {
		err = c.commitOverImport(ctx, m, record, files)
	} else {
		err = record.commit(files)
	}
	if err != nil {
		return Exported{}, err
	}
	return Exported{Model: c.describe(m), Paths: paths}, nil
}

// writeModel passes every byte of a model's files to write, which it calls from several goroutines.
func (c *Chatter) writeModel(ctx context.Context, m *manifest.Manifest, plan exportPlan, write func(ExportPiece) error) error {
	return c.fetcher.inBatches(ctx, m, allSlices(m), plan.budgetBytes, func(ctx context.Context, batch []int) error {
		if !plan.keepFetched {
			defer c.cfg.Store.Cache.PassThrough(m.HashesOf(c.disk.missing(m, batch))...)()
		}
		return c.fetcher.exportBatch(ctx, m, batch, func(p ExportPiece) error {
			defer plan.room.fill(int64(len(p.Data)))
			return write(p)
		})
	})
}

// commitOverImport gives an export's files their final names, and imports them in place of the files that had those.
// The new list of slices is saved first, so that a kill at any moment leaves a list that fits the files.
func (c *Chatter) commitOverImport(ctx context.Context, m *manifest.Manifest, record *exportRecord, files []*os.File) error {
	links := make([]store.Link, m.Len())
	err := c.fetcher.inBatches(ctx, m, allSlices(m), math.MaxInt64, func(_ context.Context, batch []int) error {
		for _, i := range batch {
			link, err := readLink(m, files, i)
			if err != nil {
				return err
			}
			links[i] = link
		}
		return nil
	})
	if err != nil {
		return err
	}
	var paths []string
	for _, temp := range record.temps {
		paths = append(paths, record.final(temp))
	}
	written, err := syncAll(files)
	if err != nil {
		return err
	}
	if err := c.cfg.Store.Imports.LinkAhead(paths, written, links); err != nil {
		return err
	}
	if err := record.commit(files); err != nil {
		return err
	}
	c.markOwned(m)
	return errors.Join(c.cfg.Store.Imports.Link(paths, written, links), c.saveManifest(m))
}

// Destination describes the place to which a model is exported.
type Destination struct {
	// Path is absolute.
	Path      string
	FreeBytes int64
	// SharesDisk means that the chatter's cache is on the same disk.
	SharesDisk bool
}

// MeasureDestination looks at the disk of an export to path, from a chatter whose cache is in cacheDir.
func MeasureDestination(path, cacheDir string) (Destination, error) {
	freeBytes, err := store.FreeBytes(filepath.Dir(path))
	return Destination{path, freeBytes, store.SameDisk(filepath.Dir(path), cacheDir)}, err
}

// minExportSlices is how many slices an export fetches at once even if that evicts others, so that a full cache does
// not leave the downlink idle.
const minExportSlices = 8

// exportPlan says how an export uses the cache.
type exportPlan struct {
	// budgetBytes limits the size of the slices that are being fetched at once.
	budgetBytes int64
	// keepFetched means that the cache has room to spare for all that the export fetches. Otherwise each slice is deleted
	// once it has been written, so that it does not evict another model.
	keepFetched bool
	// room is empty unless the files go on the cache's disk.
	room *exportRoom
}

// exportRoom is the free space that the store has set aside for the part of an export that is still to be written.
type exportRoom struct {
	store *store.Store
	// leftBytes may fall below zero, since a slice is written again if its batch has found no room.
	leftBytes atomic.Int64
}

// fill gives back the space of bytes that have been written, which the disk now counts as used.
func (r *exportRoom) fill(bytes int64) {
	left := r.leftBytes.Add(-bytes)
	r.store.Room.SetAside(max(left, 0) - max(left+bytes, 0))
}

func (r *exportRoom) release() { r.store.Room.SetAside(-max(r.leftBytes.Swap(0), 0)) }

// planExport returns an error if the model cannot be written to a place, so that the user learns that before a long
// download, and before anything has been evicted. After a success, the caller must release the plan's room.
func (c *Chatter) planExport(ctx context.Context, m *manifest.Manifest, to Destination) (exportPlan, error) {
	if err := c.disk.settleDoubts(ctx, m, allSlices(m)); err != nil {
		return exportPlan{}, err
	}
	c.planning.Lock()
	defer c.planning.Unlock()
	freeBytes := to.FreeBytes
	s := c.cfg.Store
	asideBytes := s.Room.SetAsideBytes()
	missing := c.disk.lost(m, allSlices(m))
	needBytes := m.Bytes()
	spareBytes := s.Room.SpareBytes()
	budgetBytes := s.Room.CapacityBytes() / 2 // The other half is left to chats.
	if to.SharesDisk {
		// The files take the free space that the cache would use, and must leave the headroom free as it does.
		freeBytes = max(0, freeBytes-asideBytes-s.Room.HeadroomBytes())
		spareBytes = min(spareBytes, freeBytes-needBytes)
		budgetBytes = min(budgetBytes, (freeBytes-needBytes)/2)
		if len(missing) > 0 {
			needBytes += 2 * largestOf(m, missing)
		}
	}
	if freeBytes < needBytes {
		return exportPlan{}, fmt.Errorf("%w: exporting %s takes %s, but the disk that holds %s has room for only %s, beside other exports and any --headroom that is kept free there",
			store.ErrFull, m.Name(), units.Bytes(needBytes), to.Path, units.Bytes(freeBytes))
	}
	plan := exportPlan{budgetBytes: math.MaxInt64, keepFetched: true, room: &exportRoom{store: s}}
	if len(missing) > 0 {
		if err := pager.CheckCap(m, s); err != nil {
			return exportPlan{}, err
		}
		plan.budgetBytes = min(budgetBytes, max(spareBytes, minExportSlices*largestOf(m, missing)))
		plan.keepFetched = bytesOf(m, missing) <= spareBytes
	}
	if plan.keepFetched {
		c.markOwned(m)
	}
	if to.SharesDisk {
		plan.room.leftBytes.Store(m.Bytes())
		s.Room.SetAside(m.Bytes())
	}
	return plan, nil
}

// partPaths returns the path of each part of a model that is exported to path.
func partPaths(path string, parts int) []string {
	if parts == 1 {
		return []string{path}
	}
	prefix := strings.TrimSuffix(strings.TrimSuffix(path, gguf.PartName("", 0, parts)), ".gguf")
	paths := make([]string, parts)
	for i := range paths {
		paths[i] = gguf.PartName(prefix, i, parts)
	}
	return paths
}

// exportBatch fetches some slices, and writes each to its place in the model's files. If chats have left no room for
// all of them, it takes them one at a time.
func (f *fetcher) exportBatch(ctx context.Context, m *manifest.Manifest, batch []int, write func(ExportPiece) error) error {
	var together error
	err := f.disk.room.Yield(ctx, func() error {
		together = f.writeSlices(ctx, m, batch, write)
		return nil
	})
	if err != nil || !errors.Is(together, store.ErrFull) {
		return cmp.Or(err, together)
	}
	for _, i := range batch {
		if err := f.disk.room.Yield(ctx, func() error { return f.writeSlices(ctx, m, []int{i}, write) }); err != nil {
			return err
		}
	}
	return nil
}

func (f *fetcher) writeSlices(ctx context.Context, m *manifest.Manifest, batch []int, write func(ExportPiece) error) (err error) {
	defer f.cfg.Store.Cache.Hold(retain.Pin, m.HashesOf(batch)...)()
	if err := f.fetchMissing(ctx, m, batch); err != nil {
		return err
	}
	var data []byte
	for _, i := range batch {
		data, err = f.readSlice(ctx, m, i, data)
		if err != nil {
			return err
		}
		rest := data
		for _, e := range m.Extents(i) {
			if err := write(ExportPiece{e.File, e.Offset, rest[:e.Length]}); err != nil {
				return err
			}
			rest = rest[e.Length:]
		}
	}
	return nil
}
