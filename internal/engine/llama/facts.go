package llama

import (
	"github.com/kestrel-commons/kestrel/internal/engine/dialect"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// FactsOf returns a model's facts, with what this engine can have it do. A model for another engine has none.
func FactsOf(model gguf.Model) gguf.Facts {
	if manifest.EngineFor(model) != manifest.EngineLlama {
		return gguf.Facts{}
	}
	metadata := model[0].Metadata
	facts := gguf.FactsOf(metadata, model.Tensors())
	source, _ := metadata.String("tokenizer.chat_template")
	special := dialect.SpecialTokensIn(metadata)
	if template, err := dialect.Compile(source, nil, special); err == nil && facts.Purpose == gguf.Chat {
		facts.CallsTools = template.CallsTools()
		facts.Reasons = template.Reasons()
		_, facts.FillsIn = dialect.GapMarkersIn(special)
	}
	return facts
}
