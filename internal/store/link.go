package store

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A linked slice stays in a file of the user's, which the store reads and never writes. It takes none of
// the cap and is never evicted. Like any other, it is checked at every read, and dropped if it has changed.
//
// Each call of Link saves one index, NAME.links: the length of a table, the table in JSON, and
// then the chunk hashes of its slices. The index is deleted when the last of them is dropped.
const (
	indexSuffix   = ".links"
	maxTableBytes = 1 << 28
)

// Zeros, as the File of a Link's extent, stands for padding that is in no file.
const Zeros = manifest.Zeros

// Link says where a slice lies in some files outside the store.
type Link struct {
	Hashes  manifest.ChunkHashes
	Extents []manifest.Extent
}

// linkTable is the part of an index that is kept in memory.
type linkTable struct {
	Paths  []string
	Slices []linkedSlice

	name string // of the index
	live int    // entries that use it; guarded by Store.mu
}

type linkedSlice struct {
	manifest.Slice
	Extents []manifest.Extent

	table    *linkTable
	hashesAt int64 // in the index
}

// paths returns the user's files in which the slice lies.
func (l *linkedSlice) paths() (paths []string) {
	for _, e := range l.Extents {
		if e.File != Zeros {
			paths = append(paths, l.table.Paths[e.File])
		}
	}
	return slices.Compact(paths)
}

// Link adds slices without copying them. Paths are absolute, and numbered as in the links' extents.
// The slices are durable when it returns. Those that the store has a whole copy of keep that copy.
func (s *Store) Link(paths []string, links []Link) error {
	table := &linkTable{Paths: paths}
	var hashes []byte
	for _, link := range links {
		table.Slices = append(table.Slices, linkedSlice{Slice: link.Hashes.Slice(), Extents: link.Extents})
		hashes = append(hashes, link.Hashes.Bytes()...)
	}
	encoded, err := json.Marshal(table)
	if err != nil {
		return err
	}
	name := rand.Text() + indexSuffix
	index := slices.Concat(binary.BigEndian.AppendUint64(nil, uint64(len(encoded))), encoded, hashes)
	if err := cmp.Or(table.locate(name, int64(len(encoded))), s.writeIndex(name, index)); err != nil {
		s.unlink(name)
		return fmt.Errorf("saving the list of imported slices: %w", err)
	}

	s.naming.Lock()
	defer s.naming.Unlock()
	s.drop(func() (replaced []*entry) {
		for _, slice := range table.Slices {
			if e := s.entries[slice.Hash]; e != nil && (e.link != nil || !e.isWhole()) {
				replaced = append(replaced, e)
			}
		}
		return replaced
	})
	s.adopt(table)
	return nil
}

// Linked reports whether a slice is in a file outside the store.
func (s *Store) Linked(h manifest.Hash) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	e := s.entries[h]
	return e != nil && e.link != nil
}

func (s *Store) writeIndex(name string, index []byte) error {
	f, err := s.disk.Open(name, os.O_RDWR|os.O_CREATE|os.O_EXCL)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(index, 0)
	return errors.Join(err, f.Sync(), f.Close(), s.disk.Sync())
}

// adopt makes an entry for each of a table's slices that has none, and deletes its index if that leaves it unused.
func (s *Store) adopt(table *linkTable) {
	s.mu.Lock()
	for i := range table.Slices {
		link := &table.Slices[i]
		if s.entries[link.Hash] == nil {
			table.live++
			s.shelveLocked(&entry{slice: link.Slice, have: allChunks(link.Slice), link: link, renamed: true, durable: true}, linked)
			s.announce(Event{link.Hash, Stored})
		}
	}
	unused := table.live == 0
	s.mu.Unlock()
	if unused {
		s.unlink(table.name)
	}
}

// restoreLinks adopts a saved index. One whose files are away, as on a drive that is unplugged, is left for a later start.
func (s *Store) restoreLinks(name string) {
	table, err := s.readTable(name)
	if err != nil {
		s.opts.Log.Warn("cannot read a list of imported slices; import the model again", "file", name, "err", err)
		return
	}
	for _, path := range table.Paths {
		if _, err := os.Stat(path); err != nil {
			s.opts.Log.Warn("an imported file is missing, so its weights will be fetched instead", "err", err)
			return
		}
	}
	s.adopt(table)
}

func (s *Store) readTable(name string) (*linkTable, error) {
	f, err := s.disk.Open(name, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	r := io.NewSectionReader(f, 0, maxTableBytes)
	var tableBytes int64
	if err := binary.Read(r, binary.BigEndian, &tableBytes); err != nil {
		return nil, err
	}
	table := new(linkTable)
	if err := json.NewDecoder(io.LimitReader(r, tableBytes)).Decode(table); err != nil {
		return nil, err
	}
	return table, table.locate(name, tableBytes)
}

// locate checks a table, and works out where each slice's hashes are in its index.
func (t *linkTable) locate(name string, tableBytes int64) error {
	t.name = name
	at := int64(binary.Size(tableBytes)) + tableBytes
	impossible := func(e manifest.Extent) bool {
		return e.File < Zeros || e.File >= len(t.Paths) || e.Offset < 0 || e.Length < 0
	}
	for i := range t.Slices {
		link := &t.Slices[i]
		if !plausible(link.Slice) || slices.ContainsFunc(link.Extents, impossible) {
			return sliceError(link.Hash, errors.New("its size or place is impossible"))
		}
		link.table, link.hashesAt = t, at
		at += int64(link.Chunks()) * manifest.HashBytes
	}
	return nil
}

// linkedFile looks like a slice's own file: its weights, and then its chunks' hashes.
type linkedFile struct {
	extentReader[io.ReaderAt]
	opened []io.Closer
}

func (s *Store) openLinked(link *linkedSlice) (file, error) {
	index, err := s.disk.Open(link.table.name, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	f := &linkedFile{opened: []io.Closer{index}}
	add := func(r io.ReaderAt, offset, length int64) {
		f.extents = append(f.extents, manifest.Extent{File: len(f.files), Offset: offset, Length: length})
		f.files = append(f.files, r)
	}
	parts := make(map[int]*os.File)
	for _, e := range link.Extents {
		if e.File == Zeros {
			add(bytes.NewReader(make([]byte, min(e.Length, int64(link.Bytes)))), 0, e.Length)
			continue
		}
		if parts[e.File] == nil {
			part, err := os.Open(link.table.Paths[e.File])
			if err != nil {
				f.Close()
				return nil, err
			}
			parts[e.File], f.opened = part, append(f.opened, part)
		}
		add(parts[e.File], e.Offset, e.Length)
	}
	add(index, link.hashesAt, int64(link.Chunks())*manifest.HashBytes)
	return f, nil
}

func (f *linkedFile) WriteAt([]byte, int64) (int, error) { return 0, fs.ErrPermission }
func (f *linkedFile) Sync() error                        { return nil }

// Close cannot lose anything, since the files were only read.
func (f *linkedFile) Close() error {
	for _, opened := range f.opened {
		opened.Close()
	}
	return nil
}
