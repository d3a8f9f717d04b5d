package manifest

import (
	"io"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// blockBytes is the alignment that O_DIRECT needs, of an address, an offset and a length.
	blockBytes = 4096
	// writeBackTime is how long a new file may be only in the page cache. Reading past the cache would first wait for the disk to take it.
	writeBackTime = time.Minute
)

// blockBuffers holds buffers for the reads that are not aligned.
var blockBuffers = sync.Pool{New: func() any { return new([UncachedStepBytes + 3*blockBytes]byte) }}

// uncached returns a reader of f that goes past the page cache, if the file system allows that.
func uncached(f *os.File) io.ReaderAt {
	if info, err := f.Stat(); err != nil || time.Since(info.ModTime()) < writeBackTime {
		return f
	}
	if _, err := unix.FcntlInt(f.Fd(), unix.F_SETFL, unix.O_DIRECT); err != nil {
		return f
	}
	return directFile{f}
}

// A directFile is a file that has the flag O_DIRECT.
type directFile struct{ file *os.File }

func (d directFile) ReadAt(p []byte, offset int64) (n int, _ error) {
	for n < len(p) {
		got := d.readSome(p[n:], offset+int64(n))
		if got <= 0 {
			// An ordinary read tells the end of the file from a failure, and works on a disk with larger blocks.
			_, _ = unix.FcntlInt(d.file.Fd(), unix.F_SETFL, 0)
			return d.file.ReadAt(p, offset)
		}
		n += got
	}
	return n, nil
}

// readSome fills the start of p, and returns how much. That is not positive after a failure, or at the end of the file.
func (d directFile) readSome(p []byte, offset int64) int {
	skip := int(offset % blockBytes)
	isAligned := skip == 0 && len(p)%blockBytes == 0 && paddingBefore(p) == 0
	if isAligned {
		n, _ := unix.Pread(int(d.file.Fd()), p, offset)
		return n
	}
	buffer := blockBuffers.Get().(*[UncachedStepBytes + 3*blockBytes]byte)
	defer blockBuffers.Put(buffer)
	wanted := skip + min(len(p), UncachedStepBytes)
	blocks := buffer[paddingBefore(buffer[:]):][:(wanted+blockBytes-1)/blockBytes*blockBytes]
	n, _ := unix.Pread(int(d.file.Fd()), blocks, offset-int64(skip))
	return copy(p, blocks[skip:max(n, skip)])
}

// paddingBefore returns how many bytes of p lie before its first aligned address.
func paddingBefore(p []byte) int { return int(-uintptr(unsafe.Pointer(&p[0])) % blockBytes) }
