package llama_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
)

// chatsTakeTurns runs more chats at once than the engine has slots. They share their first message, and one is cancelled.
func chatsTakeTurns(t *testing.T, cfg llama.Config, path string) {
	cfg.Parallel = 3
	cfg.MemoryBytes = 1
	whole := closing(t, llama.NewFile(cfg, path))
	w := openWeights(t, path)
	w.maxAsk *= cfg.Parallel
	e := w.engine(t, cfg)
	var chats sync.WaitGroup
	start := make(chan struct{})
	for seed, tokens := range []int{10, 100, 600, 20} {
		req := ask(letters(0, 400), "Yes.", letters(uint64(seed), tokens))
		req.Sampling = engine.Sampling{Temperature: engine.Given(1.0), Seed: int64(seed)}
		want := chat(t, whole, req)
		chats.Go(func() {
			<-start
			for range 2 {
				if got, err := try(t.Context(), e, req); err != nil || got != want {
					t.Errorf("chat %d gave %v, %v; want %v", seed, got, err, want)
				}
			}
		})
	}
	close(start)
	errGone := errors.New("the listener has gone")
	if _, err := e.Chat(t.Context(), ask("Hi"), func(engine.Piece) error { return errGone }); !errors.Is(err, errGone) {
		t.Errorf("got %v, want %v", err, errGone)
	}
	chats.Wait()
}

func TestChatsThatTakeTurnsGiveTheFilesLogits(t *testing.T) {
	t.Parallel()
	forEachKindOfContext(t, func(t *testing.T, _, path string) { chatsTakeTurns(t, onCPU(t), path) })
}

func TestAShortChatPassesALongReply(t *testing.T) {
	t.Parallel()
	e := openWeights(t, smallModel(t)).engine(t, onCPU(t))
	want := chat(t, e, brief("Hi"))
	long := ask(question)
	long.MaxTokens = 0
	ctx, cancel := context.WithCancel(t.Context())
	var short sync.WaitGroup
	startShort := sync.OnceFunc(func() {
		short.Go(func() {
			defer cancel()
			if got, err := try(t.Context(), e, brief("Hi")); err != nil || got != want {
				t.Errorf("got %v, %v; want %v", got, err, want)
			}
		})
	})
	if _, err := e.Chat(ctx, long, func(engine.Piece) error { startShort(); return nil }); !errors.Is(err, context.Canceled) {
		t.Errorf("the reply that fills the context ended first, with %v", err)
	}
	short.Wait()
}

// stuckWeights makes the next download of experts wait until it is released.
type stuckWeights struct {
	*localWeights
	armed           atomic.Bool
	stuck, released chan struct{}
}

func (w *stuckWeights) Acquire(ctx context.Context, ask []int) (func(), error) {
	if ask[0] >= w.Dense() && w.armed.Swap(false) {
		close(w.stuck)
		<-w.released
	}
	return w.localWeights.Acquire(ctx, ask)
}

func TestAChatPassesOneThatWaitsForTheNetwork(t *testing.T) {
	t.Parallel()
	path := smallModel(t)
	w := &stuckWeights{localWeights: openWeights(t, path), stuck: make(chan struct{}), released: make(chan struct{})}
	w.fits = true
	e := closing(t, llama.New(onCPU(t), w.Manifest, w))
	local := engine.Request{Prompt: "a", MaxTokens: 1}
	wantLocal := chat(t, e, local)
	remote := ask(letters(1, 600))
	wantRemote := afresh(t, onCPU(t), path, remote)

	w.armed.Store(true)
	var passing sync.WaitGroup
	passing.Go(func() {
		defer close(w.released)
		<-w.stuck
		if got, err := try(t.Context(), e, local); err != nil || got != wantLocal {
			t.Errorf("got %v, %v; want %v", got, err, wantLocal)
		}
	})
	expect(t, e, remote, wantRemote)
	passing.Wait()
}
