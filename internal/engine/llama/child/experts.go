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
	layer int
	// first is the index of the slice that holds the layer's expert 0. The other experts' slices
	// follow it.
	first int
	// offset is where this tensor's matrix for an expert begins within that expert's slice.
	offset int64
	// inArena is a copy of the tensor whose data points at the experts' places in the arena. It is
	// nil for a stack on the GPU. The original tensor, which llama.cpp knows, points at unreadable
	// memory.
	inArena *tensor
}

func (s *stack) matrixBytes() int64 { return s.strides[2] }

// matrix returns the part of an expert's slice that belongs to this tensor, such as its up or down
// projection.
func (s *stack) matrix(slice []byte) []byte { return slice[s.offset:][:s.matrixBytes()] }

// experts holds the state that the hooks on the CPU's backend and the GPU's backend share, for
// loading experts on demand.
type experts struct {
	progress  *progress
	lib       *library
	layout    *manifest.Layout
	arena     *arena
	used      *usage
	cancelled func() bool
	// yield lets other chats compute, if it is their turn. It is nil with a GPU, whose gate can serve only one pass at a time.
	yield func()
	// readAhead starts to read some experts from the disk, in the given order. It is nil if the RAM can hold the whole model.
	readAhead func(slices []int)
	stacks    map[*tensor]*stack
	// byAddress finds a tensor of experts that is in RAM, by the address at which llama.cpp
	// believes its data to be.
	byAddress map[uintptr]*stack
	// mulMatID is ggml's number for the operation that multiplies by experts. Its sources are a
	// stack, the activations and the router's picks.
	mulMatID int32

	// mulMat is ggml's number for the multiplication by one matrix.
	mulMat int32
	// viewOps holds ggml's numbers for the operations that only give another shape to a tensor's memory.
	viewOps []int32
	// rowOps holds those of the operations between an expert's matrices, which make each row of their result from that row of their sources.
	rowOps []int32

	tables []*table
	// getRows is ggml's number for the operation that reads a lookup table. Its sources are the
	// table and a list of rows.
	getRows int32

	// drafter is set while a pass is running ahead as a draft, or may start to. Otherwise it is
	// nil.
	drafter *drafter

	// inDryRun means that the model is being tested at load time. Every expert and every lookup
	// table then gives zeros, and nothing is fetched.
	inDryRun bool
	// err is the reason why the last graph failed. It is kept here because ggml passes on only a
	// status code.
	err error
}

// register records a tensor as one of a layer's stacks of experts, given where it lies in the
// model's files.
func (e *experts) register(t *tensor, layer int, whole manifest.Extent) (*stack, error) {
	first, ok := e.layout.Expert(layer, 0)
	if !ok || t.dims[2] != int64(e.layout.Experts()) {
		return nil, errLayoutMismatch
	}
	s := &stack{tensor: t, layer: layer, first: first}
	parts := e.layout.Extents(first)
	at := slices.Index(parts, manifest.Extent{File: whole.File, Offset: whole.Offset, Length: s.matrixBytes()})
	if at < 0 {
		return nil, errLayoutMismatch
	}
	for _, part := range parts[:at] {
		s.offset += part.Length
	}
	e.stacks[t] = s
	return s, nil
}

// usedBy returns the stack of experts by which a graph's node multiplies, or nil. It returns an
// error if the node uses a stack in any other way, because it is then unknown which experts the
// node would read.
func (e *experts) usedBy(node *tensor) (used *stack, err error) {
	count := int64(e.layout.Experts())
	for i, source := range &node.sources {
		// This function is called for thousands of graph nodes in each token, so the cheap tests
		// come before the map lookup.
		isStack := source != nil && source.dims[2] == count && e.stacks[source] != nil
		if !isStack {
			continue
		}
		if i != 0 || node.op != e.mulMatID {
			return nil, fmt.Errorf("kestrel cannot run this architecture, because it cannot tell which experts to fetch: the operation %v reads the tensor %v without a list of experts", node, source)
		}
		if node.flags&flagCompute != 0 {
			used = e.stacks[source]
		}
	}
	return used, nil
}

// tableViewedBy returns the lookup table of which a graph's node is a view, or nil.
func (e *experts) tableViewedBy(node *tensor) *table {
	for _, t := range e.tables {
		if node.viewOf == t.tensor && slices.Contains(e.viewOps, node.op) {
			return t
		}
	}
	return nil
}

// tableReadBy returns the lookup table whose rows a graph's node reads, or nil.
func (e *experts) tableReadBy(node *tensor) (*table, error) {
	for _, t := range e.tables {
		if isRead, err := t.isReadBy(node, e.getRows); isRead || err != nil {
			return t, err
		}
	}
	return nil, nil
}

// picked reads a router's output tensor, which must have been computed, and returns the distinct
// slices of the experts that it picked.
func (e *experts) picked(layer int, picks *tensor) ([]int, error) {
	if picks.dims[1] == 0 {
		return nil, nil
	}
	return e.slicesOf(layer, e.numbersIn(picks))
}

// numbersIn returns the numbers of the experts in a router's output, in its order.
func (e *experts) numbersIn(picks *tensor) []int32 {
	// Use the tensor's stride for the row width, because the picks are often a view of the first
	// columns of a wider tensor.
	width := picks.strides[1] / 4
	table := make([]int32, (picks.dims[1]-1)*width+picks.dims[0])
	e.lib.tensorGet(picks, (*byte)(unsafe.Pointer(&table[0])), 0, 4*int64(len(table)))
	var numbers []int32
	for row := range picks.dims[1] {
		numbers = append(numbers, table[row*width:][:picks.dims[0]]...)
	}
	return numbers
}

// slicesOf converts a layer's expert numbers into slice indexes, sorted and without duplicates.
func (e *experts) slicesOf(layer int, numbers []int32) (wanted []int, err error) {
	seen := make([]bool, e.layout.Experts())
	for _, n := range numbers {
		if n < noExpert || int(n) >= len(seen) {
			return nil, fmt.Errorf("the router of layer %d picked expert %d, which does not exist", layer, n)
		}
		if n != noExpert {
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

// status converts the result of computing a graph into a ggml status code, and saves any error in
// e.err.
func (e *experts) status(err error) uintptr {
	if err != nil {
		e.err = err
		return statusFailed
	}
	return statusSuccess
}

// A routing is one output of a layer's router. All of the layer's multiplications by experts use
// the same one.
type routing struct {
	layer int
	picks *tensor
}
