package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// Import copies a model's slices from a GGUF file that the user already has. It takes only those that match the
// manifest, so a file that is damaged in places still spares most of the download.
func (n *Node) Import(ctx context.Context, model, path string) (Model, error) {
	ctx, cancel := n.within(ctx)
	defer cancel()
	files, err := gguf.OpenModel(path)
	if err != nil {
		return Model{}, err
	}
	defer files.Close()
	m, err := n.currentManifest(ctx, model)
	if err != nil {
		return Model{}, err
	}
	errOther := fmt.Errorf("%s is not the file that was published as %s", path, model)
	if !slices.EqualFunc(files, m.FileBytes(), func(f *gguf.File, size int64) bool { return f.Size == size }) {
		return Model{}, errOther
	}
	wanted := allSlices(m)
	release, err := n.makeRoom(m, wanted)
	if err != nil {
		return Model{}, err
	}
	defer release()

	var data []byte
	matched := 0
	for _, i := range wanted {
		if ctx.Err() != nil {
			return Model{}, context.Cause(ctx)
		}
		data = slices.Grow(data[:0], m.SliceBytes(i))[:m.SliceBytes(i)]
		if err := manifest.ReadExtents(files, m.Extents(i), 0, data); err != nil {
			return Model{}, err
		}
		if err := put(n.store, m.Slice(i), data); err == nil {
			matched++
		} else if !errors.Is(err, manifest.ErrMismatch) {
			return Model{}, err
		}
	}
	if matched == 0 {
		return Model{}, errOther
	}
	return n.describe(m), n.store.Sync(ctx)
}

// put stores a slice whose bytes are all at hand, if they are the right ones.
func put(s *store.Store, slice manifest.Slice, data []byte) error {
	hashes := manifest.Cut(data, slice.ChunkBytes)
	if hashes.Slice() != slice {
		return manifest.ErrMismatch
	}
	if s.Has(slice.Hash) {
		return nil
	}
	run, err := hashes.Verify(0, data)
	if err != nil {
		return err
	}
	if _, err := s.Begin(hashes, true); err != nil {
		return err
	}
	if _, err := s.Put(run); err != nil {
		s.Abandon(slice.Hash)
		return err
	}
	return nil
}
