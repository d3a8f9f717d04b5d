package chatter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
)

// Copy is like Import, but copies the slices, and keeps their version, so that the file is not needed afterwards.
//
// One file may serve several versions of a model, and copying the first may evict the others' slices. So if there are
// several, Copy first goes through all the steps without storing anything, so that a copy which would be refused evicts nothing.
func (c *Chatter) Copy(ctx context.Context, model, path string) (inventory.Model, error) {
	c.resolver.copySiblingManifest(model)
	c.cfg.Inventory.Freshen(ctx)
	retired := func(m *manifest.Manifest) bool { return !c.cfg.Inventory.Listed(m) }
	if !namesVersion(model) && slices.ContainsFunc(c.resolver.versions(model), retired) {
		trial := copyJob{chatter: c, dryRun: true}
		if _, err := trial.run(ctx, model, path); err != nil && (trial.first == nil || trial.evicts()) {
			return inventory.Model{}, err
		}
	}
	return (&copyJob{chatter: c}).run(ctx, model, path)
}

// A copyJob copies from one file each version that the file is needed for.
type copyJob struct {
	chatter *Chatter
	// dryRun means that the file is read and the room is checked, but no slice is copied.
	dryRun bool

	first *manifest.Manifest
	// kept has the size of each slice that a later version must leave: all that were copied, and the rest of a whole version.
	kept     map[manifest.Hash]int
	releases []func()
}

func (j *copyJob) run(ctx context.Context, model, path string) (inventory.Model, error) {
	j.kept = make(map[manifest.Hash]int)
	defer func() {
		for _, release := range j.releases {
			release()
		}
	}()
	return j.chatter.importing(ctx, model, path, j.take, func(from *foreignModel) bool { return j.readsInPlace(ctx, from) })
}

// evicts reports whether the slices that a dry run has passed would not fit beside all that the store has.
func (j *copyJob) evicts() bool {
	s := j.chatter.cfg.Store
	var addedBytes int64
	for hash, bytes := range j.kept {
		if !s.Has(hash) || s.Imports.Linked(hash) {
			addedBytes += int64(bytes)
		}
	}
	return !s.Room.Fits(addedBytes)
}

// take implements taker.
func (j *copyJob) take(ctx context.Context, from *foreignModel) (matched []int, err error) {
	c := j.chatter
	m := from.manifest
	if j.first != nil && !c.disk.fitsBeside(m, j.kept) {
		return nil, fmt.Errorf("the file also has weights of %s, and there is no room for that version beside %s, so keep the file; "+
			"raise --cache, or remove that version with `kestrel rm --withdrawn`", inventory.FullName(m), inventory.FullName(j.first))
	}
	c.disk.lost(m, allSlices(m))
	release, err := c.disk.reserve(m, allSlices(m))
	if err != nil {
		return nil, fmt.Errorf("%s cannot be copied, so keep the file: %w", m.Name(), err)
	}
	defer release()
	// The header may evict other weights, so it is fetched only for a copy that has room.
	if err := c.fetcher.matchHeader(ctx, from); err != nil {
		return nil, err
	}
	if j.dryRun {
		matched, err = c.fetcher.eachMatch(ctx, from, allSlices(m), func(store.Link, []byte) error { return nil })
	} else {
		matched, err = c.copy(ctx, from)
	}
	if err != nil {
		return nil, err
	}
	j.first = cmp.Or(j.first, m)
	j.keep(m, slices.AppendSeq(slices.Clone(matched), maps.Keys(from.header)))
	return matched, nil
}

// keep protects from later versions the slices that have been copied, and the rest of their version if it is now whole.
func (j *copyJob) keep(m *manifest.Manifest, copied []int) {
	note := func(indexes []int) {
		for _, i := range indexes {
			j.kept[m.Slice(i).Hash] = m.SliceBytes(i)
		}
		j.releases = append(j.releases, j.chatter.cfg.Store.Cache.Hold(retain.Pull, m.HashesOf(indexes)...))
	}
	note(copied)
	if disk := j.chatter.disk; len(j.notKept(m, disk.missing(m, allSlices(m)))) == 0 {
		note(disk.unlinked(m, allSlices(m)))
	}
}

func (j *copyJob) notKept(m *manifest.Manifest, indexes []int) []int {
	return slices.DeleteFunc(indexes, func(i int) bool { return j.kept[m.Slice(i).Hash] > 0 })
}

// readsInPlace reports whether the chatter would still read some of a version's slices from the user's files, whatever header
// those have.
func (j *copyJob) readsInPlace(ctx context.Context, from *foreignModel) bool {
	c := j.chatter
	m := from.manifest
	// The file may have the only copy of a retired version's header, which can take several slices.
	if slices.ContainsFunc(m.HashesOf(j.notKept(m, from.publishedHeader())), c.cfg.Store.Imports.Linked) {
		return true
	}
	inPlace := func() []int {
		linked := c.cfg.Store.Imports.ReadFrom(from.paths())
		return slices.DeleteFunc(j.notKept(m, allSlices(m)), func(i int) bool { return !linked[m.Slice(i).Hash] })
	}
	// A version whose header is not here has never been imported, and may only share its weights with one that has.
	if _, err := m.ReadHeaders(func(i int) ([]byte, error) { return c.cfg.Store.Read(m.Slice(i), nil) }); errors.Is(err, store.ErrMissing) {
		return false
	}
	// The files may have been written over since their import. A slice that cannot be checked still counts.
	_ = c.disk.settleDoubts(ctx, m, inPlace())
	return len(inPlace()) > 0
}

// copy stores the slices of one version that the user's files have. Their room must have been reserved.
func (c *Chatter) copy(ctx context.Context, from *foreignModel) (matched []int, err error) {
	m := from.manifest
	// A file that matches no slice is another model's, and makes nothing kept.
	keep := sync.OnceValue(func() error { return c.keeper.keep(m) })
	copySlices := func(indexes []int) ([]int, error) {
		return c.fetcher.eachMatch(ctx, from, indexes, func(link store.Link, data []byte) error {
			if err := keep(); err != nil {
				return err
			}
			return c.disk.room.Yield(ctx, func() error { return c.cfg.Store.Imports.Copy(link.Hashes.Slice(), data) })
		})
	}
	matched, err = copySlices(allSlices(m))
	if err != nil {
		return nil, err
	}
	for i, data := range from.header {
		if err := c.cfg.Store.Imports.Copy(m.Slice(i), data); err != nil {
			return nil, err
		}
	}
	// A copy that has been evicted meanwhile may have given way to an earlier import of this very file.
	notCopied := func() []int {
		return slices.DeleteFunc(slices.Clone(matched), func(i int) bool {
			return c.cfg.Store.Has(m.Slice(i).Hash) && !c.cfg.Store.Imports.Linked(m.Slice(i).Hash)
		})
	}
	err = c.complete(ctx, m, matched, func([]int) (err error) {
		if left := notCopied(); len(left) > 0 {
			_, err = copySlices(left)
		}
		return err
	})
	if left := notCopied(); err == nil && len(left) > 0 {
		err = fmt.Errorf("%d slices of %s were evicted while the others were being copied, so keep the file; try again, or raise --cache", len(left), m.Name())
	}
	if err != nil {
		return nil, err
	}
	c.markOwned(m)
	return matched, c.cfg.Store.Imports.ForgetCopied(from.paths(), m.HashesOf(matched))
}
