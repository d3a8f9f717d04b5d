package store

import (
	"io"
	"io/fs"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A Medium stands between a Store and the files of its slices, so that a test bench can keep the weights elsewhere.
// The Store verifies what it reads through one as it does any other file. The product runs without one.
type Medium interface {
	// Reader and Writer return what the Store is to use in place of a slice's file.
	Reader(s manifest.Slice, file io.ReaderAt) io.ReaderAt
	Writer(s manifest.Slice, file io.WriterAt) io.WriterAt
}

// A mediumDisk is a disk whose slices are read and written through a Medium.
type mediumDisk struct {
	disk
	medium Medium
}

func withMedium(d disk, medium Medium) disk {
	if medium == nil {
		return d
	}
	return mediumDisk{d, medium}
}

func (d mediumDisk) Open(name string, flag int) (file, error) {
	f, err := d.disk.Open(name, flag)
	s, _, isSlice := parseName(name)
	if err != nil || !isSlice {
		return f, err
	}
	return mediumFile{f, d.medium.Reader(s, f), d.medium.Writer(s, f)}, nil
}

type mediumFile struct {
	file
	reader io.ReaderAt
	writer io.WriterAt
}

func (f mediumFile) ReadAt(p []byte, offset int64) (int, error)  { return f.reader.ReadAt(p, offset) }
func (f mediumFile) WriteAt(p []byte, offset int64) (int, error) { return f.writer.WriteAt(p, offset) }

// Stat lets timeOf see the file under the Medium.
func (f mediumFile) Stat() (fs.FileInfo, error) {
	return f.file.(interface{ Stat() (fs.FileInfo, error) }).Stat()
}

// throughMedium returns a reader of a slice whose file was opened without the Store's disk.
func (s *Store) throughMedium(slice manifest.Slice, file io.ReaderAt) io.ReaderAt {
	if s.opts.Medium == nil {
		return file
	}
	return s.opts.Medium.Reader(slice, file)
}
