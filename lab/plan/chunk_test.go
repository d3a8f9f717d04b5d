//go:build linux

package plan

import "testing"

func TestASliceHasAsManyChunksAsAtRealSize(t *testing.T) {
	for _, tc := range []struct {
		name           string
		chunkKiB       int
		sliceMB, scale float64
		want           int
	}{
		{"real size", 256, 21.3, 1, 256 << 10},
		{"scaled", 256, 21.3, 1000, 262},
		{"the default is doubled for large slices, as in the product", 256, 100, 1000, 524},
		{"rounding down must not make one chunk too many", 256, 67.1, 1000, 263},
		{"a size that was asked for is kept", 32, 21.3, 1, 32 << 10},
	} {
		if got := ChunkBytes(tc.chunkKiB, tc.sliceMB, tc.scale); got != tc.want {
			t.Errorf("%s: %d bytes, want %d", tc.name, got, tc.want)
		}
	}
}
