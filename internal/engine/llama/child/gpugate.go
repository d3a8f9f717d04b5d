//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"errors"
	"unsafe"

	"github.com/ebitengine/purego"
)

// errAbsentExpert means that a batch was computed with an expert that was not on the GPU, so its
// result must be discarded.
var errAbsentExpert = errors.New("an expert was used before it had reached the GPU")

// A gpuGate hooks llama.cpp's GPU backend, and uploads experts before they are used.
//
// GPU memory cannot be made unreadable, so an absent expert silently reads as zeros. The GPU
// therefore copies every pick into a log as it goes, and a batch fails if the log names an absent
// expert. That check prevents a wrong answer, even if the rest of the gate has a bug.
//
// A careful pass stops at each layer that is not wholly on the GPU, to upload the experts that it
// picked. Those stops cost half as much as the computing does, so an optimistic pass makes none. If
// an optimistic pass fails, decodeOnGPU undoes it and repeats it carefully.
type gpuGate struct {
	*experts
	resident *residents
	log      *pickLog
	streamer *streamer
	compute  computer

	optimistic bool
	// nodes lists the graph's nodes that pass has collected but not yet sent to the GPU.
	nodes []*tensor
}

func (g *gpuGate) install(gpu *device) {
	pass := purego.NewCallback(func(b *backend, whole *graph) uintptr { return g.status(g.pass(b, whole)) })
	upload := purego.NewCallback(g.streamer.intercept)
	onNewBackend(gpu, func(b *backend) {
		purego.RegisterFunc(&g.compute, b.graphCompute)
		g.compute = g.progress.counting(g.compute)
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
		picksMayBeAbsent := s != nil && !g.inDryRun && !g.resident.complete(s.layer)
		switch {
		case err != nil:
		case node.op == g.mulMatID && g.streamer.awaits(node.sources[0]):
			changed = true
			err = g.stream(b, whole, node)
		case picksMayBeAbsent && last != routing{s.layer, node.sources[2]}:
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
	// A graph that needed no changes is passed on as it is, which lets the backend reuse its work on it.
	case !changed && g.compute(b, whole) != statusSuccess:
		return errBackend
	case !changed:
		return nil
	}
	defer g.log.download(b)
	return g.compute.run(b, whole, g.nodes)
}

// submit sends the nodes collected so far to the GPU, without waiting for them to be computed.
func (g *gpuGate) submit(b *backend, whole *graph) error {
	err := g.compute.run(b, whole, g.nodes)
	g.nodes = g.nodes[:0]
	return err
}

// stream copies from RAM to the GPU the experts that a graph node is about to use.
func (g *gpuGate) stream(b *backend, whole *graph, node *tensor) error {
	if err := g.submit(b, whole); err != nil {
		return err
	}
	g.lib.synchronize(b)
	return g.streamer.fill(b, node.sources[0], node.sources[2])
}

// watch adds a graph node that logs which experts a layer picks. Unless the pass is optimistic, it also
// waits for those picks, and uploads the experts that the GPU lacks.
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
	if g.drafter != nil {
		if isDraft, err := g.drafter.noteLacking(wanted, g.resident.missing(wanted)); isDraft || err != nil {
			return err
		}
	}
	return g.resident.ensure(wanted)
}

// audit empties the log of picks, and returns an error unless every expert in it is on the GPU. It
// must be called after each batch, before the logits are used. Waiting for the log here, and not in
// pass, lets the log and the logits be copied from the GPU together.
func (g *gpuGate) audit() error {
	defer g.log.reset()
	if g.drafter.active() { // A draft is taken back, and none of its tokens reaches the reply.
		return nil
	}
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
