//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"errors"
	"runtime"
	"slices"
	"unsafe"

	"github.com/ebitengine/purego"
)

var errBackend = errors.New("llama.cpp could not compute a graph")

// A cpuGate hooks llama.cpp's CPU backend, and loads experts and the rows of lookup tables just
// before they are used.
//
// It reads the router's picks from the operation that uses them, once all earlier nodes have been
// computed. So it does not need to know how an architecture chooses experts, or on which device.
type cpuGate struct {
	*experts
	compute computer
	// freeCores stops the backend's threads from spinning, so that their cores can verify and copy slices.
	freeCores func()
	// spareCores means that the backend's threads leave some cores free.
	spareCores bool
	// layering takes the graphs of a prompt's batches. It is nil if other backends compute parts of them.
	layering *layering
	// earlyRouters holds one for each layer that has been looked at. It is nil for a layer whose picks cannot be guessed.
	earlyRouters map[int]*earlyRouter
	record       trackRecord
}

// A computer is the function with which a backend computed a graph before it was hooked.
type computer func(*backend, *graph) int32

// run computes a list of nodes as if they were a graph, taking the graph's other settings from
// whole.
func (compute computer) run(b *backend, whole *graph, nodes []*tensor) error {
	if len(nodes) > 0 && compute(b, whole.part(nodes)) != statusSuccess {
		return errBackend
	}
	return nil
}

// onNewBackend arranges for change to be called on every backend that is created for a device from
// now on.
func onNewBackend(d *device, change func(*backend)) {
	var initBackend func(*device, uintptr) *backend
	purego.RegisterFunc(&initBackend, d.initBackend)
	d.initBackend = purego.NewCallback(func(d *device, params uintptr) *backend {
		b := initBackend(d, params)
		if b != nil {
			change(b)
		}
		return b
	})
}

func (g *cpuGate) install(cpu *device) {
	pass := purego.NewCallback(func(b *backend, whole *graph) uintptr {
		if g.layering.active() {
			return g.status(g.layering.take(b, whole))
		}
		return g.status(g.pass(b, whole))
	})
	onNewBackend(cpu, func(b *backend) {
		purego.RegisterFunc(&g.compute, b.graphCompute)
		g.compute = g.progress.counting(g.compute)
		b.graphCompute = pass
	})
}

// pass computes a graph in parts. It stops before each use of newly picked experts, to load them.
func (g *cpuGate) pass(b *backend, whole *graph) error {
	var (
		nodes    = unsafe.Slice(whole.nodes, whole.nodeCount)
		computed int
		loaded   routing
	)
	for i, node := range nodes {
		// For a picture, Gemma 3n reads one row of its table through a view. That points at the row's copy until the pass ends.
		if t := g.tableViewedBy(node); t != nil {
			if err := g.compute.run(b, whole, nodes[computed:i]); err != nil {
				return err
			}
			computed = i
			rows, err := t.viewed(node)
			if err != nil {
				return err
			}
			defer func(unreadable uintptr) {
				node.data = unreadable
				runtime.KeepAlive(rows)
			}(node.data)
			node.data = addressOf(rows)
			loaded = routing{} // Other chats may have computed meanwhile.
			continue
		}
		t, err := g.tableReadBy(node)
		if err != nil {
			return err
		}
		if t != nil {
			if err := g.lookUp(b, whole, nodes[computed:i+1], t); err != nil {
				return err
			}
			computed = i + 1
			loaded = routing{} // Other chats may have computed meanwhile.
			continue
		}
		s, err := g.usedBy(node)
		if err != nil {
			return err
		}
		if s == nil {
			continue
		}
		if s.inArena == nil {
			return errors.New("llama.cpp tried to compute on the CPU with experts that are only in the GPU's memory; try --gpu-experts 0")
		}
		node.sources[0] = s.inArena
		defer func() { node.sources[0] = s.tensor }()

		next := routing{s.layer, node.sources[2]}
		if next == loaded {
			continue
		}
		if err := g.compute.run(b, whole, nodes[computed:i]); err != nil {
			return err
		}
		if g.inDryRun {
			node.zero()
			computed = i + 1
			continue
		}
		computed = i
		loaded = next
		var done int
		if overlaps := g.readAhead != nil && next.picks.dims[1] == 1 && !g.drafter.active(); overlaps {
			done, err = g.loadOverlapped(b, whole, next, nodes[i:])
		} else {
			_, err = g.loadPicked(next, g.freeCores)
		}
		if err != nil {
			return err
		}
		computed += done
	}
	return g.compute.run(b, whole, nodes[computed:])
}

// holdLayer loads some experts of one layer with a single request, and keeps them in RAM until release is called, which
// must be done even after an error.
func (g *cpuGate) holdLayer(wanted []int) (release func(), err error) {
	g.used.add(wanted)
	g.freeCores()
	if err := g.shareWait(wanted); err != nil {
		return func() {}, err
	}
	return g.arena.hold(wanted), g.arena.ensure(wanted)
}

// lookUp computes a list of nodes whose last one reads a lookup table. It fetches the rows that are
// needed before computing that one.
func (g *cpuGate) lookUp(b *backend, whole *graph, nodes []*tensor, t *table) error {
	last := len(nodes) - 1
	if err := g.compute.run(b, whole, nodes[:last]); err != nil {
		return err
	}
	lookup := nodes[last]
	if g.inDryRun || g.drafter.active() {
		lookup.zero()
		return nil
	}
	g.freeCores()
	if err := t.gather(lookup.sources[1]); err != nil {
		return err
	}
	original := lookup.sources
	defer func() { lookup.sources = original }()
	lookup.sources[0] = t.gathered
	lookup.sources[1] = t.ordinals
	return g.compute.run(b, whole, nodes[last:])
}

// loadPicked loads into RAM all the experts that a batch's tokens picked in one layer, with a single
// request. If any are not in memory, it first calls beforeFetch.
func (e *experts) loadPicked(r routing, beforeFetch func()) (wanted []int, err error) {
	wanted, isDraft, err := e.awaitPicked(r, beforeFetch)
	if isDraft || err != nil {
		return wanted, err
	}
	return wanted, e.arena.ensure(wanted)
}

// awaitPicked does all that loadPicked does before it reads the experts. A draft must not read them.
func (e *experts) awaitPicked(r routing, beforeFetch func()) (wanted []int, isDraft bool, err error) {
	// Stop a cancelled chat in the middle of a pass only during a prompt. In a reply, that would discard the cached conversation.
	if r.picks.dims[1] > 1 && e.cancelled() {
		return nil, false, errCancelled
	}
	wanted, err = e.picked(r.layer, r.picks)
	if err != nil {
		return nil, false, err
	}
	if e.drafter != nil {
		if isDraft, err := e.drafter.notePicks(wanted); isDraft || err != nil {
			return wanted, isDraft, err
		}
	}
	e.used.add(wanted)
	anyAbsent := slices.ContainsFunc(wanted, e.arena.lacks)
	if anyAbsent {
		beforeFetch()
	}
	isPrompt := r.picks.dims[1] > 1
	if anyAbsent || (isPrompt && !slices.ContainsFunc(wanted, e.arena.isHeld)) {
		if err := e.shareWait(wanted); err != nil {
			return nil, false, err
		}
	}
	return wanted, false, nil
}

// shareWait lets other chats compute before a layer, and while its experts are downloaded. If the disk has room for only some
// of them, it waits for those. No experts are held in RAM meanwhile.
func (e *experts) shareWait(wanted []int) error {
	if e.yield == nil {
		return nil
	}
	e.yield()
	_, err := e.arena.await(e.arena.lacking(wanted))
	return err
}
