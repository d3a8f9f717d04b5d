package httprange

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

// A proxy dials the server itself, where Config.Permit cannot see it. So the server's name is looked up here first, and
// each of its addresses must be permitted. The proxy's own lookup could then get another answer. Over HTTPS a machine
// that it is led to lacks the certificate, and is sent no request. Plain HTTP has no such check, so there the proxy is
// given the address that was permitted, and not the name.

const (
	// lookupTimeout allows for two name servers that are down, which cost 5 s each.
	lookupTimeout = 15 * time.Second
	// trustedLookupTimeout is short, because a network that has only a proxy may never answer a lookup of an outside name.
	trustedLookupTimeout = 2 * time.Second
	lookupLasts          = time.Minute
)

// A vettedProxy sends requests through the user's proxy, to servers that Config.Permit allows. It is safe for concurrent use.
type vettedProxy struct {
	permit func(netip.Addr) error
	// trusted is Config.TrustProxy.
	trusted bool
	choose  func(*url.URL) (*url.URL, error)
	lookUp  func(ctx context.Context, network, host string) ([]netip.Addr, error)
	// direct checks each address as it dials it. proxied dials only the proxy, which the user has chosen.
	direct, proxied http.RoundTripper

	mu      sync.Mutex
	lookups map[string]lookup
}

// A lookup is what was last found out about a server's name.
type lookup struct {
	// addrs has those of IPv4 first, since every proxy can reach those. It is empty if the name could not be resolved.
	addrs      []netip.Addr
	mayBeLocal bool
	// refusal is why Config.Permit forbids one of the addresses, or nil.
	refusal error
	at      time.Time
}

type proxyKey struct{}

// chosenProxy returns the proxy that RoundTrip has chosen for a request.
func chosenProxy(req *http.Request) (*url.URL, error) {
	proxy, _ := req.Context().Value(proxyKey{}).(*url.URL)
	return proxy, nil
}

func proxyFromEnvironment(u *url.URL) (*url.URL, error) {
	return http.ProxyFromEnvironment(&http.Request{URL: u})
}

// RoundTrip implements http.RoundTripper.
func (p *vettedProxy) RoundTrip(req *http.Request) (*http.Response, error) {
	proxy, err := p.choose(req.URL)
	if err != nil {
		return nil, err
	}
	direct := p.direct
	ownersChoice := req.Context().Value(ownersChoiceKey{}) != nil
	if ownersChoice {
		direct = p.proxied // It checks no address, and uses no proxy unless one is chosen below.
	}
	if proxy == nil {
		return direct.RoundTrip(req)
	}
	server := p.vet(req.Context(), req.URL.Hostname())
	// A server in this machine's own network needs no proxy, and the dialler decides whether it may be called.
	if server.mayBeLocal {
		return direct.RoundTrip(req)
	}
	if server.refusal != nil {
		return nil, server.refusal
	}

	addrs := server.addrs
	if len(addrs) == 0 && !ownersChoice {
		if err := p.checkUnresolved(req.URL, proxy); err != nil {
			return nil, err
		}
	}
	sent := req.Clone(context.WithValue(req.Context(), proxyKey{}, proxy))
	if req.URL.Scheme != "https" && !ownersChoice {
		sent.URL.Host = net.JoinHostPort(addrs[0].String(), cmp.Or(req.URL.Port(), "80"))
		// Opaque puts the address in the request's first line. Otherwise that would repeat the Host header.
		sent.URL.Opaque = "//" + sent.URL.Host + req.URL.EscapedPath()
		req = req.WithContext(sent.Context()) // A refusal then names the proxy.
	}
	resp, err := p.proxied.RoundTrip(sent)
	if err != nil {
		return nil, fmt.Errorf("through the proxy %s: %w", proxy.Host, err)
	}
	resp.Request = req // A relative redirect is resolved against this.
	if route, ok := req.Context().Value(routeKey{}).(*Route); ok && len(addrs) > 0 {
		route.Server = addrs[0] // The download crosses the Internet connection, though the proxy may be on this side of it.
	}
	return resp, nil
}

// proxyAdvice returns what to add to the error for an answer, if that came through a proxy that was not given the server's name.
func proxyAdvice(resp *http.Response) string {
	if resp.Request == nil {
		return ""
	}
	proxy, _ := chosenProxy(resp.Request)
	if proxy == nil {
		return ""
	}
	return fmt.Sprintf("; for plain HTTP the proxy %s is given only the server's IP address, so if the server needs its name, "+
		"add it to NO_PROXY or ask the operator for an https address", proxy.Host)
}

// checkUnresolved returns an error unless the proxy may be sent a name that this machine could not look up.
func (p *vettedProxy) checkUnresolved(server, proxy *url.URL) error {
	const cause = "this machine cannot look up the server's name, and so cannot check where the proxy %s would send the request; "
	switch {
	case server.Scheme != "https":
		return fmt.Errorf(cause+"if only the proxy can look names up, the model needs an https address", proxy.Host)
	case !p.trusted:
		return fmt.Errorf(cause+"if only the proxy can look names up, run `kestrel config trust-proxy true`", proxy.Host)
	}
	return nil
}

// looksLocal reports whether a name that cannot be resolved here might mean a private machine to a proxy. Some proxies
// read a name such as 127.1 as an address, and a name in other scripts may turn into one on the way.
func looksLocal(host string) bool {
	host = strings.TrimSuffix(strings.ToLower(host), ".")
	return !publicName.MatchString(host) || isLocalName(host) || strings.HasSuffix(host, ".localhost")
}

var publicName = regexp.MustCompile(`^[a-z0-9._-]+\.[a-z][a-z0-9-]*$`)

func (p *vettedProxy) vet(ctx context.Context, host string) lookup {
	p.mu.Lock()
	known := p.lookups[host]
	p.mu.Unlock()
	if time.Since(known.at) < lookupLasts {
		return known
	}
	timeout := lookupTimeout
	if p.trusted {
		timeout = trustedLookupTimeout
	}
	// A request that is cancelled must not leave the name taken for one that cannot be resolved.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	defer cancel()
	addrs, _ := p.lookUp(ctx, "ip", host) // A failure leaves no addresses.
	found := lookup{mayBeLocal: len(addrs) == 0 && looksLocal(host), at: time.Now()}
	for _, ip := range addrs {
		found.addrs = append(found.addrs, ip.Unmap())
		found.mayBeLocal = found.mayBeLocal || Beside(nil)(ip) != nil
		found.refusal = cmp.Or(found.refusal, p.permit(ip))
	}
	slices.SortStableFunc(found.addrs, func(a, b netip.Addr) int { return a.BitLen() - b.BitLen() })
	isUnjudged := found.refusal != nil && !errors.Is(found.refusal, ErrForbidden)
	if isUnjudged || (len(addrs) == 0 && !p.trusted) {
		return found // The request fails, so the next one must ask again.
	}

	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.lookups, func(_ string, old lookup) bool { return time.Since(old.at) >= lookupLasts })
	p.lookups[host] = found
	return found
}
