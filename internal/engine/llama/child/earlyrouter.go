//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import "slices"

// maxRouterNodes limits the search for a router in a graph. The largest known one has about fifteen nodes.
const maxRouterNodes = 32

// An earlyRouter is a copy of the nodes with which one layer picks the experts for one token, in memory of its own. Given what
// the layer before it got, it guesses those picks, because a layer changes the hidden state only a little.
type earlyRouter struct {
	input, picks *tensor
	nodes        []*tensor
	// memory keeps the tensors' data from being collected.
	memory [][]byte
}

// newEarlyRouter returns nil unless the picks depend only on weights, and on one vector that is multiplied by a matrix with a
// row for each expert.
func newEarlyRouter(e *experts, picks *tensor) *earlyRouter {
	scores := picks
	for n := 0; scores != nil && scores.op != e.mulMat && n < maxRouterNodes; n++ {
		scores = scores.sources[0]
	}
	isRouter := scores != nil && scores.op == e.mulMat && scores.dims == [4]int64{int64(e.layout.Experts()), 1, 1, 1}
	if !isRouter {
		return nil
	}
	r := new(earlyRouter)
	weights := scores.sources[0].buffer
	own := func(t *tensor) *tensor {
		r.memory = append(r.memory, make([]byte, e.lib.tensorBytes(t)+1))
		copied := new(*t)
		copied.data = addressOf(r.memory[len(r.memory)-1])
		copied.viewOf = nil
		// The tensor's own buffer goes with its context. ggml only looks at its type.
		copied.buffer = weights
		return copied
	}
	r.input = own(scores.sources[1])
	copies := map[*tensor]*tensor{nil: nil, scores.sources[1]: r.input}
	selfContained := true
	var copyOf func(t *tensor) *tensor
	copyOf = func(t *tensor) *tensor {
		if copied, ok := copies[t]; ok {
			return copied
		}
		if t.op == opNone || len(copies) > maxRouterNodes {
			selfContained = selfContained && t.op == opNone && e.lib.bufferUsage(t.buffer) == usageWeights
			return t
		}
		copied := own(t)
		copies[t] = copied
		for i, source := range &t.sources {
			copied.sources[i] = copyOf(source)
		}
		if t.viewOf != nil {
			copied.viewOf = copyOf(t.viewOf)
			copied.data = copied.viewOf.data + t.viewOffset
		}
		r.nodes = append(r.nodes, copied)
		return copied
	}
	if r.picks = copyOf(picks); !selfContained {
		return nil
	}
	return r
}

// startReading has the disk read the experts that a token has just picked, and then those that it is likely to pick next.
func (g *cpuGate) startReading(b *backend, whole *graph, r routing, nodes []*tensor) {
	wanted, _ := g.picked(r.layer, r.picks) // An error in the picks is met again when they are loaded.
	trusted := g.record.next(wanted, g.guessNext(b, whole, nodes), g.arena.lacks)
	g.readAhead(append(g.arena.lacking(wanted), trusted...))
}

const (
	// minRightShare is how often a guess must be right to be worth reading. A wrong one wastes a whole read, and a right one
	// saves only a part of a wait.
	minRightShare = 2.0 / 3
	// rememberedGuesses is about how many recent guesses that share is measured over.
	rememberedGuesses = 32
)

// A trackRecord learns which of the early routers' guesses to trust. It counts only guesses of absent experts, which are
// the rarer ones, and so are right less often.
type trackRecord struct {
	// rightShare holds, for the likeliest guess, the second and so on, how often it has been right of late.
	rightShare []float64
	// pending holds the rank of each absent expert that was guessed last.
	pending map[int]int
}

// next judges the last guesses by a layer's picks. It returns those of the guesses for the next layer that are absent and trusted.
func (t *trackRecord) next(picked, guessed []int, isAbsent func(slice int) bool) (trusted []int) {
	for slice, rank := range t.pending {
		t.rightShare[rank] *= 1 - 1.0/rememberedGuesses
		if slices.Contains(picked, slice) {
			t.rightShare[rank] += 1.0 / rememberedGuesses
		}
	}
	t.pending = make(map[int]int)
	for rank, slice := range guessed {
		if rank == len(t.rightShare) {
			t.rightShare = append(t.rightShare, minRightShare)
		}
		if !isAbsent(slice) {
			continue
		}
		t.pending[slice] = rank
		if t.rightShare[rank] >= minRightShare {
			trusted = append(trusted, slice)
		}
	}
	return trusted
}

// guessNext returns the experts that the next layer is likely to pick for a token, the likeliest first. nodes is the rest
// of the token's graph. It begins with a multiplication by experts, whose sources have been computed.
func (g *cpuGate) guessNext(b *backend, whole *graph, nodes []*tensor) (guessed []int) {
	isNextLayer := func(node *tensor) bool { return node.op == g.mulMatID && node.sources[2] != nodes[0].sources[2] }
	i := slices.IndexFunc(nodes, isNextLayer)
	if i < 0 || g.stacks[nodes[i].sources[0]] == nil {
		return nil
	}
	next := g.stacks[nodes[i].sources[0]]
	r, known := g.earlyRouters[next.layer]
	if !known {
		r = newEarlyRouter(g.experts, nodes[i].sources[2])
		g.earlyRouters[next.layer] = r
	}
	hidden := nodes[0].sources[1]
	size := g.lib.tensorBytes(hidden)
	if r == nil || hidden.kind != r.input.kind || size != g.lib.tensorBytes(r.input) {
		return nil
	}
	copy(bytesAt(r.input.data, size), bytesAt(hidden.data, size))
	if g.compute.run(b, whole, r.nodes) != nil {
		return nil
	}
	for _, n := range g.numbersIn(r.picks) {
		if n >= 0 && int(n) < g.layout.Experts() {
			guessed = append(guessed, next.first+int(n))
		}
	}
	return guessed
}
