package llama_test

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
)

// distantWeights imitates a slow swarm, whose slices arrive only when they are acquired, or after
// some calls of Expect.
type distantWeights struct {
	*localWeights
	// patience is how many calls of Expect it takes for a needed slice to arrive. If it is zero,
	// the slice arrives only when it is acquired.
	patience int

	// mu guards the fields below while several chats run.
	mu sync.Mutex
	// calls counts the calls of Expect that have needed each slice.
	calls    map[int]int
	acquired map[int]bool
	guessed  map[int]bool
	// foreseen counts the slices that were guessed before they were first acquired.
	foreseen int
}

func newDistantWeights(t testing.TB, path string, patience int) *distantWeights {
	return &distantWeights{
		localWeights: openWeights(t, path), patience: patience,
		calls: map[int]int{}, acquired: map[int]bool{}, guessed: map[int]bool{},
	}
}

func (w *distantWeights) Expect(_ context.Context, needed, guessed []int) (absent []int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, slice := range needed {
		w.calls[slice]++
	}
	for _, slice := range guessed {
		w.guessed[slice] = true
	}
	return slices.DeleteFunc(slices.Concat(needed, guessed), func(slice int) bool {
		return w.acquired[slice] || (w.patience > 0 && w.calls[slice] > w.patience)
	})
}

func (w *distantWeights) Acquire(ctx context.Context, ask []int) (func(), error) {
	w.mu.Lock()
	for _, slice := range ask {
		if w.guessed[slice] && !w.acquired[slice] {
			w.foreseen++
		}
		w.acquired[slice] = true
	}
	w.mu.Unlock()
	return w.localWeights.Acquire(ctx, ask)
}

// sawADraft reports whether the engine made a draft. Only the first draft of a reply is certain,
// because the engine times it, and may then pause the rest. With a patience of one that draft lasts
// for one layer, and may guess nothing. It then shows only by asking again for what it waits for.
// With a patience of two or more it must have guessed.
func (w *distantWeights) sawADraft() bool {
	if w.patience != 1 {
		return len(w.guessed) > 0
	}
	return slices.ContainsFunc(slices.Collect(maps.Values(w.calls)), func(calls int) bool { return calls > 1 })
}

func distinct(asks [][]int) []int {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(asks...))))
}

func sampled(messages ...string) engine.Request {
	req := ask(messages...)
	req.MaxTokens = 40
	req.Sampling = engine.Sampling{Temperature: engine.Given(1.0), TopP: engine.Given(0.1), Seed: 1}
	return req
}

// TestADraftLeavesNoTrace checks that drafts do not change the logits, whether they are stopped in
// their first pass, in a later one, or not at all. The second turn is longer than a sliding window.
func TestADraftLeavesNoTrace(t *testing.T) {
	t.Parallel()
	for _, variant := range llamatest.Variants() {
		if variant.Experts != 0 {
			// This variant has so few experts that the prompt uses them all, so it would never
			// draft.
			continue
		}
		t.Run(variant.String(), func(t *testing.T) {
			t.Parallel()
			variant.Experts = 96
			path := variant.Write(t)
			cfg := onCPU(t)
			whole := closing(t, llama.NewFile(cfg, path))
			first := sampled("Hi")
			wantFirst := chat(t, whole, first)
			second := sampled("Hi", wantFirst.text, strings.Repeat("o", 400))
			wantSecond := chat(t, whole, second)

			plain := openWeights(t, path)
			chat(t, plain.engine(t, cfg), first)
			for _, test := range []struct {
				patience    int
				memoryBytes int64
			}{{patience: 1}, {patience: 2}, {patience: 7}, {memoryBytes: 1}} {
				cfg.MemoryBytes = test.memoryBytes
				w := newDistantWeights(t, path, test.patience)
				e := closing(t, llama.New(cfg, w.Manifest, w))
				expect(t, e, first, wantFirst)
				want := distinct(plain.asks)
				if got := distinct(w.asks); !slices.Equal(got, want) {
					t.Errorf("with drafts the chat acquired %v, and without them %v", got, want)
				}
				if !w.sawADraft() {
					t.Error("no draft was made")
				}
				clear(w.guessed)
				clear(w.acquired)
				expect(t, e, second, wantSecond)
				// Expect a draft only when memory is short. Otherwise the second turn may need no new experts.
				if test.memoryBytes == 1 && len(w.guessed) == 0 {
					t.Error("no draft was made in the second turn")
				}
			}
		})
	}
}

func TestDraftsOfATrainedModelForeseeItsPicks(t *testing.T) {
	t.Parallel()
	for _, noDraft := range []bool{false, true} {
		cfg := onCPU(t)
		w := newDistantWeights(t, "../../../models/fledgling.gguf", 0)
		cfg.NoDraft = noDraft
		chat(t, closing(t, llama.New(cfg, w.Manifest, w)), sampled("Hi"))
		if foresees := 4*w.foreseen > len(w.guessed); foresees == noDraft {
			t.Errorf("with NoDraft %v, %d of %d guesses were right", noDraft, w.foreseen, len(w.guessed))
		}
	}
}

// oneStuckChat makes the first download of experts wait until it is released.
type oneStuckChat struct {
	*distantWeights
	passed          atomic.Bool
	stuck, released chan struct{}
}

func (w *oneStuckChat) Acquire(ctx context.Context, ask []int) (func(), error) {
	if ask[0] >= w.Dense() && !w.passed.Swap(true) {
		close(w.stuck)
		<-w.released
	}
	return w.distantWeights.Acquire(ctx, ask)
}

// One chat waits in the midst of a pass while a second drafts. Then both go on beside a third, and draft whenever the others wait.
func TestADraftBesideOtherChatsLeavesNoTrace(t *testing.T) {
	t.Parallel()
	path := llamatest.Model{Arch: llamatest.Qwen3MoE, Experts: 96}.Write(t)
	cfg := onCPU(t)
	cfg.Parallel = 3
	whole := closing(t, llama.NewFile(cfg, path))
	w := &oneStuckChat{distantWeights: newDistantWeights(t, path, 7), stuck: make(chan struct{}), released: make(chan struct{})}
	w.maxAsk = w.Len()
	e := closing(t, llama.New(cfg, w.Manifest, w))
	var chats sync.WaitGroup
	begin := func(prompt string) {
		want := chat(t, whole, sampled(prompt))
		chats.Go(func() {
			if got, err := try(t.Context(), e, sampled(prompt)); err != nil || got != want {
				t.Errorf("%q gave %v, %v; want %v", prompt, got, err, want)
			}
		})
	}
	begin("1")
	<-w.stuck
	second := sampled("Hi")
	second.MaxTokens = 8
	expect(t, e, second, chat(t, whole, second))
	if !w.sawADraft() {
		t.Error("no draft was made beside the waiting chat")
	}
	begin("?")
	begin("Z")
	close(w.released)
	chats.Wait()
}
