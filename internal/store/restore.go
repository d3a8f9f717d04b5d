package store

import (
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// restore rebuilds the entries from the folder, before the store is shared.
// Files that are not ours are left alone.
func (s *Store) restore() error {
	listing, err := s.disk.List()
	if err != nil {
		return err
	}
	if s.opts.Evict {
		sortByAge(listing)
	}
	var unfinished []manifest.Slice
	for _, item := range listing {
		slice, final, ok := parseName(item.Name())
		switch {
		case !ok:
		case !final:
			unfinished = append(unfinished, slice)
		case s.entries[slice.Hash] != nil: // only the sizes in the name differ
			s.unlink(item.Name())
		default:
			s.shelveLocked(&entry{slice: slice, have: allChunks(slice), renamed: true, durable: true}, whole)
		}
	}
	for _, item := range listing {
		switch name := item.Name(); {
		case strings.HasSuffix(name, indexSuffix):
			s.restoreLinks(name)
		case strings.HasSuffix(name, sharingSuffix):
			s.unlink(name)
		}
	}
	if len(s.entries) > 0 {
		// The last process may have died between a rename and the folder's sync.
		if err := s.disk.Sync(); err != nil {
			return err
		}
	}
	for _, slice := range unfinished {
		e := &entry{slice: slice}
		if s.entries[slice.Hash] == nil {
			e.have = s.salvage(slice)
		}
		switch {
		case e.have.Empty():
			s.unlink(e.name())
		case e.have == allChunks(slice):
			s.finishLocked(e)
		default:
			s.shelveLocked(e, abandoned)
		}
	}
	return nil
}

// salvage returns the chunks of an unfinished slice that are intact.
func (s *Store) salvage(slice manifest.Slice) (have manifest.ChunkSet) {
	f, err := s.disk.Open(fileName(slice, false), os.O_RDONLY)
	if err != nil {
		return have
	}
	defer f.Close()
	hashes, err := readHashes(f, slice)
	if err != nil {
		return have
	}
	buf := make([]byte, min(slice.ChunkBytes, slice.Bytes))
	for i := range slice.Chunks() {
		if _, err := readChunks(f, hashes, i, 1, buf); err == nil {
			have = have.Union(manifest.ChunkRange(i, 1))
		}
	}
	return have
}

// sortByAge puts the oldest file first. The order of use is not saved, so after
// a restart the order of arrival stands in for it.
func sortByAge(listing []fs.DirEntry) {
	written := make(map[string]time.Time, len(listing))
	for _, item := range listing {
		if info, err := item.Info(); err == nil {
			written[item.Name()] = info.ModTime()
		}
	}
	slices.SortStableFunc(listing, func(a, b fs.DirEntry) int {
		return written[a.Name()].Compare(written[b.Name()])
	})
}
