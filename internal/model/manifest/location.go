package manifest

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

// Zeros, as the File of an extent in a Location, stands for padding that is in no file.
const Zeros = -1

// readStepBytes is about how much Location.Read takes at once. That much is still
// in the processor's own cache when it is hashed.
const readStepBytes = 256 << 10

// Location lets a process read a slice straight into the memory where it will be used, and verify it there.
// Nothing about the files is trusted: they may be gone or damaged by then, and Read says so.
type Location struct {
	Slice Slice
	// ChunkHashes are the hashes of the slice's chunks, end to end.
	ChunkHashes []byte
	// Extents make up the slice. Each one's File is an index into Paths, or Zeros.
	Extents []Extent
	Paths   []string
	// FormerPath, for a slice in one file, is a name that the file is about to lose.
	FormerPath string
}

// LocateIn returns where slice i lies in a model's own files, taking whatever they now hold to be right.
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

// Read fills buf, which must have the slice's size. Unless it returns nil, buf may hold anything.
func (l Location) Read(buf []byte) error {
	hashes, err := l.Slice.VerifyHashes(l.ChunkHashes)
	if err != nil {
		return err
	}
	if len(buf) != l.Slice.Bytes {
		return fmt.Errorf("slice %.12s has %d bytes, not %d", l.Slice.Hash, l.Slice.Bytes, len(buf))
	}
	// The hash function reads ahead into spare capacity, which here may be memory that cannot be read.
	buf = slices.Clip(buf)

	// Each extent gets a file of its own. There are few.
	files := make([]io.ReaderAt, len(l.Extents))
	extents := make([]Extent, len(l.Extents))
	for n, e := range l.Extents {
		extents[n] = Extent{File: n, Offset: e.Offset, Length: e.Length}
		files[n] = zeroFile{}
		if e.File != Zeros {
			f, err := l.open(e.File)
			if err != nil {
				return err
			}
			defer f.Close()
			files[n] = f
		}
	}

	step := max(readStepBytes/l.Slice.ChunkBytes, 1)
	for first := 0; first < l.Slice.Chunks(); first += step {
		offset, length := l.Slice.Span(first, step)
		chunks := buf[offset:][:length]
		if err := ReadExtents(files, extents, int64(offset), chunks); err != nil {
			return err
		}
		if _, err := hashes.Verify(first, chunks); err != nil {
			return err
		}
	}
	return nil
}

// open tries a file's names in the order in which it has them, so that a rename cannot hide it.
func (l Location) open(file int) (*os.File, error) {
	if l.FormerPath != "" {
		if f, err := openShared(l.FormerPath); !errors.Is(err, fs.ErrNotExist) {
			return f, err
		}
	}
	return openShared(l.Paths[file])
}

// openShared opens a file in a way that, on Windows too, lets its owner rename or delete it meanwhile.
// That way cannot follow a link to another folder, which a user's own file may be.
func openShared(path string) (*os.File, error) {
	f, err := os.OpenInRoot(filepath.Dir(path), filepath.Base(path))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return os.Open(path)
	}
	return f, err
}

// A zeroFile has zeros at every offset.
type zeroFile struct{}

func (zeroFile) ReadAt(p []byte, _ int64) (int, error) {
	clear(p)
	return len(p), nil
}
