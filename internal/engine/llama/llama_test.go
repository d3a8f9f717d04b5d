package llama_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

const question = "Which way does the wind blow on a kestrel's hill?"

func smallModel(tb testing.TB) string {
	return llamatest.Model{Arch: llamatest.Qwen3MoE, Quantised: true, Experts: 32}.Write(tb)
}

func TestExpertsAreAskedForWhenPickedAndALayerAtATime(t *testing.T) {
	t.Parallel()
	w := openWeights(t, smallModel(t))
	e := w.engine(t, onCPU(t))
	if err := e.Load(t.Context()); err != nil || len(w.asks) > 0 {
		t.Fatalf("loading asked for %v: %v", w.asks, err)
	}
	req := ask("Hi")
	req.MaxTokens = 1
	chat(t, e, req)
	if len(w.asks) != w.Layers() {
		t.Fatalf("one pass through %d layers asked for %v", w.Layers(), w.asks)
	}
	for layer, ask := range w.asks {
		if len(ask) == w.Experts() || slices.ContainsFunc(ask, func(i int) bool { return w.Layer(i) != layer }) {
			t.Errorf("layer %d asked for %v", layer, ask)
		}
	}
	chat(t, e, req)
	if len(w.asks) != w.Layers() {
		t.Errorf("the same chat again asked for %v", w.asks[w.Layers():])
	}
}

func TestAModelFarLargerThanMemoryLoads(t *testing.T) {
	t.Parallel()
	terabyte := llamatest.Model{Arch: llamatest.Qwen3MoE, Hollow: true, Layers: 40, Experts: 256, ExpertWidth: 1 << 16}
	if err := openWeights(t, terabyte.Write(t)).engine(t, onCPU(t)).Load(t.Context()); err != nil {
		t.Fatal(err)
	}
}

// TestOneWrongByteOfAnExpertChangesTheLogits shows that the logits depend on the experts. Otherwise
// the tests that compare logits would prove nothing.
func TestOneWrongByteOfAnExpertChangesTheLogits(t *testing.T) {
	t.Parallel()
	for _, variant := range llamatest.Variants() {
		t.Run(variant.String(), func(t *testing.T) {
			t.Parallel()
			variant.Layers = 2
			variant.Experts = 4
			w := openWeights(t, variant.Write(t))
			want := chat(t, w.engine(t, onCPU(t)), ask("Hi"))
			if len(want.text) != 16 || strings.Trim(want.text, "abcdefghijklmnopqrstuvwxyz") != "" {
				t.Errorf("the reply %q is not of finite logits", want.text)
			}
			asked := slices.Concat(w.asks...)
			extent := w.Extents(asked[slices.IndexFunc(asked, func(i int) bool { return !w.IsPage(i) })])[0]
			file := must(os.OpenFile(w.files[extent.File].Name(), os.O_RDWR, 0))
			defer file.Close()
			var b [1]byte
			// Flip the top bit of the expert's second byte, which is the sign of a scale or of a
			// weight.
			file.ReadAt(b[:], extent.Offset+1)
			file.WriteAt([]byte{b[0] ^ 0x80}, extent.Offset+1)
			if got := chat(t, w.engine(t, onCPU(t)), ask("Hi")); got.logits == want.logits {
				t.Error("the logits are the same")
			}
		})
	}
}

func TestTheLeastDiskAndMemoryChangeNothing(t *testing.T) {
	t.Parallel()
	path := smallModel(t)
	cfg := onCPU(t)
	want := chat(t, closing(t, llama.NewFile(cfg, path)), ask(question))
	w := openWeights(t, path)
	w.maxAsk = 1
	cfg.MemoryBytes = 1
	expect(t, w.engine(t, cfg), ask(question), want)
	if asked := slices.Concat(w.asks...); len(slices.Compact(slices.Sorted(slices.Values(asked)))) == len(asked) {
		t.Error("no expert was ever dropped from memory")
	}
}

func TestAReplyDependsOnlyOnItsConversation(t *testing.T) {
	t.Parallel()
	long := strings.Repeat(question, 10)
	for _, arch := range []string{llamatest.Qwen3MoE, llamatest.DeepSeek2, llamatest.GPTOSS} {
		t.Run(arch, func(t *testing.T) {
			t.Parallel()
			path := llamatest.Model{Arch: arch, Quantised: true}.Write(t)
			cfg := onCPU(t)
			cfg.MemoryBytes = 1
			e := openWeights(t, path).engine(t, cfg)
			first := chat(t, e, ask(long))
			second := ask(long, first.text, "Why?")
			want := chat(t, closing(t, llama.NewFile(cfg, path)), second)

			if _, result := reply(t, e, second); result.CachedTokens < first.result.PromptTokens*9/10 || e.Logits() != want.logits {
				t.Errorf("the next turn was %+v, with logits %v; want %v", result, e.Logits(), want)
			}
			expect(t, e, second, want)
			expect(t, openWeights(t, path).engine(t, cfg), second, want)
			chat(t, e, ask("Something else"))
			expect(t, e, second, want)
			expect(t, e, ask(long), first)
		})
	}
}

func TestSamplingAndStopping(t *testing.T) {
	t.Parallel()
	cfg := onCPU(t)
	cfg.ContextTokens = 256
	e := openWeights(t, smallModel(t)).engine(t, cfg)
	sampled := func(temperature, topP float64, seed int64) string {
		req := ask(question)
		req.Sampling = engine.Sampling{Temperature: engine.Given(temperature), TopP: engine.Given(topP), Seed: seed}
		return chat(t, e, req).text
	}
	greedy := chat(t, e, ask(question))
	if greedy.result.Finish != engine.FinishLength || greedy.result.ReplyTokens != 16 {
		t.Errorf("a reply at its limit: %+v", greedy.result)
	}
	if drawn := sampled(1, 1, -1); drawn == greedy.text || drawn != sampled(1, 1, -1) || drawn == sampled(1, 1, 2) {
		t.Error("draws do not follow their seed")
	}
	if sampled(1, 1e-6, 1) != greedy.text || sampled(1e-6, 1, 1) != greedy.text {
		t.Error("the least top-p or temperature is not greedy")
	}

	req := ask(question)
	req.Stop = []string{greedy.text[8:11]}
	want, _, _ := strings.Cut(greedy.text, req.Stop[0])
	if got := chat(t, e, req); got.text != want || got.result.Finish != engine.FinishStop {
		t.Errorf("stopping %q at %q gave %v", greedy.text, req.Stop, got)
	}

	req = ask(question)
	req.MaxTokens = 0
	if got := chat(t, e, req).result; got.PromptTokens+got.ReplyTokens != 256 || got.Finish != engine.FinishLength {
		t.Errorf("a reply without a limit: %+v", got)
	}
	// At a very high temperature, every token is about equally likely, including the one that ends
	// the reply.
	req.Sampling.Temperature = engine.Given(100.0)
	if got := chat(t, e, req).result; got.Finish != engine.FinishStop {
		t.Errorf("the reply did not end by itself: %+v", got)
	}
	if _, err := try(t.Context(), e, ask(strings.Repeat(question, 6))); err == nil || !strings.Contains(err.Error(), "the context holds") {
		t.Errorf("a prompt longer than the context: %v", err)
	}
}

func TestExpertsThatStayOnDiskAreReadAgainWithoutAsking(t *testing.T) {
	t.Parallel()
	cfg := onCPU(t)
	w := openWeights(t, smallModel(t))
	cfg.MemoryBytes = 1
	w.fits = true
	e := w.engine(t, cfg)
	req := ask("Hi")
	want := chat(t, e, req)
	w.asks = nil
	w.expects = 0
	expect(t, e, req, want)
	if len(w.asks) > 0 || w.expects > 0 {
		t.Errorf("the same chat again asked for %v, and %d times what is absent", w.asks, w.expects)
	}
}

func TestASliceThatStaysDamagedFailsOnlyThatChat(t *testing.T) {
	t.Parallel()
	cfg := onCPU(t)
	w := openWeights(t, smallModel(t))
	cfg.MemoryBytes = 1
	w.maxAsk = 7
	e := w.engine(t, cfg)
	// The prompt is a single batch, so none of it is cached, and each chat repeats all of it.
	req := ask("Hi")
	want := chat(t, e, req)
	for _, slice := range slices.Concat(w.asks[:2]...) {
		w.damaged = slice
		if _, err := try(t.Context(), e, req); !strings.Contains(fmt.Sprint(err), manifest.ErrMismatch.Error()) {
			t.Fatalf("without slice %d: %v", slice, err)
		}
		w.damaged = 0
		expect(t, e, req, want)
	}
}

func TestChatsAtOnceAndAListenerThatLeaves(t *testing.T) {
	t.Parallel()
	e := openWeights(t, smallModel(t)).engine(t, onCPU(t))
	want := chat(t, e, ask(question))
	errGone := errors.New("the listener has gone")
	var chats sync.WaitGroup
	for range 3 {
		chats.Go(func() {
			if got, err := try(t.Context(), e, ask(question)); err != nil || got.text != want.text {
				t.Errorf("got %q, %v; want %q", got.text, err, want.text)
			}
		})
		chats.Go(func() {
			if _, err := e.Chat(t.Context(), ask("Hi"), func(engine.Piece) error { return errGone }); !errors.Is(err, errGone) {
				t.Errorf("got %v, want %v", err, errGone)
			}
		})
	}
	chats.Wait()
}

func TestModelsThatCannotRunAreRefusedAtLoad(t *testing.T) {
	t.Parallel()
	for want, edit := range map[string][2]string{
		"unknown model architecture": {"qwen3moe", "qwen9moe"},
		"lacks tensor":               {"blk.1.attn_q_norm", "blk.1.attn_z_norm"},
		"its architecture needs":     {"expert_feed_forward_length\x04\x00\x00\x00\x00\x01", "expert_feed_forward_length\x04\x00\x00\x00\x00\x02"},
		"chat template":              {"{% endfor %}", "{% endrof %}"},
	} {
		path := smallModel(t)
		os.WriteFile(path, bytes.ReplaceAll(must(os.ReadFile(path)), []byte(edit[0]), []byte(edit[1])), 0o644)
		err := openWeights(t, path).engine(t, onCPU(t)).Load(t.Context())
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "\n") {
			t.Errorf("got %v, want one line with %q", err, want)
		}
	}
}
