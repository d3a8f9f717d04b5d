package synth

import (
	"context"
	"fmt"
	"io"

	"lukechampine.com/blake3"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

// A model holds what the engine has learnt from reading the dense slices.
type model struct {
	layers int
	law    *routingLaw
	// dense is a hash of all the dense bytes. It does not depend on how they are cut into slices.
	dense state
}

// load acquires and reads the dense slices. They stay acquired until release is called, at the end
// of the turn.
func (t *turn) load(ctx context.Context) (release func(), err error) {
	dense := make([]int, t.layout.Dense())
	for i := range dense {
		dense[i] = i
	}
	release, err = engine.Hold(engine.Groups(t.weights, dense), func(group []int) (func(), error) { return t.acquire(ctx, group) })
	if err != nil {
		return nil, err
	}
	if err := t.readDense(ctx, dense); err != nil {
		release()
		return nil, err
	}
	return release, nil
}

func (t *turn) readDense(ctx context.Context, dense []int) error {
	if t.model.Load() != nil {
		return t.reread(ctx, dense...)
	}
	m, err := readModel(&denseReader{read: func(i int) ([]byte, error) { return t.read(ctx, i) }, left: dense})
	if err == nil {
		t.model.Store(m)
	}
	return err
}

func readModel(dense io.Reader) (*model, error) {
	hasher := blake3.New(32, nil)
	header, err := gguf.Read(io.TeeReader(dense, hasher))
	if err != nil {
		return nil, fmt.Errorf("reading the model's header: %w", err)
	}
	spec, err := specOf(header)
	if err != nil {
		return nil, err
	}
	if _, err := io.Copy(hasher, dense); err != nil {
		return nil, err
	}
	return &model{layers: spec.Layers, law: newLaw(spec), dense: digest(hasher.Sum(nil))}, nil
}

// A denseReader reads the dense slices as one stream, keeping only one of them in memory at a time.
type denseReader struct {
	read   func(slice int) ([]byte, error)
	left   []int
	unread []byte
}

func (r *denseReader) Read(p []byte) (n int, err error) {
	if len(r.unread) == 0 {
		if len(r.left) == 0 {
			return 0, io.EOF
		}
		r.unread, err = r.read(r.left[0])
		if err != nil {
			return 0, err
		}
		r.left = r.left[1:]
	}
	n = copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}
