package gguf

import (
	"errors"
	"slices"
)

// Purpose says what a model computes.
type Purpose string

// These are the purposes that a model can have.
const (
	Chat      Purpose = ""
	Embedding Purpose = "embedding"
	Reranking Purpose = "reranking"
	// Projecting is the purpose of a projector, which turns pictures into the input of another model.
	Projecting Purpose = "projector"
)

// Pooling says how the states of a text's tokens become one vector. Its values are those of llama.cpp's llama_pooling_type.
type Pooling int32

// These are the kinds of pooling that need telling apart. The others are the mean, and the first token's state.
const (
	NoPooling   Pooling = 0
	LastPooling Pooling = 3
	RankPooling Pooling = 4
)

// TokenEmbeddings is the name of the tensor that has a row for each token. Every language model has it.
const TokenEmbeddings = "token_embd.weight"

// PoolingOf returns how a model pools. llama.cpp's converter states none for some rerankers, but those have a classifier.
func PoolingOf(metadata Metadata, tensors []Tensor) Pooling {
	architecture, _ := metadata.String(KeyArchitecture)
	if stated, _ := metadata.Int(architecture + ".pooling_type"); stated > 0 {
		return Pooling(stated)
	}
	if slices.ContainsFunc(tensors, func(t Tensor) bool { return t.Name == "cls.weight" || t.Name == "cls.output.weight" }) {
		return RankPooling
	}
	return NoPooling
}

// PurposeOf returns the purpose of a model with this metadata and these tensors.
func PurposeOf(metadata Metadata, tensors []Tensor) Purpose {
	if architecture, _ := metadata.String(KeyArchitecture); architecture == "clip" {
		return Projecting
	}
	return PoolingOf(metadata, tensors).Purpose()
}

// Purpose returns the purpose of a model that pools in this way.
func (p Pooling) Purpose() Purpose {
	switch p {
	case NoPooling:
		return Chat
	case RankPooling:
		return Reranking
	}
	return Embedding
}

// Tensors returns the tensors of all the model's files.
func (m Model) Tensors() (tensors []Tensor) {
	for _, f := range m {
		tensors = append(tensors, f.Tensors...)
	}
	return tensors
}

// CheckProjector returns an error unless the header is that of a projector for pictures.
func (h *Header) CheckProjector() error {
	if sees, _ := h.Metadata.Value("clip.has_vision_encoder").(bool); !sees {
		return errors.New("the file is not a projector for pictures, whose name usually begins with mmproj")
	}
	return nil
}
