package httprange

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
)

// A testProxy leads every tunnel to one HTTPS server, and answers plain requests itself. It dials nothing else.
type testProxy struct {
	site *httptest.Server

	mu    sync.Mutex
	asked []string
}

func (p *testProxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	p.mu.Lock()
	p.asked = append(p.asked, r.Method+" "+r.RequestURI)
	p.mu.Unlock()
	if r.Method != http.MethodConnect {
		p.site.Config.Handler.ServeHTTP(w, r)
		return
	}
	client, _, _ := http.NewResponseController(w).Hijack()
	defer client.Close()
	server, err := net.Dial("tcp", p.site.Listener.Addr().String())
	if err != nil {
		return
	}
	io.WriteString(client, "HTTP/1.1 200 OK\r\n\r\n")
	go func() {
		io.Copy(server, client)
		server.Close()
	}()
	io.Copy(client, server)
}

type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func TestAProxyIsUsedButNeverSentIntoTheUsersOwnNetwork(t *testing.T) {
	site := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if to := r.URL.Query().Get("to"); to != "" {
			w.Header().Set("Location", to)
			w.WriteHeader(http.StatusFound)
			return
		}
		if r.URL.Path == "/by-name" {
			http.NotFound(w, r)
			return
		}
		serveContents(w, r)
	}))
	defer site.Close()
	names := map[string][]netip.Addr{
		"models.example.com": {netip.MustParseAddr("2001:db8::7"), netip.MustParseAddr("198.51.100.7")},
		"inside.example.com": {netip.MustParseAddr("198.51.100.7"), netip.MustParseAddr("192.168.1.1")},
		"192.168.1.1":        {netip.MustParseAddr("192.168.1.1")},
	}
	const direct = "it was left to the dialler"
	for _, test := range []struct{ address, wantAsked, want string }{
		{"https://models.example.com/m", "CONNECT models.example.com:443", "5678"},
		{"https://only-the-proxy-knows.example.com/m", "CONNECT only-the-proxy-knows.example.com:443", "5678"},
		{"https://only-the-proxy-knows.example.com/m", "", "config trust-proxy true"},
		{"http://models.example.com/m?to=/a%2520b", "GET http://198.51.100.7:80/m?to=/a%2520b, GET http://198.51.100.7:80/a%20b", "5678"},
		{"http://models.example.com/by-name", "GET http://198.51.100.7:80/by-name", "add it to NO_PROXY"},
		{"http://only-the-proxy-knows.example.com/m", "", "needs an https address"},
		{"https://models.example.com/m?to=https://inside.example.com/", "CONNECT models.example.com:443", direct},
		{"http://inside.example.com/m", "", direct},
		{"https://192.168.1.1/m", "", direct},
		{"https://127.1/m", "", direct},
		{"https://１２７.0.0.１/m", "", direct},
		{"https://printer/m", "", direct},
		{"https://printer.lan./m", "", direct},
	} {
		proxy := &testProxy{site: site}
		listener := httptest.NewServer(proxy)
		client := NewClient(Config{Permit: Beside([]string{"203.0.113.1:1"}), TrustProxy: strings.HasPrefix(test.wantAsked, "CONNECT only-the-proxy")})
		vetted := client.cfg.Transport.(*vettedProxy)
		vetted.choose = func(*url.URL) (*url.URL, error) { return url.Parse(listener.URL) }
		vetted.lookUp = func(_ context.Context, _, host string) ([]netip.Addr, error) { return names[host], nil }
		vetted.direct = roundTripFunc(func(*http.Request) (*http.Response, error) { return nil, errors.New(direct) })
		vetted.proxied.(*http.Transport).TLSClientConfig = site.Client().Transport.(*http.Transport).TLSClientConfig

		f, _ := client.File(test.address)
		got := fmt.Sprint(read(t, f))
		client.Close()
		listener.Close()
		if asked := strings.Join(proxy.asked, ", "); asked != test.wantAsked || !strings.Contains(got, test.want) {
			t.Errorf("%s: the proxy was asked %q, and the result is %s", test.address, asked, got)
		}
	}
}

func TestASlowOrFailedLookupIsNoAnswer(t *testing.T) {
	for _, test := range []struct {
		name, address, answer string
		// delays are how long the name server takes over each lookup, and want is where the last request goes.
		delays []time.Duration
		want   string
	}{
		{"a slow private answer", "https://a.example.com/m", "192.168.1.1", []time.Duration{3 * time.Second}, "the dialler"},
		{"no answer", "https://a.example.com/m", "192.168.1.1", []time.Duration{time.Hour}, "cannot look up"},
		{"a dead first name server", "http://a.example.com/m", "198.51.100.7", []time.Duration{5 * time.Second}, "was proxied"},
		{"one lost lookup", "http://a.example.com/m", "198.51.100.7", []time.Duration{time.Hour, 0}, "was proxied"},
	} {
		synctest.Test(t, func(t *testing.T) {
			var delay time.Duration
			p := NewClient(Config{Permit: Beside(nil)}).cfg.Transport.(*vettedProxy)
			p.choose = func(*url.URL) (*url.URL, error) { return url.Parse("http://proxy.example.com") }
			p.direct = roundTripFunc(func(*http.Request) (*http.Response, error) { return nil, errors.New("it was left to the dialler") })
			p.proxied = roundTripFunc(func(*http.Request) (*http.Response, error) { return nil, errors.New("it was proxied") })
			p.lookUp = func(ctx context.Context, _, _ string) ([]netip.Addr, error) {
				if !ctxtime.Sleep(ctx, delay) {
					return nil, ctx.Err()
				}
				return []netip.Addr{netip.MustParseAddr(test.answer)}, nil
			}
			var err error
			for _, delay = range test.delays {
				_, err = p.RoundTrip(httptest.NewRequest(http.MethodGet, test.address, nil)) //nolint:bodyclose // There is never an answer.
			}
			if !strings.Contains(fmt.Sprint(err), test.want) {
				t.Errorf("%s: %v", test.name, err)
			}
		})
	}
}

func TestAnAttachedNetworkIsLocalEvenIfItIsPublic(t *testing.T) {
	own := []net.Addr{&net.IPNet{IP: net.IPv4(198, 51, 100, 1), Mask: net.CIDRMask(24, 32)}}
	if _, isLocal := localNetworkOf(netip.MustParseAddr("198.51.100.9"), own); !isLocal {
		t.Error("it is taken for the Internet")
	}
}

func TestATunnelsStandInAddressesAreNotTheHome(t *testing.T) {
	own := []net.Addr{
		&net.IPNet{IP: net.IPv4(198, 18, 0, 1), Mask: net.CIDRMask(16, 32)},
		&net.IPNet{IP: net.IPv4(198, 19, 1, 1), Mask: net.CIDRMask(24, 32)},
		&net.IPNet{IP: net.IPv4(10, 0, 0, 1), Mask: net.CIDRMask(8, 32)},
	}
	for ip, want := range map[string]bool{"198.18.0.9": true, "198.18.0.1": false, "198.19.1.9": false, "10.0.0.9": false} {
		if got := isStandIn(netip.MustParseAddr(ip), own); got != want {
			t.Errorf("%s is a stand-in: %v", ip, got)
		}
	}
}
