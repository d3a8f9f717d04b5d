package chatter

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// Import makes the chatter use the weights in a GGUF file that the user already has, without copying them. The chatter
// then chats from that file and serves it to others, and verifies every read.
//
// Import takes only the slices that match the manifest, so a file with some damage still saves most of the download.
// The file's header may differ from the published one, for example because its chat template was fixed or it was split
// into other parts. Tensors are then matched by name, and the published header is fetched.
func (c *Chatter) Import(ctx context.Context, model, path string) (inventory.Model, error) {
	return c.importing(ctx, model, path, func(ctx context.Context, from *foreignModel) error {
		var mu sync.Mutex
		var links []store.Link
		err := c.fetcher.eachMatch(ctx, from, func(link store.Link, _ []byte) error {
			mu.Lock()
			defer mu.Unlock()
			links = append(links, link)
			return nil
		})
		if err != nil {
			return err
		}
		var paths []string
		for _, f := range from.files {
			paths = append(paths, f.Name())
		}
		return c.cfg.Store.Link(paths, links)
	})
}

// Copy is like Import, but copies the slices, so that the file is not needed afterwards.
func (c *Chatter) Copy(ctx context.Context, model, path string) (inventory.Model, error) {
	return c.importing(ctx, model, path, func(ctx context.Context, from *foreignModel) error {
		release, err := c.disk.makeRoom(from.manifest, allSlices(from.manifest))
		if err != nil {
			return err
		}
		defer release()
		return c.fetcher.eachMatch(ctx, from, func(link store.Link, data []byte) error {
			slice := link.Hashes.Slice()
			if c.cfg.Store.Linked(slice.Hash) {
				c.cfg.Store.Remove(slice.Hash)
			}
			return c.cfg.Store.Add(slice, data)
		})
	})
}

// importing does what Import and Copy share: it opens the user's files, finds the model's slices in them, and calls
// take.
func (c *Chatter) importing(ctx context.Context, model, path string, take func(context.Context, *foreignModel) error) (inventory.Model, error) {
	ctx, cancel := c.within(ctx)
	defer cancel()
	path, err := filepath.Abs(path)
	if err != nil {
		return inventory.Model{}, err
	}
	files, err := gguf.OpenModel(path)
	if err != nil {
		return inventory.Model{}, err
	}
	defer files.Close()
	m, err := c.resolver.currentManifest(ctx, model)
	if err != nil {
		return inventory.Model{}, err
	}
	from := &foreignModel{manifest: m, files: files}
	if !from.hasPublishedHeader() {
		published, err := m.ReadHeaders(func(i int) ([]byte, error) { return c.fetcher.readSlice(ctx, m, i, nil) })
		switch {
		case err == nil:
			from.matchTensors(published)
		case !from.hasPublishedSizes():
			return inventory.Model{}, fmt.Errorf("the header of the file %s differs from that of the model %s, so the published header is needed, but it could not be fetched: %w", path, model, err)
		}
	}
	if err := take(ctx, from); err != nil {
		return inventory.Model{}, err
	}
	return c.describe(m), c.cfg.Store.Sync(ctx)
}

// eachMatch calls take, from several goroutines, for every slice that the user's files have. The data is valid only
// during the call.
func (f *fetcher) eachMatch(ctx context.Context, from *foreignModel, take func(link store.Link, data []byte) error) error {
	m := from.manifest
	matched := make([]bool, m.Len())
	err := f.inBatches(ctx, m, allSlices(m), func(_ context.Context, batch []int) error {
		var data []byte
		for _, i := range batch {
			data = slices.Grow(data[:0], m.SliceBytes(i))[:m.SliceBytes(i)]
			link, err := from.read(i, data)
			if errors.Is(err, manifest.ErrMismatch) {
				continue
			}
			if err != nil {
				return err
			}
			matched[i] = true
			if err := take(link, data); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil && !slices.Contains(matched, true) {
		return fmt.Errorf("%s is not the file that was published as %s", from.files[0].Name(), m.Name())
	}
	return err
}
