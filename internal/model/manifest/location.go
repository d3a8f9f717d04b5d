package manifest

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

// Zeros is the file number of an extent that is only padding. Such an extent lies in no file, and
// reads as zeros.
const Zeros = -1

// readStepBytes is roughly how many bytes Location.Read reads before it hashes them. It is small
// enough that they are still in the processor's cache by then.
const readStepBytes = 256 << 10

// UncachedStepBytes takes the place of readStepBytes past the page cache, where each read waits for the disk.
const UncachedStepBytes = 1 << 20

// A Location says where a slice lies on disk, so that another process can read it straight into the
// memory where it will be used, and verify it there. The files are not trusted. If they are gone or
// damaged by then, Read returns an error.
type Location struct {
	Slice Slice
	// ChunkHashes holds the hashes of the slice's chunks, concatenated.
	ChunkHashes []byte
	// Extents are the ranges of files that make up the slice. Each one's File is an index into
	// Paths, or Zeros.
	Extents []Extent
	Paths   []string
	// FormerPath is the temporary name of a slice's file that is about to be renamed to Paths[0].
	// It is empty if no rename is pending.
	FormerPath string
	// Uncached means that the slice would be out of the system's page cache before it is read again. It is then read past
	// that cache where the system allows, which saves finding memory for a second copy.
	Uncached bool

	seals *Seals
}

// With returns the same location, but reading it uses some Seals.
func (l Location) With(seals *Seals) Location {
	l.seals = seals
	return l
}

// LocateIn returns where slice i lies in a model's original files. It computes the hashes from what
// the files hold now, so it does not check them against any manifest.
func (l *Layout) LocateIn(model gguf.Model, i int) (Location, error) {
	data := make([]byte, l.SliceBytes(i))
	if err := ReadExtents(model, l.Extents(i), 0, data); err != nil {
		return Location{}, err
	}
	hashes := Cut(data, l.ChunkBytes())
	location := Location{Slice: hashes.Slice(), ChunkHashes: hashes.Bytes(), Extents: l.Extents(i)}
	for _, file := range model {
		location.Paths = append(location.Paths, file.Name())
	}
	return location, nil
}

// Read reads the slice into buf, which must have the slice's size, and verifies it. After an error,
// the contents of buf must not be used.
func (l Location) Read(buf []byte) error { return l.ReadChunks(buf, 0, l.Slice.Chunks()) }

// ReadChunks is like Read, but fills only the part of buf that holds count chunks, starting at first.
func (l Location) ReadChunks(buf []byte, first, count int) error {
	hashes, err := l.Slice.VerifyHashes(l.ChunkHashes)
	if err != nil {
		return err
	}
	if len(buf) != l.Slice.Bytes {
		return fmt.Errorf("cannot read slice %.12s, of %d bytes, into a buffer of %d bytes", l.Slice.Hash, l.Slice.Bytes, len(buf))
	}
	// Remove buf's spare capacity. The hash function reads ahead into it, and here it may be memory
	// that is not mapped.
	buf = slices.Clip(buf)

	step := max(readStepBytes/l.Slice.ChunkBytes, 1)
	files := make([]io.ReaderAt, len(l.Paths))
	for _, e := range l.Extents {
		if e.File == Zeros || files[e.File] != nil {
			continue
		}
		f, err := l.open(e.File)
		if err != nil {
			return err
		}
		defer f.Close()
		files[e.File] = f
		if l.Uncached {
			files[e.File] = uncached(f)
			step = max(UncachedStepBytes/l.Slice.ChunkBytes, 1)
		}
	}

	for end := min(first+count, l.Slice.Chunks()); first < end; first += step {
		offset, length := l.Slice.Span(first, min(step, end-first))
		chunks := buf[offset:][:length]
		if err := ReadExtents(files, l.Extents, int64(offset), chunks); err != nil {
			return err
		}
		if _, err := hashes.With(l.seals).Verify(first, chunks); err != nil {
			return err
		}
	}
	return nil
}

// open opens one of the slice's files. It tries the old name before the new one, so that it finds a
// file that is renamed between the two attempts.
func (l Location) open(file int) (*os.File, error) {
	if l.FormerPath != "" {
		if f, err := openShared(l.FormerPath); !errors.Is(err, fs.ErrNotExist) {
			return f, err
		}
	}
	return openShared(l.Paths[file])
}

// openShared opens a file so that its owner can still rename or delete it, even on Windows. That
// way of opening cannot follow a symbolic link to another folder, which an imported file may be, so
// it falls back to os.Open.
func openShared(path string) (*os.File, error) {
	f, err := os.OpenInRoot(filepath.Dir(path), filepath.Base(path))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return durable.Open(path)
	}
	return f, err
}
