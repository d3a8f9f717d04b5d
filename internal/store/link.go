package store

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A linked slice stays in one of the user's own files, which the store reads and never writes. It
// does not count against the store's cap, and is never evicted. Like any other slice, it is
// verified at every read, and dropped if it has changed.
//
// Each call of Link saves one index file, NAME.links. It holds the length of a table, the table in
// JSON, and then the chunk hashes of the table's slices. The index file is deleted when the last of
// those slices is dropped.
const (
	indexSuffix   = ".links"
	maxTableBytes = 1 << 28
)

// Link says where a slice lies in some files outside the store.
type Link struct {
	Hashes  manifest.ChunkHashes
	Extents []manifest.Extent
}

// linkTable is the part of an index file that is kept in memory: the user's files, and where each
// slice lies in them.
type linkTable struct {
	Paths  []string
	Slices []linkedSlice

	// name is the name of the index file.
	name string
	// live counts the store's entries that use this table. Store.mu guards it.
	live int
}

type linkedSlice struct {
	manifest.Slice
	Extents []manifest.Extent

	table *linkTable
	// hashesAt is the offset of the slice's chunk hashes in the index file.
	hashesAt int64
}

// paths returns the user's files in which the slice lies.
func (link *linkedSlice) paths() (paths []string) {
	for _, e := range link.Extents {
		if e.File != manifest.Zeros {
			paths = append(paths, link.table.Paths[e.File])
		}
	}
	return slices.Compact(paths)
}

// Link adds slices that lie in the user's files, without copying them. The paths must be absolute,
// and each extent's File is an index into them. The slices are durable when Link returns. If the
// store already has a whole copy of a slice, it keeps using that copy.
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
	if err := cmp.Or(table.locate(name, int64(len(encoded))), writeIndex(s.disk, name, index)); err != nil {
		s.unlink(name)
		return fmt.Errorf("saving the list of imported slices: %w", err)
	}

	s.namesMu.Lock()
	defer s.namesMu.Unlock()
	s.drop(func() (replaced []*entry) {
		for _, slice := range table.Slices {
			e := s.index.entries[slice.Hash]
			hasOwnCopy := e != nil && e.link == nil && e.isWhole()
			if e != nil && !hasOwnCopy {
				replaced = append(replaced, e)
			}
		}
		return replaced
	})
	s.addLinkedEntries(table)
	return nil
}

// Linked reports whether a slice is in a file outside the store.
func (s *Store) Linked(h manifest.Hash) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	e := s.index.entries[h]
	return e != nil && e.link != nil
}

func writeIndex(d disk, name string, index []byte) error {
	f, err := d.Open(name, os.O_RDWR|os.O_CREATE|os.O_EXCL)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(index, 0)
	return errors.Join(err, f.Sync(), f.Close(), d.Sync())
}

// addLinkedEntries makes an entry for each slice in a table that the store does not hold yet. If
// there is no such slice, it deletes the table's index file.
func (s *Store) addLinkedEntries(table *linkTable) {
	s.mu.Lock()
	for i := range table.Slices {
		link := &table.Slices[i]
		if s.index.entries[link.Hash] == nil {
			table.live++
			s.index.setState(&entry{slice: link.Slice, have: allChunks(link.Slice), link: link, renamed: true, durable: true}, linked)
			s.watchers.announce(Event{link.Hash, Stored})
		}
	}
	unused := table.live == 0
	s.mu.Unlock()
	if unused {
		s.unlink(table.name)
	}
}

// loadLinks reads an index file that an earlier run saved, and reports whether it can be used. If
// any of the user's files is missing, as when a drive is unplugged, the index file is kept for a
// later start.
func loadLinks(d disk, name string, log *slog.Logger) (*linkTable, bool) {
	table, err := readTable(d, name)
	if err != nil {
		log.Warn("cannot read a list of imported slices; import the model again", "file", name, "err", err)
		return nil, false
	}
	for _, path := range table.Paths {
		if _, err := os.Stat(path); err != nil {
			log.Warn("an imported file is missing, so its weights will be fetched instead", "err", err)
			return nil, false
		}
	}
	return table, true
}

func readTable(d disk, name string) (*linkTable, error) {
	f, err := d.Open(name, os.O_RDONLY)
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

// locate validates a table, and works out the offset of each slice's chunk hashes in the index
// file.
func (t *linkTable) locate(name string, tableBytes int64) error {
	t.name = name
	at := int64(binary.Size(tableBytes)) + tableBytes
	impossible := func(e manifest.Extent) bool {
		return e.File < manifest.Zeros || e.File >= len(t.Paths) || e.Offset < 0 || e.Length < 0
	}
	for i := range t.Slices {
		link := &t.Slices[i]
		if !plausible(link.Slice) || slices.ContainsFunc(link.Extents, impossible) {
			return sliceError(link.Hash, errors.New("the slice's recorded size or position in the imported files is invalid"))
		}
		link.table = t
		link.hashesAt = at
		at += int64(link.Chunks()) * manifest.HashBytes
	}
	return nil
}

// A linkedFile presents a linked slice as if it had a file of its own, with the weights first and
// then the chunks' hashes.
type linkedFile struct{ extentReader[file] }

func (link *linkedSlice) open(d disk) (file, error) {
	index, err := d.Open(link.table.name, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	// The slice is read from the user's imported files, followed by the one that has the chunk
	// hashes.
	paths := link.table.Paths
	hashes := manifest.Extent{File: len(paths), Offset: link.hashesAt, Length: int64(link.Chunks()) * manifest.HashBytes}
	f := new(linkedFile)
	f.files = append(make([]file, len(paths)), index)
	f.extents = append(slices.Clone(link.Extents), hashes)
	for _, e := range link.Extents {
		if e.File == manifest.Zeros || f.files[e.File] != nil {
			continue
		}
		part, err := os.Open(paths[e.File])
		if err != nil {
			f.Close()
			return nil, err
		}
		f.files[e.File] = part
	}
	return f, nil
}

func (f *linkedFile) WriteAt([]byte, int64) (int, error) { return 0, fs.ErrPermission }
func (f *linkedFile) Sync() error                        { return nil }

// Close closes the underlying files. It ignores their errors, because the files were only read.
func (f *linkedFile) Close() error {
	for _, opened := range f.files {
		if opened != nil {
			opened.Close()
		}
	}
	return nil
}
