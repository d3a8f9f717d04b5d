package store

import (
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
)

// facts describes the store to package retain. Store.mu must be held until the permits that it gives have been used.
func (s *Store) facts() retain.Cache {
	lists := &s.index.byState
	return retain.Cache{
		Files: lockedFiles{s}, Ledger: s.Cache.ledger, Kept: s.index.kept,
		Abandoned: &lists[abandoned].order, Filling: &lists[filling].order, Finished: &lists[whole].order,
	}
}

// lockedFiles implements retain.Files, for a caller that holds Store.mu.
type lockedFiles struct{ store *Store }

func (f lockedFiles) Whole(h manifest.Hash) bool {
	e := f.store.index.entries[h]
	return e != nil && e.isWhole()
}

func (f lockedFiles) Imported(h manifest.Hash) bool { return f.store.Imports.importedLocked(h) }

// Slice implements retain.File.
func (e *entry) Slice() manifest.Slice { return e.slice }

// Optional implements retain.File.
func (e *entry) Optional() bool { return e.optional }

// DiskBytes implements retain.File.
func (e *entry) DiskBytes() int64 {
	if e.state == filling {
		return int64(e.slice.Bytes)
	}
	return e.writtenBytes()
}
