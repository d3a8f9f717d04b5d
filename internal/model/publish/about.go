package publish

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"reflect"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

const (
	namesFile = "names.json"
	// maxUnlisted is how many replaced or withdrawn entries are remembered for each name. Interim needs
	// that of any catalogue which is still among the ancestors.
	maxUnlisted = catalog.MaxAncestors
)

// A nameRecord holds what the catalogue does not say about one model's name, and publishing under that
// name again needs.
type nameRecord struct {
	// FromFile holds the parts of the latest entry's About that came from the model's file, and not from Describe.
	FromFile catalog.About `json:"from_file,omitzero"`
	// ForRelease holds the texts that Describe has set while the name had only a staged version.
	ForRelease catalog.About `json:"for_release,omitzero"`
	// Unlisted holds the entries that have been replaced or withdrawn, the latest first.
	Unlisted []catalog.Model `json:"unlisted,omitempty"`
}

// nameRecords returns the records by name. A file that is missing or damaged counts as empty.
func (f *Folder) nameRecords() map[string]nameRecord {
	var records map[string]nameRecord
	text, _ := os.ReadFile(f.path(namesFile))
	if json.Unmarshal(text, &records) != nil || records == nil {
		return make(map[string]nameRecord)
	}
	return records
}

// editNameRecord changes the record of a name. The caller must hold the folder's lock.
func (f *Folder) editNameRecord(name string, edit func(*nameRecord)) error {
	records := f.nameRecords()
	record := records[name]
	edit(&record)
	if reflect.DeepEqual(record, records[name]) {
		return nil
	}
	records[name] = record
	text, err := json.MarshalIndent(records, "", "\t")
	if err != nil {
		return err
	}
	return durable.WriteFile(f.path(namesFile), text, 0o644)
}

// rememberUnlisted records the entries of was whose manifests now no longer lists.
func (f *Folder) rememberUnlisted(was, now catalog.Catalog) error {
	for _, m := range was.Models {
		if now.IsReleased(m.ID()) {
			continue
		}
		err := f.editNameRecord(m.Name, func(r *nameRecord) {
			others := slices.DeleteFunc(slices.Clone(r.Unlisted), func(other catalog.Model) bool { return other.Manifest == m.Manifest })
			r.Unlisted = append([]catalog.Model{m}, others[:min(len(others), maxUnlisted-1)]...)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// entriesOf returns the entries that a name has or has had, the latest first.
func (f *Folder) entriesOf(c catalog.Catalog, name string) (entries []catalog.Model) {
	if listed, ok := c.Named(name); ok {
		entries = append(entries, listed)
	}
	return append(entries, f.nameRecords()[name].Unlisted...)
}

// Describe edits the description and licence that the catalogue gives for a model, by calling
// change on them.
func (f *Folder) Describe(name string, change func(*catalog.About)) error {
	return f.update(func(d *draft) error {
		named := func(m catalog.Model) bool { return m.Name == name }
		i := slices.IndexFunc(d.Models, named)
		if staged := slices.IndexFunc(d.Staged, named); i < 0 && staged >= 0 {
			change(&d.Staged[staged].About)
			d.after = append(d.after, func() error { return f.editNameRecord(name, func(r *nameRecord) { change(&r.ForRelease) }) })
			return nil
		}
		if i < 0 {
			return fmt.Errorf("unknown model %q: it is not in the catalogue", name)
		}
		change(&d.Models[i].About)
		var said catalog.About
		change(&said)
		d.after = append(d.after, func() error {
			return f.editNameRecord(name, func(r *nameRecord) { r.FromFile = except(r.FromFile, said) })
		})
		return nil
	})
}

// describe gives an entry that is about to be listed the texts that Describe has set for its name. It
// keeps the entry's other texts, which are from the model's file.
func (d *draft) describe(entry *catalog.Model) {
	f := d.folder
	var said, fromFile catalog.About
	if earlier := f.entriesOf(d.parent, entry.Name); len(earlier) > 0 {
		said = except(earlier[0].About, f.nameRecords()[entry.Name].FromFile)
	}
	forRelease := f.nameRecords()[entry.Name].ForRelease
	said.Description = cmp.Or(forRelease.Description, said.Description)
	said.License = cmp.Or(forRelease.License, said.License)
	if said.Description == "" {
		fromFile.Description = entry.Description
	}
	if said.License == "" {
		fromFile.License = entry.License
	}
	entry.Description = cmp.Or(said.Description, fromFile.Description)
	entry.License = cmp.Or(said.License, fromFile.License)
	name := entry.Name
	d.after = append(d.after, func() error {
		return f.editNameRecord(name, func(r *nameRecord) {
			r.FromFile = fromFile
			r.ForRelease = catalog.About{}
		})
	})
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
