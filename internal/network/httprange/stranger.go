package httprange

import (
	"fmt"
	"net/http"
	"net/url"
)

var errCached = fmt.Errorf("%w: the answer may have come from the cache of this machine's proxy", ErrRefused)

// Stranger returns a Client that gets from a server only what anybody else would get now. It has neither the user's mirror nor
// their token, asks caches to stand aside, and each call of File gives a File that knows no redirect. It shares c's connections and
// limits, and need not be closed.
func (c *Client) Stranger() *Client {
	cfg := c.cfg
	cfg.Hub = Hub{}
	cfg.WaitFiles = nil
	cfg.Waiting = nil
	cfg.Transport = uncached{cfg.Transport, http.ProxyFromEnvironment}
	return &Client{cfg: cfg, overhead: c.overhead, parent: c}
}

func (c *Client) strangersFile(address string) (*File, error) {
	usual, err := c.parent.File(address)
	if err != nil {
		return nil, err
	}
	return &File{client: c, address: usual.address, usual: usual, slots: usual.slots, locating: make(chan struct{}, 1)}, nil
}

// uncached is a transport whose answers come from no cache of the user's.
type uncached struct {
	http.RoundTripper
	proxy func(*http.Request) (*url.URL, error)
}

func (u uncached) RoundTrip(req *http.Request) (*http.Response, error) {
	req = req.Clone(req.Context())
	req.Header.Set("Cache-Control", "no-cache")
	resp, err := u.RoundTripper.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	// A cache may answer all the same when it cannot reach the server, and must then give the answer's age (RFC 9111).
	proxy, _ := u.proxy(req) // A bad setting of the proxy has failed the request.
	proxyCanCache := proxy != nil && req.URL.Scheme == "http"
	if age := resp.Header.Get("Age"); proxyCanCache && age != "" && age != "0" {
		resp.Body.Close()
		return nil, errCached
	}
	return resp, nil
}
