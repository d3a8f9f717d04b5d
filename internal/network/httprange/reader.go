package httprange

import (
	"context"
	"errors"
	"fmt"
	"io"
)

// A Reader tries a read readTries times, waiting leastWait and then twice as long each time: about two minutes in all.
const readTries = 9

// ErrChanged reports a file that was replaced while it was being read.
var ErrChanged = errors.New("the file changed on its server while it was being read")

// Reader reads one version of a File as if it were on a disk, and outlasts a server's passing troubles.
type Reader struct {
	ctx     context.Context
	file    *File
	bytes   int64
	version string
}

// Open returns a Reader of the file at an address, which works until ctx ends.
func (c *Client) Open(ctx context.Context, address string) (*Reader, error) {
	f, err := c.File(address)
	if err != nil {
		return nil, err
	}
	first, err := f.Get(ctx, 0, 1)
	for tries := 1; errors.Is(err, ErrBusy) && tries < readTries; tries++ {
		first, err = f.Get(ctx, 0, 1)
	}
	if err != nil {
		return nil, err
	}
	defer first.Close()
	_, err = io.Copy(io.Discard, first)
	return &Reader{ctx, f, first.FileBytes, first.Version}, err
}

// Name returns the file's address.
func (r *Reader) Name() string { return r.file.address.String() }

// Size returns the file's length.
func (r *Reader) Size() int64 { return r.bytes }

// Close does nothing, since connections belong to the Client.
func (r *Reader) Close() error { return nil }

// ReadAt implements io.ReaderAt with one request, if all goes well. After a failure it asks only for the rest.
func (r *Reader) ReadAt(p []byte, offset int64) (n int, err error) {
	want := int(max(min(int64(len(p)), r.bytes-offset), 0))
	for failures := 0; n < want; {
		got, err := r.readOnce(p[n:want], offset+int64(n))
		n += got
		if got > 0 {
			failures = 0
		}
		if err == nil {
			continue
		}
		failures++
		if failures == readTries || errors.Is(err, ErrRefused) || errors.Is(err, ErrChanged) {
			return n, err
		}
		if err := sleep(r.ctx, leastWait<<(failures-1)); err != nil {
			return n, err
		}
	}
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (r *Reader) readOnce(p []byte, offset int64) (int, error) {
	answer, err := r.file.Get(r.ctx, offset, int64(len(p)))
	if err != nil {
		return 0, err
	}
	defer answer.Close()
	if answer.FileBytes != r.bytes || answer.Version != r.version {
		return 0, fmt.Errorf("%s: %w", r.Name(), ErrChanged)
	}
	return io.ReadFull(answer, p)
}
