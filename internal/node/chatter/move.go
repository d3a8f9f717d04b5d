package chatter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/units"
)

// moveStepBytes is the most of a model that a move has on the disk twice.
const moveStepBytes = 256 << 20

// Move is like Export, but leaves the files imported, and deletes each slice from the cache as soon as they have it. So it needs
// little room. If it is interrupted, every slice is in the cache or the files, and a Move to the same path goes on.
// See journal/moving-out.md.
func (c *Chatter) Move(ctx context.Context, model, path string) (Exported, error) {
	ctx, cancel := c.within(ctx)
	defer cancel()
	m, err := c.resolver.choose(ctx, model)
	if err != nil {
		return Exported{}, err
	}
	path, err = gguf.AbsPath(path)
	if err != nil {
		return Exported{}, err
	}
	mv := &move{fetcher: c.fetcher, store: c.cfg.Store, manifest: m, paths: partPaths(path, len(m.FileBytes()))}
	imported, err := c.checkDestinations(m, path, mv.paths)
	if err != nil {
		return Exported{}, err
	}
	err = mv.open(imported)
	defer closeAll(mv.files)
	if err := cmp.Or(err, c.saveManifest(m)); err != nil {
		return Exported{}, err
	}
	if err := mv.checkOverwritesNothing(ctx); err != nil {
		return Exported{}, err
	}
	c.markOwned(m)
	if err := mv.run(ctx, c.disk.missing(m, allSlices(m))); err != nil {
		return Exported{}, fmt.Errorf("%w; keep %s, which may have some of the weights already, and run the same command to go on", err, mv.paths[0])
	}
	return Exported{c.describe(m), mv.paths}, nil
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
}

// open opens or creates the files. It takes over only those that an earlier move has begun, or that are imported already.
func (mv *move) open(imported bool) error {
	sizes := mv.manifest.FileBytes()
	isUnfinished := beginsWithZeros(mv.paths[0])
	for i, path := range mv.paths {
		info, err := os.Stat(path)
		if err != nil || info.Size() == 0 {
			continue
		}
		mv.resumes = true
		if isOurs := info.Size() == sizes[i] && (imported || isUnfinished); !isOurs {
			return fmt.Errorf("%s exists already; move the model to another name", path)
		}
	}
	for i, path := range mv.paths {
		f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644)
		if err != nil {
			return err
		}
		mv.files = append(mv.files, f)
		if err := f.Truncate(sizes[i]); err != nil {
			return err
		}
	}
	return durable.SyncDir(filepath.Dir(mv.paths[0]))
}

func beginsWithZeros(path string) bool {
	f, err := os.Open(path)
	if err != nil {
		return false
	}
	defer f.Close()
	var magic [4]byte
	_, err = f.ReadAt(magic[:], 0)
	return err == nil && magic == [4]byte{}
}

// checkOverwritesNothing returns an error unless each byte of the files is the model's or zero. A fine-tune has the size of its base.
func (mv *move) checkOverwritesNothing(ctx context.Context) error {
	for i := 0; mv.resumes && i < mv.manifest.Len() && ctx.Err() == nil; i++ {
		found := make([]byte, mv.manifest.SliceBytes(i))
		if err := manifest.ReadExtents(mv.files, mv.manifest.Extents(i), 0, found); err != nil {
			return err
		}
		if slices.Max(found) == 0 || manifest.Cut(found, mv.manifest.ChunkBytes()).Slice() == mv.manifest.Slice(i) {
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

// run moves every slice. Those that are here go first, so that fetching the missing ones evicts none. The start of the header goes
// last and alone, so that no program takes an unfinished file for a model.
func (mv *move) run(ctx context.Context, missing []int) error {
	here := slices.DeleteFunc(allSlices(mv.manifest)[1:], func(i int) bool {
		_, isMissing := slices.BinarySearch(missing, i)
		return isMissing
	})
	missing = slices.DeleteFunc(missing, func(i int) bool { return i == 0 })
	var all []store.Link
	for _, left := range [][]int{here, missing, {0}} {
		for len(left) > 0 {
			links, err := mv.write(ctx, left)
			if err == nil {
				err = mv.handOver(links)
			}
			if err != nil {
				return err
			}
			all = append(all, links...)
			left = left[len(links):]
		}
	}
	// One list of imports takes the place of those of the steps.
	return mv.handOver(all)
}

// write makes sure that the files have the first few of some slices, and returns a link for each of those.
func (mv *move) write(ctx context.Context, left []int) (links []store.Link, _ error) {
	to, err := MeasureDestination(mv.paths[0], mv.store.Dir())
	if err := cmp.Or(context.Cause(ctx), err); err != nil {
		return nil, err
	}
	roomBytes := to.FreeBytes
	if to.SharesDisk {
		roomBytes -= mv.store.Room.SetAsideBytes() + mv.store.Room.HeadroomBytes()
	}
	// A slice that has to be fetched takes its room twice.
	roomBytes = min(roomBytes/2, max(moveStepBytes, int64(mv.manifest.SliceBytes(left[0]))))
	var step, unwritten []int
	for _, i := range left {
		if roomBytes -= int64(mv.manifest.SliceBytes(i)); roomBytes < 0 {
			break
		}
		step = append(step, i)
		if _, err := readLink(mv.manifest, mv.files, i); err != nil {
			unwritten = append(unwritten, i)
		}
	}
	if step == nil {
		return nil, fmt.Errorf("the disk that holds %s needs %s free, beside any --headroom", mv.paths[0], units.Bytes(2*mv.manifest.SliceBytes(left[0])))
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

// handOver makes what has been written durable, imports some slices from it, and only then deletes the cache's copies of them.
func (mv *move) handOver(links []store.Link) error {
	written, err := syncAll(mv.files)
	if err != nil {
		return err
	}
	if err := mv.store.Imports.Link(mv.paths, written, links); err != nil {
		return err
	}
	var hashes []manifest.Hash
	for _, link := range links {
		hashes = append(hashes, link.Hashes.Slice().Hash)
	}
	mv.store.Cache.DropImported(hashes...)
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
