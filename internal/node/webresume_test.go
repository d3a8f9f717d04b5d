package node_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A stallingSite serves a file until it has sent a number of bytes, and then sends no more.
type stallingSite struct {
	mu   sync.Mutex
	file []byte
	left int
	// changed is closed by the next call of serve, which breaks off the answers that have stalled.
	changed chan struct{}
}

// serve changes the file and the allowance.
func (s *stallingSite) serve(file []byte, bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	close(s.changed)
	s.changed = make(chan struct{})
	s.file = file
	s.left = bytes
}

func (s *stallingSite) RoundTrip(r *http.Request) (*http.Response, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	w := httptest.NewRecorder()
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(s.file))
	resp := w.Result()
	if isPing := w.Body.Len() == 1; !isPing && w.Body.Len() > s.left {
		resp.Body = io.NopCloser(io.MultiReader(io.LimitReader(w.Body, int64(s.left)), stall{r.Context(), s.changed}))
		s.left = 0
	} else if !isPing {
		s.left -= w.Body.Len()
	}
	return resp, nil
}

type stall struct {
	ctx     context.Context
	changed chan struct{}
}

func (s stall) Read([]byte) (int, error) {
	select {
	case <-s.ctx.Done():
	case <-s.changed:
	}
	return 0, io.ErrUnexpectedEOF
}

func TestAStoppedDownloadFromTheWebResumes(t *testing.T) {
	const chunkBytes = 1000
	const sliceBytes = 60 * chunkBytes
	for name, test := range map[string]struct{ firstIsWrong, restarts, peerFinishes bool }{
		"in the same process":           {},
		"after a restart":               {restarts: true},
		"from a peer":                   {restarts: true, peerFinishes: true},
		"after wrong bytes":             {restarts: true, firstIsWrong: true},
		"from a peer after wrong bytes": {restarts: true, firstIsWrong: true, peerFinishes: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			must := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			spec := synth.DefaultSpec()
			spec.Layers = 1
			spec.Experts = 8
			spec.SliceBytes = sliceBytes
			spec.DenseBytes = sliceBytes
			path := filepath.Join(t.TempDir(), "m.gguf")
			must(synth.Generate(path, spec))
			file, err := os.ReadFile(path)
			must(err)
			// The seed is slow, or it might send all that it was first asked for before the chatter could cancel any of that.
			s := nodetest.Publish(t, path, publish.Options{Name: "m", ChunkBytes: chunkBytes}, func(c *node.Config) { c.UpBytesPerS = sliceBytes / 3 })
			must(s.Operator.AddURL(s.Model, "http://site.invalid/m.gguf"))
			s.Await("the seed has let go of the file", func() bool {
				entry, _ := s.Tracker.Metadata().Catalog().Model(s.Model.ID())
				return entry.URL != "" && len(s.Seed.Origin().List()) == 0
			})
			ref := s.Model.Ref(s.Model.FirstExpert())
			slice := s.Model.Slice(int(ref.Index))

			site := &stallingSite{changed: make(chan struct{})}
			cfg := node.Config{DataDir: t.TempDir(), WebEdge: site}
			fetch := func(ctx context.Context, c *node.Chatter) error {
				if _, err := c.TrackerClient().Model(ctx, "m"); err != nil {
					return err
				}
				return c.Exchange().Fetch(ctx, wire.ClassDemand, ref)
			}
			first := slices.Clone(file)
			for i := 0; test.firstIsWrong && i < len(first); i += chunkBytes / 2 {
				first[i]++
			}
			site.serve(first, sliceBytes/2)
			chatter := s.StartChatter(cfg)
			ctx, stop := context.WithCancel(t.Context())
			stopped := make(chan error)
			go func() { stopped <- fetch(ctx, chatter) }()
			// A chunk may lie across two requests, so a few are left unfinished.
			const arrivedBytes = sliceBytes/2 - 6*chunkBytes
			s.Await("half of the slice has come", func() bool { return chatter.Stats().ReceivedBytes >= arrivedBytes })
			stop()
			<-stopped
			if test.restarts {
				must(chatter.Close())
			} else {
				s.Await("the chunks are saved", func() bool { return len(chatter.Store().Unverified.Read(slice))*chunkBytes >= arrivedBytes })
			}

			// The server would stall again before it had sent the whole slice.
			site.serve(file, slice.Bytes-1)
			if test.firstIsWrong {
				site.serve(file, 2*slice.Bytes)
			}
			if test.peerFinishes {
				_, err := s.Operator.Publish(t.Context(), path, publish.Options{Name: "m", ChunkBytes: chunkBytes})
				must(err)
				site.serve(nil, 0)
			}
			if test.restarts {
				chatter = s.StartChatter(cfg)
			}
			before := chatter.Stats().ReceivedBytes
			must(fetch(t.Context(), chatter))
			_, err = chatter.Store().Read(slice, nil)
			must(err)
			if got := chatter.Stats().ReceivedBytes - before; !test.firstIsWrong && got >= int64(slice.Bytes) {
				t.Errorf("the rest of the slice took %d bytes", got)
			}
		})
	}
}
