//go:build linux || darwin

package llama_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
)

// The reply is long enough to have optimistic passes, which turn into drafts when they are repeated.
func TestADraftLeavesNoTraceWithExpertsOnAGPU(t *testing.T) {
	cfg, device, variants := onAGPU(t)
	if strings.Contains(device, "llvmpipe") {
		variants = variants[:1]
	}
	for _, variant := range slices.DeleteFunc(variants, func(m llamatest.Model) bool { return m.Experts != 0 }) {
		variant.Experts = 64
		if len(variants) == 1 {
			variant.Layers = 2
		}
		path := variant.Write(t)
		for _, layers := range []int{1, 99} {
			t.Run(fmt.Sprint(variant, " with the experts of ", layers, " layers"), func(t *testing.T) {
				cfg.GPUExperts = engine.Given(layers)
				req := anyCharacters(60)
				req.Messages = nil
				req.Prompt = "a"
				want := chat(t, closing(t, llama.NewFile(cfg, path)), req)
				plain := openWeights(t, path)
				chat(t, plain.engine(t, cfg), req)
				w := newDistantWeights(t, path, 5)
				expect(t, closing(t, llama.New(cfg, w.Manifest, w)), req, want)
				if got, want := distinct(w.asks), distinct(plain.asks); !slices.Equal(got, want) {
					t.Errorf("with drafts the chat acquired %v, and without them %v", got, want)
				}
				if !w.sawADraft() {
					t.Error("no draft was made")
				}
			})
		}
	}
}
