//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"fmt"
	"strings"
	"sync"
	"unsafe"

	"github.com/ebitengine/purego"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

// ggml quantises a vector before it multiplies that by a quantised matrix, and so turns NaN into 0. An overflow would then leave
// ordinary logits, and a wrong reply. This file looks at such vectors first. See journal/bugs/quantising-hides-an-overflow.md.

// checkNumbers hooks the backends, so that a graph fails and sets m.overflowed instead of quantising what is not a number.
// It must be called before the gates are installed, since it needs a graph whose experts are in place.
func (m *model) checkNumbers() {
	m.checkNumbersOn(m.deviceOfType(deviceCPU), func(*tensor) bool { return true })
	if m.gpu != nil {
		// A stop on a GPU is expensive. The hidden state keeps a NaN up to the last layer, and a lone token's reaches the logits.
		lastBlock := sync.OnceValue(m.lastBlock) // The model's metadata has not been read yet.
		m.checkNumbersOn(m.gpu, func(product *tensor) bool {
			return product.dims[1] > 1 && strings.HasPrefix(product.sources[0].String(), lastBlock())
		})
	}
}

// lastBlock returns how the names of the last layer's tensors begin. A file may have unused blocks after that one.
func (m *model) lastBlock() string {
	arch, _ := m.metadata.String(gguf.KeyArchitecture)
	blocks, _ := m.metadata.Int(arch + ".block_count")
	unused, _ := m.metadata.Int(arch + ".nextn_predict_layers")
	return fmt.Sprint("blk.", blocks-unused-1, ".")
}

// checkNumbersOn hooks one device. It stops before those multiplications by a dense, quantised matrix that isChosen accepts.
func (m *model) checkNumbersOn(d *device, isChosen func(product *tensor) bool) {
	var compute computer
	mulMat := m.op("MUL_MAT")
	pass := purego.NewCallback(func(b *backend, whole *graph) uintptr {
		nodes := unsafe.Slice(whole.nodes, whole.nodeCount)
		isReal := m.experts == nil || (!m.experts.inDryRun && !m.experts.drafter.active())
		var checked *tensor
		computed := 0
		for i, node := range nodes {
			isDue := isReal && node.op == mulMat && node.sources[1] != checked && quantisesItsInput(node)
			if !isDue || !isChosen(node) {
				continue
			}
			if compute.run(b, whole, nodes[computed:i]) != nil {
				return statusFailed
			}
			computed = i
			checked = node.sources[1]
			if !m.isFinite(b, checked) {
				m.overflowed = true
				return statusFailed
			}
		}
		if computed > 0 {
			whole = whole.part(nodes[computed:])
		}
		return uintptr(compute(b, whole))
	})
	onNewBackend(d, func(b *backend) {
		purego.RegisterFunc(&compute, b.graphCompute)
		b.graphCompute = pass
	})
}

func quantisesItsInput(product *tensor) bool {
	weightsInBlock, _ := gguf.Type(product.sources[0].kind).Block()
	return weightsInBlock > 1 && product.flags&flagCompute != 0 && gguf.Type(product.sources[1].kind) == gguf.F32
}

// isFinite reports whether a tensor of 32-bit floats that a backend has been told to compute has neither NaN nor an infinity.
// Its rows must be contiguous and of an even length, as all are that ggml can quantise.
func (l *library) isFinite(b *backend, t *tensor) bool {
	size := l.tensorBytes(t)
	if size == 0 {
		return true
	}
	l.synchronize(b)
	var data []byte
	if l.isHost(t.owner().buffer) {
		data = bytesAt(t.data, size)
	} else {
		data = make([]byte, size)
		l.tensorGet(t, &data[0], 0, size)
	}
	// These cover two floats. Adding one to an exponent carries into the sign only if all of the exponent's bits are set.
	const exponents, ones, signs = 0x7F800000_7F800000, 0x00800000_00800000, 0x80000000_80000000
	var carries uint64
	for row := range t.dims[1] * t.dims[2] * t.dims[3] {
		plane := row / t.dims[1]
		start := row%t.dims[1]*t.strides[1] + plane%t.dims[2]*t.strides[2] + plane/t.dims[2]*t.strides[3]
		for _, pair := range unsafe.Slice((*uint64)(unsafe.Pointer(&data[start])), t.dims[0]/2) {
			carries |= pair&exponents + ones
		}
	}
	return carries&signs == 0
}
