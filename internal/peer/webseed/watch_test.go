package webseed

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network/httprange"
)

// A changingSite redirects to a file's bytes, which stay there even when the redirect is replaced by a status.
type changingSite struct {
	mu        sync.Mutex
	file      []byte
	status    int
	sentBytes int
}

func (s *changingSite) set(file []byte, status int) (sentBytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.file = file
	s.status = status
	return s.sentBytes
}

func (s *changingSite) RoundTrip(r *http.Request) (*http.Response, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	w := httptest.NewRecorder()
	if r.URL.Path == "/m.gguf" {
		w.Header().Set("Location", "https://cdn.example/bytes")
		w.WriteHeader(s.status)
	} else {
		w.Header().Set("ETag", `"`+manifest.Sum(s.file).String()+`"`)
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(s.file))
		s.sentBytes += w.Body.Len()
	}
	return w.Result(), nil
}

func smallModel(t *testing.T) (*manifest.Manifest, []byte) {
	t.Helper()
	spec := synth.DefaultSpec()
	spec.Layers = 2
	spec.Experts = 8
	spec.SliceBytes = 3000
	spec.DenseBytes = 6000
	path := filepath.Join(t.TempDir(), "model.gguf")
	generated := synth.Generate(path, spec)
	file, read := os.ReadFile(path)
	model, opened := gguf.OpenModel(path)
	if err := errors.Join(generated, read, opened); err != nil {
		t.Fatal(err)
	}
	defer model.Close()
	layout, err := manifest.LayOut(model, manifest.Options{ChunkBytes: 300})
	if err != nil {
		t.Fatal(err)
	}
	var hashes []manifest.Hash
	for i := range layout.Len() {
		data := make([]byte, layout.SliceBytes(i))
		manifest.ReadExtents(model, layout.Extents(i), 0, data)
		hashes = append(hashes, manifest.Cut(data, layout.ChunkBytes()).Slice().Hash)
	}
	m, err := manifest.New("tiny", manifest.EngineSynth, layout, hashes)
	if err != nil {
		t.Fatal(err)
	}
	return m, file
}

func TestAWatchReportsAServerThatHasLostItsModel(t *testing.T) {
	m, file := smallModel(t)
	requantised := slices.Clone(file)
	requantised[m.Extents(m.Len() - 1)[0].Offset]++
	for name, test := range map[string]struct {
		file   []byte
		status int
		lasts  time.Duration
		want   string
	}{
		"deleted":              {file, http.StatusNotFound, 6 * time.Minute, "404"},
		"another size":         {file[1:], http.StatusFound, 6 * time.Minute, "has changed"},
		"other weights":        {requantised, http.StatusFound, 6 * time.Minute, "other weights"},
		"down for good":        {file, http.StatusBadGateway, 15 * time.Minute, "502"},
		"limited for a window": {file, http.StatusTooManyRequests, 6 * time.Minute, ""},
	} {
		synctest.Test(t, func(t *testing.T) {
			site := &changingSite{file: file, status: http.StatusFound}
			origins := func() []Origin { return []Origin{{Name: "tiny", Model: m, Address: "https://example.org/m.gguf"}} }
			watch := NewWatch(httprange.NewClient(httprange.Config{Transport: site}), origins, slog.New(slog.DiscardHandler))
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			go watch.Run(ctx)

			time.Sleep(time.Hour + time.Second)
			if sent := site.set(test.file, test.status); len(watch.Problems()) > 0 || sent > m.SliceBytes(m.Len()-1)+60 {
				t.Errorf("%s: a sound server has sent %d bytes in an hour, and the problems are %q", name, sent, watch.Problems())
			}
			time.Sleep(test.lasts)
			if got := strings.Join(watch.Problems(), ""); !strings.Contains(got, test.want) || (got == "") != (test.want == "") {
				t.Errorf("%s: got %q, want %q", name, got, test.want)
			}
			site.set(file, http.StatusFound)
			time.Sleep(6 * time.Minute)
			if got := watch.Problems(); len(got) > 0 {
				t.Errorf("%s: the server has been fixed, but the problems are %q", name, got)
			}
		})
	}
}
