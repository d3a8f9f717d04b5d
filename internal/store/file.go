package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A slice's file holds its weights from offset 0, and then its chunks' hashes.
// Its name is HASH-BYTES-CHUNKBYTES, so that a listing of the folder is the
// whole index.
const unfinishedSuffix = ".part"

// scanBytes is about how much of a file is in memory while it is checked.
const scanBytes = 1 << 20

func fileName(s manifest.Slice, final bool) string {
	name := fmt.Sprintf("%v-%d-%d", s.Hash, s.Bytes, s.ChunkBytes)
	if !final {
		name += unfinishedSuffix
	}
	return name
}

// parseName accepts only what fileName can have made.
func parseName(name string) (s manifest.Slice, final, ok bool) {
	stem, unfinished := strings.CutSuffix(name, unfinishedSuffix)
	fields := strings.Split(stem, "-")
	if len(fields) != 3 {
		return s, false, false
	}
	hashErr := s.Hash.UnmarshalText([]byte(fields[0]))
	bytes, bytesErr := strconv.ParseUint(fields[1], 10, 31)
	chunkBytes, chunkErr := strconv.ParseUint(fields[2], 10, 31)
	s.Bytes, s.ChunkBytes = int(bytes), int(chunkBytes)
	ok = errors.Join(hashErr, bytesErr, chunkErr) == nil && plausible(s) && name == fileName(s, !unfinished)
	return s, !unfinished, ok
}

func plausible(s manifest.Slice) bool {
	return s.Bytes > 0 && s.ChunkBytes > 0 && s.Chunks() <= manifest.MaxChunks
}

func allChunks(s manifest.Slice) manifest.ChunkSet { return manifest.ChunkRange(0, s.Chunks()) }

func inRange(s manifest.Slice, first, count int) bool {
	return first >= 0 && count > 0 && count <= s.Chunks()-first
}

// damaged reports whether an error from reading a slice shows that the copy is of no use.
func damaged(err error) bool { return errors.Is(err, manifest.ErrMismatch) || lost(err) }

func readHashes(r io.ReaderAt, s manifest.Slice) (manifest.ChunkHashes, error) {
	raw := make([]byte, s.Chunks()*manifest.HashBytes)
	if _, err := r.ReadAt(raw, int64(s.Bytes)); err != nil {
		return manifest.ChunkHashes{}, err
	}
	return s.VerifyHashes(raw)
}

// readChunks is the only way by which weights leave a disk.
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

// File is a slice's file, as seen from outside its store.
type File struct {
	Slice manifest.Slice
	Path  string
	// Final is false while the slice is unfinished. A final file is never
	// written again, so a hard link is a snapshot of it.
	Final bool
}

// Survey lists the slices in a store's folder, without opening the store, which
// another process may be using. A folder that does not exist holds none.
func Survey(dir string) ([]File, error) {
	listing, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var files []File
	for _, item := range listing {
		if s, final, ok := parseName(item.Name()); ok {
			files = append(files, File{Slice: s, Path: filepath.Join(dir, item.Name()), Final: final})
		}
	}
	return files, nil
}

// FileOf returns the file that a store in dir has for a durable slice.
func FileOf(dir string, s manifest.Slice) File {
	return File{Slice: s, Path: filepath.Join(dir, fileName(s, true)), Final: true}
}

// Verify checks that the file holds the whole slice.
func (f File) Verify() error {
	r, err := os.Open(f.Path)
	if err != nil {
		return err
	}
	defer r.Close()
	return verifyFile(r, f.Slice)
}
