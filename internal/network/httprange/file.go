package httprange

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/netip"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxRedirects = 10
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

	// errCrowded reports a server that has answered "busy" while other requests were under way.
	errCrowded      = fmt.Errorf("%w with this machine's other requests", ErrBusy)
	errNoTLS        = fmt.Errorf("%w: the https address redirects to plain http, on which anybody could change what is sent", ErrRefused)
	errRedirectLoop = fmt.Errorf("%w: the address redirects more than %d times", ErrRefused, maxRedirects)
	errSilent       = errors.New("the web server has stopped sending, or has not answered at all")
	errLagging      = errors.New("the connection to the web server is far slower than usual")
)

// File is a file on a web server. It is safe for concurrent use.
type File struct {
	client  *Client
	address *url.URL
	// mirror is where the user's own mirror has the file. It is nil if there is none.
	mirror *url.URL
	// usual, in a Stranger's File, is the parent's File for the same address. The two obey each other's waits.
	usual *File
	// slots is shared by all the files whose addresses name the same server.
	slots *slots
	// locating is a lock that lets only one request at a time follow the redirects from address.
	locating chan struct{}
	// mirrorFailed means that requests begin at address, because the mirror has failed since address last did.
	mirrorFailed atomic.Bool
	// bypassedMirror means that the redirects that last led to an answer began at address.
	bypassedMirror atomic.Bool

	// answeredFrom is the address and port of the latest answer's connection. It is nil until there has been an answer.
	answeredFrom atomic.Pointer[string]

	// statedSHA256 is the hash that a server last gave for the whole file, or nil if none has.
	statedSHA256 atomic.Pointer[[sha256.Size]byte]

	mu sync.Mutex
	// location is where the last redirects led. It is nil until a request has succeeded, and after one has failed.
	location *url.URL
	// busyTarget is where a redirect has led to the answer "busy", until it has been tried once more. A server that allows no burst
	// refuses every request that follows its own redirect at once.
	busyTarget *url.URL
	// targetHasWorked means that the latest busyTarget had brought the file's bytes, and so is no page about maintenance.
	targetHasWorked bool
	// retriedTarget is the busyTarget that was last tried once more. It is nil if a request has succeeded since.
	retriedTarget *url.URL
	// maintenanceUntil is the time until which no busyTarget is kept, because the last one proved to be a page about maintenance.
	maintenanceUntil time.Time
	busyUntil        time.Time
	// askedWait is the Retry-After that busyUntil comes from, or zero if there was none.
	askedWait time.Duration
	// mirrorBusyUntil is kept apart, so that a busy mirror does not hold up requests to the signed address.
	mirrorBusyUntil time.Time
	// mirrorBusySince is when the mirror first refused a request since the last answer, or is zero.
	mirrorBusySince time.Time
	// busyWait is the current backoff, which is used when the server gives no Retry-After.
	busyWait time.Duration
	// lastBackoff is the backoff that followed the last request, or zero if that was answered. longestVainBackoff is the longest
	// after which a request was refused again.
	lastBackoff, longestVainBackoff time.Duration
	// relentedAt is when the server last answered after a backoff that had also been in vain.
	relentedAt time.Time
}

// File returns the file at an http or https address, which is the same File each time. It sends nothing yet.
func (c *Client) File(address string) (*File, error) {
	u, err := url.Parse(address)
	if err != nil {
		return nil, err
	}
	if c.parent != nil {
		return c.strangersFile(address)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.servers[u.Host] == nil {
		c.servers[u.Host] = newSlots()
	}
	if c.files[address] == nil {
		c.files[address] = &File{client: c, address: u, mirror: c.cfg.Hub.mirrorOf(u), slots: c.servers[u.Host], locating: make(chan struct{}, 1)}
	}
	return c.files[address], nil
}

// RequestLimit returns how many requests the file's server is now sent at a time. Any more wait their turn.
func (f *File) RequestLimit() int { return f.slots.currentLimit() }

// ForgetRedirect makes the next request follow the redirects from the start. It is for when an answer has proved wrong,
// since it may have come from a page about maintenance, or from a stale mirror.
func (f *File) ForgetRedirect() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.location = nil
}

// Range is a range of a file, as it arrives. Its reader ends with an error unless all of the bytes come.
type Range struct {
	io.ReadCloser
	Route
	FileBytes int64
	Version   Version

	// location is where the redirects led, and peer is the other end of the connection. Either may be nil.
	location *url.URL
	peer     *string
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

type routeKey struct{}

// watch returns a context whose HTTP requests record their server and start time in r. They record the other end of their
// connection in peer, even if TLS then never begins.
func (r *Route) watch(ctx context.Context, peer *atomic.Pointer[string]) context.Context {
	return httptrace.WithClientTrace(context.WithValue(ctx, routeKey{}, r), &httptrace.ClientTrace{
		ConnectDone: func(_, address string, err error) {
			if err == nil {
				peer.Store(&address)
			}
		},
		GotConn: func(info httptrace.GotConnInfo) {
			address := info.Conn.RemoteAddr().String()
			peer.Store(&address)
			addr, _ := netip.ParseAddrPort(address) // If the address does not parse, Server stays zero.
			*r = Route{Server: addr.Addr().Unmap(), SentAt: time.Now()}
		},
	})
}

func (f *File) getOnce(ctx context.Context, offset, length int64, hurries int) (_ *Range, err error) {
	if err := f.awaitBackoff(ctx); err != nil {
		return nil, err
	}
	release, err := f.slots.take(ctx)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	b := &body{ctx: ctx, file: f, from: http.NoBody, cancel: cancel, release: release}
	b.allowance = newAllowance(&f.slots.pace, f.client.cfg.Silence, hurries)
	// A request that must follow redirects, or find a mirror that works, has no usual time.
	limit := f.client.cfg.Silence
	isDirect := f.lastLocation() != nil
	if isDirect {
		limit = b.allowance.left()
	}
	defer b.watch(limit)()
	began := time.Now()
	defer func() {
		if err != nil {
			if atSubstitute := b.failed(err); atSubstitute && errors.Is(err, ErrRefused) {
				err = errOtherCopy
			}
			b.Close()
		}
	}()

	var route Route
	resp, err := f.request(route.watch(ctx, &b.peer), fmt.Sprintf("bytes=%d-%d", offset, offset+length-1)) //nolint:bodyclose // b closes it
	if err != nil {
		return nil, err
	}
	b.from = resp.Body
	r := &Range{ReadCloser: b, Route: route, Version: versionOf(resp.Header), location: f.lastLocation(), peer: b.peer.Load()}
	first := int64(-1)
	var last int64
	switch {
	case resp.StatusCode == http.StatusPartialContent:
		if _, err := fmt.Sscanf(resp.Header.Get("Content-Range"), "bytes %d-%d/%d", &first, &last, &r.FileBytes); err != nil {
			return nil, ErrNoRanges
		}
	case resp.ContentLength == length:
		first = 0
		last = length - 1
		r.FileBytes = length
	}
	if first != offset || last < first || last >= offset+length {
		return nil, ErrNoRanges
	}
	b.left = last + 1 - first
	f.answeredFrom.Store(cmp.Or(r.peer, new(string)))
	f.slots.answered()
	if isDirect {
		f.slots.pace.answeredAfter(time.Since(began))
	}
	return r, nil
}

// request sends a range request to where the last redirects led. If that address has
// expired, it follows the redirects again from the start.
func (f *File) request(ctx context.Context, byteRange string) (*http.Response, error) {
	var tried *url.URL
	// The second try is for a location that another request has found while this one waited for the lock. That may
	// fail too, if it is good for only one request, and this one then follows the redirects itself.
	for tries := 0; ; tries++ {
		if location := f.lastLocation(); location != nil && location != tried {
			tried = location
			resp, err := f.follow(ctx, location, byteRange)
			retryIsUseless := location == f.address || errors.Is(err, ErrBusy) || ctx.Err() != nil
			if err == nil || retryIsUseless {
				return resp, err
			}
		}
		select {
		case f.locating <- struct{}{}:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
		foundMeanwhile := f.lastLocation() != nil && f.lastLocation() != tried
		if tries > 0 || !foundMeanwhile {
			break
		}
		<-f.locating
	}
	defer func() { <-f.locating }()
	if target := f.takeBusyTarget(); target != nil {
		resp, err := f.follow(ctx, target, byteRange)
		if err == nil || errors.Is(err, ErrBusy) || ctx.Err() != nil {
			return resp, err
		}
	}
	return f.locate(ctx, byteRange)
}

// locate follows the redirects from the start. If the user has a mirror, it tries that and the signed address in turn,
// beginning with the one that did not fail last. The caller must hold f.locating.
func (f *File) locate(ctx context.Context, byteRange string) (*http.Response, error) {
	if f.mirror == nil {
		return f.follow(ctx, f.address, byteRange)
	}
	var failures error
	for range 2 {
		start := f.mirror
		if f.mirrorIsBusy() {
			f.mirrorFailed.Store(true)
		}
		if f.mirrorFailed.Load() {
			start = f.address
		}
		resp, err := f.follow(ctx, start, byteRange)
		if err == nil || errors.Is(err, ErrBusy) {
			f.bypassedMirror.Store(start == f.address)
		}
		if err == nil || errors.Is(err, ErrBusy) || errors.Is(err, context.Canceled) {
			return resp, err
		}
		f.mirrorFailed.Store(start == f.mirror)
		failures = errors.Join(failures, err)
		if ctx.Err() != nil {
			break
		}
	}
	return nil, failures
}

// givesUpOnMirror notes that the mirror is busy, and reports whether to try the signed address. That may be blocked, so a
// mirror that only limits requests is waited for like any other server.
func (f *File) givesUpOnMirror(asked time.Duration) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	if f.mirrorBusySince.IsZero() {
		f.mirrorBusySince = now
	}
	if now.Sub(f.mirrorBusySince)+asked <= maxBackoff {
		return false
	}
	f.mirrorBusySince = time.Time{}
	f.mirrorBusyUntil = now.Add(min(cmp.Or(asked, minWait), maxRetryAfter))
	return true
}

func (f *File) mirrorIsBusy() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return time.Now().Before(f.mirrorBusyUntil)
}

// SentWrongBytes is like ForgetRedirect, and also turns from the user's mirror to the signed address, or back.
// It turns from the one that answered last, so several wrong answers at once count as one.
func (f *File) SentWrongBytes() {
	f.mirrorFailed.Store(!f.bypassedMirror.Load())
	f.client.turnBack(f.answeredFrom.Load())
	f.ForgetRedirect()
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
		resp, err := f.ask(f.markIfMirror(ctx, start, u), u, byteRange)
		if err != nil {
			return nil, err
		}
		f.noteStatedHash(resp.Header)
		if resp.StatusCode == http.StatusPartialContent || resp.StatusCode == http.StatusOK {
			f.found(start, u)
			return resp, nil
		}
		discard(resp)
		if resp.StatusCode == http.StatusNotFound && f.client.cfg.Verifies {
			if moved := onMainBranch(u); moved != nil {
				u = moved
				continue
			}
		}
		next, err := resp.Location()
		if err != nil || resp.StatusCode/100 != 3 {
			err = f.explain(u, resp)
			// A longer wait more likely comes from a page about maintenance, which would only ask for it again.
			mayLimitRate := errors.Is(err, ErrBusy) && retryAfter(resp.Header) <= maxLimitWait
			if resp.StatusCode == http.StatusServiceUnavailable && retryAfter(resp.Header) > briefWait {
				f.noteMaintenance(u)
			}
			// An address that has worked is kept through one refusal. A 503 may mean that the redirect now leads elsewhere,
			// so it is worth only a short wait.
			worthAWait := resp.StatusCode == http.StatusTooManyRequests || retryAfter(resp.Header) <= maxBackoff
			rationsAnswers := worthAWait && retryAfter(resp.Header) > 0 && f.isProvenTarget(u)
			if mayLimitRate && (u != start || rationsAnswers) {
				f.keepBusyTarget(u, u == start)
			}
			return nil, err
		}
		if f.client.leavesTLS(u, next) {
			return nil, errNoTLS
		}
		u = next
	}
	return nil, errRedirectLoop
}

// found records that a request to start was answered at location, so that later requests can skip the redirects.
func (f *File) found(start, location *url.URL) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if start == f.address || start == f.mirror || start != location {
		f.location = location
	}
	f.busyTarget = nil
	f.retriedTarget = nil
	f.maintenanceUntil = time.Time{}
	if f.lastBackoff > 0 && f.lastBackoff <= f.longestVainBackoff {
		f.relentedAt = time.Now()
	}
	f.lastBackoff = 0
	f.busyWait /= 2
	f.mirrorBusySince = time.Time{}
}

// explain turns an answer without the file's bytes into an error.
func (f *File) explain(u *url.URL, resp *http.Response) error {
	if code := resp.StatusCode; isBusy(code) {
		if f.mirror != nil && !f.mirrorFailed.Load() && f.givesUpOnMirror(retryAfter(resp.Header)) {
			return fmt.Errorf("the mirror %s is busy (%s)", f.mirror.Host, status(code))
		}
		if f.slots.refused() && retryAfter(resp.Header) == 0 {
			return errCrowded
		}
		if isResolver(u) && code == http.StatusTooManyRequests {
			for _, sibling := range f.unresolvedSiblings() {
				sibling.holdBack(retryAfter(resp.Header))
			}
		}
		return fmt.Errorf("%w (%s), so no more requests go to that server for %v", ErrBusy, status(code), f.backOff(retryAfter(resp.Header)).Round(time.Second/10))
	}
	return f.client.refusal(u, resp)
}

func isBusy(code int) bool {
	return code == http.StatusTooManyRequests || code == http.StatusServiceUnavailable
}

func (c *Client) refusal(u *url.URL, resp *http.Response) error {
	code := resp.StatusCode
	switch advice := hubAdvice(resp); {
	case advice != "" && c.cfg.Hub.hosts(u):
		return fmt.Errorf("%w (%s); %s", ErrRefused, status(code), advice)
	case code/100 == 5 || code == http.StatusRequestTimeout:
		return fmt.Errorf("the web server answered with an error (%s)%s", status(code), proxyAdvice(resp))
	default:
		return fmt.Errorf("%w (%s)%s", ErrRefused, status(code), proxyAdvice(resp))
	}
}

// status returns the standard text of an HTTP status. The server's own text
// could be anything, so it is not shown in a terminal.
func status(code int) string { return fmt.Sprint(code, " ", http.StatusText(code)) }
