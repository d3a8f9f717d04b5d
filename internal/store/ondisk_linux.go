package store

import (
	"cmp"
	"errors"
	"io"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// directAlignment is what O_DIRECT needs of an offset, a length and a buffer's address, on any disk with sectors of up to 4 KiB.
const directAlignment = 4096

// bypassCache returns a reader of what the disk has of a file, which nobody else may be using. Where the file system cannot read
// directly, the file's pages are dropped from memory instead. That misses those which another program has mapped.
func bypassCache(f *os.File) io.ReaderAt {
	d := &directFile{file: f, direct: true}
	if _, err := unix.FcntlInt(f.Fd(), unix.F_SETFL, unix.O_DIRECT); err != nil {
		d.dropPages()
	}
	return d
}

type directFile struct {
	file   *os.File
	direct bool
	buf    []byte
	// lastBlock is the block with which the last read ended, at lastBlockEnd. Weights are not aligned, so the next read
	// usually begins within it, and to read it again would take a hard disk a whole turn.
	lastBlock    []byte
	lastBlockEnd int64
}

func (d *directFile) dropPages() {
	d.direct = false
	// The errors are ignored, since they come from file systems that have no cache to bypass.
	_, _ = unix.FcntlInt(d.file.Fd(), unix.F_SETFL, 0)
	_ = unix.Fadvise(int(d.file.Fd()), 0, 0, unix.FADV_DONTNEED)
}

func (d *directFile) ReadAt(p []byte, offset int64) (int, error) {
	if d.direct {
		n, err := d.readAligned(p, offset)
		if !errors.Is(err, unix.EINVAL) {
			return n, err
		}
		d.dropPages()
	}
	return d.file.ReadAt(p, offset)
}

func (d *directFile) readAligned(p []byte, offset int64) (int, error) {
	skip := int(offset % directAlignment)
	length := (skip + len(p) + directAlignment - 1) / directAlignment * directAlignment
	if len(d.buf) < length {
		d.buf = make([]byte, length+directAlignment)
		d.buf = d.buf[directAlignment-uintptr(unsafe.Pointer(unsafe.SliceData(d.buf)))%directAlignment:]
	}
	start := offset - int64(skip)
	kept := 0
	if start+directAlignment == d.lastBlockEnd {
		kept = copy(d.buf, d.lastBlock)
	}
	n, err := d.file.ReadAt(d.buf[kept:length], start+int64(kept))
	n += kept
	d.lastBlockEnd = 0
	if n == length && n > 0 {
		d.lastBlock = d.buf[n-directAlignment : n]
		d.lastBlockEnd = start + int64(n)
	}
	if n = copy(p, d.buf[min(skip, n):n]); n < len(p) {
		return n, cmp.Or(err, io.EOF)
	}
	return n, nil // The file may have ended within the last block.
}
