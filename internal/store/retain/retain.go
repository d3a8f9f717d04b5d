// Package retain decides why a slice is kept, and whether it may go. It is pure: facts and holds go in, and permits come out.
//
// A store deletes a whole slice only with a Permit, and only this package can make one. There are two kinds of store.
//
// A chatter's is a cache. Its owner keeps some versions of models (Kept), tasks keep slices with a Hold, and Cache.Evict chooses among
// the rest.
//
// A donor's may have a swarm's last copies. A deletion there takes four steps:
//
//	Judge         says why a slice is kept, or which witnesses its deletion needs
//	Plan          chooses the slices that are to go, and names the witness of each
//	Step.Permit   binds the witnesses' proofs to the judgement
//	Permit.Holds  checks both again, at the moment of deletion
//
// The zero value of each type keeps the slice.
package retain

import "github.com/kestrel-commons/kestrel/internal/model/manifest"

// A Scope says which of a slice's files a permit is for.
type Scope uint8

const (
	// Copy is the store's own file, whole or not. It is never an imported one.
	Copy Scope = 1 << iota
	// DamagedFile is a file in quarantine.
	DamagedFile
)

// A Permit allows a store to delete one slice.
type Permit struct {
	hash  manifest.Hash
	scope Scope
	holds func() bool
}

// Hash returns the slice that may be deleted.
func (p Permit) Hash() manifest.Hash { return p.hash }

// Covers reports whether the permit is for one of the slice's files.
func (p Permit) Covers(file Scope) bool { return p.scope&file != 0 }

// Holds reports whether the slice may be deleted now. A store asks after any wait for its disk, since proofs go stale meanwhile.
func (p Permit) Holds() bool { return p.holds != nil && p.holds() }

// outright returns a permit that rests on nothing that can change.
func outright(hash manifest.Hash, scope Scope) Permit {
	return Permit{hash: hash, scope: scope, holds: func() bool { return true }}
}
