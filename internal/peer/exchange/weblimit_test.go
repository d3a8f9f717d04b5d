package exchange

import (
	"context"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network/httprange"
	"github.com/kestrel-commons/kestrel/internal/peer/webseed"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A busySite serves a file once, and then refuses.
type busySite struct {
	path, retryAfter string
	hasAnswered      bool
}

func (s *busySite) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	if s.hasAnswered {
		w.Header().Set("Retry-After", s.retryAfter)
		w.WriteHeader(http.StatusTooManyRequests)
	} else {
		http.ServeFile(w, r, s.path)
	}
	s.hasAnswered = true
	return w.Result(), nil
}

func TestAWebServerThatAnswersNowAndThenIsReachable(t *testing.T) {
	path := filepath.Join(t.TempDir(), "m.gguf")
	spec := synth.DefaultSpec()
	spec.Layers = 2
	spec.Experts = 8
	if err := synth.Generate(path, spec); err != nil {
		t.Fatal(err)
	}
	model, err := gguf.OpenModel(path)
	if err != nil {
		t.Fatal(err)
	}
	defer model.Close()
	layout, err := manifest.LayOut(model, manifest.Options{ChunkBytes: 3000})
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		retryAfter string
		class      wire.Class
		excused    bool
	}{
		{"", wire.ClassDemand, true}, {"", wire.ClassRepair, false},
		{"300", wire.ClassPrefetch, true}, {"300", wire.ClassDemand, false}, {"3600", wire.ClassPrefetch, false},
		{"1", wire.ClassPrefetch, true}, {"5", wire.ClassPrefetch, true}, {"5", wire.ClassDemand, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			client := httprange.NewClient(httprange.Config{Transport: &busySite{path: path, retryAfter: c.retryAfter}})
			server, _ := webseed.NewServer(client, &manifest.Manifest{Layout: layout}, "https://example.org/m.gguf")
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			for range 2 {
				server.Ping(ctx)
			}
			if isShort := len(c.retryAfter) == 1; isShort {
				for range 10 { // The one answer is then long past.
					server.Ping(t.Context())
				}
			}
			x := &Exchange{web: map[manifest.ModelID]*webServer{0: {Server: server}}}
			f := &fetch{class: c.class, missing: []manifest.Ref{{}}, patience: patience{sinceProgress: 1}}
			if (webServers{x}).excuse(f); (f.patience.sinceProgress == 0) != c.excused {
				t.Errorf("%+v did not hold", c)
			}
		})
	}
}
