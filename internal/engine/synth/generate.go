package synth

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"lukechampine.com/blake3"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

// Generate writes a synthetic model to path. It writes to a temporary file first, so path never
// holds a partial model. It replaces only an empty file, and does nothing if the very model is there.
func Generate(path string, spec Spec) error {
	if err := spec.check(); err != nil {
		return err
	}
	header, err := spec.header()
	if err != nil {
		return err
	}
	if spec.isAt(path, header) {
		return nil
	}
	if err := checkReplaceable(path); err != nil {
		return err
	}
	f, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*.part")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	if err := cmp.Or(spec.write(f, header), checkReplaceable(path)); err != nil {
		return errors.Join(err, f.Close())
	}
	return durable.Commit(f, path)
}

// checkReplaceable returns an error unless replacing the file at path would lose nothing.
func checkReplaceable(path string) error {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if info.Mode().IsRegular() && info.Size() == 0 {
		return nil
	}
	return fmt.Errorf("%s exists, and is not the model that these flags make; give another name, or delete that file first", path)
}

// isAt reports whether the file at path is exactly this model.
func (s Spec) isAt(path string, header *gguf.Header) bool {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return false
	}
	f, err := os.Open(path)
	if err != nil {
		return false
	}
	defer f.Close()
	if s.write(comparer{f}, header) != nil {
		return false
	}
	_, err = f.Read(make([]byte, 1))
	return errors.Is(err, io.EOF)
}

// A comparer is a writer that fails unless it is given the next bytes of a reader.
type comparer struct{ want io.Reader }

func (c comparer) Write(got []byte) (int, error) {
	want := make([]byte, len(got))
	if _, err := io.ReadFull(c.want, want); err != nil || !bytes.Equal(got, want) {
		return 0, errors.New("the bytes differ")
	}
	return len(got), nil
}

func (s Spec) write(w io.Writer, header *gguf.Header) error {
	// Seed the weights from the name as well as the seed, so that two models with the same seed
	// have no slice in common.
	noise := rand.NewChaCha8(blake3.Sum256(binary.LittleEndian.AppendUint64([]byte(s.Name), s.Seed)))
	out := bufio.NewWriterSize(w, 1<<20)
	err := gguf.Write(out, header, func(t gguf.Tensor, w io.Writer) error {
		_, err := io.CopyN(w, noise, t.Bytes())
		return err
	})
	if err != nil {
		return err
	}
	return out.Flush()
}

// header lays out the model's file, with the dense weights first and then the experts. An expert
// has the usual three matrices, unless the model is too tiny for that.
func (s Spec) header() (*gguf.Header, error) {
	if roles := []string{"gate", "up", "down"}; s.SliceBytes >= len(roles) {
		h, err := s.headerWith(roles...)
		if err != nil || h.DataOffset < int64(s.DenseBytes) {
			return h, err
		}
	}
	return s.headerWith("up")
}

func (s Spec) headerWith(roles ...string) (*gguf.Header, error) {
	tensors := []gguf.Tensor{{Name: "token_embd.weight", Type: gguf.I8, Dims: []int64{1}}}
	for layer := range s.Layers {
		for i, role := range roles {
			// Adding i before dividing spreads the remainder, so that the sizes of an expert's
			// matrices add up to exactly SliceBytes.
			share := (s.SliceBytes + i) / len(roles)
			tensors = append(tensors, gguf.Tensor{
				Name: fmt.Sprintf("blk.%d.ffn_%s_exps.weight", layer, role),
				Type: gguf.I8,
				Dims: []int64{int64(share), 1, int64(s.Experts)},
			})
		}
	}
	draft, err := gguf.NewHeader(s.metadata(), tensors)
	if err != nil {
		return nil, err
	}
	tensors[0].Dims = []int64{max(1, int64(s.DenseBytes)-draft.DataOffset)}
	return gguf.NewHeader(s.metadata(), tensors)
}
