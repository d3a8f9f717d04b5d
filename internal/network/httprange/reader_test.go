package httprange

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const resolvedFile = "/owner/repo/resolve/main/m.gguf"

func addressOf(t *testing.T, handler http.HandlerFunc) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL + resolvedFile
}

func mustOpen(t *testing.T, c *Client, address string) *Reader {
	t.Helper()
	r, err := c.Open(t.Context(), address)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func stateHash(w http.ResponseWriter, of string) {
	w.Header().Set("X-Linked-Etag", fmt.Sprintf(`"%x"`, sha256.Sum256([]byte(of))))
}

func TestAHashThatIsStatedOnlyToHEADCounts(t *testing.T) {
	r := mustOpen(t, NewClient(Config{}), addressOf(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodHead {
			stateHash(w, contents)
		}
		serveContents(w, r)
	}))
	if got := r.StatedSHA256(); got == nil || *got != sha256.Sum256([]byte(contents)) {
		t.Errorf("the stated hash is %x", got)
	}
}

// redirector redirects to a new address each time, with an ETag of its own, which serves for ever what was current then.
func redirector(t *testing.T, current *atomic.Value, statesHash bool) (address string) {
	var redirects atomic.Int32
	return addressOf(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != resolvedFile {
			w.Header().Set("ETag", fmt.Sprintf("%q", r.URL.Path))
			http.ServeContent(w, r, "", time.Time{}, strings.NewReader(r.URL.RawQuery))
			return
		}
		if statesHash {
			stateHash(w, current.Load().(string))
		}
		http.Redirect(w, r, fmt.Sprintf("/%d?%s", redirects.Add(1), current.Load()), http.StatusFound)
	})
}

func TestAReaderNoticesANewFileBehindARedirect(t *testing.T) {
	var current atomic.Value
	for now, want := range map[string]error{"old": nil, "new": ErrChanged} {
		current.Store("old")
		r := mustOpen(t, NewClient(Config{}), redirector(t, &current, true))
		current.Store(now)
		if _, err := r.CheckUnchanged(); !errors.Is(err, want) {
			t.Errorf("with the %s file, got %v, want %v", now, err, want)
		}
	}
}

func TestASecondReadingBeginsAtTheAddress(t *testing.T) {
	var current atomic.Value
	c, address := NewClient(Config{}), redirector(t, &current, false)
	for _, want := range []string{"old", "new"} {
		current.Store(want)
		got := make([]byte, len(want))
		if _, err := mustOpen(t, c, address).ReadAt(got, 0); err != nil || string(got) != want {
			t.Errorf("got %q and %v, want %q", got, err, want)
		}
	}
}

func TestOneFailureOfTheServerEndsNoPublishing(t *testing.T) {
	t.Parallel()
	var fails atomic.Bool
	address := addressOf(t, func(w http.ResponseWriter, r *http.Request) {
		if fails.Swap(false) {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		w.Header().Set(commitHeader, strings.Repeat("a", 40))
		serveContents(w, r)
	})
	c := NewClient(Config{Hub: Hub{Endpoint: strings.TrimSuffix(address, resolvedFile)}})
	fails.Store(true)
	if _, err := c.Locate(t.Context(), address); err != nil {
		t.Error(err)
	}
	for range 2 {
		fails.Store(true)
		mustOpen(t, c, address)
	}
}

func TestAModelThatWasQuantisedWithAnImportanceMatrixIsAModel(t *testing.T) {
	for want, other := range map[string]string{
		"M-Q4_K_M-imatrix.gguf": "M-F16.gguf",
		"M.iq3_xs.imatrix.gguf": "M.imatrix.gguf",
		"M-Q4_K_M.gguf":         "M-Q4_K_M.imatrix.gguf",
		"M-Q8_0.gguf":           "M-Q8_0-imatrix.gguf",
	} {
		if got, err := (hubName{}).choose([]string{other, want}); got != want {
			t.Errorf("got %q and %v, want %q", got, err, want)
		}
	}
}

func TestAReaderAsksOnlyForWhatItIsAllowed(t *testing.T) {
	const allowedBytes = 3
	c := NewClient(Config{Allow: func(_ context.Context, bytes int) (int, error) { return min(bytes, allowedBytes), nil }})
	r := mustOpen(t, c, addressOf(t, func(w http.ResponseWriter, r *http.Request) {
		var first, last int
		fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &first, &last)
		if last-first >= allowedBytes {
			t.Errorf("it asked for bytes %d to %d", first, last)
		}
		serveContents(w, r)
	}))
	got := make([]byte, len(contents))
	if _, err := r.ReadAt(got, 0); err != nil || string(got) != contents {
		t.Errorf("got %q and %v", got, err)
	}
}

func TestAnOutageThatIsAnsweredWith503IsWaitedOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var downUntil time.Time
		client := NewClient(Config{Transport: roundTripFunc(func(r *http.Request) (*http.Response, error) {
			w := httptest.NewRecorder()
			if time.Now().Before(downUntil) {
				w.WriteHeader(http.StatusServiceUnavailable)
			} else {
				serveContents(w, r)
			}
			return w.Result(), nil
		})})
		const address = "https://example.org/m.gguf"
		r := mustOpen(t, client, address)
		downUntil = time.Now().Add(maxOutage / 2)
		if _, err := r.ReadAt(make([]byte, 1), 0); err != nil {
			t.Error(err)
		}
		downUntil = time.Now().Add(maxOutage / 2)
		mustOpen(t, client, address)
		downUntil = time.Now().Add(2 * maxOutage)
		if _, err := r.ReadAt(make([]byte, 1), 0); !errors.Is(err, ErrBusy) {
			t.Errorf("a longer outage gave %v", err)
		}
	})
}

func TestAnETagSpeaksOnlyForTheAddressThatGaveIt(t *testing.T) {
	var target atomic.Value
	address := addressOf(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == resolvedFile {
			http.Redirect(w, r, target.Load().(string), http.StatusFound)
			return
		}
		w.Header().Set("ETag", `"a"`)
		serveContents(w, r)
	})
	versionAt := func(path string) string {
		target.Store(path)
		return mustOpen(t, NewClient(Config{}), address).StrongVersion()
	}
	if old, signedAgain, other := versionAt("/old?sign=1"), versionAt("/old?sign=2"), versionAt("/new"); old == "" || old != signedAgain || old == other {
		t.Errorf("the versions are %q, %q and %q", old, signedAgain, other)
	}
}
