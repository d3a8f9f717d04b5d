// Package llamatest writes GGUF files of real architectures with random weights.
// llama.cpp runs them as it would trained ones; their replies are just letters.
package llamatest

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

// The architectures, by their names in GGUF.
const (
	Qwen3MoE  = "qwen3moe"
	Mixtral   = "llama"
	DeepSeek2 = "deepseek2" // with a leading dense layer, a shared expert and latent attention
	DeepSeek4 = "deepseek4" // with a sliding window, and attention that compresses the tokens before it
	GPTOSS    = "gpt-oss"   // with experts' biases and sliding-window attention
	Qwen3Next = "qwen3next" // a hybrid: only every fourth layer has attention, and the others are recurrent
	Qwen4     = "qwen4exp"  // a hybrid with a lookup table, of which each token reads TableRowsPerToken rows
)

// Model describes what to generate. Sizes that are zero get small defaults.
type Model struct {
	Arch string
	// Quantised mixes types as downloads do: Q4_K with Q6_K, or for GPTOSS,
	// MXFP4 with Q8_0. Otherwise matrices are F16.
	Quantised bool
	// FusedGateUp joins each expert's gate and up matrices; for DeepSeek2.
	FusedGateUp bool
	// Parts is the number of files to split the model over.
	Parts int
	// Hollow leaves the experts as holes in the file, so that any size fits.
	Hollow bool

	// Template is the chat template, if not ChatML.
	Template string
	// Says, if set, is the reply to everything, with ¦ between its tokens. No two may be the same,
	// and those like <|this|> are control tokens. It is for models that are not Quantised.
	Says string
	// Metadata is added to the model's own.
	Metadata gguf.Metadata

	Layers, Experts, TopK int64
	Width, ExpertWidth    int64 // multiples of 256
	Seed                  uint64
	// TableBytes is about the size of the lookup table; for Qwen4.
	TableBytes int64
}

// Write generates the model in a temporary folder, and returns its first file.
func (m Model) Write(tb testing.TB) string {
	tb.Helper()
	if m.Arch == Qwen3Next || m.Arch == Qwen4 {
		m.Layers = cmp.Or(m.Layers, 4)
	}
	if m.Arch == Qwen4 {
		m.Width = cmp.Or(m.Width, 512) // A row of its table must fill a quantised block.
	}
	m.Layers = cmp.Or(m.Layers, 3)
	m.Experts = cmp.Or(m.Experts, 16)
	m.TopK = cmp.Or(m.TopK, 2)
	m.Width = cmp.Or(m.Width, 256)
	m.ExpertWidth = cmp.Or(m.ExpertWidth, 256)
	m.Parts = cmp.Or(m.Parts, 1)

	prefix := filepath.Join(tb.TempDir(), m.Arch)
	path := func(part int) string {
		if m.Parts == 1 {
			return prefix + ".gguf"
		}
		return gguf.PartName(prefix, part, m.Parts)
	}
	metadata, tensors := m.describe()
	random := rand.NewChaCha8([32]byte{byte(m.Seed)})
	for part := range m.Parts {
		if m.Parts > 1 {
			metadata = append(metadata,
				gguf.KV{Key: gguf.KeySplitIndex, Value: uint16(part)},
				gguf.KV{Key: gguf.KeySplitCount, Value: uint16(m.Parts)},
				gguf.KV{Key: "split.tensors.count", Value: int32(len(tensors))})
		}
		share := tensors[part*len(tensors)/m.Parts : (part+1)*len(tensors)/m.Parts]
		if err := m.writeFile(path(part), metadata, share, random); err != nil {
			tb.Fatalf("generating %s: %v", path(part), err)
		}
		metadata = nil
	}
	return path(0)
}

func (m Model) writeFile(path string, metadata gguf.Metadata, tensors []gguf.Tensor, random *rand.ChaCha8) error {
	h, err := gguf.NewHeader(metadata, tensors)
	if err != nil {
		return err
	}
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	defer f.Close()
	out := &sparseWriter{file: f}
	var buf []byte
	err = gguf.Write(out, h, func(t gguf.Tensor, w io.Writer) error {
		_, expert := gguf.ExpertLayer(t.Name)
		out.skip = expert && m.Hollow
		planes := int64(1)
		if expert {
			planes = t.Dims[2]
		}
		if t.IsLookupTable() {
			planes = tableBlocks
		}
		buf = slices.Grow(buf[:0], int(t.Bytes()/planes))[:t.Bytes()/planes]
		for range planes {
			if !out.skip {
				fill(buf, t, random)
			}
			if m.Says != "" {
				m.recite(buf, t)
			}
			if _, err := w.Write(buf); err != nil {
				return err
			}
		}
		return nil
	})
	return cmp.Or(err, f.Truncate(out.offset))
}

// A sparseWriter leaves a hole for what is written while skip is set.
type sparseWriter struct {
	file   *os.File
	offset int64
	skip   bool
}

func (w *sparseWriter) Write(p []byte) (n int, err error) {
	n = len(p)
	if !w.skip {
		n, err = w.file.WriteAt(p, w.offset)
	}
	w.offset += int64(n)
	return n, err
}

// String names the model for a subtest.
func (m Model) String() string {
	name := m.Arch + "-f16"
	if m.Quantised {
		name = m.Arch + "-quantised"
	}
	if m.FusedGateUp {
		name += "-fused"
	}
	if m.Parts > 1 {
		name += fmt.Sprintf("-%dparts", m.Parts)
	}
	return name
}

// Variants returns small models that between them have every supported feature.
func Variants() (models []Model) {
	for _, arch := range []string{Qwen3MoE, Mixtral, DeepSeek2, GPTOSS, Qwen3Next} {
		models = append(models, Model{Arch: arch}, Model{Arch: arch, Quantised: true})
	}
	return append(models,
		Model{Arch: Mixtral, Quantised: true, Parts: 2, Layers: 2, Experts: 4, ExpertWidth: 4352}, // over a huge page each
		Model{Arch: DeepSeek2, Quantised: true, FusedGateUp: true},
		Model{Arch: Qwen4, Quantised: true},
		Model{Arch: Qwen3MoE, Quantised: true, Parts: 5})
}

// Target returns a hollow model of 15,000 experts and over 320 GB.
func Target() Model {
	return Model{Arch: Qwen3MoE, Quantised: true, Hollow: true, Layers: 60, Experts: 250, TopK: 8, Width: 5376, ExpertWidth: 2048}
}
