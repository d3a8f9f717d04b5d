package popularity

import (
	"encoding/binary"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestDecode(t *testing.T) {
	want := Profile{Chats: 2, Uses: []uint8{2, 0, 1}}
	if got := NewProfile(3, [][]int{{0, 2}, {0}}); !reflect.DeepEqual(got, want) {
		t.Errorf("counted %v, want %v", got, want)
	}
	// These bytes are a profile in one uncompressed DEFLATE block. They make the test fail if the
	// format in catalogues ever changes.
	pinned := []byte{1, 4, 0, 0xfb, 0xff, 2, 2, 0, 1}
	for _, encoded := range [][]byte{pinned, want.Encode()} {
		if got, err := Decode(encoded, 3); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("decoded %v and %v, want %v", got, err, want)
		}
	}
	for name, encoded := range map[string][]byte{
		"too few slices":       Profile{Chats: 1, Uses: []uint8{1, 1}}.Encode(),
		"too many slices":      Profile{Chats: 1, Uses: make([]uint8, 1<<20)}.Encode(),
		"too many chats":       Profile{Chats: MaxChats + 1, Uses: []uint8{1, 1, 1}}.Encode(),
		"more uses than chats": Profile{Chats: 1, Uses: []uint8{1, 2, 1}}.Encode(),
		"cut short":            pinned[:6],
	} {
		if got, err := Decode(encoded, 3); err == nil || got.Exists() {
			t.Errorf("%s: got %v and %v", name, got, err)
		}
	}
}

// writeMatrix writes an importance matrix of 10,000 tokens, with the same counts in each of two layers.
func writeMatrix(t *testing.T, counts []float32) string {
	experts := int64(len(counts))
	header := must(gguf.NewHeader(
		gguf.Metadata{{Key: "imatrix.chunk_count", Value: uint32(20)}, {Key: "imatrix.chunk_size", Value: uint32(500)}},
		[]gguf.Tensor{
			{Name: "blk.0.attn_q.weight.counts", Type: gguf.F32, Dims: []int64{1, 1}},
			{Name: "blk.0.ffn_up_exps.weight.counts", Type: gguf.F32, Dims: []int64{1, experts}},
			{Name: "blk.0.ffn_up_exps.weight.in_sum2", Type: gguf.F32, Dims: []int64{8, experts}},
			{Name: "blk.1.ffn_up_exps.weight.counts", Type: gguf.F32, Dims: []int64{1, experts}},
		}))
	file := must(os.Create(filepath.Join(t.TempDir(), "imatrix.gguf")))
	defer file.Close()
	err := gguf.Write(file, header, func(tensor gguf.Tensor, w io.Writer) error {
		if strings.HasSuffix(tensor.Name, "_exps.weight.counts") {
			return binary.Write(w, binary.LittleEndian, counts)
		}
		return binary.Write(w, binary.LittleEndian, make([]byte, tensor.Bytes()))
	})
	return must(file.Name(), err)
}

func TestAnImportanceMatrixGivesAProfile(t *testing.T) {
	path := llamatest.Model{Arch: llamatest.Qwen3MoE, Layers: 2, Experts: 4}.Write(t)
	files := must(gguf.OpenModel(path))
	defer files.Close()
	layout := must(manifest.LayOut(files, manifest.Options{}))

	got := must(must(ReadImportanceMatrix(writeMatrix(t, []float32{10000, 0, 115, 1}))).Profile(layout))
	want := slices.Concat(slices.Repeat([]uint8{6}, layout.Dense()), []uint8{6, 0, 3, 0, 6, 0, 3, 0})
	if got.Chats != 6 || !slices.Equal(got.Uses, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	if _, err := must(ReadImportanceMatrix(writeMatrix(t, make([]float32, 5)))).Profile(layout); err == nil {
		t.Error("another model's matrix was taken")
	}
	if _, err := ReadImportanceMatrix(path); err == nil {
		t.Error("a model was taken for a matrix")
	}
}
