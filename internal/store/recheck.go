package store

import (
	"context"
	"math/rand/v2"
	"slices"
)

// recheckSamples is how many slices of a rewritten file are verified, unless one turns out to be wrong. A file may only have been
// touched, and reading all of it at each start could take an hour.
const recheckSamples = 4

// Recheck stops using the slices that have been overwritten in the imported files, so that they are no longer offered to peers. It
// reads nothing twice, unless its file has changed again.
func (im *Imports) Recheck(ctx context.Context) {
	s := im.store
	s.mu.Lock()
	tables := slices.Clone(im.tables)
	s.mu.Unlock()
	for _, table := range tables {
		if wrong := im.recheckTable(ctx, table); wrong > 0 {
			s.opts.Log.Warn("an imported file has changed, so the weights that it has lost will be fetched if they are needed", "files", table.Paths, "slices", wrong)
		}
	}
}

func (im *Imports) recheckTable(ctx context.Context, table *linkTable) (wrong int) {
	s := im.store
	var doubtful []*linkedSlice
	sampled := 0
	hasWrong := false
	s.mu.Lock()
	for _, link := range table.byHash {
		switch {
		case !link.failedAt.IsZero():
			hasWrong = hasWrong || link.changed
		case link.rechecked:
			sampled++
		case link.present() && !link.untouched():
			doubtful = append(doubtful, link)
		}
	}
	s.mu.Unlock()
	for _, i := range rand.Perm(len(doubtful)) {
		if seemsSound := sampled >= recheckSamples && !hasWrong; seemsSound || ctx.Err() != nil {
			break
		}
		link := doubtful[i]
		s.mu.Lock()
		link.rechecked = true
		s.mu.Unlock()
		sampled++
		if _, err := link.verifiedHashes(s.disk); spoilt(err) {
			hasWrong = true
			wrong++
			im.failRechecked(link, err)
		}
	}
	return wrong
}

// failRechecked stops using a link that has read wrong, unless its file has changed again since then.
func (im *Imports) failRechecked(link *linkedSlice, cause error) {
	s := im.store
	s.namesMu.Lock()
	defer s.namesMu.Unlock()
	s.drop(func() []*entry {
		if !link.rechecked {
			return nil
		}
		link.failLocked(cause)
		if e := s.index.entries[link.Hash]; e != nil && e.link == link {
			return []*entry{e}
		}
		return nil
	})
}
