//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"errors"
	"iter"
	"unsafe"
)

// logAlignment is the alignment of each entry in a pickLog. It is the strictest alignment that any
// backend requires of a tensor.
const logAlignment = 256

// A pickLog is memory on the GPU into which a graph copies the experts that its routers pick. The
// routers' own output tensors cannot be read afterwards, since ggml reuses their memory within the
// graph.
type pickLog struct {
	lib *library
	// whole is a tensor that covers all of the log's memory on the GPU.
	whole *tensor
	// hostCopy is the buffer in RAM to which the log is downloaded.
	hostCopy []byte
	// cont is ggml's number for the operation that copies a view into contiguous memory.
	cont int32

	// copiers are the graph nodes that copy picks into the log. Each graph reuses them.
	copiers []*tensor
	// layers holds, for each graph node that copies picks into the log, the layer whose picks it
	// copies.
	layers    []int
	usedBytes int64
	// source is the backend from which the log is being downloaded, or nil if no download has been
	// started.
	source *backend
}

// newPickLog allocates a log with room for the given number of routers, each of which picks
// picksEach experts for every token of a batch.
func newPickLog(l *library, gpu *device, routers int, picksEach int64, batchTokens int) (*pickLog, error) {
	size := max(int64(routers)*(4*picksEach*int64(batchTokens)+logAlignment), logAlignment)
	buffer := l.allocate(l.deviceBufferType(gpu), size)
	hostCopy := l.pinnedBytes(gpu, size)
	if buffer == 0 || hostCopy == nil {
		return nil, l.failure("allocate memory for the GPU")
	}
	whole := keep(l, tensor{kind: typeI32, buffer: buffer, data: l.bufferBase(buffer)})
	whole.reshape(size/4, 1)
	return &pickLog{lib: l, whole: whole, hostCopy: hostCopy, cont: l.op("CONT")}, nil
}

func (p *pickLog) reset() {
	p.layers = p.layers[:0]
	p.usedBytes = 0
	p.source = nil
}

// add returns a graph node that copies one router's picks into the log.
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
	if p.usedBytes > int64(len(p.hostCopy)) {
		return nil, errors.New("the model picks more experts than its header says; try --gpu-experts 0")
	}
	return copier, nil
}

// download starts to copy the log to RAM. The copy happens once the graph has been computed.
func (p *pickLog) download(b *backend) {
	if p.usedBytes > 0 {
		p.lib.tensorGetAsync(b, p.whole, &p.hostCopy[0], 0, p.usedBytes)
		p.source = b
	}
}

// read waits for the log's download to finish, and yields each layer with the experts that it
// picked.
func (p *pickLog) read() iter.Seq2[int, []int32] {
	if p.source != nil {
		p.lib.synchronize(p.source)
	}
	return func(yield func(int, []int32) bool) {
		for i, layer := range p.layers {
			if !yield(layer, p.downloaded(p.copiers[i])) {
				return
			}
		}
	}
}

// readLast waits for the nodes submitted so far, and returns the picks that were added to the log
// last. That takes one round trip to the GPU. Reading the router's own tensor would take a second
// one, and would copy the ranks of all the experts and not just the picked ones.
func (p *pickLog) readLast(b *backend) []int32 {
	copier := p.copiers[len(p.layers)-1]
	offset := int64(copier.data - p.whole.data)
	p.lib.tensorGetAsync(b, p.whole, &p.hostCopy[offset], offset, copier.strides[2])
	p.lib.synchronize(b)
	return p.downloaded(copier)
}

func (p *pickLog) downloaded(copier *tensor) []int32 {
	return unsafe.Slice((*int32)(unsafe.Pointer(&p.hostCopy[copier.data-p.whole.data])), copier.dims[0]*copier.dims[1])
}
