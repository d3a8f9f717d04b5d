package llamatest

import (
	"bytes"
	"encoding/binary"
	"image"
	"image/png"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/libs"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

// Projector writes a projector with random weights for a Model of the usual width, and returns its path. It is of SmolVLM's kind,
// and cuts a picture into up to five tiles of 16 tokens.
func Projector(tb testing.TB) string {
	tb.Helper()
	if libs.ThisPlatform != libs.PicturesPlatform {
		tb.Skip(libs.ErrNoPictures)
	}
	const width, modelWidth = 32, 256
	metadata := gguf.Metadata{
		{Key: gguf.KeyArchitecture, Value: "clip"}, {Key: "clip.has_vision_encoder", Value: true}, {Key: "clip.projector_type", Value: "idefics3"},
		{Key: "clip.vision.image_mean", Value: []float32{0.5, 0.5, 0.5}}, {Key: "clip.vision.image_std", Value: []float32{0.5, 0.5, 0.5}},
		{Key: "clip.vision.attention.layer_norm_epsilon", Value: float32(1e-6)},
	}
	for i, key := range strings.Fields("projection_dim image_size preproc_image_size patch_size projector.scale_factor embedding_length feed_forward_length block_count attention.head_count") {
		metadata = append(metadata, gguf.KV{Key: "clip.vision." + key, Value: []uint32{modelWidth, 64, 128, 8, 2, width, width, 1, 1}[i]})
	}
	tensors := []gguf.Tensor{
		{Name: "mm.model.fc.weight", Dims: []int64{4 * width, modelWidth}},
		{Name: "v.patch_embd.weight", Dims: []int64{8, 8, 3, width}}, {Name: "v.position_embd.weight", Dims: []int64{width, 64}},
	}
	for name := range strings.FieldsSeq("attn_q attn_k attn_v attn_out ffn_up ffn_down") {
		tensors = append(tensors, gguf.Tensor{Name: "v.blk.0." + name + ".weight", Dims: []int64{width, width}})
	}
	header, err := gguf.NewHeader(metadata, tensors)
	if err != nil {
		tb.Fatal(err)
	}
	var file bytes.Buffer
	random := rand.New(rand.NewPCG(1, 1))
	err = gguf.Write(&file, header, func(t gguf.Tensor, w io.Writer) error {
		weights := make([]float32, t.Bytes()/4)
		for i := range weights {
			weights[i] = float32(random.NormFloat64() / 8)
		}
		return binary.Write(w, binary.LittleEndian, weights)
	})
	path := filepath.Join(tb.TempDir(), "mmproj.gguf")
	if err != nil || os.WriteFile(path, file.Bytes(), 0o644) != nil {
		tb.Fatal("cannot write the projector: ", err)
	}
	return path
}

// PictureTags returns the Tags that a Model needs for the Projector.
func PictureTags() []string { return []string{"<fake_token_around_image>", "<global-img>", "\n\n"} }

// Picture returns a PNG of noise.
func Picture(seed byte) engine.Picture {
	noise := image.NewGray(image.Rect(0, 0, 100, 80))
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(noise.Pix)
	var file bytes.Buffer
	_ = png.Encode(&file, noise)
	return engine.Picture{File: file.Bytes(), Needed: true}
}
