package gguf

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// Facts are what programs ask about a real model before they use it. They come from its header, and are in the catalogue so that a
// list of models needs no download.
type Facts struct {
	Architecture string  `json:"architecture,omitzero"`
	Purpose      Purpose `json:"purpose,omitzero"`
	// Quantization is a name such as Q4_K_M.
	Quantization string `json:"quantization,omitzero"`
	Parameters   int64  `json:"parameters,omitzero"`
	// TrainedTokens is the longest context that the model was trained for.
	TrainedTokens int64     `json:"trained_tokens,omitzero"`
	Attention     Attention `json:"attention,omitzero"`
	// Projector is the NAME@VERSION of the model's projector, if it has one. The publisher fills it in.
	Projector string `json:"projector,omitzero"`
	// These say what an engine can have the model do. FactsOf leaves them to the engine.
	Sees       bool `json:"sees,omitzero"`
	CallsTools bool `json:"calls_tools,omitzero"`
	Reasons    bool `json:"reasons,omitzero"`
	FillsIn    bool `json:"fills_in,omitzero"`
}

// Attention says how many numbers a context keeps for each token: so many keys and values in each of so many layers.
type Attention struct {
	Layers int64 `json:"layers"`
	Keys   int64 `json:"keys"`
	Values int64 `json:"values"`
}

// maxArchitectureBytes keeps a header from filling the catalogue.
const maxArchitectureBytes = 64

// FactsOf returns the facts of a model with this metadata and these tensors.
func FactsOf(metadata Metadata, tensors []Tensor) Facts {
	arch, _ := metadata.String(KeyArchitecture)
	number := func(key string) int64 {
		n, _ := metadata.Int(arch + "." + key)
		return max(n, 0)
	}
	f := Facts{
		Architecture: strings.ToValidUTF8(arch[:min(len(arch), maxArchitectureBytes)], ""), Purpose: PurposeOf(metadata, tensors),
		Quantization: quantizationOf(metadata, tensors), TrainedTokens: number("context_length"),
	}
	attending := min(number("block_count"), int64(len(tensors)))
	for _, t := range tensors {
		elements := int64(1)
		for _, n := range t.Dims {
			elements *= n
		}
		f.Parameters += elements
		if strings.HasSuffix(t.Name, ".ssm_out.weight") {
			// A recurrent layer needs no memory for each token, because its state has a fixed size.
			attending--
		}
	}
	// Assume eight heads if the metadata has no single number, as when it lists them layer by layer. Few models have more.
	heads := cmp.Or(number("attention.head_count_kv"), 8)
	keyWidth := cmp.Or(number("attention.key_length"), number("embedding_length")/max(number("attention.head_count"), 1))
	valueWidth := cmp.Or(number("attention.value_length"), keyWidth)
	if number("attention.key_length_mla") > 0 {
		// Latent attention needs no memory for values, because it stores them in its keys.
		valueWidth = 0
	}
	f.Attention = Attention{Layers: max(attending, 0), Keys: heads * keyWidth, Values: heads * valueWidth}
	return f
}

// quantizationOf returns the name of the mixture of types that the header states, or else of the type that has the most bytes.
func quantizationOf(metadata Metadata, tensors []Tensor) string {
	// These are llama.cpp's numbers for the mixtures that are not named after one type.
	mixtures := map[int64]string{
		11: "Q3_K_S", 12: "Q3_K_M", 13: "Q3_K_L", 14: "Q4_K_S", 15: "Q4_K_M", 16: "Q5_K_S", 17: "Q5_K_M", 21: "Q2_K_S", 22: "IQ3_XS", 27: "IQ3_M", 29: "IQ2_M",
	}
	if stated, _ := metadata.Int("general.file_type"); mixtures[stated] != "" || len(tensors) == 0 {
		return mixtures[stated]
	}
	bytes := make(map[Type]int64)
	for _, t := range tensors {
		bytes[t.Type] += t.Bytes()
	}
	return strings.ToUpper(slices.MaxFunc(slices.Sorted(maps.Keys(bytes)), func(a, b Type) int { return cmp.Compare(bytes[a], bytes[b]) }).String())
}
