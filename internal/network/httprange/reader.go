package httprange

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/url"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
)

// readTries is how many times a server is tried that has not been read from yet, but says it is busy. The wait is minWait at
// first and then twice as long each time, about two minutes in all.
const readTries = 9

// outageTries is how many failures in a row mean an outage. The wait then stops growing, so that little time is lost at its end.
const outageTries = 5

// maxOutage is how long a Reader goes on trying a server that it has read from. Hours of reading may depend on it.
const maxOutage = time.Hour

// firstTries is how many times a server is tried that has neither worked yet nor said that it is busy. The address may be
// wrong, and nothing is lost yet by giving up.
const firstTries = 2

// PieceBytes is the most that Config.Received is told of at once.
const PieceBytes = 64 << 10

// ErrChanged reports a file that was replaced while it was being read.
var ErrChanged = errors.New("the file changed on its server while it was being read")

var (
	errStopped   = errors.New("the download was stopped")
	errOtherCopy = errors.New("the web server is slow to answer, and its other address does not have the same file")
)

// A Reader reads a File as if it were on a disk, and retries after temporary failures. It fails with
// ErrChanged as soon as the server shows that the file has changed since it was opened.
type Reader struct {
	ctx     context.Context
	file    *File
	bytes   int64
	version Version
	// location is where the redirects led when version was given, or is nil.
	location     *url.URL
	statedSHA256 *[sha256.Size]byte
	// announced means that Config.Retrying has been told of the present outage.
	announced atomic.Bool
}

// Open returns a Reader of the file that is now at an address, wherever that led before. It works until ctx ends.
func (c *Client) Open(ctx context.Context, address string) (*Reader, error) {
	f, err := c.File(address)
	if err != nil {
		return nil, err
	}
	return f.open(ctx)
}

func (f *File) open(ctx context.Context) (*Reader, error) {
	hasWorked := f.answeredFrom.Load() != nil
	f.ForgetRedirect()
	r := &Reader{ctx: ctx, file: f}
	var down outage
	for {
		err := r.measure()
		if err == nil {
			return r, nil
		}
		tries := firstTries
		if errors.Is(err, ErrBusy) || errors.Is(err, syscall.EHOSTUNREACH) {
			tries = readTries
		}
		if hasWorked {
			err = r.waitOut(&down, err)
		} else if down.failures++; down.failures < tries && !isPermanent(err) {
			err = r.rest(down.failures)
		}
		if err != nil {
			return nil, err
		}
	}
}

// An outage is a series of failures of a server that has been read from.
type outage struct {
	failures int
	since    time.Time
}

// waitOut adds a failure to an outage, and returns nil when it is time to try again. Otherwise it returns why that is of no use.
func (r *Reader) waitOut(o *outage, err error) error {
	if o.failures++; o.failures == 1 {
		o.since = time.Now()
	}
	asksForTooLong := r.file.wait() > maxWait
	if asksForTooLong || time.Since(o.since) > maxOutage || isPermanent(err) || r.ctx.Err() != nil {
		return err
	}
	if retrying := r.file.client.cfg.Retrying; o.failures > outageTries && retrying != nil && !r.announced.Swap(true) {
		retrying(err)
	}
	return r.rest(min(o.failures, outageTries))
}

// measure finds the file's length and version, by requesting its first byte.
func (r *Reader) measure() error {
	first, err := r.file.Get(r.ctx, 0, 1)
	if err != nil {
		return err
	}
	defer first.Close()
	r.bytes = first.FileBytes
	r.version = first.Version
	r.location = first.location
	r.statedSHA256 = r.file.statedSHA256.Load()
	_, err = io.Copy(io.Discard, first)
	return err
}

// isPermanent reports whether trying again cannot help.
func isPermanent(err error) bool {
	return errors.Is(err, ErrRefused) || errors.Is(err, ErrChanged) || errors.Is(err, errStopped)
}

func (r *Reader) rest(failures int) error {
	if !ctxtime.Sleep(r.ctx, minWait<<(failures-1)) {
		return context.Cause(r.ctx)
	}
	return nil
}

// Name returns the file's address.
func (r *Reader) Name() string { return r.file.address.String() }

// StrongVersion returns a text that changes whenever the file does, or "" if its server promises no such thing.
// An ETag speaks only for the address that gave it. That address's query is left out, since it may be a signature that expires.
func (r *Reader) StrongVersion() string {
	switch {
	case !r.version.strong() || r.location == nil:
		return ""
	case r.location == r.file.address:
		return r.version.etag
	}
	return r.location.Host + r.location.EscapedPath() + " " + r.version.etag
}

// Size returns the file's length.
func (r *Reader) Size() int64 { return r.bytes }

// Close does nothing, since connections belong to the Client.
func (r *Reader) Close() error { return nil }

// CheckUnchanged returns ErrChanged if the server now has another version than the one that was opened.
// The check is conclusive only if the server states the file's hash, or gives a strong ETag.
func (r *Reader) CheckUnchanged() (conclusive bool, err error) {
	if r.statedSHA256 == nil {
		// The redirect is kept, since another mirror may have another ETag for the same bytes.
		_, err = r.ReadAt(make([]byte, 1), 0)
		return r.version.strong(), err
	}
	now, err := r.file.open(r.ctx)
	if err == nil && *now.statedSHA256 != *r.statedSHA256 {
		err = fmt.Errorf("%s: %w", r.Name(), ErrChanged)
	}
	return true, err
}

// ReadAt implements io.ReaderAt with one request, if all goes well. After a failure it asks only for the rest.
func (r *Reader) ReadAt(p []byte, offset int64) (n int, err error) {
	want := int(max(min(int64(len(p)), r.bytes-offset), 0))
	var down outage
	for n < want {
		got, err := r.readOnce(p[n:want], offset+int64(n))
		n += got
		if got > 0 {
			down = outage{}
			r.announced.Store(false)
		}
		if err == nil {
			continue
		}
		if err := r.waitOut(&down, err); err != nil {
			return n, err
		}
	}
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (r *Reader) readOnce(p []byte, offset int64) (int, error) {
	if allow := r.file.client.cfg.Allow; allow != nil {
		bytes, err := allow(r.ctx, len(p))
		if err != nil {
			return 0, fmt.Errorf("%w: %w", errStopped, err)
		}
		p = p[:bytes]
	}
	answer, err := r.file.Get(r.ctx, offset, int64(len(p)))
	if err != nil {
		return 0, err
	}
	defer answer.Close()
	if answer.FileBytes != r.bytes || answer.Version != r.version {
		return 0, fmt.Errorf("%s: %w", r.Name(), r.file.explainChange(answer))
	}
	received := r.file.client.cfg.Received
	if received == nil {
		return io.ReadFull(answer, p)
	}
	total := 0
	for total < len(p) && err == nil {
		var n int
		n, err = io.ReadFull(answer, p[total:min(total+PieceBytes, len(p))])
		total += n
		if refusal := received(r.ctx, n); refusal != nil {
			return total, fmt.Errorf("%w: %w", errStopped, refusal)
		}
	}
	return total, err
}
