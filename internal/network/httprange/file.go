package httprange

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/netip"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
)

const (
	maxRedirects = 10
	// minWait and maxWait bound the backoff from a busy server. One that gives no
	// Retry-After gets minWait at first, and twice as long each time.
	minWait = time.Second / 2
	maxWait = 10 * time.Minute
	// drainBytes is how much of an unwanted response body is read, so that its connection can be reused.
	drainBytes = 16 << 10
)

var (
	// ErrNoRanges reports a server that answers with the whole file, or with another range than was asked for.
	ErrNoRanges = errors.New("the web server does not support HTTP range requests for the file")
	// ErrBusy reports a server that has answered 429 or 503, asking for no requests for a while.
	ErrBusy = errors.New("the web server is busy")
	// ErrRefused reports an answer that trying again will not change, such as 404.
	ErrRefused = errors.New("the web server refused the request")

	errSilent = errors.New("the web server stopped sending in the middle of a download")
)

// File is a file on a web server. It is safe for concurrent use.
type File struct {
	client  *Client
	address *url.URL
	// locating is a lock that lets only one request at a time follow the redirects from address.
	locating chan struct{}

	mu sync.Mutex
	// location is where the last redirects led. It is nil until a request has succeeded.
	location  *url.URL
	busyUntil time.Time
	// busyWait is the current backoff, which is used when the server gives no Retry-After.
	busyWait time.Duration
}

// File returns the file at an http or https address. It sends nothing yet.
func (c *Client) File(address string) (*File, error) {
	u, err := url.Parse(address)
	if err != nil {
		return nil, err
	}
	return &File{client: c, address: u, locating: make(chan struct{}, 1)}, nil
}

// Range is the answer to one request. Its reader ends with an error unless all of the bytes come.
type Range struct {
	io.ReadCloser
	Route
	FileBytes int64
	Version   Version
}

// Version holds the ETag or modification time by which a server identifies a
// file's contents. It is zero if the server gives neither.
type Version struct{ etag, lastModified string }

func versionOf(h http.Header) Version {
	v := Version{etag: h.Get("ETag")}
	// A file's modification time identifies its version only if it has no strong ETag, because the caches of one
	// CDN may disagree about that time.
	if !v.strong() {
		v.lastModified = h.Get("Last-Modified")
	}
	return v
}

// strong reports whether the server promises the same bytes for as long as it gives the same Version. A time is no
// such promise: it counts whole seconds, and tools that copy or unpack files preserve it.
func (v Version) strong() bool { return v.etag != "" && !strings.HasPrefix(v.etag, "W/") }

// Route says which server a request went to after any redirects, and when it got
// its connection. It is zero if Config.Transport is set.
type Route struct {
	Server netip.Addr
	SentAt time.Time
}

// watch returns a context whose HTTP requests record their server and start time in r.
func (r *Route) watch(ctx context.Context) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		// If the address does not parse, Server stays zero.
		addr, _ := netip.ParseAddrPort(info.Conn.RemoteAddr().String())
		*r = Route{Server: addr.Addr().Unmap(), SentAt: time.Now()}
	}})
}

// Get requests length bytes of the file, starting at offset. It first waits
// out any backoff that the server has asked for.
func (f *File) Get(ctx context.Context, offset, length int64) (*Range, error) {
	if err := f.awaitBackoff(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	b := &body{ctx: ctx, cancel: cancel, cfg: &f.client.cfg, left: length}
	b.watchdog = time.AfterFunc(b.cfg.Silence, func() { cancel(errSilent) })
	defer b.watchdog.Stop()

	var route Route
	resp, err := f.request(route.watch(ctx), fmt.Sprintf("bytes=%d-%d", offset, offset+length-1)) //nolint:bodyclose // b closes it
	if err != nil {
		cancel(nil)
		return nil, fmt.Errorf("%s: %w", f.address.Host, err)
	}
	b.from = resp.Body
	r := &Range{ReadCloser: b, Route: route, Version: versionOf(resp.Header)}
	var first, last int64
	if resp.StatusCode == http.StatusOK {
		r.FileBytes = resp.ContentLength
		last = resp.ContentLength - 1
	} else if _, err := fmt.Sscanf(resp.Header.Get("Content-Range"), "bytes %d-%d/%d", &first, &last, &r.FileBytes); err != nil {
		first = -1
	}
	if first != offset || last != offset+length-1 {
		b.Close()
		return nil, fmt.Errorf("%s: %w", f.address.Host, ErrNoRanges)
	}
	return r, nil
}

// request sends a range request to where the last redirects led. If that address has
// expired, it follows the redirects again from the start.
func (f *File) request(ctx context.Context, byteRange string) (*http.Response, error) {
	tried := f.lastLocation()
	if tried != nil {
		resp, err := f.follow(ctx, tried, byteRange)
		retryIsUseless := tried == f.address || errors.Is(err, ErrBusy) || ctx.Err() != nil
		if err == nil || retryIsUseless {
			return resp, err
		}
	}
	select {
	case f.locating <- struct{}{}:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	// Another request has followed the redirects while this one waited, so use its result.
	if location := f.lastLocation(); location != tried {
		<-f.locating
		return f.follow(ctx, location, byteRange)
	}
	defer func() { <-f.locating }()
	return f.follow(ctx, f.address, byteRange)
}

func (f *File) lastLocation() *url.URL {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.location
}

// follow makes a request and follows its redirects. It returns only an answer that has the file's bytes.
func (f *File) follow(ctx context.Context, start *url.URL, byteRange string) (*http.Response, error) {
	u := start
	for range maxRedirects {
		if f.wait() > 0 {
			return nil, ErrBusy
		}
		resp, err := f.client.send(ctx, http.MethodGet, u, byteRange)
		if err != nil {
			return nil, err
		}
		if resp.StatusCode == http.StatusPartialContent || resp.StatusCode == http.StatusOK {
			f.found(start, u)
			return resp, nil
		}
		_, _ = io.CopyN(io.Discard, resp.Body, drainBytes)
		resp.Body.Close()
		next, err := resp.Location()
		if err != nil || resp.StatusCode/100 != 3 {
			return nil, f.explain(u, resp)
		}
		u = next
	}
	return nil, fmt.Errorf("%w: the address redirects more than %d times", ErrRefused, maxRedirects)
}

// found records that a request to start was answered at location, so that later requests can skip the redirects.
func (f *File) found(start, location *url.URL) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if start == f.address || start != location {
		f.location = location
	}
	f.busyWait /= 2
}

// explain turns an answer without the file's bytes into an error.
func (f *File) explain(u *url.URL, resp *http.Response) error {
	if code := resp.StatusCode; code == http.StatusTooManyRequests || code == http.StatusServiceUnavailable {
		return fmt.Errorf("%w (%s), so no more requests go to that server for %v", ErrBusy, status(code), f.backOff(retryAfter(resp.Header)).Round(time.Second/10))
	}
	return f.client.refusal(u, resp.StatusCode)
}

func (c *Client) refusal(u *url.URL, code int) error {
	denied := code == http.StatusUnauthorized || code == http.StatusForbidden
	switch {
	case denied && c.cfg.Hub.serves(u):
		return fmt.Errorf("%w (%s); if the model is gated, accept its terms on that site and set HF_TOKEN", ErrRefused, status(code))
	case code/100 == 5 || code == http.StatusRequestTimeout:
		return fmt.Errorf("the web server answered with an error (%s)", status(code))
	default:
		return fmt.Errorf("%w (%s)", ErrRefused, status(code))
	}
}

// status returns the standard text of an HTTP status. The server's own text
// could be anything, so it is not shown in a terminal.
func status(code int) string { return fmt.Sprint(code, " ", http.StatusText(code)) }

// backOff stops requests for as long as the server asked, or else for an exponential backoff, and returns the wait.
func (f *File) backOff(asked time.Duration) time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	// The backoff doubles only once for requests that were refused together.
	if now.After(f.busyUntil) {
		f.busyWait = min(max(2*f.busyWait, minWait), maxWait)
	}
	if until := now.Add(min(cmp.Or(asked, f.busyWait), maxWait)); until.After(f.busyUntil) {
		f.busyUntil = until
	}
	return f.busyUntil.Sub(now)
}

func retryAfter(h http.Header) time.Duration {
	if seconds, err := strconv.ParseUint(h.Get("Retry-After"), 10, 31); err == nil {
		return time.Duration(seconds) * time.Second
	}
	if at, err := http.ParseTime(h.Get("Retry-After")); err == nil {
		return max(time.Until(at), 0)
	}
	return 0
}

// wait returns how much longer requests to the server must be held back.
func (f *File) wait() time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	return time.Until(f.busyUntil)
}

func (f *File) awaitBackoff(ctx context.Context) error {
	for f.wait() > 0 {
		if !ctxtime.Sleep(ctx, f.wait()) {
			return fmt.Errorf("%s: %w: %w", f.address.Host, ErrBusy, context.Cause(ctx))
		}
	}
	return nil
}

// body reads a response's bytes. Its timeout runs only during a read, so
// that a slow caller is never blamed on the server.
type body struct {
	ctx      context.Context
	cancel   context.CancelCauseFunc
	cfg      *Config
	from     io.ReadCloser
	left     int64
	watchdog *time.Timer
}

func (b *body) Read(p []byte) (int, error) {
	if b.left == 0 {
		return 0, io.EOF
	}
	if err := b.cfg.Halted(); err != nil {
		return 0, err
	}
	b.watchdog.Reset(b.cfg.Silence)
	defer b.watchdog.Stop()
	n, err := b.from.Read(p[:min(int64(len(p)), b.left)])
	b.left -= int64(n)
	switch {
	case err == nil || b.left == 0:
		return n, nil
	case errors.Is(err, io.EOF):
		return n, io.ErrUnexpectedEOF
	default:
		return n, cmp.Or(context.Cause(b.ctx), err)
	}
}

func (b *body) Close() error {
	defer b.cancel(nil)
	return b.from.Close()
}
