package sim

import (
	"crypto/sha256"
	"fmt"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// model is a manifest without weights, at real size. It is an index.Layout.
type model struct {
	id     manifest.ModelID
	spec   *scenario.Model
	dense  int
	bytes  int64
	slices []manifest.Slice
	// firstSerial is the serial number of the model's first slice: see world.serial.
	firstSerial int
	// all lists the index of every slice of the model.
	all []uint32
	// seeded holds, for each slice, the chunks that a seed has sent at least once.
	seeded   []manifest.ChunkSet
	seededMu sync.Mutex
}

func newModel(id manifest.ModelID, spec *scenario.Model, chunkKiB int) (*model, error) {
	chunkBytes := plan.ChunkBytes(chunkKiB, spec.SliceMB, 1)
	switch {
	case chunkBytes > manifest.MaxChunkBytes:
		return nil, fmt.Errorf("a chunk has at most %d KiB", manifest.MaxChunkBytes>>10)
	case int(1e6*spec.SliceMB) > chunkBytes*manifest.MaxChunks:
		return nil, fmt.Errorf("model %q: a slice of %g MB is more than %d chunks of %d KiB", spec.Name, spec.SliceMB, manifest.MaxChunks, chunkBytes>>10)
	}
	m := &model{id: id, spec: spec, dense: len(plan.DenseMiss(spec).Slices)}
	m.seeded = make([]manifest.ChunkSet, m.Len())
	for i := range m.Len() {
		s := manifest.Slice{Bytes: max(1, int(1e6*plan.SliceMB(spec, m.Layer(i), i))), ChunkBytes: chunkBytes}
		s.Hash = sha256.Sum256(fmt.Append(nil, id, i))
		m.slices = append(m.slices, s)
		m.all = append(m.all, uint32(i))
		m.bytes = m.bytes + int64(s.Bytes)
	}
	return m, nil
}

func (m *model) ID() manifest.ModelID { return m.id }
func (m *model) Len() int             { return m.dense + m.spec.Layers*m.spec.Experts }
func (m *model) Layers() int          { return m.spec.Layers }

func (m *model) Layer(i int) int {
	if i < m.dense {
		return plan.DenseLayer
	}
	return (i - m.dense) / m.spec.Experts
}

func (m *model) Slice(i int) manifest.Slice { return m.slices[i] }

func (m *model) ref(index uint32) manifest.Ref { return manifest.Ref{Model: m.id, Index: index} }

// refs returns the slices of a miss.
func (m *model) refs(miss plan.Miss) []manifest.Ref {
	refs := make([]manifest.Ref, len(miss.Slices))
	for k, i := range miss.Slices {
		if miss.Layer != plan.DenseLayer {
			i += m.dense + miss.Layer*m.spec.Experts
		}
		refs[k] = m.ref(uint32(i))
	}
	return refs
}

// spanBytes returns the size of some chunks of a slice.
func spanBytes(s manifest.Slice, chunks manifest.ChunkSet) int {
	bytes := chunks.Len() * s.ChunkBytes
	if chunks.Has(s.Chunks() - 1) {
		bytes -= s.Chunks()*s.ChunkBytes - s.Bytes
	}
	return bytes
}
