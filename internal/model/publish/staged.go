package publish

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/popularity"
)

// publish puts a model in the draft, as released or as staged.
func (d *draft) publish(entry catalog.Model, metadata gguf.Metadata, profile popularity.Profile, staged bool) error {
	entry.About = firstOfEach(entry.About, aboutIn(metadata))
	if !staged {
		d.list(entry, profile)
		return nil
	}
	if d.IsReleased(entry.ID()) {
		return fmt.Errorf("this version of %s cannot be staged, because it has been released already", entry.Name)
	}
	earlier, _ := d.StagedNamed(entry.Name)
	overrideTexts(&entry, markedTexts(earlier))
	d.replace(&entry, profile, func() { d.unstage(entry.Name) })
	d.Staged = append(d.Staged, entry)
	return nil
}

// Stage is like Add, or like AddURL if it is given an address, but stages the model. Either of those then releases it.
func (f *Folder) Stage(m *manifest.Manifest, profile popularity.Profile, address string) error {
	entry := catalog.Entry(m)
	entry.URL = address
	return f.update(func(d *draft) error {
		d.maxParts = len(m.FileBytes())
		return d.publish(entry, nil, profile, true)
	})
}

// Release offers a staged model to chatters, in place of any model with the same name. It refuses if the version that is staged is
// no longer the one with the manifest h.
func (f *Folder) Release(name string, h manifest.Hash) error { return f.release(name, h, false) }

// ReleaseSupplied is like Release, for a version of which donors have every slice. It goes out without waiting for the seed.
func (f *Folder) ReleaseSupplied(name string, h manifest.Hash) error { return f.release(name, h, true) }

func (f *Folder) release(name string, h manifest.Hash, supplied bool) error {
	return f.update(func(d *draft) error {
		entry, _ := d.StagedNamed(name)
		switch {
		case d.IsReleased(h.ModelID()):
			return errUnchanged
		case entry.Manifest != h:
			return fmt.Errorf("nothing was released, because %s@%.12s is no longer staged; `kestrel status` shows what is", name, h)
		}
		d.list(entry, popularity.Profile{})
		if supplied {
			otherNames := without(f.announced.list(), manifestsOf(f.names.entriesOf(d.parent, name))...)
			d.after = append(d.after, func() error { return f.announced.note(d.Catalog, append(otherNames, h)...) })
		}
		return nil
	})
}

// Unstage takes a staged model off the catalogue, and leaves any released version of it.
func (f *Folder) Unstage(name string) error {
	return f.update(func(d *draft) error {
		if _, ok := d.StagedNamed(name); !ok {
			return fmt.Errorf("no version of %q is staged", name)
		}
		d.cancel(name)
		return nil
	})
}

// cancel withdraws the staged version of a name. The record tells a join that this version must not be released.
func (d *draft) cancel(name string) {
	entry, _ := d.StagedNamed(name)
	if _, known := d.RetiredVersion(entry.Manifest); !known {
		d.Retired = append(d.Retired, catalog.RetiredVersion{Name: name, Manifest: entry.Manifest, WithdrawnIn: d.Version, ByPublisher: entry.Publisher != ""})
	}
	d.unstage(name)
}

// WithReleases returns a Folder for the same swarm that knows, by a model's name, whether a disputed release is to stand. See settleDropped.
func (f *Folder) WithReleases(stands map[string]bool) *Folder {
	with := *f
	with.releaseStands = stands
	return &with
}

// settleDropped decides about each version that ours has released, and that theirs has given up by staging another in its place. The
// release is cancelled if it was made in a copy that no tracker has confirmed. Otherwise either side may be the stale one, so the
// operator must say. It returns the retired versions of theirs after that.
func (d *draft) settleDropped(base, ours, theirs catalog.Catalog) []catalog.RetiredVersion {
	retired := slices.Clone(theirs.Retired)
	neverConfirmed := d.unconfirmed && d.everConfirmed <= base.Version
	for _, m := range ours.Models {
		was, _ := base.Named(m.Name)
		if now, _ := theirs.Named(m.Name); now.Manifest != was.Manifest || !theirs.HasDropped(m, base) {
			continue
		}
		dispute := fmt.Sprintf("%s@%.12s has been released, but the other side gave it up while it was staged", m.Name, m.Manifest)
		cancelled := theirs.Withdraws(m.Manifest)
		switch stands, chosen := d.folder.releaseStands[m.Name]; {
		case stands && !cancelled:
			d.conflicts = append(d.conflicts, dispute+". It stays released.")
		case stands:
			d.refusal = fmt.Errorf("nothing was changed: %s, and a cancellation stands. Run catch-up without --keep-release %s, and then publish that version's file", dispute, m.Name)
		case chosen, cancelled, neverConfirmed:
			d.conflicts = append(d.conflicts, dispute+". The release is taken back. To make it again, publish that version's file.")
			retired = slices.DeleteFunc(retired, func(r catalog.RetiredVersion) bool { return r.Manifest == m.Manifest })
			retired = append(retired, catalog.RetiredVersion{Name: m.Name, Manifest: m.Manifest, WithdrawnIn: theirs.Version})
		default:
			d.undecided = union(d.undecided, m)
		}
	}
	return retired
}

// askAboutReleases returns an error that asks whether some disputed releases stand, or nil if there are none.
func askAboutReleases(disputed []catalog.Model) error {
	if len(disputed) == 0 {
		return nil
	}
	var names, versions []string
	for _, m := range disputed {
		names = append(names, m.Name)
		versions = append(versions, fmt.Sprintf("%s@%.12s", m.Name, m.Manifest))
	}
	return fmt.Errorf("%s: released here, but given up on the other side while staged; say whether each release stands, "+
		"with `kestrel catch-up --keep-release %s` or `kestrel catch-up --undo-release %s`, and keep any flags that you have given already",
		strings.Join(versions, " and "), strings.Join(names, " --keep-release "), strings.Join(names, " --undo-release "))
}

// withoutLateCancellations leaves out the versions that this folder has only staged and cancelled, and that theirs has released.
// People are chatting with those already.
func (d *draft) withoutLateCancellations(retired []catalog.RetiredVersion, theirs catalog.Catalog) []catalog.RetiredVersion {
	return slices.DeleteFunc(slices.Clone(retired), func(r catalog.RetiredVersion) bool {
		if !theirs.IsReleased(r.Manifest.ModelID()) || !slices.Contains(d.parent.Retired, r) {
			return false
		}
		return slices.ContainsFunc(d.parent.Ancestors, func(stamp catalog.Stamp) bool {
			if stamp.Version+1 != r.WithdrawnIn {
				return false
			}
			before, _ := d.folder.History.earlier(d.parent, stamp) // A catalogue that is not kept stages nothing.
			return before.IsStaged(r.Manifest.ModelID())
		})
	})
}

// unstage is like unlist, for the staged model with a given name.
func (d *draft) unstage(name string) {
	if entry, ok := d.StagedNamed(name); ok {
		delete(d.Profiles, entry.Manifest)
		d.Staged = without(d.Staged, entry)
	}
}

// mergeStaged returns the staged models of a join, whose released and retired versions are those in joined. Where both sides have
// staged a name, theirs wins. A version that either side has released since they parted is staged no longer, even if that side
// has withdrawn it again.
func mergeStaged(base, ours, theirs, joined catalog.Catalog) (staged []catalog.Model) {
	byName := func(c catalog.Catalog) map[string]manifest.Hash {
		versions := make(map[string]manifest.Hash)
		for _, m := range c.Staged {
			versions[m.Name] = m.Manifest
		}
		return versions
	}
	onlyStaged := func(c catalog.Catalog) catalog.Catalog { return catalog.Catalog{Staged: c.Staged} }
	was := byName(base)
	merged := mergeMaps(was, byName(ours), byName(theirs))
	for name, h := range byName(ours) {
		// To release or cancel one version says nothing about another that our side has staged since.
		if _, taken := merged[name]; !taken && h != was[name] {
			merged[name] = h
		}
	}
	for _, name := range slices.Sorted(maps.Keys(merged)) {
		side := theirs
		m, _ := theirs.StagedNamed(name)
		own, _ := ours.StagedNamed(name)
		if old, _ := base.StagedNamed(name); own.Manifest == merged[name] && (m == old || m.Manifest != own.Manifest) {
			side = ours
			m = own
		}
		if _, released := joined.Named(name); !released {
			mergeTexts(&m, onlyStaged(base), onlyStaged(ours), onlyStaged(theirs))
		}
		_, retired := joined.RetiredVersion(m.Manifest)
		stagesAgain := func(c catalog.Catalog) bool {
			_, retiredThere := c.RetiredVersion(m.Manifest)
			return retiredThere && c.IsStaged(m.ID())
		}
		isDropped := func(c catalog.Catalog) bool {
			_, retiredThere := c.RetiredVersion(m.Manifest)
			return retiredThere && !c.IsStaged(m.ID())
		}
		stagedThoughRetired := stagesAgain(side) || (!isDropped(ours) && !isDropped(theirs))
		if !joined.IsReleased(m.ID()) && (!retired || stagedThoughRetired) {
			staged = append(staged, m)
		}
	}
	return staged
}

// stagedMeanwhile returns the staged models of an interim catalogue. A version whose release it holds back stays staged if the swarm
// has it so, since donors would otherwise take their copies for those of a withdrawn model.
func stagedMeanwhile(interim, ours, theirs catalog.Catalog) []catalog.Model {
	staged := slices.DeleteFunc(slices.Clone(theirs.Staged), func(m catalog.Model) bool {
		return !ours.IsReleased(m.ID()) || interim.IsReleased(m.ID())
	})
	for _, m := range ours.Staged {
		nameIsTaken := slices.ContainsFunc(staged, func(other catalog.Model) bool { return other.Name == m.Name })
		if !nameIsTaken && !interim.IsReleased(m.ID()) {
			staged = append(staged, m)
		}
	}
	return staged
}
