//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"bytes"
	"errors"
	"runtime"
	"slices"
	"unsafe"
)

// noExpert, in place of a pick, makes a multiplication by experts give zeros for that pick.
const noExpert = -1

// loadOverlapped is like loadPicked, for one token of a model that is larger than the RAM. nodes is the rest of its graph. It keeps
// the disk and the processor busy at once, and returns how many of those nodes it has computed.
func (g *cpuGate) loadOverlapped(b *backend, whole *graph, r routing, nodes []*tensor) (computed int, _ error) {
	g.startReading(b, whole, r, nodes)
	wanted, isDraft, err := g.awaitPicked(r, func() {})
	if isDraft || err != nil {
		return 0, err
	}
	first, _ := g.layout.Expert(r.layer, 0)
	return g.loadWhileComputing(b, whole, g.expertsSection(nodes), wanted, first)
}

// expertsSection returns the start of a token's remaining nodes, from a layer's first multiplication by experts to its last.
// It returns nil unless each row of the last depends on only one of the picked experts, and the layer needs only the last.
func (g *cpuGate) expertsSection(nodes []*tensor) (section []*tensor) {
	picks := nodes[0].sources[2]
	keepsRowsApart := true
	layerEnd := len(nodes)
	for i, node := range nodes {
		if node.op != g.mulMatID {
			hasARowForEachPick := [3]int64(node.dims[1:]) == [3]int64{picks.dims[0], 1, 1}
			keepsRowsApart = keepsRowsApart && usesAny(node, nodes[:i]) && hasARowForEachPick && slices.Contains(g.rowOps, node.op)
			continue
		}
		if node.sources[2] != picks {
			layerEnd = i
			break
		}
		if !keepsRowsApart {
			return nil
		}
		section = nodes[:i+1]
	}
	inner := section[:len(section)-1]
	usesInner := func(node *tensor) bool { return usesAny(node, inner) }
	if slices.ContainsFunc(nodes[len(section):layerEnd], usesInner) {
		return nil
	}
	return section
}

func usesAny(node *tensor, others []*tensor) bool {
	return slices.ContainsFunc(node.sources[:], func(t *tensor) bool { return t != nil && slices.Contains(others, t) })
}

// loadWhileComputing loads the experts that a layer has picked, whose expert 0 is the slice first. If only some are absent, it
// computes a section from expertsSection with the others meanwhile, and then with the rest. ggml computes each pick by itself
// anyway, so the result is the same. It returns how many nodes it has computed.
func (g *cpuGate) loadWhileComputing(b *backend, whole *graph, section []*tensor, wanted []int, first int) (computed int, _ error) {
	if section == nil || !slices.ContainsFunc(wanted, g.arena.lacks) {
		return 0, g.arena.ensure(wanted)
	}
	g.arena.notePicks(wanted)
	defer g.arena.hold(wanted)()
	// Other chats may compute during a wait, so there is none while this one does.
	ready, err := g.arena.await(g.arena.lacking(wanted))
	if err != nil {
		return 0, err
	}
	absent := g.arena.lacking(wanted)
	early := g.numbersIn(section[0].sources[2])
	late := slices.Repeat([]int32{noExpert}, len(early))
	for i, n := range early {
		if slices.Contains(absent, first+int(n)) {
			early[i], late[i] = late[i], early[i]
		}
	}
	// The section may put its results where its inputs were.
	inputs := make(map[*tensor][]byte)
	for _, node := range section {
		for _, t := range &node.sources {
			isActivation := t != nil && !slices.Contains(section, t) && g.lib.bufferUsage(t.buffer) == usageCompute
			if isActivation && inputs[t] == nil {
				inputs[t] = bytes.Clone(bytesAt(t.data, g.lib.tensorBytes(t)))
			}
		}
	}

	loaded := make(chan error, 1)
	go func() { loaded <- g.arena.bringIn(among(ready, absent)) }()
	err = g.computeFor(b, whole, section, early)
	if len(loaded) == 0 && !g.spareCores {
		g.freeCores()
	}
	if err := errors.Join(err, <-loaded); err != nil {
		return 0, err
	}
	if err := g.arena.complete(wanted); err != nil {
		return 0, err
	}
	last := section[len(section)-1]
	output := bytesAt(last.data, g.lib.tensorBytes(last))
	earlyOutput := bytes.Clone(output)
	for t, contents := range inputs {
		copy(bytesAt(t.data, int64(len(contents))), contents)
	}
	err = g.computeFor(b, whole, section, late)
	for i, n := range early {
		if row := int64(i) * last.strides[1]; n != noExpert {
			copy(output[row:][:last.strides[1]], earlyOutput[row:])
		}
	}
	return len(section), err
}

// computeFor computes a section as if the router had picked other experts.
func (g *cpuGate) computeFor(b *backend, whole *graph, section []*tensor, numbers []int32) error {
	picks := new(*section[0].sources[2])
	var pinned runtime.Pinner
	defer pinned.Unpin()
	pinned.Pin(picks)
	pinned.Pin(&numbers[0])
	picks.data = uintptr(unsafe.Pointer(&numbers[0]))
	for _, node := range section {
		if node.op != g.mulMatID {
			continue
		}
		original := node.sources
		defer func() { node.sources = original }()
		node.sources[2] = picks
		if s := g.stacks[node.sources[0]]; s != nil {
			node.sources[0] = s.inArena
		}
	}
	return g.compute.run(b, whole, section)
}
