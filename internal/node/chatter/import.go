package chatter

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
)

// errOtherFile means that the user's files have no slice of a version.
var errOtherFile = errors.New("is not the file that was published")

// A taker puts into the store the slices that the user's files have, and returns their indexes.
type taker func(context.Context, *foreignModel) (matched []int, err error)

// Import makes the chatter use the weights in a GGUF file that the user already has, without copying them. The chatter
// then chats from that file and serves it to others, and verifies every read.
//
// Import takes only the slices that match the manifest, so a file with some damage still saves most of the download.
// The file's header may differ from the published one, for example because its chat template was fixed or it was split
// into other parts. Tensors are then matched by name, and the published header is fetched.
func (c *Chatter) Import(ctx context.Context, model, path string) (inventory.Model, error) {
	return c.importing(ctx, model, path, c.link, func(*foreignModel) bool { return false })
}

func (c *Chatter) link(ctx context.Context, from *foreignModel) (matched []int, err error) {
	m := from.manifest
	if err := c.fetcher.matchHeader(ctx, from); err != nil {
		return nil, err
	}
	var mu sync.Mutex
	var links []store.Link
	matched, err = c.fetcher.eachMatch(ctx, from, allSlices(m), func(link store.Link, _ []byte) error {
		mu.Lock()
		defer mu.Unlock()
		links = append(links, link)
		return nil
	})
	if err != nil {
		return nil, err
	}
	record := c.cfg.Store.Imports.Link
	if isUnfinishedMove(from.files[0]) {
		record = c.cfg.Store.Imports.LinkUnfinished
	}
	if err := record(from.paths(), from.files.AsOpened(), links); err != nil {
		return nil, err
	}
	// The files may have been written or replaced while they were being read.
	if err := c.disk.settleDoubts(ctx, m, matched); err != nil {
		return nil, err
	}
	// The model cannot run without the published header, so that is kept from eviction as the file itself is.
	for i, data := range from.header {
		if _, found := slices.BinarySearch(matched, i); !found {
			if err := c.cfg.Store.Imports.LinkBytes(m.Slice(i), data); err != nil {
				return nil, err
			}
			if hash := m.Slice(i).Hash; !c.cfg.Store.Imports.Linked(hash) {
				c.cfg.Store.Cache.DropImported([]manifest.Hash{hash})
			}
		}
	}
	if err := c.saveManifest(m); err != nil {
		return nil, err
	}
	c.markOwned(m)
	return matched, nil
}

// importing does what Import and Copy share: it opens the user's files, and finds out which version of the model they
// are. It tries the listed version first. If the files lack some of that, it also tries each retired version whose
// header they have. It takes any retired version if needed returns true for it. It describes the version that they match best.
func (c *Chatter) importing(ctx context.Context, model, path string, take taker, needed func(*foreignModel) bool) (inventory.Model, error) {
	ctx, cancel := c.within(ctx)
	defer cancel()
	path, err := gguf.AbsPath(path)
	if err != nil {
		return inventory.Model{}, err
	}
	files, err := openUserFiles(path)
	if err != nil {
		return inventory.Model{}, err
	}
	defer files.Close()
	if err := files.Sync(); err != nil {
		return inventory.Model{}, err
	}

	c.resolver.copySiblingManifest(model)
	c.cfg.Inventory.Freshen(ctx)
	retired := slices.DeleteFunc(c.resolver.versions(model), func(m *manifest.Manifest) bool {
		from := foreignModel{manifest: m, files: files}
		mayMatch := func() bool { return from.hasPublishedHeader() || from.mayBeUnfinishedMove() || needed(&from) }
		return namesVersion(model) || c.cfg.Inventory.Listed(m) || c.cfg.Metadata.Disowned(m.Hash()) || !mayMatch()
	})
	// The files' own versions go first. Another that shares their weights may then need nothing more.
	var own, others []*manifest.Manifest
	for _, m := range retired {
		if from := (foreignModel{manifest: m, files: files}); from.hasPublishedHeader() {
			own = append(own, m)
		} else {
			others = append(others, m)
		}
	}
	retired = slices.Concat(own, others)
	var best *manifest.Manifest
	fewestLacking := math.MaxInt
	var releases []func()
	defer func() {
		for _, release := range releases {
			release()
		}
	}()
	try := func(m *manifest.Manifest) error {
		// Keep the slices from being removed before the result describes them.
		releases = append(releases, c.cfg.Store.Cache.Hold(retain.Import, m.HashesOf(allSlices(m))...))
		lacking, err := c.importVersion(ctx, &foreignModel{manifest: m, files: files}, take)
		if err == nil && lacking < fewestLacking {
			best = m
			fewestLacking = lacking
		}
		return err
	}
	if _, listed := c.cfg.Metadata.Catalog().Named(model); listed || len(retired) == 0 {
		var m *manifest.Manifest
		if m, err = c.resolver.orStaged(c.resolver.currentManifest)(ctx, model); err == nil {
			err = try(m)
		}
	}
	for _, m := range retired {
		from := &foreignModel{manifest: m, files: files}
		isGuess := from.mayBeUnfinishedMove()
		if mayMatchBetter := fewestLacking > 0 && (isGuess || from.hasPublishedHeader()); !mayMatchBetter && !needed(from) {
			continue
		}
		// The files have this version's header or are needed for it, so a failure here says more than the listed version's.
		if err := try(m); err != nil && (!isGuess || !errors.Is(err, errOtherFile)) {
			return inventory.Model{}, err
		}
	}
	// A retired version that the files match only in part does not excuse a failure to take the listed one.
	listedFailed := err != nil && !errors.Is(err, errOtherFile) && fewestLacking > 0
	if best == nil || listedFailed {
		return inventory.Model{}, err
	}
	return c.describe(best), nil
}

// openUserFiles opens a model's files, even those of a move that has yet to write their header.
func openUserFiles(path string) (gguf.Model, error) {
	files, err := gguf.OpenWhatThereIs(path)
	if errors.Is(err, ctxtime.ErrStalled) {
		return nil, err
	}
	headless, headlessErr := gguf.OpenHeadless(path)
	if errors.Is(headlessErr, ctxtime.ErrStalled) || (headlessErr == nil && isUnfinishedMove(headless[0])) {
		files.Close()
		return headless, headlessErr
	}
	headless.Close()
	return files, err
}

// importVersion takes one version of a model from the user's files, and returns how many of its slices they lack, apart
// from its header.
func (c *Chatter) importVersion(ctx context.Context, from *foreignModel, take taker) (lacking int, err error) {
	m := from.manifest
	if from.mayBeUnfinishedMove() {
		if err := c.checkMayTakeBack(from.files[0].Name()); err != nil {
			return 0, err
		}
	}
	matched, err := take(ctx, from)
	if err != nil {
		return 0, err
	}
	found := slices.AppendSeq(matched, maps.Keys(from.header))
	slices.Sort(found)
	// The slices that the files lack count as being here only if their own files are intact.
	rest := slices.DeleteFunc(allSlices(m), func(i int) bool {
		_, ok := slices.BinarySearch(found, i)
		return ok
	})
	return len(rest), c.disk.verify(ctx, m, rest)
}

// matchHeader fetches the published header, unless the user's files have it, and finds its tensors in them.
func (f *fetcher) matchHeader(ctx context.Context, from *foreignModel) error {
	m := from.manifest
	if from.hasPublishedHeader() {
		return nil
	}
	header := make(map[int][]byte)
	published, err := m.ReadHeaders(func(i int) (_ []byte, err error) {
		header[i], err = f.readSlice(ctx, m, i, nil)
		return header[i], err
	})
	switch {
	case err == nil:
		if !from.mayBeUnfinishedMove() {
			from.matchTensors(published)
		}
		from.header = header
	case !from.hasPublishedSizes():
		return fmt.Errorf("the file %s is incomplete, or its header differs from that of the model %s, so the published header is needed, but it could not be fetched: %w",
			from.files[0].Name(), m.Name(), err)
	}
	return nil
}

// eachMatch calls take, from several goroutines, for each of the given slices that the user's files have, and returns
// the indexes of those in order. The data is valid only during the call.
func (f *fetcher) eachMatch(ctx context.Context, from *foreignModel, indexes []int, take func(link store.Link, data []byte) error) (matched []int, _ error) {
	m := from.manifest
	matches := make([]bool, m.Len())
	err := f.inBatches(ctx, m, indexes, math.MaxInt64, func(_ context.Context, batch []int) error {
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
			matches[i] = true
			if err := take(link, data); err != nil {
				return err
			}
		}
		return nil
	})
	matched = slices.DeleteFunc(slices.Clone(indexes), func(i int) bool { return !matches[i] })
	if err == nil && len(matched) == 0 {
		return nil, fmt.Errorf("%s %w as %s", from.files[0].Name(), errOtherFile, m.Name())
	}
	return matched, err
}
