package ipc

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

// A CacheType names, as llama.cpp does, the type of the numbers in which a context keeps its keys or values. The zero
// value is f16. It can be the value of a flag.
type CacheType string

// CacheTypes lists the names that a CacheType can have.
const CacheTypes = "f32, f16, bf16, q8_0, q5_1, q5_0, q4_1, q4_0, iq4_nl"

// Set checks a name, in either case, and makes it the value.
func (c *CacheType) Set(name string) error {
	for known := range strings.SplitSeq(CacheTypes, ", ") {
		if strings.EqualFold(strings.TrimSpace(name), known) {
			*c = CacheType(known)
			return nil
		}
	}
	return fmt.Errorf("it must be one of %s", CacheTypes)
}

func (c *CacheType) String() string { return cmp.Or(string(*c), "f16") }

// Type names the kind of value in a flag's help.
func (c *CacheType) Type() string { return "type" }

// Number returns ggml's number for the type.
func (c *CacheType) Number() (t gguf.Type) {
	for !strings.EqualFold(t.String(), c.String()) {
		t++
	}
	return t
}

// Bytes returns about how much memory some numbers of the type take.
func (c *CacheType) Bytes(numbers int64) int64 {
	blockNumbers, blockBytes := c.Number().Block()
	return numbers * blockBytes / blockNumbers
}
