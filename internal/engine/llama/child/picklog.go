//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"errors"
	"iter"
	"unsafe"
)

// logAlignment is the strictest that any backend asks of a tensor's address.
const logAlignment = 256

// A pickLog is memory on the GPU into which a graph copies its routers' picks. Their own
// tensors cannot be read afterwards, since ggml reuses their memory within the graph.
type pickLog struct {
	lib    *library
	whole  *tensor // all of the memory
	mirror []byte  // its copy in RAM
	cont   int32   // the operation that copies a view

	copiers   []*tensor // reused by each graph
	layers    []int     // for each copier in use
	usedBytes int64
	source    *backend // from which a download is under way, or nil
}

// newPickLog has room for so many routers, each with picksEach for every token of a batch.
func newPickLog(l *library, gpu *device, routers int, picksEach int64, batchTokens int) (*pickLog, error) {
	size := max(int64(routers)*(4*picksEach*int64(batchTokens)+logAlignment), logAlignment)
	buffer := l.allocate(l.deviceBufferType(gpu), size)
	mirror := l.pinnedBytes(gpu, size)
	if buffer == 0 || mirror == nil {
		return nil, l.failure("allocate memory for the GPU")
	}
	whole := keep(l, tensor{kind: typeI32, buffer: buffer, data: l.bufferBase(buffer)})
	whole.reshape(size/4, 1)
	return &pickLog{lib: l, whole: whole, mirror: mirror, cont: l.op("CONT")}, nil
}

func (p *pickLog) reset() {
	p.layers = p.layers[:0]
	p.usedBytes = 0
	p.source = nil
}

// add returns a node that logs some picks.
func (p *pickLog) add(r routing) (*tensor, error) {
	if len(p.layers) == len(p.copiers) {
		p.copiers = append(p.copiers, keep(p.lib, tensor{}))
	}
	copier := p.copiers[len(p.layers)]
	*copier = tensor{kind: typeI32, buffer: p.whole.buffer, data: p.whole.data + uintptr(p.usedBytes), op: p.cont, flags: flagCompute}
	copier.sources[0] = r.picks
	copier.reshape(r.picks.dims[0], r.picks.dims[1])

	p.layers = append(p.layers, r.layer)
	p.usedBytes += int64(roundUp(int(copier.strides[2]), logAlignment))
	if p.usedBytes > int64(len(p.mirror)) {
		return nil, errors.New("the model picks more experts than its header says; try --gpu-experts 0")
	}
	return copier, nil
}

// download has the log copied to RAM once the graph has been computed.
func (p *pickLog) download(b *backend) {
	if p.usedBytes > 0 {
		p.lib.tensorGetAsync(b, p.whole, &p.mirror[0], 0, p.usedBytes)
		p.source = b
	}
}

// read waits for the download, and returns each layer with its picks.
func (p *pickLog) read() iter.Seq2[int, []int32] {
	if p.source != nil {
		p.lib.synchronize(p.source)
	}
	return func(yield func(int, []int32) bool) {
		for i, layer := range p.layers {
			if !yield(layer, p.mirrored(p.copiers[i])) {
				return
			}
		}
	}
}

// readLast waits for the graph so far, and returns the picks that were added last. That is one round trip
// to the GPU. Reading the router's own tensor would be a second, and for all of its scores' ranks.
func (p *pickLog) readLast(b *backend) []int32 {
	copier := p.copiers[len(p.layers)-1]
	offset := int64(copier.data - p.whole.data)
	p.lib.tensorGetAsync(b, p.whole, &p.mirror[offset], offset, copier.strides[2])
	p.lib.synchronize(b)
	return p.mirrored(copier)
}

func (p *pickLog) mirrored(copier *tensor) []int32 {
	return unsafe.Slice((*int32)(unsafe.Pointer(&p.mirror[copier.data-p.whole.data])), copier.dims[0]*copier.dims[1])
}
