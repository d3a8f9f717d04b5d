// Package httprange reads ranges of large files from web servers.
//
// It is a polite client. A redirect is followed once and kept until it stops working, because hubs count those
// requests. After a 429 or a 503 it sends that file's server nothing for as long as it was told to wait.
// It checks that each answer is the range that was asked for, but not what is in it: that is for the caller.
package httprange

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/netip"
	"net/url"
	"sync"
	"syscall"
	"time"
)

const (
	// MaxRequests is how many requests a Client has under way to one server at most. Each has its own connection, so
	// that the link can be filled even if the server throttles each connection or the path loses packets.
	MaxRequests = 16

	// defaultSilence is how long a server may send nothing before a request fails.
	defaultSilence = 20 * time.Second
	maxHeaderBytes = 64 << 10
)

// Config holds a Client's settings. The zero value may connect to any address, and has no access token.
type Config struct {
	// Permit, if set, is called with each IP address just before it is dialled, and may forbid it. So neither DNS
	// nor a redirect can bypass the check. File proxy.go says how it is kept behind the user's proxy.
	Permit func(netip.Addr) error
	// TrustProxy lets the user's proxy be sent an HTTPS name whose addresses Permit has not seen, because the lookup failed.
	TrustProxy bool
	// Halted, if set, returns an error while the Client must not download anything.
	Halted func() error
	// Hub is the site that `hf:` names refer to, and the only server that is sent the access token.
	Hub Hub
	// Silence is how long a server may send nothing before a request fails. Zero means defaultSilence.
	Silence time.Duration
	// KeepTLS refuses a redirect from https to http. It is for a caller that has no hashes to check the bytes against.
	KeepTLS bool
	// Verifies means that the caller checks every byte against hashes. A file whose commit has gone from the hub may then
	// be read from the repository's main branch.
	Verifies bool
	// Waiting, if set, is called when a server has asked for no requests for more than a few seconds.
	Waiting func(time.Duration)
	// Retrying, if set, is told why a Reader has failed for a while, and goes on trying.
	Retrying func(error)
	// Allow, if set, is called before a Reader asks for some bytes. It may wait, and returns how many of them may be asked for now.
	Allow func(ctx context.Context, bytes int) (int, error)
	// Received, if set, is told of each piece that a Reader has read. It may hold the Reader up, or end it with an error.
	Received func(ctx context.Context, bytes int) error
	// PermitPlain, if set, is called with the IP address that has answered a request over plain HTTP, and may refuse the
	// answer. The address is zero if a proxy hides it.
	PermitPlain func(netip.Addr) error
	// WaitFiles keep the waits that servers have asked for from one process to the next. The Client reads them all, and
	// writes the first.
	WaitFiles []string
	// Transport, if set, carries the requests in place of real connections. It is for emulated links.
	Transport http.RoundTripper
}

// A Client makes HTTP range requests. It is safe for concurrent use.
type Client struct {
	cfg        Config
	transports []*http.Transport
	overhead   *overhead
	detour     detour
	// parent is the Client whose Stranger this is, or nil.
	parent *Client

	mu sync.Mutex
	// files has each File by its address, and servers has the slots of each host that those addresses name.
	files   map[string]*File
	servers map[string]*slots
	// online is the context of the present dials and connections, and disconnect cancels it.
	online     context.Context
	disconnect context.CancelFunc
}

// NewClient returns a Client that has no connections yet.
func NewClient(cfg Config) *Client {
	cfg.Silence = cmp.Or(cfg.Silence, defaultSilence)
	if cfg.Halted == nil {
		cfg.Halted = func() error { return nil }
	}
	c := &Client{cfg: cfg, overhead: new(overhead), files: map[string]*File{}, servers: map[string]*slots{}}
	c.detour.silentAt = make(map[string]time.Time)
	c.online, c.disconnect = context.WithCancel(context.Background())
	var transport http.RoundTripper
	if cfg.Permit == nil {
		transport = c.newTransport(new(net.Dialer), http.ProxyFromEnvironment)
	} else {
		permit := func(_, address string, _ syscall.RawConn) error {
			addr, err := netip.ParseAddrPort(address)
			if err != nil {
				return err
			}
			return cfg.Permit(addr.Addr())
		}
		transport = &vettedProxy{
			permit: cfg.Permit, trusted: cfg.TrustProxy, choose: proxyFromEnvironment,
			lookUp: net.DefaultResolver.LookupNetIP, lookups: map[string]lookup{},
			direct:  c.newTransport(&net.Dialer{Control: permit}, nil),
			proxied: c.newTransport(new(net.Dialer), chosenProxy),
		}
	}
	if cfg.Transport == nil {
		c.cfg.Transport = transport
	}
	c.loadWaits()
	return c
}

func (c *Client) newTransport(dialer *net.Dialer, proxy func(*http.Request) (*url.URL, error)) *http.Transport {
	// The dialler divides this time among a name's addresses. With none, it would wait for a dead one until the request had failed.
	dialer.Timeout = c.cfg.Silence * 3 / 4
	transport := &http.Transport{
		Proxy:                  proxy,
		DialContext:            c.dialWith(dialer),
		Protocols:              new(http.Protocols),
		DisableCompression:     true,
		MaxIdleConnsPerHost:    MaxRequests,
		IdleConnTimeout:        time.Minute,
		TLSHandshakeTimeout:    c.cfg.Silence,
		MaxResponseHeaderBytes: maxHeaderBytes,
	}
	// Use only HTTP/1, because HTTP/2 would put every request on one connection.
	transport.Protocols.SetHTTP1(true)
	c.transports = append(c.transports, transport)
	return transport
}

// leavesTLS reports whether a redirect must be refused because it leads from https to http.
func (c *Client) leavesTLS(from, to *url.URL) bool {
	return c.cfg.KeepTLS && from.Scheme == "https" && to.Scheme != "https"
}

// Halted reports whether the Client may not download anything now.
func (c *Client) Halted() bool { return c.cfg.Halted() != nil }

// Close closes the connections that are not in use.
func (c *Client) Close() error {
	for _, transport := range c.transports {
		transport.CloseIdleConnections()
	}
	return nil
}

// send makes one request, and follows no redirect.
func (c *Client) send(ctx context.Context, method string, u *url.URL, byteRange string) (*http.Response, error) {
	if c.cfg.Hub.serves(u) {
		return c.sendAsUser(ctx, method, u, byteRange)
	}
	return c.sendWith(ctx, method, u, byteRange, "")
}

// discard closes an answer whose body is not wanted, and keeps its connection if the body is short.
func discard(resp *http.Response) {
	_, _ = io.CopyN(io.Discard, resp.Body, drainBytes)
	resp.Body.Close()
}

func (c *Client) sendWith(ctx context.Context, method string, u *url.URL, byteRange, token string) (*http.Response, error) {
	if err := c.cfg.Halted(); err != nil {
		return nil, err
	}
	req, err := http.NewRequestWithContext(ctx, method, u.String(), nil)
	if err != nil {
		return nil, err
	}
	req.Header.Set("User-Agent", "kestrel")
	if byteRange != "" {
		req.Header.Set("Range", byteRange)
	}
	if token != "" {
		req.Header.Set("Authorization", "Bearer "+token)
	}
	resp, err := c.roundTrip(req)
	if err != nil && !errors.Is(err, ErrForbidden) {
		err = cmp.Or(context.Cause(ctx), c.cfg.Halted(), err)
	}
	return resp, err
}

// roundTrip sends a request, and returns the answer unless PermitPlain refuses it.
func (c *Client) roundTrip(req *http.Request) (*http.Response, error) {
	if c.cfg.PermitPlain == nil || req.URL.Scheme == "https" {
		return c.cfg.Transport.RoundTrip(req)
	}
	var server netip.AddrPort
	if proxy, _ := http.ProxyFromEnvironment(req); proxy == nil { // A bad setting of the proxy fails the request.
		req = req.WithContext(httptrace.WithClientTrace(req.Context(), &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
			server, _ = netip.ParseAddrPort(got.Conn.RemoteAddr().String()) // A TCP socket's address always parses.
		}}))
	}
	resp, err := c.cfg.Transport.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	if err := c.cfg.PermitPlain(server.Addr()); err != nil {
		resp.Body.Close()
		return nil, err
	}
	return resp, nil
}
