package llama_test

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
	"github.com/kestrel-commons/kestrel/internal/node"
)

func TestFourChatsShareASmallCache(t *testing.T) {
	t.Parallel()
	path := llamatest.Model{Arch: llamatest.Qwen3MoE, Quantised: true, Experts: 4}.Write(t)
	w := openWeights(t, path)
	expertBytes := int64(w.SliceBytes(w.Len() - 1))
	for _, test := range []struct{ experts, ramBytes int64 }{{1, 0}, {2, 0}, {1, 1}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			cfg := onCPU(t)
			cfg.MemoryBytes = 5 * expertBytes
			whole := closing(t, llama.NewFile(cfg, path))
			whole.PlanFor(test.ramBytes)
			c := newLoadedChatter(t, path, w.DenseBytes()+test.experts*expertBytes, cfg)
			c.engine.PlanFor(test.ramBytes)
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
			defer cancel()
			var chats sync.WaitGroup
			start := make(chan struct{})
			for seed := range uint64(4) {
				req := sampled(letters(seed, 10))
				req.MaxTokens = 8
				want := chat(t, whole, req)
				chats.Go(func() {
					<-start
					if got, err := try(ctx, c.engine, req); err != nil || got != want {
						t.Errorf("chat %d gave %v, %v; want %v", seed, got, err, want)
					}
				})
			}
			close(start)
			chats.Wait()
		})
	}
}

func TestAChatOutlastsACacheThatIsLoweredUnderItsModel(t *testing.T) {
	t.Parallel()
	path := llamatest.Model{Arch: llamatest.Qwen3MoE, Quantised: true, Layers: 2, Experts: 32}.Write(t)
	w := openWeights(t, path)
	c := newLoadedChatter(t, path, 0, onCPU(t))
	chat(t, c.engine, engine.Request{Prompt: "a", MaxTokens: 1})
	c.node.SetLimits(node.Limits{DiskBytes: w.DenseBytes() + 2*int64(w.SliceBytes(w.Len()-1))})
	req := brief(letters(1, 200))
	expect(t, c.engine, req, afresh(t, onCPU(t), path, req))
}

// passWhileStuck expects a request to be answered after stuck has been closed, and only then closes released.
func passWhileStuck(t *testing.T, e *llama.Engine, req engine.Request, want outcome, stuck, released chan struct{}) (wait func()) {
	var passing sync.WaitGroup
	passing.Go(func() {
		<-stuck
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		context.AfterFunc(ctx, func() { close(released) })
		if got, err := try(ctx, e, req); cmp.Or(err, ctx.Err()) != nil || got != want {
			t.Errorf("got %v, %v; want %v", got, cmp.Or(err, ctx.Err()), want)
		}
	})
	return passing.Wait
}

func TestAChatPassesAnyKindOfDownload(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		llamatest.Model
		fits bool
	}{
		"into a small cache": {llamatest.Model{Arch: llamatest.Qwen3MoE, Quantised: true}, false},
		// The first chat uses every expert, so the second lacks only pages.
		"of a lookup table": {llamatest.Model{Arch: llamatest.Qwen4, Quantised: true, Layers: 2, Experts: 2, TableBytes: 32 << 20}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path := test.Write(t)
			w := &stuckWeights{localWeights: openWeights(t, path), stuck: make(chan struct{}), released: make(chan struct{})}
			w.fits = test.fits
			e := closing(t, llama.New(onCPU(t), w.Manifest, w))
			local := engine.Request{Prompt: "a", MaxTokens: 1}
			wantLocal := chat(t, e, local)
			remote := brief(letters(1, 40))
			wantRemote := afresh(t, onCPU(t), path, remote)

			w.armed.Store(true)
			defer passWhileStuck(t, e, local, wantLocal, w.stuck, w.released)()
			expect(t, e, remote, wantRemote)
		})
	}
}

// unrestorableWeights has lost its files while it is armed, and makes the download that would replace them wait until it is released.
type unrestorableWeights struct {
	*localWeights
	armed           atomic.Bool
	stuck, released chan struct{}
}

func (w *unrestorableWeights) Restore(int, []byte) error { return fs.ErrInvalid }

func (w *unrestorableWeights) Verify(int) error {
	if w.armed.Load() {
		return fs.ErrNotExist
	}
	return nil
}

func (w *unrestorableWeights) RefetchPromptly(context.Context, []int) error {
	w.armed.Store(false)
	close(w.stuck)
	<-w.released
	return fs.ErrNotExist
}

func TestAChatEndsWhileAnotherFetchesWhatItMustKeep(t *testing.T) {
	t.Parallel()
	w := &unrestorableWeights{localWeights: openWeights(t, smallModel(t)), stuck: make(chan struct{}), released: make(chan struct{})}
	w.fits = true
	e := closing(t, llama.New(onCPU(t), w.Manifest, w))
	want := chat(t, e, brief("Hi"))

	w.armed.Store(true)
	defer passWhileStuck(t, e, brief("Hi"), want, w.stuck, w.released)()
	if got := chat(t, e, brief("Hi")); got.text != want.text || got.result.NotKept == "" {
		t.Errorf("the chat that lost its files gave %v", got)
	}
}
