//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"fmt"
	"slices"
	"unsafe"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A stack is a tensor that has one matrix for each expert of a layer. An expert's slice
// has its matrix from each of the layer's stacks, one after another.
type stack struct {
	*tensor
	layer  int
	first  int   // the slice of expert 0, which the others follow
	offset int64 // of the matrix in a slice
	// inArena, unless the stack is on the GPU, is the same tensor with each matrix in its expert's place.
	// The tensor that llama.cpp knows points to nothing readable.
	inArena *tensor
}

func (s *stack) matrixBytes() int64 { return s.strides[2] }

// matrix returns the stack's part of a slice.
func (s *stack) matrix(slice []byte) []byte { return slice[s.offset:][:s.matrixBytes()] }

// experts is what the gates in front of the CPU and the GPU have in common.
type experts struct {
	lib       *library
	layout    *manifest.Layout
	arena     *arena
	used      *usage
	cancelled func() bool
	stacks    map[*tensor]*stack
	byAddress map[uintptr]*stack // those that are in RAM, by where llama.cpp believes them to be
	mulMatID  int32              // the operation on experts, whose sources are a stack, activations and picks

	tables  []*table
	getRows int32 // the operation on a table, whose sources are the table and a list of rows

	// drafter is set during a pass that is a draft, or may turn into one.
	drafter *drafter

	// While rehearsing, every expert and every table gives zeros and nothing is fetched.
	rehearsing bool
	// err says why the last graph failed, which a status cannot.
	err error
}

// adopt records a stack, given where it lies in the model's files.
func (e *experts) adopt(t *tensor, layer int, whole manifest.Extent) (*stack, error) {
	first, ok := e.layout.Expert(layer, 0)
	if !ok || t.dims[2] != int64(e.layout.Experts()) {
		return nil, errNotPublished
	}
	s := &stack{tensor: t, layer: layer, first: first}
	parts := e.layout.Extents(first)
	at := slices.Index(parts, manifest.Extent{File: whole.File, Offset: whole.Offset, Length: s.matrixBytes()})
	if at < 0 {
		return nil, errNotPublished
	}
	for _, part := range parts[:at] {
		s.offset += part.Length
	}
	e.stacks[t] = s
	return s, nil
}

// usedBy returns the stack by which a node multiplies, or nil. To do anything else with
// a stack is an error, since there is no telling which experts that would read.
func (e *experts) usedBy(node *tensor) (used *stack, err error) {
	count := int64(e.layout.Experts())
	for i, source := range &node.sources {
		// This is asked of thousands of nodes for each token, so the cheap tests come first.
		if source == nil || source.dims[2] != count || e.stacks[source] == nil {
			continue
		}
		if i != 0 || node.op != e.mulMatID {
			return nil, fmt.Errorf("this architecture's routing cannot be followed: %v uses %v without naming experts", node, source)
		}
		if node.flags&flagCompute != 0 {
			used = e.stacks[source]
		}
	}
	return used, nil
}

// tableReadBy returns the table in which a node looks up rows, or nil.
func (e *experts) tableReadBy(node *tensor) (*table, error) {
	for _, t := range e.tables {
		if isRead, err := t.isReadBy(node, e.getRows); isRead || err != nil {
			return t, err
		}
	}
	return nil, nil
}

// picked reads a computed tensor of picks, and returns the distinct slices that it names.
func (e *experts) picked(layer int, picks *tensor) ([]int, error) {
	if picks.dims[1] == 0 {
		return nil, nil
	}
	// The picks are often a view of the first columns of a wider tensor.
	width := picks.strides[1] / 4
	table := make([]int32, (picks.dims[1]-1)*width+picks.dims[0])
	e.lib.tensorGet(picks, (*byte)(unsafe.Pointer(&table[0])), 0, 4*int64(len(table)))
	var numbers []int32
	for row := range picks.dims[1] {
		numbers = append(numbers, table[row*width:][:picks.dims[0]]...)
	}
	return e.slicesOf(layer, numbers)
}

// slicesOf returns the distinct slices of some of a layer's experts, in order.
func (e *experts) slicesOf(layer int, numbers []int32) (wanted []int, err error) {
	const none = -1
	seen := make([]bool, e.layout.Experts())
	for _, n := range numbers {
		if n < none || int(n) >= len(seen) {
			return nil, fmt.Errorf("the router of layer %d picked expert %d, which does not exist", layer, n)
		}
		if n != none {
			seen[n] = true
		}
	}
	first, _ := e.layout.Expert(layer, 0)
	for n, isPicked := range seen {
		if isPicked {
			wanted = append(wanted, first+n)
		}
	}
	return wanted, nil
}

// status turns the outcome of a graph into what ggml expects, and keeps the reason.
func (e *experts) status(err error) uintptr {
	if err != nil {
		e.err = err
		return statusFailed
	}
	return statusSuccess
}

// A routing is one use of a layer's router. The multiplications by its stacks share one.
type routing struct {
	layer int
	picks *tensor
}
