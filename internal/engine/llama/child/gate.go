//go:build (linux || darwin) && (amd64 || arm64)

package child

import (
	"fmt"
	"slices"
	"unsafe"

	"github.com/ebitengine/purego"
)

// A gate stands in front of the CPU backend, and lets no node touch an expert
// that is not in the arena.
//
// It reads the router's picks from the very operation that uses them, at a
// moment when all earlier nodes have been computed. So it needs to know nothing
// of how an architecture routes, nor on which device.
type gate struct {
	arena    *arena
	layers   map[*tensor]int // of the tensors that are in the arena
	mulMatID int32           // the operation: experts, activations, picks
	compute  func(*backend, *graph) int32

	// While rehearsing, every expert gives zeros and nothing is fetched.
	rehearsing bool
	// err says why the last graph failed, which a status cannot.
	err error
}

// install puts the gate in front of every CPU backend made from now on.
func (g *gate) install(l *library) {
	cpu := l.deviceOfType(deviceCPU)
	var initBackend func(*device, uintptr) *backend
	purego.RegisterFunc(&initBackend, cpu.initBackend)
	pass := purego.NewCallback(g.pass)
	cpu.initBackend = purego.NewCallback(func(d *device, params uintptr) *backend {
		b := initBackend(d, params)
		purego.RegisterFunc(&g.compute, b.graphCompute)
		b.graphCompute = pass
		return b
	})
}

// pass computes a graph in parts, each of which begins with a new set of picks.
func (g *gate) pass(b *backend, whole *graph) int32 {
	var (
		nodes     = unsafe.Slice(whole.nodes, whole.nodeCount)
		computed  int
		lastPicks *tensor
		lastLayer int
	)
	for i, node := range nodes {
		layer, routed, err := g.inspect(node)
		if err != nil {
			return g.fail(err)
		}
		if !routed || (node.sources[2] == lastPicks && layer == lastLayer) {
			continue
		}
		if status := g.compute(b, whole.part(nodes[computed:i])); status != statusSuccess {
			return status
		}
		if g.rehearsing {
			clear(unsafe.Slice((*byte)(node.data), node.dims[3]*node.strides[3]))
			computed = i + 1
			continue
		}
		computed, lastPicks, lastLayer = i, node.sources[2], layer
		if err := g.admit(layer, lastPicks); err != nil {
			return g.fail(err)
		}
	}
	return g.compute(b, whole.part(nodes[computed:]))
}

func (g *gate) fail(err error) int32 {
	g.err = err
	return statusFailed
}

// inspect reports whether a node multiplies by a layer's experts. To do anything
// else with them is an error, since there is no telling which it would read.
func (g *gate) inspect(node *tensor) (layer int, routed bool, err error) {
	for i, source := range node.sources {
		if source == nil || !g.arena.contains(source.data) {
			continue
		}
		if layer, routed = g.layers[source]; !routed || i != 0 || node.op != g.mulMatID {
			return 0, false, fmt.Errorf("this architecture's routing cannot be followed: %v uses %v without naming experts", node, source)
		}
	}
	return layer, routed && node.flags&flagCompute != 0, nil
}

// admit brings in all the experts that a batch's tokens picked, in one ask.
func (g *gate) admit(layer int, picks *tensor) error {
	const none = -1
	var wanted []int
	for row := range picks.dims[1] {
		for column := range picks.dims[0] {
			// The picks are often a view of the first columns of a wider tensor.
			expert := *(*int32)(unsafe.Add(picks.data, row*picks.strides[1]+column*picks.strides[0]))
			slice, ok := g.arena.layout.Expert(layer, int(expert))
			if ok {
				wanted = append(wanted, slice)
			} else if expert != none {
				return fmt.Errorf("the router of layer %d picked expert %d, which does not exist", layer, expert)
			}
		}
	}
	slices.Sort(wanted)
	return g.arena.ensure(slices.Compact(wanted))
}
