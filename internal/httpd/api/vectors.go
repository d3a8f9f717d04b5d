package api

import (
	"math"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// maxInputs is the most texts that one request may have, which is OpenAI's limit too.
const maxInputs = 2048

// Vectors computes a vector for each of a turn's Texts. It pads the response while that takes long.
func (c *Conn) Vectors(backend Backend, t Turn) (vectors [][]float32, _ Reply, _ error) {
	if n := len(t.Texts.Inputs); n == 0 || n > maxInputs {
		return nil, Reply{}, engine.Refuse("the request must have 1 to %d texts, and not %d", maxInputs, n)
	}
	reply, err := c.chat(backend, t, func(p engine.Piece) { vectors = append(vectors, p.Vector.Values) }, c.Padding())
	return vectors, reply, err
}

// Embeddings is like Vectors, and gives each vector a length of 1. If dimensions is not zero, it first keeps only that many values.
func (c *Conn) Embeddings(backend Backend, t Turn, dimensions int) ([][]float32, Reply, error) {
	if dimensions < 0 {
		return nil, Reply{}, engine.Refuse("dimensions cannot be negative")
	}
	vectors, reply, err := c.Vectors(backend, t)
	if err != nil {
		return nil, reply, err
	}
	for i, vector := range vectors {
		if dimensions > len(vector) {
			return nil, reply, engine.Refuse("this model's embeddings have only %d dimensions", len(vector))
		}
		if dimensions > 0 {
			vector = vector[:dimensions]
		}
		vectors[i] = normalised(vector)
	}
	return vectors, reply, nil
}

func normalised(vector []float32) []float32 {
	var squares float64
	for _, v := range vector {
		squares += float64(v) * float64(v)
	}
	unit := slices.Clone(vector)
	if squares > 0 {
		scale := float32(1 / math.Sqrt(squares))
		for i := range unit {
			unit[i] *= scale
		}
	}
	return unit
}
