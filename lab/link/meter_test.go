//go:build linux

package link

import (
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestWeigh(t *testing.T) {
	ref := manifest.Ref{Model: 5, Index: 6}
	follow := wire.Append(nil, &wire.Follow{})
	chunks := wire.Append(nil, &wire.Chunks{Ref: ref, First: 3, Count: 2, Data: make([]byte, 100)})
	join := func(a, b []byte) []byte { return append(a[:len(a):len(a)], b...) }
	tests := map[string]struct {
		frames []byte
		want   size
	}{
		"control frames go together":  {join(follow, follow), size{control: uint32(2 * len(follow))}},
		"a segment ends with weights": {join(join(follow, chunks), follow), size{100, uint32(len(follow) + len(chunks) - 100), ref, 3, 2}},
		"an unknown frame is weights": {[]byte{200, 2, 0, 1, 2}, size{weights: 5}},
		"so is part of a frame":       {chunks[:50], size{weights: 50}},
	}
	var m meter
	for name, tt := range tests {
		if got, n := m.weigh(tt.frames); got != tt.want || n != int(got.weights+got.control) {
			t.Errorf("%s: %d bytes weigh %+v, want %+v", name, n, got, tt.want)
		}
	}
}

func TestAManifestThatIsWrittenInPiecesIsNotWeights(t *testing.T) {
	frames := wire.Append(wire.Append(nil, &wire.Manifest{Raw: make([]byte, 300)}), &wire.State{})
	for pieceBytes := 1; pieceBytes < len(frames); pieceBytes++ {
		var m meter
		for piece := range slices.Chunk(frames, pieceBytes) {
			if got, n := m.weigh(piece); got.weights > 0 || n != len(piece) {
				t.Fatalf("in pieces of %d bytes, %d weigh %+v", pieceBytes, n, got)
			}
		}
	}
}
