package llama_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// beyondRAM returns an engine that takes its model for larger than the RAM, and keeps two thirds of it there.
func beyondRAM(t *testing.T, path string) (*llama.Engine, *localWeights) {
	w := openWeights(t, path)
	w.fits = true
	for _, file := range w.files {
		// A new file is read through the page cache.
		os.Chtimes(file.Name(), time.Time{}, time.Now().Add(-time.Hour))
	}
	cfg := onCPU(t)
	cfg.MemoryBytes = (w.Bytes() - w.DenseBytes() - w.TableBytes()) * 2 / 3
	e := w.engine(t, cfg)
	e.PlanFor(1)
	return e, w
}

func TestReadingAheadGivesTheFilesLogits(t *testing.T) {
	t.Parallel()
	for _, variant := range append(llamatest.Variants(), llamatest.Model{Arch: llamatest.DeepSeek4, Quantised: true}) {
		t.Run(variant.String(), func(t *testing.T) {
			t.Parallel()
			variant.TopK = 3
			path := variant.Write(t)
			whole := closing(t, llama.NewFile(onCPU(t), path))
			whole.PlanFor(1)
			e, _ := beyondRAM(t, path)
			req := anyCharacters(24)
			want := chat(t, whole, req)
			expect(t, e, req, want)
			done := make(chan struct{})
			go func() {
				defer close(done)
				try(t.Context(), e, ask(question))
			}()
			expect(t, e, req, want)
			<-done
		})
	}
}

func TestAnExpertThatIsReadAheadIsVerified(t *testing.T) {
	t.Parallel()
	// Every token picks every expert, so after one chat the engine knows where they all are.
	e, w := beyondRAM(t, llamatest.Model{Arch: llamatest.Qwen3MoE, Quantised: true, Experts: 2}.Write(t))
	req := anyCharacters(24)
	// A prompt of one token is read ahead too.
	req.Messages = nil
	req.Prompt = "<s>"
	chat(t, e, req)
	file := must(os.OpenFile(w.files[0].Name(), os.O_WRONLY, 0))
	defer file.Close()
	for _, slice := range slices.Concat(w.asks...) {
		file.WriteAt([]byte("damage"), w.Extents(slice)[0].Offset)
	}
	w.onAcquire = func(context.Context) error { return manifest.ErrMismatch }
	if got, err := try(t.Context(), e, req); !strings.Contains(fmt.Sprint(err), manifest.ErrMismatch.Error()) {
		t.Errorf("got %v, %v; want the damaged experts to be asked for again", got, err)
	}
}

func TestReadingAheadOutlastsDamageToEveryFile(t *testing.T) {
	t.Parallel()
	cfg := onCPU(t)
	cfg.MemoryBytes = 1
	path := llamatest.Model{Arch: llamatest.Qwen3MoE, Quantised: true, Experts: 4}.Write(t)
	whole := closing(t, llama.NewFile(cfg, path))
	whole.PlanFor(1)
	req := anyCharacters(8)
	req.Messages = nil
	req.Prompt = "<s>"
	want := chat(t, whole, req)
	c := newLoadedChatter(t, path, 0, cfg)
	c.engine.PlanFor(1)
	expect(t, c.engine, req, want)
	for _, damage := range []func(path string){overwrite, func(path string) { os.Truncate(path, 5000) }, func(path string) { os.Remove(path) }} {
		c.damageFiles(func(path string) {
			damage(path)
			os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour))
		})
		expect(t, c.engine, req, want)
	}
}
