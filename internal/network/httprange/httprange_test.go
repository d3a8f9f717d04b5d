package httprange

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

const contents = "0123456789abcdefghij"

func serveContents(w http.ResponseWriter, r *http.Request) {
	http.ServeContent(w, r, "", time.Time{}, strings.NewReader(contents))
}

func fileOn(t *testing.T, cfg Config, handler http.HandlerFunc) *File {
	t.Helper()
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	f, err := NewClient(cfg).File(server.URL + "/file")
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func read(t *testing.T, f *File) (string, error) {
	t.Helper()
	r, err := f.Get(t.Context(), 5, 4)
	if err != nil {
		return "", err
	}
	defer r.Close()
	data, err := io.ReadAll(r)
	return string(data), err
}

func TestOnlyTheRangeThatWasAskedForIsTaken(t *testing.T) {
	partial := func(contentRange, body string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Range", contentRange)
			w.WriteHeader(http.StatusPartialContent)
			io.WriteString(w, body)
		}
	}
	for name, test := range map[string]struct {
		handler http.HandlerFunc
		want    error
	}{
		"honest":         {serveContents, nil},
		"too long":       {partial("bytes 5-8/20", contents[5:]), nil},
		"too short":      {partial("bytes 5-8/20", "56"), io.ErrUnexpectedEOF},
		"another range":  {partial("bytes 0-3/20", "0123"), ErrNoRanges},
		"the whole file": {func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, contents) }, ErrNoRanges},
		"endless redirects": {
			func(w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, "/file", http.StatusFound) }, ErrRefused,
		},
	} {
		got, err := read(t, fileOn(t, Config{}, test.handler))
		if !errors.Is(err, test.want) || (err == nil && got != "5678") {
			t.Errorf("%s: got %q and %v, want %v", name, got, err, test.want)
		}
	}
}

func TestAServerThatFallsSilentIsGivenUp(t *testing.T) {
	f := fileOn(t, Config{Silence: 200 * time.Millisecond}, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Range", "bytes 5-8/20")
		w.WriteHeader(http.StatusPartialContent)
		http.NewResponseController(w).Flush()
		<-r.Context().Done()
	})
	if _, err := read(t, f); !errors.Is(err, errSilent) {
		t.Errorf("got %v", err)
	}
}

func TestRetryAfterIsObeyed(t *testing.T) {
	var refusedAt atomic.Pointer[time.Time]
	f := fileOn(t, Config{}, func(w http.ResponseWriter, r *http.Request) {
		if refusedAt.CompareAndSwap(nil, new(time.Now())) {
			w.Header().Set("Retry-After", "1")
			w.WriteHeader(http.StatusTooManyRequests)
			return
		}
		if waited := time.Since(*refusedAt.Load()); waited < time.Second {
			t.Errorf("it came back after %v", waited)
		}
		serveContents(w, r)
	})
	if _, err := read(t, f); !errors.Is(err, ErrBusy) {
		t.Errorf("got %v", err)
	}
	if _, err := read(t, f); err != nil {
		t.Error(err)
	}
}

func TestAReaderResumesButRefusesAChangedFile(t *testing.T) {
	var requests atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch n := requests.Add(1); {
		case n == 2:
			w.Header().Set("Content-Range", "bytes 0-19/20")
			w.WriteHeader(http.StatusPartialContent)
			io.WriteString(w, contents[:7])
			return
		case n > 3:
			w.Header().Set("ETag", `"new"`)
		}
		serveContents(w, r)
	}))
	defer server.Close()
	r, err := NewClient(Config{}).Open(t.Context(), server.URL)
	if err != nil {
		t.Fatal(err)
	}
	got := make([]byte, r.Size())
	if _, err := r.ReadAt(got, 0); err != nil || !bytes.Equal(got, []byte(contents)) {
		t.Errorf("got %q and %v", got, err)
	}
	if _, err := r.ReadAt(got, 0); !errors.Is(err, ErrChanged) {
		t.Errorf("got %v", err)
	}
}

func TestALocalAddressNeedsLocalTrackers(t *testing.T) {
	for _, test := range []struct {
		trackers, ip string
		want         bool
	}{
		{"203.0.113.1:1", "198.51.100.7", true},
		{"203.0.113.1:1", "192.168.1.1", false},
		{"203.0.113.1:1", "::ffff:192.168.1.1", false},
		{"203.0.113.1:1", "127.0.0.1", false},
		{"203.0.113.1:1", "0.0.0.0", false},
		{"203.0.113.1:1", "fd00::1", false},
		{"tracker.example.org:1", "10.1.2.3", false},
		{"203.0.113.1:1 192.168.1.5:1", "192.168.1.1", false},
		{"100.64.0.9:1", "192.168.1.1", false},
		{"192.168.1.5:1", "192.168.1.1", true},
		{"192.168.1.5:1", "127.0.0.1", false},
		{"attic.local:1", "192.168.1.1", true},
		{"attic.local:1", "169.254.169.254", false},
		{"127.0.0.1:1", "192.168.1.1", true},
		{"localhost:1", "::1", true},
	} {
		if err := Beside(strings.Fields(test.trackers))(netip.MustParseAddr(test.ip)); (err == nil) != test.want {
			t.Errorf("trackers at %s, server at %s: got %v", test.trackers, test.ip, err)
		}
	}
}

func TestNeitherANameNorARedirectGetsRoundThePermit(t *testing.T) {
	router := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("the router was called") }))
	defer router.Close()
	var dials atomic.Int32
	public := Beside([]string{"203.0.113.1:1"})
	cfg := Config{Permit: func(ip netip.Addr) error {
		if dials.Add(1) == 1 {
			// The first server is permitted, as if it were on the Internet.
			return nil
		}
		return public(ip)
	}}
	f := fileOn(t, cfg, func(w http.ResponseWriter, r *http.Request) {
		http.Redirect(w, r, strings.Replace(router.URL, "127.0.0.1", "localhost", 1), http.StatusFound)
	})
	if _, err := read(t, f); !errors.Is(err, ErrForbidden) {
		t.Errorf("got %v", err)
	}
}

func TestTheTokenIsOnlyForTheHubsFiles(t *testing.T) {
	for address, want := range map[string]bool{
		"https://huggingface.co/owner/repo/resolve/main/dir/model.gguf":       true,
		"http://huggingface.co/owner/repo/resolve/main/model.gguf":            false,
		"https://huggingface.co.example.org/owner/repo/resolve/main/a.gguf":   false,
		"https://cdn.huggingface.co/owner/repo/resolve/main/model.gguf":       false,
		"https://huggingface.co/api/whoami-v2":                                false,
		"https://huggingface.co/a/b/resolve/main/../../../../api/whoami-v2":   false,
		"https://huggingface.co/a/b/resolve/main/%2e%2e/%2e%2e/api/whoami-v2": false,
	} {
		if u, _ := url.Parse(address); (Hub{}).serves(u) != want {
			t.Errorf("%s: want %v", address, want)
		}
	}
}

func TestOpeningOutlastsASilence(t *testing.T) {
	var requests atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if requests.Add(1) == 1 {
			<-r.Context().Done()
			return
		}
		serveContents(w, r)
	}))
	defer server.Close()
	if _, err := NewClient(Config{Silence: 500 * time.Millisecond}).Open(t.Context(), server.URL); err != nil {
		t.Error(err)
	}
}
