package httprange

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const (
	firstCommit = "aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa"
	pinned      = "https://hub.example/me/repo/resolve/" + firstCommit + "/m.gguf"
)

// A fakeHub behaves as Hugging Face's documents and client say that it does. It signs a CDN address for an hour, and for
// the Range that the resolver was sent.
type fakeHub struct {
	mu sync.Mutex
	// squashed means that the first commit has gone.
	squashed bool
	// limitedUntil is the time until which the hub answers 429.
	limitedUntil time.Time
	// validToken is the only token that the hub knows, and gated says whether it is needed.
	validToken string
	gated      bool
	// requests counts the requests to the hub, and not those to its CDN.
	requests int
}

func (h *fakeHub) client(cfg Config) *Client {
	cfg.Hub.Endpoint = "https://hub.example"
	cfg.Transport = inProcess(h.ServeHTTP)
	return NewClient(cfg)
}

func (h *fakeHub) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	time.Sleep(10 * time.Millisecond)
	h.mu.Lock()
	defer h.mu.Unlock()
	if query := r.URL.Query(); r.URL.Host == "cdn.example" {
		otherRange := query.Get("range") != "" && query.Get("range") != r.Header.Get("Range")
		if otherRange || query.Get("expires") <= fmt.Sprint(time.Now().Unix()) {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		serveContents(w, r)
		return
	}
	h.requests++
	token := strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
	switch left := time.Until(h.limitedUntil); {
	case left > 0:
		w.Header().Set("RateLimit", fmt.Sprintf(`"pages";r=7;t=900, "resolvers";r=0;t=%d`, left/time.Second))
		w.WriteHeader(http.StatusTooManyRequests)
	case token != h.validToken && (token != "" || h.gated):
		w.WriteHeader(http.StatusUnauthorized)
	case strings.HasPrefix(r.URL.Path, "/api/"):
		io.WriteString(w, `{"siblings": [{"rfilename": "m.gguf"}]}`)
	case h.squashed && strings.Contains(r.URL.Path, firstCommit):
		w.Header().Set("X-Error-Code", "RevisionNotFound")
		w.WriteHeader(http.StatusNotFound)
	default:
		w.Header().Set("X-Repo-Commit", firstCommit)
		signed := fmt.Sprintf("https://cdn.example/m?expires=%d&range=%s", time.Now().Add(time.Hour).Unix(), r.Header.Get("Range"))
		http.Redirect(w, r, signed, http.StatusFound)
	}
}

// readEveryByte asks for each byte of a file by itself, all at once.
func readEveryByte(t *testing.T, f *File) {
	var reads sync.WaitGroup
	for i := range len(contents) {
		reads.Go(func() {
			r, err := f.Get(t.Context(), int64(i), 1)
			if err != nil {
				t.Errorf("byte %d: %v", i, err)
				return
			}
			defer r.Close()
			if got, err := io.ReadAll(r); string(got) != contents[i:i+1] {
				t.Errorf("byte %d: got %q and %v", i, got, err)
			}
		})
	}
	reads.Wait()
}

func TestTheHubIsAskedOnceForEachSignedAddress(t *testing.T) {
	for _, address := range []string{pinned, "https://unknown-mirror.example/hf/datasets/me/repo/resolve/main/m.gguf"} {
		synctest.Test(t, func(t *testing.T) {
			var hub fakeHub
			f, _ := hub.client(Config{}).File(address)
			for _, want := range []int{1, 1, 2, 2} {
				readEveryByte(t, f)
				if hub.requests != want {
					t.Errorf("%s: the hub has had %d requests, want %d", address, hub.requests, want)
				}
				time.Sleep(31 * time.Minute)
			}
		})
	}
}

func TestARedirectThatServesOneRequestFailsNoOther(t *testing.T) {
	f := fileAt(Config{}, "https://example.org/m", func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(time.Millisecond)
		switch wanted := r.Header.Get("Range"); r.URL.Path {
		case "/m":
			http.Redirect(w, r, "/"+wanted, http.StatusFound)
		case "/" + wanted:
			serveContents(w, r)
		default:
			w.WriteHeader(http.StatusForbidden)
		}
	})
	readEveryByte(t, f)
}

func TestTheHubsLimitIsWaitedOut(t *testing.T) {
	for _, name := range []string{"hf:me/repo", "hf:me/repo/m.gguf"} {
		synctest.Test(t, func(t *testing.T) {
			hub := fakeHub{limitedUntil: time.Now().Add(290 * time.Second)}
			var told time.Duration
			client := hub.client(Config{Waiting: func(wait time.Duration) { told += wait }})
			address, err := client.Locate(t.Context(), name)
			if address != pinned || hub.requests > 3 || told != 290*time.Second {
				t.Errorf("%s: got %q and %v, with %d requests and a wait of %v", name, address, err, hub.requests, told)
			}
		})
	}
}

func TestTheHubsLimitHoldsBackEveryFileThatMustBeResolved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hub fakeHub
		client := hub.client(Config{})
		resolved, _ := client.File(pinned)
		refused, _ := client.File(pinned + "2")
		unasked, _ := client.File(pinned + "3")
		read(t, resolved)
		hub.limitedUntil = time.Now().Add(90 * time.Second)
		if _, err := read(t, refused); !errors.Is(err, ErrBusy) {
			t.Errorf("got %v", err)
		}
		if _, err := read(t, resolved); err != nil || time.Now().After(hub.limitedUntil) {
			t.Errorf("a file that has its signed address was held back, or gave %v", err)
		}
		for _, f := range []*File{unasked, refused} {
			if _, err := read(t, f); err != nil {
				t.Error(err)
			}
		}
	})
}

func TestOnlyAReaderWithHashesFollowsASquashedCommit(t *testing.T) {
	for _, verifies := range []bool{true, false} {
		hub := fakeHub{squashed: true}
		f, _ := hub.client(Config{Verifies: verifies}).File(pinned)
		got, err := read(t, f)
		if (got == "5678") != verifies || (!verifies && !strings.Contains(fmt.Sprint(err), "no such branch, tag or commit")) {
			t.Errorf("with Verifies %v, got %q and %v", verifies, got, err)
		}
	}
}

func TestAnExpiredTokenDoesNotKeepAPublicModelOut(t *testing.T) {
	hub := fakeHub{validToken: "new"}
	client := hub.client(Config{Hub: Hub{Token: "old"}})
	address, err := client.Locate(t.Context(), "hf:me/repo")
	if err == nil {
		_, err = client.Open(t.Context(), address)
	}
	if err != nil {
		t.Error(err)
	}
}

func TestASavedTokenIsReadAgain(t *testing.T) {
	hub := fakeHub{validToken: "new", gated: true}
	saved := filepath.Join(t.TempDir(), "token")
	f, _ := hub.client(Config{Hub: Hub{TokenFile: saved}}).File(pinned)
	for _, token := range []string{"old", "new"} {
		os.WriteFile(saved, []byte(token), 0o600)
		if _, err := read(t, f); (err == nil) != (token == "new") {
			t.Errorf("with the %s token, got %v", token, err)
		}
	}
}

func TestTheTokenIsFoundWhereTheHubsToolsKeepIt(t *testing.T) {
	home := t.TempDir()
	for _, path := range []string{".cache/huggingface/token", "xdg/huggingface/token", "hf/token", "named"} {
		os.MkdirAll(filepath.Dir(filepath.Join(home, path)), 0o700)
		os.WriteFile(filepath.Join(home, path), []byte("\ufeff"+path+"\r\n"), 0o600)
	}
	for _, name := range []string{"HF_TOKEN", "HUGGING_FACE_HUB_TOKEN", "HF_TOKEN_PATH", "HF_HOME", "XDG_CACHE_HOME", "HF_HUB_DISABLE_IMPLICIT_TOKEN"} {
		t.Setenv(name, "")
	}
	t.Setenv("USERPROFILE", home)
	// Each variable outranks those before it.
	for _, step := range []struct{ name, value, want string }{
		{"HOME", home, ".cache/huggingface/token"},
		{"XDG_CACHE_HOME", filepath.Join(home, "xdg"), "xdg/huggingface/token"},
		{"HF_HOME", "~/hf", "hf/token"},
		{"HF_TOKEN_PATH", "$HOME/named", "named"},
		{"HF_HUB_DISABLE_IMPLICIT_TOKEN", "true", ""},
		{"HUGGING_FACE_HUB_TOKEN", "older", "older"},
		{"HF_TOKEN", "given\r", "given"},
	} {
		t.Setenv(step.name, step.value)
		if got := HubFromEnvironment().token(); got != step.want {
			t.Errorf("with %s, got %q, want %q", step.name, got, step.want)
		}
	}
}

func TestAServerThatTakesOnlyGETIsReadAtAnAddressLikeAResolvers(t *testing.T) {
	// An address that is signed for GET answers 403 to any other method.
	for _, code := range []int{http.StatusForbidden, http.StatusMethodNotAllowed, http.StatusNotImplemented} {
		f := fileAt(Config{}, "https://models.example/me/repo/resolve/main/m.gguf", func(w http.ResponseWriter, r *http.Request) {
			if r.Method != http.MethodGet {
				w.WriteHeader(code)
				return
			}
			serveContents(w, r)
		})
		if _, err := read(t, f); err != nil {
			t.Errorf("with %d for HEAD: %v", code, err)
		}
	}
}
