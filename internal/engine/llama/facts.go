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
	if template, err := dialect.Compile(source, nil, specialTokens(metadata)); err == nil && facts.Purpose == gguf.Chat {
		facts.CallsTools = template.CallsTools()
		facts.Reasons = template.Reasons()
	}
	return facts
}

// specialTokens returns the tokens that a header marks as special.
func specialTokens(metadata gguf.Metadata) (special []dialect.Token) {
	const control, userDefined = 3, 4
	texts, _ := metadata.Value("tokenizer.ggml.tokens").([]string)
	types, _ := metadata.Value("tokenizer.ggml.token_type").([]int32)
	for id, kind := range types[:min(len(types), len(texts))] {
		if kind == control || kind == userDefined {
			special = append(special, dialect.Token{ID: id, Text: texts[id], Special: true, Control: kind == control})
		}
	}
	return special
}
