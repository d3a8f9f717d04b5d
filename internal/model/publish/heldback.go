package publish

import (
	"fmt"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// This file keeps CatchUp from dropping the versions that an interim catalogue holds back.

// releaseHeldBack gives interim copies the versions that they hold back, and that the folder has released, or has staged beside the version
// that they serve. It reports whether there was any.
func (d *draft) releaseHeldBack(copies []verifiedCopy, keep Side) (released bool) {
	for i := range copies {
		theirs := &copies[i].Catalog
		for j, served := range theirs.Models {
			own, _ := d.parent.Named(served.Name) // The zero hash of a missing model is in no list.
			if staged, ok := d.stagedAndAwaited(*theirs, served); ok && !keep.dismisses(i) && own.Manifest == served.Manifest {
				own = staged
				d.released = union(d.released, own.Manifest) // It may go on waiting for the seed.
			}
			if slices.Contains(theirs.HeldBack, own.Manifest) && !hasHeardOf(*theirs, own) {
				theirs.Models[j] = own
				theirs.Staged = slices.DeleteFunc(theirs.Staged, func(m catalog.Model) bool { return m.Manifest == own.Manifest })
				retire(theirs, served)
				released = true
			}
		}
	}
	return released
}

// stagedAndAwaited returns the folder's staged version of a model as it would be released, and reports whether an interim catalogue
// waits for that version and the folder has its records.
func (d *draft) stagedAndAwaited(interim catalog.Catalog, served catalog.Model) (catalog.Model, bool) {
	staged, _ := d.parent.StagedNamed(served.Name)
	if !awaits(interim, staged.Manifest) {
		return staged, false
	}
	overrideTexts(&staged, firstOfEach(markedTexts(staged), markedTexts(served), d.folder.names.saidOf(d.parent, served.Name)))
	staged.NameReusedIn = served.NameReusedIn
	_, noRecords := d.folder.models.source(staged)
	return staged, noRecords == nil
}

// awaits reports whether an interim catalogue holds back a version that the operator has not replaced in its turn.
func awaits(interim catalog.Catalog, h manifest.Hash) bool {
	_, replaced := interim.RetiredVersion(h)
	return slices.Contains(interim.HeldBack, h) && !replaced
}

// withUndoneReleases returns the catalogue at a fork with the versions released that it was waiting for, that ours lists, and that
// theirs has retired since. Such a release came before the fork, so it is theirs that has changed the model, even by going back.
// A version that had been retired before the fork is left alone, since withRetired may have put it in their list again.
func (h History) withUndoneReleases(base, ours, theirs catalog.Catalog) catalog.Catalog {
	base.Models = slices.Clone(base.Models)
	for i, served := range base.Models {
		own, _ := ours.Named(served.Name)
		if _, undone := theirs.RetiredVersion(own.Manifest); undone && awaits(base, own.Manifest) && !h.wasEverRetired(base, own.Manifest) {
			base.Models[i] = own
		}
	}
	return base
}

// wasEverRetired reports whether c, or one of its ancestors that the history has, calls a version retired.
func (h History) wasEverRetired(c catalog.Catalog, version manifest.Hash) bool {
	return slices.ContainsFunc(c.Lineage(), func(stamp catalog.Stamp) bool {
		ancestor, _ := h.earlier(c, stamp)
		_, retired := ancestor.RetiredVersion(version)
		return retired
	})
}

// noteHeldBack tells the operator of each version that one of the copies waits for, and that the draft has not released.
func (d *draft) noteHeldBack(copies []verifiedCopy) {
	for _, theirs := range copies {
		for _, h := range theirs.HeldBack {
			if !awaits(theirs.Catalog, h) || d.IsReleased(h.ModelID()) || d.ListsTheft(theirs.Key) {
				continue
			}
			name := theirs.HeldBackNames[h]
			if manifest.CheckName(name) != nil {
				name = "NAME" // Earlier builds did not sign the name.
			}
			d.conflicts = union(d.conflicts, fmt.Sprintf("The release of %s@%.12s was waiting for the seed, and this folder cannot make it, so chats get another version. "+
				"To release it, run `kestrel publish FILE --name %[1]s` with its file or address, and any --mmproj and --chunk that it had.", name, h))
		}
	}
}
