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
		{"http://models.example.com/m?to=/a%2520b", "GET http://198.51.100.7:80/m?to=/a%2520b, GET http://198.51.100.7:80/a%20b", "5678"},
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
		client := NewClient(Config{Permit: Beside([]string{"203.0.113.1:1"})})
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
