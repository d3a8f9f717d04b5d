package publish

import (
	"cmp"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// Interim returns the catalogue to send to the trackers while no seed is running. It is the folder's own, unless
// that has replaced a model since the trackers last heard, since nobody could get the new version.
//
// Interim then signs a catalogue that has every other change, but the trackers' versions of those models, and
// returns their names too. The folder's catalogue is signed again to descend from it, and waits for the seed.
func (f *Folder) Interim() (envelope []byte, heldBack []string, _ error) {
	return f.interim(func(catalog.Model) bool { return true })
}

// interim is like Interim, but holds back only the models for which mayHoldBack returns true.
func (f *Folder) interim(mayHoldBack func(catalog.Model) bool) (envelope []byte, heldBack []string, _ error) {
	copies := f.copies()
	err := f.commit(catalog.CheckRewritable, func(d *draft) error {
		envelope = d.parentEnvelope
		newest := newestOf(copies, d.Root)
		theirs := newest.Catalog
		if !d.parent.DescendsFrom(theirs.Stamp()) || theirs.LacksTheftOf(d.Charter) || f.permit(d.parent) != nil {
			return errUnchanged
		}
		unannounced := f.neverAnnounced(d.parent, f.notes.own(), latestAgreed(copies, d.parent) == theirs.Version)
		interim := d.Catalog
		interim.Models = slices.Clone(d.Models)
		interim.HeldBackNames = make(map[manifest.Hash]string)
		for i, m := range d.Models {
			served, _ := theirs.Named(m.Name)
			// A version that this folder has never listed is one that CatchUp has dismissed.
			wasOurs := slices.ContainsFunc(f.names.entriesOf(d.parent, m.Name), func(entry catalog.Model) bool { return entry.Manifest == served.Manifest })
			withdrawn := !d.HasSuccessor(m.Name, served.Manifest, theirs.Version)
			announced := slices.ContainsFunc(copies, func(c Copy) bool { return c.Lists(d.Root, m) })
			undoesNothing := !announced && (slices.Contains(unannounced, m) || served.Manifest == m.Manifest)
			if wasOurs && !withdrawn && undoesNothing && mayHoldBack(m) {
				interim.Models[i] = served
				interim.HeldBackNames[m.Manifest] = m.Name
				heldBack = append(heldBack, m.Name)
			}
		}
		if heldBack == nil {
			return errUnchanged
		}
		interim.Staged = stagedMeanwhile(interim, d.Catalog, theirs)
		// A seed asks again whenever the folder changes, and signing changes the folder.
		signedForParent := theirs.HeldBack != nil && theirs.Version+1 == d.parent.Version
		if signedForParent && len(changes(theirs, interim)) == 0 {
			envelope = newest.Envelope
			return errUnchanged
		}
		retire(&interim)
		interim.Profiles = theirs.Profiles
		interim.HeldBack = f.History.waitingVersions(d.parent, theirs, heldBack)
		interim.HeldBackAfter = cmp.Or(theirs.HeldBackAfter, theirs.Version)
		signer, err := f.loadSigner(d.Key)
		if err != nil {
			return err
		}
		if envelope, err = interim.Sign(signer); err != nil {
			return err
		}
		if interim, err = catalog.Inspect(envelope); err != nil {
			return err
		}
		d.SetParentsSince(d.milestones.Agreed, interim)
		d.Version++
		d.renewDiscard()
		d.keepInHistory(interim.Stamp(), envelope)
		return nil
	})
	return envelope, heldBack, err
}

// waitingVersions returns the versions that the named models have had in ours and its ancestors, and that theirs has yet to
// hear of. It leaves out those that the operator has undone, by withdrawing the model or going back to the version in theirs.
func (h History) waitingVersions(ours, theirs catalog.Catalog, names []string) (waiting []manifest.Hash) {
	for _, stamp := range slices.Backward(ours.Lineage()) {
		if len(names) == 0 {
			break
		}
		c, found := h.earlier(ours, stamp)
		if isInterim := c.HeldBack != nil; !found || isInterim {
			continue
		}
		var stillWaiting []string
		for _, name := range names {
			m, listed := c.Named(name)
			waits := stamp.Version > theirs.Version || slices.Contains(theirs.HeldBack, m.Manifest)
			if listed && !hasHeardOf(theirs, m) && waits {
				waiting = union(waiting, m.Manifest)
				stillWaiting = append(stillWaiting, name)
			}
		}
		names = stillWaiting
	}
	return waiting
}

// Lists reports whether the copy is genuine and lists these versions of models, which the swarm may then have.
func (c Copy) Lists(root catalog.Key, models ...catalog.Model) bool {
	theirs, _ := catalog.Verify(c.Envelope, root) // A copy that is not genuine lists nothing.
	return !slices.ContainsFunc(models, func(m catalog.Model) bool { return !hasHeardOf(theirs, m) })
}

// Stages reports whether the copy is genuine and has these versions, staged or released.
func (c Copy) Stages(root catalog.Key, models ...catalog.Model) bool {
	theirs, _ := catalog.Verify(c.Envelope, root) // A copy that is not genuine lists nothing.
	return !slices.ContainsFunc(models, func(m catalog.Model) bool { return !theirs.IsStaged(m.ID()) && !theirs.IsReleased(m.ID()) })
}

// hasHeardOf reports whether c has released a version of a model, and needs a seed for it if m does.
func hasHeardOf(c catalog.Catalog, m catalog.Model) bool {
	entry, _ := c.Model(m.ID())
	return c.IsReleased(m.ID()) && (needsSeed(entry) || !needsSeed(m))
}

// newestOf returns the newest genuine copy, or zero if there is none. One that this machine's nodes have saved stands
// in for a tracker that is slow to answer.
func newestOf(copies []Copy, root catalog.Key) (newest verifiedCopy) {
	for _, copied := range copies {
		if c, err := catalog.Verify(copied.Envelope, root); err == nil && c.Version > newest.Version {
			newest = verifiedCopy{copied, c}
		}
	}
	return newest
}
