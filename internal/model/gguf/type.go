package gguf

import "fmt"

// Type is how a tensor's elements are encoded, in ggml's numbering.
type Type uint32

// These are the tensor types that this project's model generators write. Tensors of other types are
// only ever copied, so they need no names here.
const (
	F32   Type = 0
	F16   Type = 1
	Q80   Type = 8
	Q4K   Type = 12
	Q6K   Type = 14
	I8    Type = 24
	I32   Type = 26
	MXFP4 Type = 39
)

// A block is the group of elements that a tensor type encodes together. A row consists of whole
// blocks.
type block struct {
	name     string
	elements int64
	bytes    int64
}

// blocks describes each tensor type. The missing numbers are types that ggml has withdrawn.
var blocks = [...]block{
	0:  {"F32", 1, 4},
	1:  {"F16", 1, 2},
	2:  {"Q4_0", 32, 18},
	3:  {"Q4_1", 32, 20},
	6:  {"Q5_0", 32, 22},
	7:  {"Q5_1", 32, 24},
	8:  {"Q8_0", 32, 34},
	9:  {"Q8_1", 32, 36},
	10: {"Q2_K", 256, 84},
	11: {"Q3_K", 256, 110},
	12: {"Q4_K", 256, 144},
	13: {"Q5_K", 256, 176},
	14: {"Q6_K", 256, 210},
	15: {"Q8_K", 256, 292},
	16: {"IQ2_XXS", 256, 66},
	17: {"IQ2_XS", 256, 74},
	18: {"IQ3_XXS", 256, 98},
	19: {"IQ1_S", 256, 50},
	20: {"IQ4_NL", 32, 18},
	21: {"IQ3_S", 256, 110},
	22: {"IQ2_S", 256, 82},
	23: {"IQ4_XS", 256, 136},
	24: {"I8", 1, 1},
	25: {"I16", 1, 2},
	26: {"I32", 1, 4},
	27: {"I64", 1, 8},
	28: {"F64", 1, 8},
	29: {"IQ1_M", 256, 56},
	30: {"BF16", 1, 2},
	34: {"TQ1_0", 256, 54},
	35: {"TQ2_0", 256, 66},
	39: {"MXFP4", 32, 17},
	40: {"NVFP4", 64, 36},
	41: {"Q1_0", 128, 18},
	42: {"Q2_0", 64, 18},
	43: {"F8_E4M3", 1, 1},
}

// block describes how the type encodes elements. It returns the zero value for an unknown type.
func (t Type) block() block {
	if t >= Type(len(blocks)) {
		return block{}
	}
	return blocks[t]
}

// Block returns how many elements the type encodes together, and in how many
// bytes. Both are zero for an unknown type.
func (t Type) Block() (elements, bytes int64) {
	b := t.block()
	return b.elements, b.bytes
}

func (t Type) String() string {
	if name := t.block().name; name != "" {
		return name
	}
	return fmt.Sprintf("type %d", uint32(t))
}
