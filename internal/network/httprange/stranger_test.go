package httprange

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStrangerGetsNothingThatOnlyThisUserCould(t *testing.T) {
	const address = defaultEndpoint + "/me/repo/resolve/main/m.gguf"
	for name, hub := range map[string]Hub{"redirect": {}, "mirror": {Endpoint: "https://mirror.example"}, "token": {Token: "mine"}} {
		public := true
		f := fileAt(Config{Hub: hub}, address, func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.URL.Host != "huggingface.co":
				serveContents(w, r)
			case public || r.Header.Get("Authorization") != "":
				http.Redirect(w, r, "https://cdn.example/m", http.StatusFound)
			default:
				http.NotFound(w, r)
			}
		})
		for _, public = range []bool{true, false} {
			if _, err := read(t, f); err != nil {
				t.Fatalf("%s: %v", name, err)
			}
			strangers, _ := f.client.Stranger().File(address)
			if _, err := read(t, strangers); (err == nil) != public {
				t.Errorf("%s: while public is %v, a stranger gets %v", name, public, err)
			}
		}
	}
}

func TestAStrangerWaitsAsLongAsAnEarlierOneWasTold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub := fakeHub{limitedUntil: time.Now().Add(90 * time.Second)}
		client := hub.client(Config{})
		for _, want := range []error{ErrBusy, nil} {
			f, _ := client.Stranger().File(pinned)
			if _, err := read(t, f); !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		}
	})
}

func TestAStrangerTakesNoAnswerFromItsProxysCache(t *testing.T) {
	cache := inProcess(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Age", "7") })
	transport := uncached{cache, http.ProxyURL(&url.URL{Host: "proxy.example"})}
	for address, want := range map[string]error{"http://example.org/m": errCached, "https://example.org/m": nil} {
		resp, err := transport.RoundTrip(httptest.NewRequestWithContext(t.Context(), http.MethodGet, address, nil))
		if !errors.Is(err, want) {
			t.Errorf("%s gives %v, want %v", address, err, want)
		}
		if err == nil {
			resp.Body.Close()
		}
	}
}
