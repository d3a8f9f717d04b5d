//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"slices"
	"unsafe"
)

// A recording is a copy of one batch's graph and its inputs, which can be computed later, a stage at a time. Each
// stage but the first begins with a multiplication by newly picked experts.
//
// llama.cpp gives every graph the same scratch memory for its activations. So between two stages a recording keeps its
// own copy of those that are still needed.
type recording struct {
	lib *library
	// pool holds the memory of graph, which tells ggml how often each node is used. ggml fuses operations by that.
	pool  uintptr
	graph *graph
	// tensors holds the copies of the graph's nodes and inputs.
	tensors []*tensor
	stages  []stage
	// scratch is the buffer of the activations, and scratchBase is its address.
	scratch, scratchBase uintptr
	// state says how the graph uses each tensor that outlives it, such as a layer's keys and values.
	state map[*tensor]stateUse
	// carried holds the contents of the next stage's live tensors, one after another.
	carried []byte
}

// A stage is a part of a graph that needs the experts of at most one layer.
type stage struct {
	// routing says which experts the stage begins with. It is zero for the first stage.
	routing
	nodes []*tensor
	// live lists the activations and inputs that are set before the stage, and used in it or later.
	live []*tensor
}

// A stateUse says which stages use a tensor, and whether any of them writes to it.
type stateUse struct {
	first, last int
	written     bool
}

// newRecording copies a graph whose inputs have been set. The caller must free the recording, even after an error.
func newRecording(e *experts, whole *graph) (*recording, error) {
	r := &recording{lib: e.lib, stages: make([]stage, 1), state: make(map[*tensor]stateUse)}
	nodes, err := r.copyGraph(unsafe.Slice(whole.nodes, whole.nodeCount))
	if err != nil {
		return r, err
	}
	for _, node := range nodes {
		s, err := e.usedBy(node)
		if err != nil {
			return r, err
		}
		if s != nil && r.stages[len(r.stages)-1].routing != (routing{s.layer, node.sources[2]}) {
			r.stages = append(r.stages, stage{routing: routing{s.layer, node.sources[2]}})
		}
		last := &r.stages[len(r.stages)-1]
		last.nodes = append(last.nodes, node)
	}
	r.traceUses(e.viewOps)
	var mostBytes int64
	for _, s := range r.stages {
		var liveBytes int64
		for _, t := range s.live {
			liveBytes += r.lib.tensorBytes(t)
		}
		mostBytes = max(mostBytes, liveBytes)
	}
	r.carried = make([]byte, mostBytes)
	r.suspendBefore(0)
	return r, nil
}

// copyGraph copies a graph's nodes and inputs, which llama.cpp overwrites with those of the next graph, and returns the
// copies of the nodes.
func (r *recording) copyGraph(originals []*tensor) (nodes []*tensor, _ error) {
	copies := make(map[*tensor]*tensor)
	add := func(t *tensor) {
		copies[t] = new(*t)
		r.tensors = append(r.tensors, copies[t])
	}
	for _, node := range originals {
		if r.scratch == 0 && node.viewOf == nil {
			r.scratch = node.buffer
		}
		add(node)
	}
	if r.scratch == 0 || r.lib.bufferUsage(r.scratch) != usageCompute {
		return nil, errNotLayerable
	}
	r.scratchBase = r.lib.bufferBase(r.scratch)
	nodes = slices.Clone(r.tensors)
	copyOf := func(t *tensor) *tensor {
		isWeightOrState := t != nil && copies[t] == nil && t.buffer != r.scratch && t.buffer != 0
		if t == nil || isWeightOrState {
			return t
		}
		if copies[t] == nil {
			add(t)
		}
		return copies[t]
	}
	for _, node := range nodes {
		node.viewOf = copyOf(node.viewOf)
		for i, source := range &node.sources {
			node.sources[i] = copyOf(source)
		}
	}

	capacity := uint64(len(nodes) * (1 + len(nodes[0].sources)))
	r.pool = r.lib.newObjectPool(poolParams{size: r.lib.graphBytes(capacity, false), noAlloc: true})
	r.graph = r.lib.newGraph(r.pool, capacity, false)
	for i, node := range nodes {
		r.lib.addToGraph(r.graph, node)
		// Adding a node marks it and its sources to be computed, even those in a branch that was not taken.
		defer func() { node.flags = originals[i].flags }()
	}
	return nodes, nil
}

// traceUses finds each stage's live tensors, and the stages that use each piece of state. The operations in viewOps
// neither read nor write.
func (r *recording) traceUses(viewOps []int32) {
	activations := make(map[*tensor]stateUse)
	note := func(t *tensor, n int, written bool) {
		uses := r.state
		if t.buffer == r.scratch {
			uses = activations
		}
		use, seen := uses[t]
		if !seen {
			use.first = n
		}
		if isInput := t.buffer == r.scratch && t.op == opNone; isInput {
			use.first = -1
		}
		uses[t] = stateUse{use.first, n, use.written || written}
	}
	for n, s := range r.stages {
		for _, node := range s.nodes {
			if node.flags&flagCompute == 0 || slices.Contains(viewOps, node.op) {
				continue
			}
			note(node.owner(), n, true)
			for _, source := range &node.sources {
				if source != nil {
					note(source.owner(), n, false)
				}
			}
		}
	}
	for t, use := range activations {
		for n := use.first + 1; n <= use.last; n++ {
			r.stages[n].live = append(r.stages[n].live, t)
		}
	}
}

// moveTo makes the recording use the scratch memory of a later one. llama.cpp replaces that memory when a graph needs more.
func (r *recording) moveTo(later *recording) {
	for _, t := range r.tensors {
		if t.buffer == r.scratch {
			t.buffer = later.scratch
			t.data += later.scratchBase - r.scratchBase
		}
	}
	r.scratch = later.scratch
	r.scratchBase = later.scratchBase
}

// suspendBefore copies a stage's live tensors out of the scratch memory.
func (r *recording) suspendBefore(stage int) {
	rest := r.carried
	for _, t := range r.stages[stage].live {
		rest = rest[copy(rest, bytesAt(t.data, r.lib.tensorBytes(t))):]
	}
}

// resumeAt copies a stage's live tensors back into the scratch memory.
func (r *recording) resumeAt(stage int) {
	rest := r.carried
	for _, t := range r.stages[stage].live {
		rest = rest[copy(bytesAt(t.data, r.lib.tensorBytes(t)), rest):]
	}
}

func (r *recording) free() { r.lib.freeObjectPool(r.pool) }
