package synth

import (
	"bytes"
	"compress/flate"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// TestGeneratedFilesHaveTheirSpecAndSliceExactly checks that File and manifest.LayOut, which share
// no code, cut a generated model into the same slices.
func TestGeneratedFilesHaveTheirSpecAndSliceExactly(t *testing.T) {
	for name, change := range map[string]func(*Spec){
		"usual":                 func(*Spec) {},
		"an awkward slice size": func(s *Spec) { s.SliceBytes = 1001 },
		"slices of two bytes":   func(s *Spec) { s.SliceBytes = 2 },
		"no room for the header": func(s *Spec) {
			s.Layers = 60
			s.DenseBytes = 6000
		},
	} {
		t.Run(name, func(t *testing.T) {
			spec := smallSpec()
			change(&spec)
			f := generate(t, spec)
			if f.Spec() != spec {
				t.Fatalf("got %+v, want %+v", f.Spec(), spec)
			}
			layout, err := manifest.LayOut(gguf.Model{f.file}, manifest.Options{ChunkBytes: 262})
			if err != nil || layout.Len() != f.Len() || layout.Dense() != f.Dense() {
				t.Fatalf("the slicer disagrees: %v", err)
			}
			for i := range f.Len() {
				want := make([]byte, layout.SliceBytes(i))
				manifest.ReadExtents([]*gguf.File{f.file}, layout.Extents(i), 0, want)
				if got, err := f.Read(t.Context(), i, nil); err != nil || !bytes.Equal(got, want) {
					t.Fatalf("slice %d differs: %v", i, err)
				}
			}
		})
	}
}

func TestWeightsAreIncompressible(t *testing.T) {
	f := generate(t, smallSpec())
	raw, _ := os.ReadFile(f.file.Name())
	weights := raw[f.file.DataOffset:]
	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, flate.BestCompression)
	w.Write(weights)
	w.Close()
	if packed.Len() < len(weights) {
		t.Errorf("%d bytes compress to %d", len(weights), packed.Len())
	}
}

func TestGenerateRefusesABadSpecAndLeavesNothing(t *testing.T) {
	for name, change := range map[string]func(*Spec){
		"no layers":      func(s *Spec) { s.Layers = 0 },
		"too many picks": func(s *Spec) { s.TopK = s.Experts + 1 },
		"too many hot":   func(s *Spec) { s.Routing.Hot = s.Experts + 1 },
		"not a chance":   func(s *Spec) { s.Routing.Reuse = math.NaN() },
	} {
		spec := smallSpec()
		dir := t.TempDir()
		change(&spec)
		err := Generate(filepath.Join(dir, "model.gguf"), spec)
		if left, _ := os.ReadDir(dir); err == nil || len(left) > 0 {
			t.Errorf("%s: error %v, files %v", name, err, left)
		}
	}
}

func TestAPartOfAModelIsRefused(t *testing.T) {
	first := generate(t, smallSpec()).file
	if err := Check(first); err != nil {
		t.Fatal(err)
	}
	tensors := first.Tensors
	first.Tensors = tensors[:len(tensors)/2]
	if Check(first) == nil {
		t.Error("a model without its last layers passed")
	}
	first.Tensors = tensors
	first.Metadata = append(first.Metadata, gguf.KV{Key: gguf.KeySplitCount, Value: uint16(2)})
	if Check(first) == nil {
		t.Error("the first of two parts passed")
	}
}
