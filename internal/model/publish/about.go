package publish

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

// Describe edits the description and licence that the catalogue gives for a model, by calling
// change on them.
func (f *Folder) Describe(name string, change func(*catalog.About)) error {
	return f.update(func(d *draft) error {
		named := func(m catalog.Model) bool { return m.Name == name }
		i := slices.IndexFunc(d.Models, named)
		if staged := slices.IndexFunc(d.Staged, named); i < 0 && staged >= 0 {
			setTexts(&d.Staged[staged], change)
			d.after = append(d.after, func() error { return f.names.edit(name, func(r *nameRecord) { change(&r.ForRelease) }) })
			return nil
		}
		if i < 0 {
			return fmt.Errorf("unknown model %q: it is not in the catalogue", name)
		}
		setTexts(&d.Models[i], change)
		var said catalog.About
		change(&said)
		d.after = append(d.after, func() error {
			return f.names.edit(name, func(r *nameRecord) { r.FromFile = except(r.FromFile, said) })
		})
		return nil
	})
}

// setTexts calls change on an entry's texts, and marks those that it sets as the operator's.
func setTexts(entry *catalog.Model, change func(*catalog.About)) {
	said := markedTexts(*entry)
	change(&said)
	change(&entry.About)
	overrideTexts(entry, said)
}

// markedTexts returns the texts that an entry marks as the operator's.
func markedTexts(entry catalog.Model) (said catalog.About) {
	if entry.DescriptionSet {
		said.Description = entry.Description
	}
	if entry.LicenseSet {
		said.License = entry.License
	}
	return said
}

// overrideTexts gives an entry the operator's texts, and marks only those. It keeps its own where the operator has none.
func overrideTexts(entry *catalog.Model, said catalog.About) {
	entry.About = firstOfEach(said, entry.About)
	entry.DescriptionSet = said.Description != ""
	entry.LicenseSet = said.License != ""
}

// firstOfEach returns the first description and the first licence that are not empty.
func firstOfEach(choices ...catalog.About) (first catalog.About) {
	for _, about := range choices {
		first.Description = cmp.Or(first.Description, about.Description)
		first.License = cmp.Or(first.License, about.License)
	}
	return first
}

// describe gives an entry that is about to be listed the texts that Describe has set for its name. It
// keeps the entry's other texts, which are from the model's file.
func (d *draft) describe(entry *catalog.Model) {
	f := d.folder
	name := entry.Name
	staged, _ := d.parent.StagedNamed(name)
	said := firstOfEach(markedTexts(staged), f.names.records()[name].ForRelease, f.names.saidOf(d.parent, name))
	overrideTexts(entry, said)
	fromFile := except(entry.About, said)
	d.after = append(d.after, func() error { return f.names.noteFromFile(name, fromFile) })
	if i := slices.Index(d.Staged, staged); i >= 0 {
		overrideTexts(&d.Staged[i], catalog.About{}) // From now on, the released entry has the name's texts.
	}
}

// maxWithdrawnTextBytes limits Catalog.WithdrawnTexts. The folder's own records have the texts of names that were withdrawn before those.
const maxWithdrawnTextBytes = 64 << 10

// noteWithdrawnTexts brings the draft's WithdrawnTexts up to date with its retired versions.
func (d *draft) noteWithdrawnTexts() {
	texts := make(map[string]catalog.About)
	room := maxWithdrawnTextBytes
	for _, r := range slices.Backward(d.Retired) {
		_, listed := d.Named(r.Name)
		if _, noted := texts[r.Name]; noted || listed {
			continue
		}
		said, known := d.WithdrawnTexts[r.Name]
		if _, justWithdrawn := d.parent.Named(r.Name); justWithdrawn && !known {
			said = d.folder.names.saidOf(d.parent, r.Name)
			known = true
		}
		if size := len(said.Description) + len(said.License); known && size <= room {
			texts[r.Name] = said
			room -= size
		}
	}
	d.WithdrawnTexts = texts
}

// mergeWithdrawnTexts returns the texts of the names that either side of a join has withdrawn.
func mergeWithdrawnTexts(base, ours, theirs catalog.Catalog) map[string]catalog.About {
	merged := make(map[string]catalog.About)
	for _, side := range []catalog.Catalog{ours, theirs} {
		for name := range side.WithdrawnTexts {
			said := func(c catalog.Catalog) catalog.About {
				entry, _ := c.Named(name)
				return cmp.Or(c.WithdrawnTexts[name], markedTexts(entry))
			}
			merged[name] = mergeAbout(said(base), said(ours), said(theirs))
		}
	}
	return merged
}

// mergeTexts gives the version that wins a join its description and its licence, each by itself. What the operator has set for the
// name on either side stays, and the swarm's if on both. Any other text is that very version's.
func mergeTexts(m *catalog.Model, base, ours, theirs catalog.Catalog) {
	described := func(c catalog.Catalog) catalog.Model {
		released, _ := c.Named(m.Name)
		staged, _ := c.StagedNamed(m.Name)
		return cmp.Or(released, staged)
	}
	thisVersion := func(c catalog.Catalog) catalog.Model {
		entry, _ := c.Model(m.ID())
		return entry
	}
	own := thisVersion(ours)
	other := thisVersion(theirs)
	m.About = mergeAbout(thisVersion(base).About, cmp.Or(own, other).About, cmp.Or(other, own).About)
	was := described(base)
	own = cmp.Or(described(ours), was)
	other = cmp.Or(described(theirs), was)
	// 82c33128 marked no text. A side that has only marked one has changed nothing, and shows that the operator had set it.
	unmarked := except(was.About, markedTexts(was))
	setEarlier := except(unmarked, except(except(unmarked, markedTexts(own)), markedTexts(other)))
	said := func(entry catalog.Model) catalog.About {
		entry.DescriptionSet = entry.DescriptionSet || setEarlier.Description != ""
		entry.LicenseSet = entry.LicenseSet || setEarlier.License != ""
		return markedTexts(entry)
	}
	overrideTexts(m, mergeAbout(said(was), said(own), said(other)))
}

// mergeAbout returns theirs, with our texts where they have not changed those of base.
func mergeAbout(base, ours, theirs catalog.About) catalog.About {
	if theirs.Description == base.Description {
		theirs.Description = ours.Description
	}
	if theirs.License == base.License {
		theirs.License = ours.License
	}
	return theirs
}

// aboutIn returns the texts in a model's own metadata, unless a catalogue cannot hold them.
func aboutIn(metadata gguf.Metadata) (about catalog.About) {
	if text, _ := metadata.String("general.description"); (catalog.About{Description: text}).Check() == nil {
		about.Description = text
	}
	if text, _ := metadata.String("general.license"); (catalog.About{License: text}).Check() == nil {
		about.License = text
	}
	return about
}

// except returns a without the texts that b has too.
func except(a, b catalog.About) catalog.About {
	if a.Description == b.Description {
		a.Description = ""
	}
	if a.License == b.License {
		a.License = ""
	}
	return a
}
