package portmap

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync/atomic"
	"testing"

	igd "github.com/huin/goupnp/dcps/internetgateway2"
)

func TestARouterIsNeverAskedThroughAProxy(t *testing.T) {
	router := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			fmt.Fprintf(w, `<root xmlns="urn:schemas-upnp-org:device-1-0"><device><serviceList><service><serviceType>%s</serviceType>`+
				`<controlURL>/control</controlURL></service></serviceList></device></root>`, igd.URN_WANIPConnection_1)
			return
		}
		fmt.Fprint(w, `<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body><Response>`+
			`<NewExternalIPAddress>203.0.113.7</NewExternalIPAddress></Response></s:Body></s:Envelope>`)
	}))
	defer router.Close()
	// The environment's proxy is never used for loopback, so the test watches the transport that would choose it.
	var proxied atomic.Int32
	usual := http.DefaultTransport
	defer func() { http.DefaultTransport = usual }()
	http.DefaultTransport = &http.Transport{DisableKeepAlives: true, Proxy: func(*http.Request) (*url.URL, error) {
		proxied.Add(1)
		return nil, nil
	}}

	location, _ := url.Parse(router.URL)
	found := searchBy(func(ctx context.Context) ([]*igd.WANIPConnection1, []error, error) {
		routers, err := igd.NewWANIPConnection1ClientsByURLCtx(ctx, location)
		return routers, nil, err
	})(t.Context())
	if len(found) != 1 {
		t.Fatalf("found %d routers", len(found))
	}
	if address, err := found[0].GetExternalIPAddressCtx(t.Context()); address != "203.0.113.7" || proxied.Load() > 0 {
		t.Errorf("got %q and %v, with %d requests that a proxy could have had", address, err, proxied.Load())
	}
}
