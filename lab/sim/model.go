package sim

import (
	"encoding/binary"
	"fmt"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// model is a manifest without weights, at real size. It is an index.Layout.
type model struct {
	id         manifest.ModelID
	spec       *scenario.Model
	dense      int
	chunkBytes int
}

func newModel(id manifest.ModelID, spec *scenario.Model, chunkKiB int) (*model, error) {
	chunkBytes := plan.ChunkBytes(chunkKiB, spec.SliceMB, 1)
	switch {
	case chunkBytes > manifest.MaxChunkBytes:
		return nil, fmt.Errorf("a chunk has at most %d KiB", manifest.MaxChunkBytes>>10)
	case int(1e6*spec.SliceMB) > chunkBytes*manifest.MaxChunks:
		return nil, fmt.Errorf("model %q: a slice of %g MB is more than %d chunks of %d KiB", spec.Name, spec.SliceMB, manifest.MaxChunks, chunkBytes>>10)
	}
	return &model{id, spec, len(plan.DenseMiss(spec).Slices), chunkBytes}, nil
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

func (m *model) Slice(i int) manifest.Slice {
	s := manifest.Slice{Bytes: int(1e6 * plan.SliceMB(m.spec, m.Layer(i), i)), ChunkBytes: m.chunkBytes}
	binary.BigEndian.PutUint64(s.Hash[:], uint64(m.id)<<32|uint64(i))
	return s
}

// indexes returns the slices of a miss.
func (m *model) indexes(miss plan.Miss) (indexes []uint32) {
	for _, i := range miss.Slices {
		if miss.Layer != plan.DenseLayer {
			i += m.dense + miss.Layer*m.spec.Experts
		}
		indexes = append(indexes, uint32(i))
	}
	return indexes
}

func (m *model) all() (indexes []uint32) {
	for i := range m.Len() {
		indexes = append(indexes, uint32(i))
	}
	return indexes
}
