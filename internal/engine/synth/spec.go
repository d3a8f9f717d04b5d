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

// ErrNotSynthetic reports a model that is for another engine.
var ErrNotSynthetic = errors.New("not a synthetic model")

// Spec describes a synthetic model. Equal specs give identical files.
type Spec struct {
	Name    string
	Seed    uint64 // fixes the weights, and which experts are popular
	Layers  int
	Experts int // in each layer
	TopK    int // experts that a token picks in each layer

	SliceBytes int // of one expert
	// DenseBytes is the size of all the rest of the file, header included. It
	// is exceeded only if the header alone needs more: about 550 + 75 a layer.
	DenseBytes int

	Routing Routing
}

// Routing is the law by which a token makes each of its picks in a layer.
type Routing struct {
	Reuse    float64 // the chance that it repeats the previous token's pick
	Hot      int     // how many of a layer's experts are hot, whatever the topic
	HotShare float64 // the chance that a new pick is one of those, evenly
	Zipf     float64 // the exponent of the law by which it is one of the rest
	Topics   int     // how many rankings of the rest there are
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
		name               string
		value, least, most float64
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
		if !(limit.value >= limit.least && limit.value <= limit.most) { // catches NaN too
			return fmt.Errorf("a synthetic model's %s must be from %.0f to %.0f, not %v",
				limit.name, limit.least, limit.most, limit.value)
		}
	}
	return nil
}

// The first three keys are the ones that real models have.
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
		// Without padding every size is exact, and every byte is in a slice.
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

// specOf recovers the spec of a generated file.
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
