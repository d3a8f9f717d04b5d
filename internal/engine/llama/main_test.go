package llama_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/child"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/libs"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

const (
	childArg = "be-the-child"
	// theCPU is the device name that the child process reports when it uses no GPU.
	theCPU = "the CPU"
)

func TestMain(m *testing.M) {
	if !slices.Contains(os.Args, childArg) {
		goleak.VerifyTestMain(m)
	} else if err := child.Run(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// onCPU returns a configuration that uses no GPU. It has only one thread, because llama.cpp's
// threads spin while they wait for each other, which is slow on a busy machine.
func onCPU(tb testing.TB) llama.Config {
	tb.Helper()
	if _, err := libs.Find(""); err != nil {
		tb.Fatalf("%v (or: make test-deps)", err)
	}
	return llama.Config{
		ChildArgs: []string{childArg},
		Settings:  llama.Settings{Threads: 1, CPUOnly: true, HashLogits: true},
	}
}

// localWeights stands in for the swarm, and serves slices from a model's own files.
type localWeights struct {
	*manifest.Manifest
	files  gguf.Model
	maxAsk int
	// local makes every slice count as being on the disk already.
	local bool
	// fits makes the disk report room for the whole model. Otherwise the engine calls Acquire
	// before every read.
	fits bool

	mu sync.Mutex
	// asks records the slices of each call of Acquire, other than those for dense slices.
	asks    [][]int
	expects int
	held    int
	// onAcquire, if set, is called before each call of Acquire for experts, and can make it fail.
	onAcquire func(ctx context.Context) error
	// damaged is the index of a slice whose reads fail their verification, or zero for none.
	damaged int
}

func openWeights(tb testing.TB, path string) *localWeights {
	files := must(gguf.OpenModel(path))
	tb.Cleanup(files.Close)
	layout := must(manifest.LayOut(files, manifest.Options{}))
	m := must(manifest.New("test", manifest.EngineLlama, layout, make([]manifest.Hash, layout.Len())))
	return &localWeights{Manifest: m, files: files, maxAsk: m.Len()}
}

func (w *localWeights) Ready([]int) bool { return w.local }
func (w *localWeights) MaxAsk() int      { return w.maxAsk }

func (w *localWeights) Expect(context.Context, []int, []int) []int {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.expects++
	return nil
}

func (w *localWeights) Fits([]int) bool                              { return w.fits }
func (w *localWeights) FitsNow([]int) bool                           { return w.fits }
func (w *localWeights) Refetch(context.Context, []int) error         { return nil }
func (w *localWeights) RefetchPromptly(context.Context, []int) error { return nil }
func (w *localWeights) Pin([]int) func()                             { return func() {} }
func (w *localWeights) Modified(int) (time.Time, error)              { return time.Time{}, nil }
func (w *localWeights) Verify(int) error                             { return nil }
func (w *localWeights) Restore(int, []byte) error                    { return nil }

func (w *localWeights) Acquire(ctx context.Context, ask []int) (func(), error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if ask[0] < w.Dense() {
		return func() {}, nil
	}
	if w.held+len(ask) > w.maxAsk {
		return nil, fmt.Errorf("asked for %d slices while holding %d, with room for %d", len(ask), w.held, w.maxAsk)
	}
	if w.onAcquire != nil {
		if err := w.onAcquire(ctx); err != nil {
			return nil, err
		}
	}
	w.asks = append(w.asks, ask)
	w.held += len(ask)
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.held -= len(ask)
	}, nil
}

func (w *localWeights) Read(_ context.Context, i int, buf []byte) ([]byte, error) {
	buf = slices.Grow(buf[:0], w.SliceBytes(i))[:w.SliceBytes(i)]
	return buf, manifest.ReadExtents(w.files, w.Extents(i), 0, buf)
}

func (w *localWeights) Locate(_ context.Context, i int) (manifest.Location, error) {
	location, err := w.LocateIn(w.files, i)
	if i != 0 && i == w.damaged {
		location.Extents[len(location.Extents)-1].Offset--
	}
	return location, err
}

func (w *localWeights) engine(tb testing.TB, cfg llama.Config) *llama.Engine {
	return closing(tb, llama.New(cfg, w.Manifest, w))
}

func closing(tb testing.TB, e *llama.Engine) *llama.Engine {
	tb.Cleanup(func() { e.Close() })
	return e
}

// A childLog is a log handler that records the process id of each child that an engine starts, and
// the device that the child put its model on.
type childLog struct {
	slog.Handler
	pids    []int
	devices []string
}

func (l *childLog) Enabled(context.Context, slog.Level) bool { return true }

func (l *childLog) Handle(_ context.Context, r slog.Record) error {
	for attr := range r.Attrs {
		switch attr.Key {
		case "pid":
			l.pids = append(l.pids, int(attr.Value.Int64()))
		case "device":
			l.devices = append(l.devices, attr.Value.String())
		}
	}
	return nil
}

// An outcome holds everything about a reply that two equivalent runs must agree on.
type outcome struct {
	text   string
	result engine.Result
	logits manifest.Hash
}

func try(ctx context.Context, e *llama.Engine, req engine.Request) (outcome, error) {
	var text strings.Builder
	done, err := e.ChatInFull(ctx, req, func(piece engine.Piece) error {
		text.WriteString(piece.Content)
		return nil
	})
	// Ignore the number of cached tokens, which depends on earlier chats.
	done.Result.CachedTokens = 0
	return outcome{text.String(), done.Result, done.Logits}, err
}

func chat(tb testing.TB, e *llama.Engine, req engine.Request) outcome {
	tb.Helper()
	got, err := try(tb.Context(), e, req)
	if err != nil {
		tb.Fatal(err)
	}
	return got
}

func expect(tb testing.TB, e *llama.Engine, req engine.Request, want outcome) {
	tb.Helper()
	if got := chat(tb, e, req); got != want {
		tb.Errorf("got  %v\nwant %v", got, want)
	}
}

// ask returns a request whose messages alternate between the user and the assistant.
func ask(messages ...string) engine.Request {
	req := engine.Request{MaxTokens: 16}
	for i, content := range messages {
		req.Messages = append(req.Messages, engine.Message{Role: []string{"user", "assistant"}[i%2], Content: content})
	}
	return req
}
