//go:build (linux || darwin) && (amd64 || arm64)

package child

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"unsafe"

	"github.com/ebitengine/purego"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// loadPaged loads a model of which only the dense slices are at hand.
func (m *model) loadPaged(raw []byte, fetch fetcher) error {
	published, err := manifest.Parse(raw, manifest.Sum(raw))
	if err != nil {
		return err
	}
	dense := &denseStream{layout: published.Layout, fetch: fetch}
	header, extents, err := dense.readHeaders()
	if err != nil {
		return err
	}
	budgetBytes := cmp.Or(m.settings.MemoryBytes, min(m.totalMemory(m.deviceOfType(deviceCPU)), memoryLimitBytes())/2)
	arena, err := newArena(published.Layout, fetch, budgetBytes)
	if err != nil {
		return err
	}
	m.gate = &gate{arena: arena, layers: make(map[*tensor]int), mulMatID: m.op("MUL_MAT_ID")}
	m.gate.install(m.library)

	tensors, err := m.declare(header, published.DenseBytes())
	if err != nil {
		return err
	}
	for _, t := range tensors {
		extent := extents[t.String()]
		if layer, ok := gguf.ExpertLayer(t.String()); ok {
			err = m.gate.adopt(t, layer, extent)
		} else {
			err = m.expect(t, dense, extent)
		}
		if err != nil {
			return fmt.Errorf("tensor %v: %w", t, err)
		}
	}
	return dense.deliver()
}

// expect arranges for a dense tensor to be filled, wherever it lives.
func (m *model) expect(t *tensor, dense *denseStream, extent manifest.Extent) error {
	if m.isHost(t.buffer) {
		before := int(uintptr(t.data)) % os.Getpagesize()
		preferHugePages(unsafe.Slice((*byte)(unsafe.Add(t.data, -before)), int64(before)+extent.Length))
	}
	return dense.expect(extent, func(p []byte, offset int64) { m.tensorSet(t, &p[0], offset, int64(len(p))) })
}

// declare has llama.cpp build the model from its header, and returns the tensors,
// all of them still empty.
func (m *model) declare(header *gguf.Header, denseBytes int64) (tensors []*tensor, err error) {
	raw, err := header.MarshalBinary()
	if err != nil {
		return nil, err
	}
	metadata := m.parseGGUF(&raw[0], int64(len(raw)), ggufParams{noAlloc: true})
	if metadata == 0 {
		return nil, m.failure("read the model's header")
	}

	// The experts' buffer is like the CPU's, except that allocating it is free.
	// It needs a name of its own, which is how llama.cpp tells buffer types apart.
	space := m.gate.arena.space
	experts := keep(m.library, *m.cpuBufferType())
	name := m.cString("Kestrel")
	experts.getName = purego.NewCallback(func(uintptr) *byte { return name })
	experts.allocBuffer = purego.NewCallback(func(_ uintptr, size uint64) uintptr {
		// Any size will do, since no tensor stays where ggml puts it.
		return m.bufferFromPtr(unsafe.Pointer(&space[0]), max(size, uint64(len(space))))
	})
	params, err := m.params(header.Metadata, denseBytes, experts)
	if err != nil {
		return nil, err
	}
	collect := purego.NewCallback(func(t *tensor, _ uintptr) { tensors = append(tensors, t) })
	if m.handle = m.loadFromUser(metadata, collect, 0, params); m.handle == 0 {
		return nil, m.failure("load the model")
	}

	// Loading this way, llama.cpp invents whatever tensors its architecture wants.
	for _, t := range tensors {
		if described, ok := header.Tensor(t.String()); !ok {
			return nil, fmt.Errorf("the model lacks tensor %v, which its architecture needs", t)
		} else if described.Bytes() != m.tensorBytes(t) || described.Type != gguf.Type(t.kind) {
			return nil, fmt.Errorf("tensor %v has the shape %v, but its architecture needs %v", t, described.Dims, t.dims)
		}
	}
	return tensors, nil
}

// adopt points a stack of experts' matrices into the arena. In the file it is
// contiguous; here each matrix lies in its own expert's place.
func (g *gate) adopt(t *tensor, layer int, whole manifest.Extent) error {
	layout := g.arena.layout
	first, ok := layout.Expert(layer, 0)
	if !ok || t.dims[2] != int64(layout.Experts()) {
		return errNotPublished
	}
	matrix := manifest.Extent{File: whole.File, Offset: whole.Offset, Length: t.strides[2]}
	parts := layout.Extents(first)
	at := slices.Index(parts, matrix)
	if at < 0 {
		return errNotPublished
	}
	var offset int64
	for _, part := range parts[:at] {
		offset += part.Length
	}
	t.data = unsafe.Pointer(&g.arena.place(first)[offset])
	t.strides[2] = int64(g.arena.stride(first))
	t.strides[3] = t.strides[2] * t.dims[2]
	g.layers[t] = layer
	return nil
}

// rehearse runs one token through the model without its experts, so that an
// architecture that the gate cannot follow is refused now and not mid-chat.
func (m *model) rehearse() error {
	m.gate.rehearsing = true
	defer func() { m.gate.rehearsing = false }()
	defer m.forget()
	return m.evaluate([]token{0})
}
