package plan

import (
	"math"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// ChunkBytes is the size of a chunk at a scale, such that a slice has as
// many chunks as it would at real size.
func ChunkBytes(chunkKiB int, sliceMB, scale float64) int {
	size := float64(chunkKiB << 10)
	if size != manifest.DefaultChunkBytes {
		return max(1, int(math.Round(size/scale)))
	}
	// The product doubles its default until a slice has few enough chunks.
	for size < manifest.MaxChunkBytes && size*manifest.MaxChunks < sliceMB*1e6 {
		size *= 2
	}
	least := math.Ceil(sliceMB * 1e6 / scale / manifest.MaxChunks) // A smaller size would give the slice too many chunks.
	return int(max(least, math.Round(size/scale)))
}
