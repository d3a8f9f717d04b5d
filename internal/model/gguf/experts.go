package gguf

import (
	"strconv"
	"strings"
)

// ExpertLayer reports whether the tensor with this name holds the weights of a layer's experts, and
// if so, which layer. Such a tensor has one matrix for each expert, along its third dimension.
//
// That covers gate, up, down and fused gate-up weights. It does not cover shared experts, routers,
// or the experts' small biases and scales.
func ExpertLayer(tensor string) (layer int, ok bool) {
	rest, ok := strings.CutPrefix(tensor, "blk.")
	number, role, _ := strings.Cut(rest, ".")
	// Despite its name, the Arctic model's ffn_norm_exps is one norm that all of a layer's experts share.
	holdsExperts := strings.HasSuffix(role, "_exps.weight") && role != "ffn_norm_exps.weight"
	if !ok || !holdsExperts {
		return 0, false
	}
	n, err := strconv.ParseUint(number, 10, 16)
	return int(n), err == nil
}

// LookupTable is the name of the tensor in which llama.cpp keeps embeddings for n-grams or for each
// layer. That tensor can be tens of gigabytes, but each token reads only a few of its rows.
const LookupTable = "per_layer_token_embd.weight"

// IsLookupTable reports whether the tensor is a matrix that is only ever read by rows.
func (t Tensor) IsLookupTable() bool {
	return t.Name == LookupTable && len(t.Dims) == 2 && t.Bytes() > 0
}
