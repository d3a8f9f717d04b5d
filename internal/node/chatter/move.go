package chatter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/peer/exchange"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
	"github.com/kestrel-commons/kestrel/internal/units"
)

// moveStepBytes is the most of a model that a move has on the disk twice.
const moveStepBytes = 256 << 20

// Move is like Export, but leaves the files imported, and deletes each slice from the cache as soon as they have it, unless
// another model here shares it. So it needs little room.
// If it is interrupted, every slice is in the cache or the files, and a Move to the same path goes on.
// See journal/moving-out.md.
func (c *Chatter) Move(ctx context.Context, model, path string) (Exported, error) {
	e := exporter{c}
	return e.onUsersDrive(ctx, func(ctx context.Context) (Exported, error) { return e.move(ctx, model, path) })
}

func (c exporter) move(ctx context.Context, model, path string) (Exported, error) {
	m, err := c.resolver.choose(ctx, model)
	if err != nil {
		return Exported{}, err
	}
	path, err = gguf.AbsPath(path)
	if err != nil {
		return Exported{}, err
	}
	mv := &move{fetcher: c.fetcher, store: c.cfg.Store, manifest: m, paths: partPaths(path, len(m.FileBytes()))}
	release, err := c.destinations.reserve(mv.paths)
	if err != nil {
		return Exported{}, err
	}
	defer release()
	// The header is written last, and no chat works without it.
	defer c.cfg.Store.Cache.Hold(retain.Pin, m.Slice(0).Hash)()
	imported, err := c.destinations.check(m, path, mv.paths)
	if err != nil {
		return Exported{}, err
	}
	if err := mv.inspect(imported); err != nil {
		return Exported{}, err
	}
	_, replaced := c.cfg.Metadata.Replaced(m.ID())
	if canFetch := replaced || c.cfg.Inventory.Listed(m); !canFetch && !mv.resumes {
		if lacking := c.disk.toDownload(m, c.disk.lost(m, allSlices(m))); len(lacking) > 0 {
			return Exported{}, fmt.Errorf("%w of %d slices of %s, so nothing was moved: %s", exchange.ErrNoHolder, len(lacking), inventory.FullName(m), c.retiredReason(m))
		}
	}
	sharers, err := c.otherModels(c.cfg.Metadata.All(), []*manifest.Manifest{m})
	if err != nil {
		return Exported{}, err
	}
	mv.leaveFor(slices.DeleteFunc(sharers, func(other *manifest.Manifest) bool {
		return other.Hash() == m.Hash() || !removal{c.cfg.Store, []*manifest.Manifest{m}}.isHere(other)
	}))
	err = mv.open()
	defer closeAll(mv.files)
	if err := cmp.Or(err, c.saveManifest(m)); err != nil {
		return Exported{}, err
	}
	if err := mv.checkOwnerCanRead(c.cfg.DataDir); err != nil {
		return Exported{}, err
	}
	if err := mv.checkOverwritesNothing(ctx); err != nil {
		return Exported{}, err
	}
	if slices.ContainsFunc(m.HashesOf(mv.found), func(h manifest.Hash) bool { return !c.cfg.Store.Imports.Knows(h) }) {
		if err := c.checkMayTakeBack(mv.paths[0]); err != nil {
			return Exported{}, err
		}
	}
	if c.cfg.EndedPrivacy != "" {
		_ = durable.WriteFile(c.moveNote(mv.paths[0]), []byte(c.cfg.EndedPrivacy), 0o600) // Without it, going on may need --private.
	}
	c.markOwned(m)
	if err := mv.run(ctx); err != nil {
		return Exported{}, fmt.Errorf("%w; keep %s, which may have some of the weights already, and run the same command to go on", err, mv.paths[0])
	}
	_ = os.Remove(c.moveNote(mv.paths[0])) // A note that stays does no harm.
	_ = c.keeper.stopKeeping(m)            // A record that stays only keeps weights that are fetched again.
	return Exported{Model: c.describe(m), Paths: mv.paths, SharedWith: mv.sharedWith}, nil
}

// moveNote returns the file that has Config.EndedPrivacy as it was when an unfinished move to a path last ran.
func (c *Chatter) moveNote(path string) string {
	return filepath.Join(c.cfg.DataDir, fmt.Sprintf("move-%.16s", manifest.Sum([]byte(path))))
}

// checkMayTakeBack returns an error if the slices in an unfinished move's file may be private ones that the chatter has since forgotten,
// and would now offer to others.
func (c *Chatter) checkMayTakeBack(path string) error {
	noted, _ := durable.ReadFile(c.moveNote(path)) // There is none on a machine that has never been private.
	if privacyEndedSince := string(noted) != c.cfg.EndedPrivacy; privacyEndedSince && !c.cfg.Private {
		return fmt.Errorf("%s is an unfinished move's file, and its weights could reveal a private chat that this machine once had; "+
			"run the command again with --private, or delete that file", path)
	}
	return nil
}

// A move writes a model's slices to their places in its files, which have their final names and sizes from the start.
type move struct {
	fetcher  *fetcher
	store    *store.Store
	manifest *manifest.Manifest
	paths    []string
	files    []*os.File
	// resumes means that one of the files was there already.
	resumes bool
	// found lists the slices that the files had already, in order.
	found []int
	// saved holds those slices that an earlier move or import has seen safely on the files' disk.
	saved map[manifest.Hash]bool
	// shared holds the slices that stay in the cache, for the models that sharedWith names.
	shared     map[manifest.Hash]bool
	sharedWith []string
}

// leaveFor has the move leave in the cache whatever some other models have there. The files may go where those cannot follow.
func (mv *move) leaveFor(others []*manifest.Manifest) {
	mv.shared = make(map[manifest.Hash]bool)
	for _, other := range others {
		shares := false
		for _, h := range other.HashesOf(allSlices(other)) {
			isCached := mv.store.Has(h) && !mv.store.Imports.Linked(h)
			if isCached && mv.manifest.Contains(h) {
				mv.shared[h] = true
				shares = true
			}
		}
		if shares {
			mv.sharedWith = append(mv.sharedWith, inventory.FullName(other))
		}
	}
}

// checkOwnerCanRead returns an error if root has made new files that the owner of the data folder cannot read, and removes them.
func (mv *move) checkOwnerCanRead(dataDir string) error {
	if mv.resumes || durable.OwnerCanRead(dataDir, mv.paths[0]) {
		return nil
	}
	for _, path := range mv.paths {
		_ = os.Remove(path) // It has nothing in it yet.
	}
	return fmt.Errorf("nothing was moved, because the user who owns %s could not read %s; run this as that user, or choose a folder that is open to them", dataDir, mv.paths[0])
}

// inspect returns an error if one of the files exists, unless an earlier move has begun it, or it is imported already.
func (mv *move) inspect(imported bool) error {
	isUnfinished := beginsWithZeros(mv.paths[0])
	mv.saved = make(map[manifest.Hash]bool)
	for i, path := range mv.paths {
		name, err := os.Lstat(path)
		if errors.Is(err, fs.ErrNotExist) {
			if mv.store.Imports.AwaitsUnfinished(path) {
				return fmt.Errorf("an earlier move put weights in %s, which is missing; mount its drive, or move the model to another name", path)
			}
			continue
		}
		info, statErr := os.Stat(path)
		if err := cmp.Or(err, statErr); err != nil {
			return err
		}
		// A link such as /dev/fd/3 leads elsewhere in the next process.
		if isNew := info.Size() == 0 && name.Mode().IsRegular(); isNew {
			continue
		}
		mv.resumes = true
		if isOurs := info.Size() == mv.manifest.FileBytes()[i] && (imported || isUnfinished); !isOurs {
			return fmt.Errorf("%s exists already; move the model to another name", path)
		}
		held, _ := mv.store.Imports.ImportedFrom(path)
		for _, hash := range held {
			mv.saved[hash] = true
		}
	}
	return nil
}

// open opens or creates the files. It never shortens one.
func (mv *move) open() error {
	for i, path := range mv.paths {
		f, err := durable.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644)
		if err != nil {
			return err
		}
		mv.files = append(mv.files, f)
		info, err := f.Stat()
		switch size := mv.manifest.FileBytes()[i]; {
		case err != nil:
		case info.Size() == 0:
			err = f.Truncate(size)
		case info.Size() != size || !mv.resumes:
			err = fmt.Errorf("another program has just written %s; move the model to another name", path)
		}
		if err != nil {
			return err
		}
	}
	return durable.SyncDir(filepath.Dir(mv.paths[0]))
}

func beginsWithZeros(path string) bool {
	f, err := durable.Open(path)
	if err != nil {
		return false
	}
	defer f.Close()
	return isUnfinishedMove(f)
}

// isUnfinishedMove reports whether a model's first file looks as it does until a move ends.
func isUnfinishedMove(first io.ReaderAt) bool {
	var magic [4]byte
	_, err := first.ReadAt(magic[:], 0)
	return err == nil && magic == [4]byte{}
}

// checkOverwritesNothing returns an error unless each byte of the files is the model's or zero. A fine-tune has the size of its base.
func (mv *move) checkOverwritesNothing(ctx context.Context) error {
	for i := 0; mv.resumes && i < mv.manifest.Len() && ctx.Err() == nil; i++ {
		found := make([]byte, mv.manifest.SliceBytes(i))
		if err := manifest.ReadExtents(mv.files, mv.manifest.Extents(i), 0, found); err != nil {
			return err
		}
		if slices.Max(found) == 0 {
			continue
		}
		if manifest.Cut(found, mv.manifest.ChunkBytes()).Slice() == mv.manifest.Slice(i) {
			mv.found = append(mv.found, i)
			continue
		}
		err := mv.fetcher.exportBatch(ctx, mv.manifest, []int{i}, func(p ExportPiece) error {
			for j, b := range p.Data {
				if found[j] != 0 && found[j] != b {
					return fmt.Errorf("%s has data that is not this model's; move the model to another name", mv.paths[p.File])
				}
			}
			found = found[len(p.Data):]
			return nil
		})
		if err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// run moves every slice. Those that the files or the cache have go first, so that they are safe before anything is fetched. The start of
// the header goes last and alone, so that no program takes an unfinished file for a model.
func (mv *move) run(ctx context.Context) error {
	var found, here, missing []int
	mv.fetcher.disk.lost(mv.manifest, allSlices(mv.manifest))
	for _, i := range allSlices(mv.manifest)[1:] {
		switch _, isFound := slices.BinarySearch(mv.found, i); {
		case isFound:
			found = append(found, i)
		case mv.store.Has(mv.manifest.Slice(i).Hash):
			here = append(here, i)
		default:
			missing = append(missing, i)
		}
	}
	var all []store.Link
	for _, left := range [][]int{found, here, missing, {0}} {
		for len(left) > 0 {
			step, err := mv.nextStep(left)
			if err := cmp.Or(context.Cause(ctx), err); err != nil {
				return err
			}
			links, err := mv.write(ctx, step)
			if err == nil {
				err = mv.handOver(links)
			}
			if err != nil {
				return err
			}
			all = append(all, links...)
			left = left[len(step):]
		}
	}
	// One list of imports takes the place of those of the steps.
	return mv.handOver(all)
}

// nextStep returns the first few of some slices: as many as the files' disk has room for, and the cache can take without evicting.
func (mv *move) nextStep(left []int) ([]int, error) {
	mv.store.Room.Settle()
	to, err := MeasureDestination(mv.paths[0], mv.store.Dir())
	if err != nil {
		return nil, err
	}
	roomBytes := to.FreeBytes
	if to.SharesDisk {
		roomBytes -= mv.store.Room.SetAsideBytes() + mv.store.Room.HeadroomBytes()
	}
	// A slice that has to be fetched takes its room twice.
	firstBytes := int64(mv.manifest.SliceBytes(left[0]))
	if roomBytes < 2*firstBytes {
		return nil, fmt.Errorf("%w: the one that holds %s needs %s free, beside any --headroom", store.ErrFull, mv.paths[0], units.Bytes(2*firstBytes))
	}
	roomBytes = min(roomBytes/2, moveStepBytes)
	spareBytes := max(mv.store.Room.SpareBytes(), 0)
	for n, i := range left {
		bytes := int64(mv.manifest.SliceBytes(i))
		roomBytes -= bytes
		if _, isFound := slices.BinarySearch(mv.found, i); !isFound && !mv.store.Has(mv.manifest.Slice(i).Hash) {
			spareBytes -= bytes
		}
		if roomBytes < 0 || spareBytes < 0 {
			return left[:max(n, 1)], nil
		}
	}
	return left, nil
}

// write makes sure that the files have some slices, and returns a link for each.
func (mv *move) write(ctx context.Context, step []int) (links []store.Link, _ error) {
	var unwritten []int
	for _, i := range step {
		if _, err := readLink(mv.manifest, mv.files, i); err != nil {
			unwritten = append(unwritten, i)
		} else if err := mv.rewriteUnlessSaved(i); err != nil {
			return nil, err
		}
	}
	if err := mv.fetcher.exportBatch(ctx, mv.manifest, unwritten, func(p ExportPiece) error { return p.writeTo(mv.files) }); err != nil {
		return nil, err
	}
	for _, i := range step {
		link, err := readLink(mv.manifest, mv.files, i)
		if err != nil {
			return nil, err
		}
		links = append(links, link)
	}
	return links, nil
}

// rewriteUnlessSaved writes a slice in the files over itself. The system reports a failed write only once, and goes on reading its bytes
// from memory, so without this the next sync could succeed and save nothing.
func (mv *move) rewriteUnlessSaved(i int) error {
	if hash := mv.manifest.Slice(i).Hash; mv.saved[hash] && mv.store.Imports.Linked(hash) {
		return nil
	}
	for _, e := range mv.manifest.Extents(i) {
		piece := ExportPiece{e.File, e.Offset, make([]byte, e.Length)}
		if _, err := mv.files[e.File].ReadAt(piece.Data, e.Offset); err != nil {
			return err
		}
		if err := piece.writeTo(mv.files); err != nil {
			return err
		}
	}
	return nil
}

// handOver makes what has been written durable, imports some slices from it, and only then deletes the cache's copies of them.
func (mv *move) handOver(links []store.Link) error {
	written, err := syncAll(mv.files)
	if err != nil {
		return err
	}
	record := mv.store.Imports.LinkUnfinished
	if len(links) == mv.manifest.Len() {
		record = mv.store.Imports.Link
	}
	if err := record(mv.paths, written, links); err != nil {
		return err
	}
	var hashes []manifest.Hash
	for _, link := range links {
		if hash := link.Hashes.Slice().Hash; !mv.shared[hash] {
			hashes = append(hashes, hash)
		}
	}
	mv.store.Cache.DropImported(hashes, mv.manifest)
	return nil
}

// readLink verifies one slice in a model's exported files.
func readLink(m *manifest.Manifest, files []*os.File, i int) (store.Link, error) {
	data := make([]byte, m.SliceBytes(i))
	if err := manifest.ReadExtents(files, m.Extents(i), 0, data); err != nil {
		return store.Link{}, err
	}
	link := store.Link{Hashes: manifest.Cut(data, m.ChunkBytes()), Extents: m.Extents(i)}
	if link.Hashes.Slice() != m.Slice(i) {
		return store.Link{}, fmt.Errorf("the exported file does not read back as it was written: %w", manifest.ErrMismatch)
	}
	return link, nil
}

// syncAll makes some files durable, and then describes them. A network disk sets a file's time only when it is synced.
func syncAll(files []*os.File) (written []fs.FileInfo, _ error) {
	for _, f := range files {
		err := f.Sync()
		info, statErr := f.Stat()
		if err := errors.Join(err, statErr); err != nil {
			return nil, err
		}
		written = append(written, info)
	}
	return written, nil
}
