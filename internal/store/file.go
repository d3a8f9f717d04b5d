package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A slice's file holds its weights from offset 0, and then its chunks' hashes. Its name is
// HASH-BYTES-CHUNKBYTES, so a listing of the folder is enough to rebuild the store's index. The
// name ends in unfinishedSuffix until the file is whole and synced.
const unfinishedSuffix = ".part"

// scanBytes is roughly how many bytes are read at a time when a whole slice is verified.
const scanBytes = 1 << 20

func fileName(s manifest.Slice, final bool) string {
	name := fmt.Sprintf("%v-%d-%d", s.Hash, s.Bytes, s.ChunkBytes)
	if !final {
		name += unfinishedSuffix
	}
	return name
}

// parseName recovers a slice from its file's name. It rejects any name that fileName would not have
// produced.
func parseName(name string) (s manifest.Slice, final, ok bool) {
	stem, unfinished := strings.CutSuffix(name, unfinishedSuffix)
	fields := strings.Split(stem, "-")
	if len(fields) != 3 {
		return s, false, false
	}
	hashErr := s.Hash.UnmarshalText([]byte(fields[0]))
	bytes, bytesErr := strconv.ParseUint(fields[1], 10, 31)
	chunkBytes, chunkErr := strconv.ParseUint(fields[2], 10, 31)
	s.Bytes = int(bytes)
	s.ChunkBytes = int(chunkBytes)
	parsed := errors.Join(hashErr, bytesErr, chunkErr) == nil
	ok = parsed && plausible(s) && name == fileName(s, !unfinished)
	return s, !unfinished, ok
}

func plausible(s manifest.Slice) bool {
	return s.Bytes > 0 && s.ChunkBytes > 0 && s.Chunks() <= manifest.MaxChunks
}

// sameShape reports whether two slices have the same size, and are cut into the same chunks. A
// slice's hash does not cover its size, so a false manifest can list a real hash with another one.
func sameShape(a, b manifest.Slice) bool {
	return a.Bytes == b.Bytes && min(a.ChunkBytes, a.Bytes) == min(b.ChunkBytes, b.Bytes)
}

func allChunks(s manifest.Slice) manifest.ChunkSet { return manifest.ChunkRange(0, s.Chunks()) }

func inRange(s manifest.Slice, first, count int) bool {
	return first >= 0 && count > 0 && count <= s.Chunks()-first
}

// damaged reports whether an error from reading a slice shows that the stored copy is corrupt or
// cannot be read.
func damaged(err error) bool { return errors.Is(err, manifest.ErrMismatch) || unreadable(err) }

func readHashes(r io.ReaderAt, s manifest.Slice) (manifest.ChunkHashes, error) {
	raw := make([]byte, s.Chunks()*manifest.HashBytes)
	if _, err := r.ReadAt(raw, int64(s.Bytes)); err != nil {
		return manifest.ChunkHashes{}, err
	}
	return s.VerifyHashes(raw)
}

// readChunks reads count chunks, starting at chunk first, and verifies them against their hashes.
// Every read of weights in this package goes through it.
func readChunks(r io.ReaderAt, hashes manifest.ChunkHashes, first, count int, buf []byte) ([]byte, error) {
	offset, length := hashes.Slice().Span(first, count)
	if cap(buf) < length {
		buf = make([]byte, length)
	}
	buf = buf[:length]
	if _, err := r.ReadAt(buf, int64(offset)); err != nil {
		return nil, err
	}
	if _, err := hashes.Verify(first, buf); err != nil {
		return nil, err
	}
	return buf, nil
}

// verify checks every chunk of a slice.
func verify(r io.ReaderAt, hashes manifest.ChunkHashes) (err error) {
	s := hashes.Slice()
	step := max(1, scanBytes/s.ChunkBytes)
	var buf []byte
	for first := 0; first < s.Chunks() && err == nil; first += step {
		buf, err = readChunks(r, hashes, first, min(step, s.Chunks()-first), buf)
	}
	return err
}

// verifyFile checks every byte of a slice's file.
func verifyFile(r io.ReaderAt, s manifest.Slice) error {
	hashes, err := readHashes(r, s)
	if err != nil {
		return err
	}
	return verify(r, hashes)
}

// File describes a slice's file, for code that looks at a store's folder without opening the store.
type File struct {
	Slice manifest.Slice
	Path  string
	// Final means that the slice is whole and its file has its final name. Such a file is never
	// written again, so a hard link to it is as good as a copy.
	Final bool
}

// Survey lists the slices in a store's folder, without opening the store, which
// another process may be using. A folder that does not exist holds none.
func Survey(dir string) ([]File, error) {
	var files []File
	err := VisitFiles(dir, func(f File) { files = append(files, f) })
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	slices.SortFunc(files, func(a, b File) int { return strings.Compare(a.Path, b.Path) })
	return files, nil
}

// VisitFiles is like Survey, but never has all of the files in memory, and fails if the folder does not exist.
func VisitFiles(dir string, visit func(File)) error {
	return VisitNames(dir, func(name string) {
		if s, final, ok := parseName(name); ok {
			visit(File{Slice: s, Path: filepath.Join(dir, name), Final: final})
		}
	})
}

// FileOf returns the path under which a store in dir keeps a finished slice. It does not check that
// the file exists.
func FileOf(dir string, s manifest.Slice) File {
	return File{Slice: s, Path: filepath.Join(dir, fileName(s, true)), Final: true}
}

// Verify checks that the file holds the whole slice.
func (f File) Verify() error {
	r, err := durable.Open(f.Path)
	if err != nil {
		return err
	}
	defer r.Close()
	return verifyFile(r, f.Slice)
}
