// Package llamatest has the models and the chat templates with which tests run llama.cpp.
package llamatest

import "github.com/kestrel-commons/kestrel/internal/engine/llama/specimen"

// Model describes a model file with random weights, which its method Write generates.
type Model = specimen.Model

// Package specimen describes these.
const (
	Qwen3MoE          = specimen.Qwen3MoE
	Mixtral           = specimen.Mixtral
	DeepSeek2         = specimen.DeepSeek2
	DeepSeek4         = specimen.DeepSeek4
	GPTOSS            = specimen.GPTOSS
	Qwen3Next         = specimen.Qwen3Next
	Qwen4             = specimen.Qwen4
	TableRowsPerToken = specimen.TableRowsPerToken
)

// Variants returns small models that between them have every supported feature.
func Variants() (models []Model) {
	for _, arch := range []string{Qwen3MoE, Mixtral, DeepSeek2, GPTOSS, Qwen3Next} {
		models = append(models, Model{Arch: arch}, Model{Arch: arch, Quantised: true})
	}
	return append(models,
		// This model's experts are each larger than a huge page.
		Model{Arch: Mixtral, Quantised: true, Parts: 2, Layers: 2, Experts: 4, ExpertWidth: 4352},
		Model{Arch: DeepSeek2, Quantised: true, FusedGateUp: true},
		Model{Arch: Qwen4, Quantised: true},
		Model{Arch: Qwen3MoE, Quantised: true, Parts: 5})
}

// Target returns a model of the size that the project aims to support: 15,000 experts and over 320
// GB, in a sparse file.
func Target() Model {
	return Model{Arch: Qwen3MoE, Quantised: true, Hollow: true, Layers: 60, Experts: 250, TopK: 8, Width: 5376, ExpertWidth: 2048}
}
