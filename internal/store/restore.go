package store

import (
	"io"
	"os"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// restore rebuilds the store's entries from its folder. It must run before
// other goroutines can use the store. It ignores files whose names the store did not make.
func (s *Store) restore() error {
	s.Cache.listed = durable.IDOf(s.Dir())
	// Only the names that need more than an entry are kept, since all of a large donor's would take half as much memory as its index.
	var others []string
	err := s.disk.Visit(func(name string) {
		if slice, final, ok := parseName(name); ok && final && s.index.entries[slice.Hash] == nil {
			s.restoreWhole(slice)
		} else {
			others = append(others, name)
		}
	})
	if err != nil {
		return err
	}
	slices.Sort(others)
	var unfinished []manifest.Slice
	for _, name := range others {
		slice, final, ok := parseName(name)
		switch {
		case !ok:
			s.Room.meter.restoreStuck(name)
		case !final:
			unfinished = append(unfinished, slice)
		case s.index.entries[slice.Hash].slice != slice: // A folder that changes while it is listed may give a name twice.
			s.chooseTwin(s.index.entries[slice.Hash], slice)
		}
	}
	if s.opts.Evict {
		s.Cache.restoreOrder()
	}
	for _, name := range others {
		switch {
		case strings.HasSuffix(name, indexSuffix):
			if err := s.Imports.loadLinks(name); err != nil {
				s.opts.Log.Warn("cannot read a list of imported slices; import the model again", "file", name, "err", err)
			}
		case strings.HasSuffix(name, sharingSuffix):
			s.discardFile(name)
		}
	}
	s.Imports.relinkWithin(drivePatience)
	s.Imports.warnOfAbsent()
	// A drive that is slow to answer may add entries at any moment from here on.
	s.namesMu.Lock()
	defer s.namesMu.Unlock()
	if len(s.index.entries) > 0 {
		// Sync the folder before reporting any slice as durable. The previous process may have died
		// after renaming a file, but before syncing the folder.
		if err := s.disk.Sync(); err != nil {
			return err
		}
	}
	for _, slice := range unfinished {
		e := &entry{slice: slice}
		var err error
		s.yieldToReplacement(slice)
		if s.index.entries[slice.Hash] == nil {
			e.have, err = intactChunks(s.disk, slice)
			if e.have.Empty() {
				e.addUnverified(unverifiedChunks(s.disk, slice))
			}
		}
		switch {
		case err != nil:
			s.opts.Log.Warn("an unfinished slice cannot be read, so its file is left for a later start", "err", err)
		case e.have.Empty() && e.unverified == nil:
			s.discardFile(e.name())
		case e.have == allChunks(slice):
			s.commits.enqueueLocked(e)
		default:
			s.index.setState(e, abandoned)
		}
	}
	return nil
}

func (s *Store) restoreWhole(slice manifest.Slice) {
	s.index.setState(&entry{slice: slice, have: allChunks(slice), renamed: true, durable: true, hidesUse: s.opts.HideUse}, whole)
}

// chooseTwin handles a second file that has the hash of an entry in its name, but other sizes. It deletes one of the two only if
// the other is sound and synced.
func (s *Store) chooseTwin(first *entry, second manifest.Slice) {
	switch {
	case s.found.verifyAndSync(first.slice) == nil:
		s.discardFile(fileName(second, true))
	case s.found.verifyAndSync(second) == nil:
		s.index.remove(first)
		s.discardFile(first.name())
		s.restoreWhole(second)
	}
}

// yieldToReplacement puts a slice's finished file back into quarantine if it is damaged, and its unfinished file is whole. The last
// run then ended just before the one took the other's name.
func (s *Store) yieldToReplacement(slice manifest.Slice) {
	old := s.index.entries[slice.Hash]
	if old == nil || old.link != nil || old.slice != slice {
		return
	}
	if have, _ := intactChunks(s.disk, slice); have == allChunks(slice) && s.found.verifyAndSync(slice) != nil {
		s.index.remove(old)
		s.index.setQuarantined(slice.Hash, &quarantinedFile{slice: slice, takesRoom: !s.opts.Evict})
	}
}

// intactChunks returns the chunks in an unfinished slice's file that match their hashes. An error
// means that the file may have intact chunks that cannot be read just now.
func intactChunks(d disk, slice manifest.Slice) (have manifest.ChunkSet, err error) {
	f, err := d.Open(fileName(slice, false), os.O_RDONLY)
	if err != nil {
		return have, err
	}
	defer f.Close()
	hashes, err := readHashes(f, slice)
	if spoilt(err) {
		return have, nil
	} else if err != nil {
		return have, err
	}
	buf := make([]byte, min(slice.ChunkBytes, slice.Bytes))
	for i := range slice.Chunks() {
		if _, err := readChunks(f, hashes, i, 1, buf); err == nil {
			have = have.Union(manifest.ChunkRange(i, 1))
		} else if !spoilt(err) {
			return have, err
		}
	}
	return have, nil
}

// spoilt reports whether a read has shown that a file has the wrong bytes, or too few.
func spoilt(err error) bool { return isAny(err, manifest.ErrMismatch, io.EOF, io.ErrUnexpectedEOF) }
