package store

import (
	"cmp"
	"io"
	"maps"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A seed also uploads the replaced versions that it proves. Donors delete their last copies on such a proof, so the swarm must be able
// to get those slices back. A replaced version's files are open only during a read, so an operator who deletes one gets the disk back.
// Its slices are neither Durable nor in List, since nobody reports those to a tracker.

// Finds reports whether the files of a model that Set was given are at their paths, at their full size, on a drive that answers.
func (o *Origin) Finds(model manifest.Hash) bool {
	return slices.ContainsFunc(o.served(), func(s *openSource) bool { return s.Manifest.Hash() == model && s.checkSizes() == nil })
}

// SetReplaced offers those of the named versions whose files are where served has recorded them, and returns their manifests. Call it
// again from time to time, since files come and go. One goroutine at a time may call it.
func (o *Origin) SetReplaced(served *Served, replaced []manifest.Hash) (manifests []*manifest.Manifest) {
	var sources []Source
	for _, source := range served.list() {
		if slices.Contains(replaced, source.Manifest.Hash()) {
			sources = append(sources, Source{Manifest: source.Manifest, Paths: source.Paths})
		}
	}
	all, _ := o.reuse(o.replaced, sources)
	var offered []*openSource
	for i, err := range forEach(all, (*openSource).checkSizes) {
		if err == nil {
			offered = append(offered, all[i])
			manifests = append(manifests, all[i].Manifest)
		}
	}

	o.mu.Lock()
	defer o.mu.Unlock()
	changed := maps.Clone(o.unreadable)
	if !slices.Equal(offered, o.offered) {
		maps.Copy(changed, hashesOf(slices.Concat(offered, o.offered)))
	}
	clear(o.unreadable)
	o.replaced = all
	o.offered = offered
	for h := range changed {
		o.announceReplacedLocked(h)
	}
	return manifests
}

// announceReplacedLocked tells the watchers whether a slice of a replaced version is offered, unless a listed model has it too.
func (o *Origin) announceReplacedLocked(h manifest.Hash) {
	switch {
	case anyContains(o.sources, h):
	case o.offersReplacedLocked(h):
		o.watchers.announce(Event{h, Stored})
	default:
		o.watchers.announce(Event{h, Dropped})
	}
}

func (o *Origin) offersReplacedLocked(h manifest.Hash) bool {
	return !o.unreadable[h] && anyContains(o.offered, h)
}

// checkSizes returns an error unless each of the model's paths has a file that can be opened, and is not cut short.
func (s *openSource) checkSizes() error {
	check := func(files []limitedFile) error {
		for i, part := range files {
			if info, err := part.Stat(); err != nil || info.Size() < s.Manifest.FileBytes()[i] {
				return cmp.Or(err, io.ErrUnexpectedEOF)
			}
		}
		return nil
	}
	return s.unlessHung(func() error { return s.useAfresh(check) })
}
