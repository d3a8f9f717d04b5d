package gguf

import (
	"strconv"
	"strings"
)

// ExpertLayer reports whether a tensor of this name stacks one matrix for each
// routed expert along its third dimension, and if so for which layer.
//
// That covers gate, up, down and fused gate-up weights. Shared experts, routers
// and the experts' small biases and scales are named otherwise.
func ExpertLayer(tensor string) (layer int, ok bool) {
	rest, ok := strings.CutPrefix(tensor, "blk.")
	number, role, _ := strings.Cut(rest, ".")
	if !ok || !strings.HasSuffix(role, "_exps.weight") || role == "ffn_norm_exps.weight" {
		return 0, false // the last is Arctic's one norm before all of a layer's experts
	}
	n, err := strconv.ParseUint(number, 10, 16)
	return int(n), err == nil
}

// LookupTable is the name under which llama.cpp keeps embeddings for n-grams or for each layer.
// That tensor can have tens of gigabytes, of which a token reads a few rows.
const LookupTable = "per_layer_token_embd.weight"

// IsLookupTable reports whether the tensor is a matrix that is only ever read by rows.
func (t Tensor) IsLookupTable() bool {
	return t.Name == LookupTable && len(t.Dims) == 2 && t.Bytes() > 0
}
