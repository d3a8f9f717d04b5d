//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"errors"
	"unsafe"

	"github.com/ebitengine/purego"
)

// errAbsentExpert fails a batch that used an expert that was not on the GPU.
var errAbsentExpert = errors.New("an expert was used before it had reached the GPU")

// A gpuGate stands in front of the GPU's backend.
//
// A GPU has no unreadable pages: an absent expert is zeros there. So the GPU copies every
// pick into a log as it goes, and a batch fails if the log names an absent expert. That is
// the guard against a wrong answer, whatever else the gate does.
//
// A careful pass stops at each incomplete layer to bring in what it picked. The stops cost
// half as much as computing does, so an optimistic pass makes none. If that fails, the caller
// undoes it and tries again, carefully: see decodeOnGPU.
type gpuGate struct {
	*experts
	resident *residents
	log      *pickLog
	streamer *streamer
	compute  computer

	optimistic bool
	nodes      []*tensor // those that pass has yet to compute
}

func (g *gpuGate) install(gpu *device) {
	pass := purego.NewCallback(func(b *backend, whole *graph) uintptr { return g.status(g.pass(b, whole)) })
	upload := purego.NewCallback(g.streamer.intercept)
	onNewBackend(gpu, func(b *backend) {
		purego.RegisterFunc(&g.compute, b.graphCompute)
		purego.RegisterFunc(&g.streamer.upload, b.setTensorAsync)
		b.graphCompute = pass
		b.setTensorAsync = upload
	})
}

func (g *gpuGate) pass(b *backend, whole *graph) error {
	g.nodes = g.nodes[:0]
	defer g.streamer.reset()
	var (
		last    routing
		changed bool
	)
	for _, node := range unsafe.Slice(whole.nodes, whole.nodeCount) {
		s, err := g.usedBy(node)
		switch {
		case err != nil:
		case node.op == g.mulMatID && g.streamer.awaits(node.sources[0]):
			changed = true
			err = g.stream(b, whole, node)
		case s != nil && !g.rehearsing && !g.resident.complete(s.layer) && last != routing{s.layer, node.sources[2]}:
			last = routing{s.layer, node.sources[2]}
			changed = true
			err = g.watch(b, whole, last)
		}
		if err != nil {
			return err
		}
		g.nodes = append(g.nodes, node)
	}
	switch {
	case g.streamer.awaitsAny():
		return errAbsentExpert
	case !changed && g.compute(b, whole) != statusSuccess: // as it is, which lets a backend reuse its work
		return errBackend
	case !changed:
		return nil
	}
	defer g.log.download(b)
	return g.compute.run(b, whole, g.nodes)
}

// submit has the nodes so far computed, without waiting for them.
func (g *gpuGate) submit(b *backend, whole *graph) error {
	err := g.compute.run(b, whole, g.nodes)
	g.nodes = g.nodes[:0]
	return err
}

// stream copies from RAM the experts that a node is about to use.
func (g *gpuGate) stream(b *backend, whole *graph, node *tensor) error {
	if err := g.submit(b, whole); err != nil {
		return err
	}
	g.lib.synchronize(b)
	return g.streamer.fill(b, node.sources[0], node.sources[2])
}

// watch has a layer's picks logged and, in a careful pass, brings them in first.
func (g *gpuGate) watch(b *backend, whole *graph, r routing) error {
	copier, err := g.log.add(r)
	if err != nil {
		return err
	}
	g.nodes = append(g.nodes, copier)
	if g.optimistic {
		return nil
	}
	if err := g.submit(b, whole); err != nil {
		return err
	}
	wanted, err := g.slicesOf(r.layer, g.log.readLast(b))
	if err != nil {
		return err
	}
	return g.resident.ensure(wanted)
}

// audit empties the log, and fails unless every expert in it is on the GPU. It must follow each batch, before
// the logits are used. Waiting here and not in pass lets the log and the logits leave the GPU together.
func (g *gpuGate) audit() error {
	defer g.log.reset()
	for layer, picks := range g.log.read() {
		used, err := g.slicesOf(layer, picks)
		if err != nil {
			return err
		}
		if g.resident.missing(used) != nil {
			return errAbsentExpert
		}
		g.used.add(used)
	}
	return nil
}
