package synth

import (
	"errors"
	"fmt"
	"math"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// Architecture is the general.architecture of a synthetic model.
const Architecture = manifest.SynthArchitecture

// ErrNotSynthetic means that a file holds a real model, which needs another engine.
var ErrNotSynthetic = errors.New("the file is not a synthetic model")

// Spec describes a synthetic model. Equal specs give identical files.
type Spec struct {
	Name string
	// Seed determines the weights, and which experts are popular.
	Seed   uint64
	Layers int
	// Experts is the number of experts in each layer.
	Experts int
	// TopK is the number of experts that a token picks in each layer.
	TopK int

	// SliceBytes is the size of one expert.
	SliceBytes int
	// DenseBytes is the size of everything in the file other than the experts, including the
	// header. The real size is larger only if the header alone needs more, which is about 550 bytes
	// and 75 for each layer.
	DenseBytes int

	Routing Routing
}

// Routing is the probability distribution from which a token picks each of its experts in a layer.
type Routing struct {
	// Reuse is the probability that a pick repeats the previous token's.
	Reuse float64
	// Hot is how many of a layer's experts are hot, which means popular in every topic.
	Hot int
	// HotShare is the probability that a new pick is one of the hot experts, which are all equally
	// likely.
	HotShare float64
	// Zipf is the exponent of the Zipf distribution from which the experts that are not hot are
	// picked.
	Zipf float64
	// Topics is the number of topics. Each topic ranks the experts that are not hot in a different
	// order.
	Topics int
}

// DefaultSpec describes a model of 15,000 experts in 320 MB: a thousandth of the
// size of the largest real ones.
func DefaultSpec() Spec {
	return Spec{
		Name: "synthetic", Seed: 1, Layers: 60, Experts: 250, TopK: 2,
		SliceBytes: 21_300, DenseBytes: 200_000,
		Routing: Routing{Reuse: 0.35, Hot: 5, HotShare: 0.999, Zipf: 0.8, Topics: 8},
	}
}

const (
	maxLayers  = 1 << 10
	maxExperts = 1 << 14
	maxZipf    = 16
)

func (s Spec) check() error {
	r := s.Routing
	for _, limit := range []struct {
		name            string
		value, min, max float64
	}{
		{"layers", float64(s.Layers), 1, maxLayers},
		{"experts", float64(s.Experts), 1, maxExperts},
		{"top-k", float64(s.TopK), 1, float64(s.Experts)},
		{"slice size", float64(s.SliceBytes), 1, math.MaxInt32},
		{"dense size", float64(s.DenseBytes), 0, 1 << 40},
		{"reuse", r.Reuse, 0, 1},
		{"hot experts", float64(r.Hot), 0, float64(s.Experts)},
		{"hot share", r.HotShare, 0, 1},
		{"Zipf exponent", r.Zipf, 0, maxZipf},
		{"topics", float64(r.Topics), 0, math.MaxInt32},
	} {
		// Testing for being inside the range, instead of outside it, also rejects NaN.
		if inRange := limit.value >= limit.min && limit.value <= limit.max; !inRange {
			return fmt.Errorf("a synthetic model's %s must be from %.0f to %.0f, not %v",
				limit.name, limit.min, limit.max, limit.value)
		}
	}
	return nil
}

// These constants are the metadata keys of a synthetic model. Real models have the first three too.
const (
	keyLayers   = Architecture + ".block_count"
	keyExperts  = Architecture + ".expert_count"
	keyTopK     = Architecture + ".expert_used_count"
	keySeed     = Architecture + ".seed"
	keyReuse    = Architecture + ".reuse"
	keyHot      = Architecture + ".hot"
	keyHotShare = Architecture + ".hot_share"
	keyZipf     = Architecture + ".zipf"
	keyTopics   = Architecture + ".topics"
)

func (s Spec) metadata() gguf.Metadata {
	return gguf.Metadata{
		{Key: gguf.KeyArchitecture, Value: Architecture},
		{Key: "general.name", Value: s.Name},
		// An alignment of 1 means no padding, so the file has exactly the sizes in the spec.
		{Key: gguf.KeyAlignment, Value: uint32(1)},
		{Key: keyLayers, Value: uint32(s.Layers)},
		{Key: keyExperts, Value: uint32(s.Experts)},
		{Key: keyTopK, Value: uint32(s.TopK)},
		{Key: keySeed, Value: s.Seed},
		{Key: keyReuse, Value: s.Routing.Reuse},
		{Key: keyHot, Value: uint32(s.Routing.Hot)},
		{Key: keyHotShare, Value: s.Routing.HotShare},
		{Key: keyZipf, Value: s.Routing.Zipf},
		{Key: keyTopics, Value: uint32(s.Routing.Topics)},
	}
}

// specOf recovers the spec of a generated model from its file's header.
func specOf(h *gguf.Header) (Spec, error) {
	m := h.Metadata
	if arch, _ := m.String(gguf.KeyArchitecture); arch != Architecture {
		return Spec{}, fmt.Errorf("%w: its architecture is %.40q", ErrNotSynthetic, arch)
	}
	integer := func(key string) int { n, _ := m.Int(key); return int(n) }
	fraction := func(key string) float64 { x, _ := m.Float(key); return x }
	s := Spec{
		Layers: integer(keyLayers), Experts: integer(keyExperts), TopK: integer(keyTopK),
		DenseBytes: int(h.DataOffset),
		Routing: Routing{
			Reuse: fraction(keyReuse), Hot: integer(keyHot), HotShare: fraction(keyHotShare),
			Zipf: fraction(keyZipf), Topics: integer(keyTopics),
		},
	}
	s.Name, _ = m.String("general.name")
	s.Seed, _ = m.Value(keySeed).(uint64)
	for _, t := range h.Tensors {
		if layer, ok := gguf.ExpertLayer(t.Name); !ok {
			s.DenseBytes += int(t.Bytes())
		} else if layer == 0 {
			s.SliceBytes += int(t.Bytes()) / max(s.Experts, 1)
		}
	}
	return s, s.check()
}
