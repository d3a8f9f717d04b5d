package donor

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
)

// No donated slice is deleted without a fresh proof from an anchor, unless the owner or the operator has waived that. An anchor
// is a holder that the operator answers for: a seed, a donor that the operator trusts, or the model's web origin. Any other
// donor may be a stranger who proves a slice and then throws it away, and no check can tell (journal/whom-to-trust.md).
//
// Every deletion is decided by grounds.suffice, except that Force has the store trim itself. Callers may ask for more, such as a
// hand-over or an eviction's three witnesses.

// A waiver is a reason to delete a slice although it may be the last copy.
type waiver int

const (
	noWaiver waiver = iota
	// ownerForced means that the owner has given --force or --delete-replaced.
	ownerForced
	// operatorDiscarded means that the operator has given up the retired versions.
	operatorDiscarded
	// weekOver means that the slice has belonged to no listed model for KeepObsolete.
	weekOver
)

// grounds are what a deletion rests on.
type grounds struct {
	waiver waiver
	proofs []audit.Testimony
}

// suffice reports whether a slice may be deleted now. Proofs go stale if this process is paused or its disk hangs.
func (g grounds) suffice(hash manifest.Hash, signed catalog.Catalog) bool {
	if g.waiver != noWaiver {
		return true
	}
	worthless := func(t audit.Testimony) bool { return !t.Proves(hash) || !t.Fresh() }
	return !slices.ContainsFunc(g.proofs, worthless) && anyFromAnchor(signed, g.proofs...)
}

func anyFromAnchor(signed catalog.Catalog, proofs ...audit.Testimony) bool {
	return slices.ContainsFunc(proofs, func(t audit.Testimony) bool {
		return t.FromWeb || slices.Contains(signed.Seeds, t.Witness) || signed.Trusts(t.Invite)
	})
}

// remove deletes a slice if the grounds suffice at that very moment, and reports whether they did.
func (d *Donor) remove(hash manifest.Hash, g grounds) bool {
	d.besideDeletion(hash, g)
	return d.cfg.Store.RemoveIf(hash, func() bool { return g.suffice(hash, d.cfg.Metadata.Catalog()) })
}
