package synth

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

// File implements Layout and engine.Weights for a full local copy of a synthetic model. It finds
// experts by the file's own header, with none of the swarm's code, so that a reply from it is an
// independent reference.
//
// It numbers slices as publishing does by default: first the dense bytes, in pieces the size of an
// expert, and then the experts, layer by layer.
type File struct {
	file *gguf.File
	spec Spec
	// tensors holds, for each layer, the tensors that contain its experts.
	tensors [][]gguf.Tensor
}

// OpenFile opens a synthetic model's file. For a real model, it returns ErrNotSynthetic.
func OpenFile(path string) (*File, error) {
	file, err := gguf.Open(path)
	if err != nil {
		return nil, err
	}
	f := &File{file: file}
	if err := f.index(); err != nil {
		file.Close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return f, nil
}

func (f *File) index() (err error) {
	f.spec, err = specOf(f.file.Header)
	if err != nil {
		return err
	}
	f.tensors = make([][]gguf.Tensor, f.spec.Layers)
	for _, t := range f.file.Tensors {
		layer, ok := gguf.ExpertLayer(t.Name)
		if !ok {
			continue
		}
		stacksExperts := len(t.Dims) == 3 && t.Dims[2] == int64(f.spec.Experts)
		fitsSpec := layer < f.spec.Layers && stacksExperts && t.Offset >= int64(f.spec.DenseBytes)
		if !fitsSpec {
			return fmt.Errorf("tensor %.80q has a layer, a shape or an offset that contradicts the synthetic model's metadata", t.Name)
		}
		f.tensors[layer] = append(f.tensors[layer], t)
	}
	if parts, _ := f.file.Metadata.Int(gguf.KeySplitCount); parts > 1 {
		return errors.New("a synthetic model must be in one file, and this one is in parts")
	}
	if layer := slices.IndexFunc(f.tensors, func(tensors []gguf.Tensor) bool { return tensors == nil }); layer >= 0 {
		return fmt.Errorf("the synthetic model has no experts for layer %d", layer)
	}
	return nil
}

// Check returns an error if OpenFile would refuse the model whose first file this is. For a real
// model, that is ErrNotSynthetic.
func Check(first *gguf.File) error { return (&File{file: first}).index() }

// Spec returns the description of the model.
func (f *File) Spec() Spec { return f.spec }

// Close closes the file.
func (f *File) Close() error { return f.file.Close() }

// Len implements Layout.
func (f *File) Len() int { return f.Dense() + f.spec.Layers*f.spec.Experts }

// Dense implements Layout.
func (f *File) Dense() int { return (f.spec.DenseBytes + f.spec.SliceBytes - 1) / f.spec.SliceBytes }

// Expert implements Layout.
func (f *File) Expert(layer, expert int) (slice int, ok bool) {
	ok = layer >= 0 && layer < f.spec.Layers && expert >= 0 && expert < f.spec.Experts
	return f.Dense() + layer*f.spec.Experts + expert, ok
}

// Ready implements engine.Weights. It always returns true, because the file has every slice.
func (f *File) Ready([]int) bool { return true }

// Acquire implements engine.Weights. It returns at once, because the file has every slice.
func (f *File) Acquire(context.Context, []int) (release func(), err error) { return func() {}, nil }

// MaxAsk implements engine.Weights. A local file has no limit on how many slices can be acquired at
// once.
func (f *File) MaxAsk() int { return math.MaxInt }

// Read implements engine.Weights. It does not verify the bytes, because the file is itself the
// original.
func (f *File) Read(_ context.Context, slice int, buf []byte) (data []byte, err error) {
	if slice < f.Dense() {
		offset := slice * f.spec.SliceBytes
		return f.appendAt(buf[:0], int64(offset), min(f.spec.SliceBytes, f.spec.DenseBytes-offset))
	}
	slice -= f.Dense()
	layer := slice / f.spec.Experts
	expert := slice % f.spec.Experts
	data = buf[:0]
	for _, t := range f.tensors[layer] {
		each := t.Bytes() / int64(f.spec.Experts)
		data, err = f.appendAt(data, t.Offset+int64(expert)*each, int(each))
		if err != nil {
			return nil, err
		}
	}
	return data, nil
}

func (f *File) appendAt(data []byte, offset int64, length int) ([]byte, error) {
	end := len(data)
	data = slices.Grow(data, length)[:end+length]
	_, err := f.file.ReadAt(data[end:], offset)
	return data, err
}
