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
)

const (
	maxRedirects = 10
	// A server that says it is busy, but not for how long, is left alone for leastWait, and for twice as long each
	// time that it says so again. None is left alone for more than mostWait.
	leastWait = time.Second / 2
	mostWait  = 10 * time.Minute
	// A small body is read to its end, which keeps the connection for the next request.
	drainBytes = 16 << 10
)

var (
	// ErrNoRanges reports a server that answers with the whole file, or with another range than was asked for.
	ErrNoRanges = errors.New("the server does not answer requests for a range of the file")
	// ErrBusy reports a server that has asked to be left alone for a while.
	ErrBusy = errors.New("the server is busy")
	// ErrRefused reports an answer that trying again will not change, such as 404.
	ErrRefused = errors.New("the server refused")

	errSilent = errors.New("the server has stopped sending")
)

// File is a file on a web server. It is safe for concurrent use.
type File struct {
	client  *Client
	address *url.URL
	// locating is held by the one request that may be following the redirects from address.
	locating chan struct{}

	mu        sync.Mutex
	location  *url.URL // where the last redirect led; nil until a request has worked
	busyUntil time.Time
	busyWait  time.Duration // the last wait of our own choosing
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

// Version is what a server says in order to tell a file's present contents from others. It is zero if it says nothing.
type Version struct{ etag, lastModified string }

func versionOf(h http.Header) Version {
	v := Version{etag: h.Get("ETag")}
	if !v.strong() { // the caches of one content network agree on a strong tag, but not always on the time
		v.lastModified = h.Get("Last-Modified")
	}
	return v
}

// strong reports whether the server promises the same bytes for as long as it gives the same Version. A time is no
// such promise: it counts whole seconds, and tools that copy or unpack files preserve it.
func (v Version) strong() bool { return v.etag != "" && !strings.HasPrefix(v.etag, "W/") }

// Route says where a request went in the end, and when it had its connection. It is zero with a Config.Transport.
type Route struct {
	Server netip.Addr
	SentAt time.Time
}

// watch has the requests that are made with the context keep the Route up to date.
func (r *Route) watch(ctx context.Context) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		addr, _ := netip.ParseAddrPort(info.Conn.RemoteAddr().String()) // or it stays zero
		*r = Route{Server: addr.Addr().Unmap(), SentAt: time.Now()}
	}})
}

// Get asks for length bytes from offset on. It first waits for as long as the server has asked it to.
func (f *File) Get(ctx context.Context, offset, length int64) (*Range, error) {
	if err := f.awaitTurn(ctx); err != nil {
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
		r.FileBytes, last = resp.ContentLength, resp.ContentLength-1
	} else if _, err := fmt.Sscanf(resp.Header.Get("Content-Range"), "bytes %d-%d/%d", &first, &last, &r.FileBytes); err != nil {
		first = -1
	}
	if first != offset || last != offset+length-1 {
		b.Close()
		return nil, fmt.Errorf("%s: %w", f.address.Host, ErrNoRanges)
	}
	return r, nil
}

// request tries where the last redirect led. If that has expired, it starts again from the file's address.
func (f *File) request(ctx context.Context, byteRange string) (*http.Response, error) {
	tried := f.lastLocation()
	if tried != nil {
		resp, err := f.follow(ctx, tried, byteRange)
		if err == nil || tried == f.address || errors.Is(err, ErrBusy) || ctx.Err() != nil {
			return resp, err
		}
	}
	select {
	case f.locating <- struct{}{}:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if location := f.lastLocation(); location != tried { // another request has just found it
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
	return nil, fmt.Errorf("%w: it redirects more than %d times", ErrRefused, maxRedirects)
}

// found notes that a request which began at start was answered at location.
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
		return fmt.Errorf("%w (%s), and is left alone for %v", ErrBusy, status(code), f.backOff(retryAfter(resp.Header)).Round(time.Second/10))
	}
	return f.client.refusal(u, resp.StatusCode)
}

func (c *Client) refusal(u *url.URL, code int) error {
	switch {
	case (code == http.StatusUnauthorized || code == http.StatusForbidden) && c.cfg.Hub.serves(u):
		return fmt.Errorf("%w (%s); if the model is gated, accept its terms on that site and set HF_TOKEN", ErrRefused, status(code))
	case code/100 == 5 || code == http.StatusRequestTimeout:
		return fmt.Errorf("the server failed (%s)", status(code))
	default:
		return fmt.Errorf("%w (%s)", ErrRefused, status(code))
	}
}

// status avoids the server's own words, which could be anything and are shown in a terminal.
func status(code int) string { return fmt.Sprint(code, " ", http.StatusText(code)) }

// backOff holds requests back for as long as the server asked, if it did, and returns how long that is.
func (f *File) backOff(asked time.Duration) time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	if now.After(f.busyUntil) { // requests that were sent together count once
		f.busyWait = min(max(2*f.busyWait, leastWait), mostWait)
	}
	if until := now.Add(min(cmp.Or(asked, f.busyWait), mostWait)); until.After(f.busyUntil) {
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

// wait returns how much longer the server is to be left alone.
func (f *File) wait() time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	return time.Until(f.busyUntil)
}

func (f *File) awaitTurn(ctx context.Context) error {
	for f.wait() > 0 {
		if err := sleep(ctx, f.wait()); err != nil {
			return fmt.Errorf("%s: %w: %w", f.address.Host, ErrBusy, err)
		}
	}
	return nil
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// body is an answer's bytes. Each read has a deadline, so a slow reader is never blamed on the server.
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
