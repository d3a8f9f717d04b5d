package gguf

import (
	"math"
	"reflect"
)

// KV is one entry of metadata. Value is a string, a bool, a float or an integer
// of explicit size (such as uint32, but not int), or a slice of one of those.
type KV struct {
	Key   string
	Value any
}

// Metadata holds a header's entries in the file's order.
type Metadata []KV

// Value returns the value of key, or nil.
func (m Metadata) Value(key string) any {
	for _, kv := range m {
		if kv.Key == key {
			return kv.Value
		}
	}
	return nil
}

// String returns the value of key, if it is a string.
func (m Metadata) String(key string) (string, bool) {
	s, ok := m.Value(key).(string)
	return s, ok
}

// Int returns the value of key, if it is an integer that fits in an int64. It accepts every size of
// integer, because the tools that write GGUF files do not agree on which size a key has.
func (m Metadata) Int(key string) (int64, bool) {
	switch v := reflect.ValueOf(m.Value(key)); {
	case v.CanInt():
		return v.Int(), true
	case v.CanUint() && v.Uint() <= math.MaxInt64:
		return int64(v.Uint()), true
	}
	return 0, false
}

// Float returns the value of key, if it is a float of either size.
func (m Metadata) Float(key string) (float64, bool) {
	if v := reflect.ValueOf(m.Value(key)); v.CanFloat() {
		return v.Float(), true
	}
	return 0, false
}

func (m Metadata) alignment() (int64, error) {
	value := m.Value(KeyAlignment)
	if value == nil {
		return defaultAlignment, nil
	}
	n, _ := value.(uint32)
	isPowerOfTwo := n != 0 && n&(n-1) == 0
	if !isPowerOfTwo || n > maxAlignment {
		return 0, malformed("the metadata key %s must be a uint32 that holds a small power of two", KeyAlignment)
	}
	return int64(n), nil
}

// A tag precedes each value in the file and gives its type.
type tag uint32

const (
	tagString tag = 8
	tagArray  tag = 9
)

// valueTypes gives the Go type for each tag. It has no entry for tagArray, so arrays of arrays are
// refused, as they are by llama.cpp.
var valueTypes = [...]reflect.Type{
	0:         reflect.TypeFor[uint8](),
	1:         reflect.TypeFor[int8](),
	2:         reflect.TypeFor[uint16](),
	3:         reflect.TypeFor[int16](),
	4:         reflect.TypeFor[uint32](),
	5:         reflect.TypeFor[int32](),
	6:         reflect.TypeFor[float32](),
	7:         reflect.TypeFor[bool](),
	tagString: reflect.TypeFor[string](),
	10:        reflect.TypeFor[uint64](),
	11:        reflect.TypeFor[int64](),
	12:        reflect.TypeFor[float64](),
}
