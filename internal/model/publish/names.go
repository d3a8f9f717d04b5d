package publish

import (
	"encoding/json"
	"errors"
	"maps"
	"os"
	"reflect"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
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
	// Dropped holds the entries that donors may have copied, though this folder has never released them, the latest first.
	Dropped []catalog.Model `json:"dropped,omitempty"`
}

// A nameFile is the path of the file that has a nameRecord for each name.
type nameFile string

// records returns the records by name. A file that is missing or damaged counts as empty.
func (n nameFile) records() map[string]nameRecord {
	var records map[string]nameRecord
	text, _ := os.ReadFile(string(n))
	if json.Unmarshal(text, &records) != nil || records == nil {
		return make(map[string]nameRecord)
	}
	return records
}

// edit changes the record of a name. The caller must hold the folder's lock.
func (n nameFile) edit(name string, edit func(*nameRecord)) error {
	records := n.records()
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
	return durable.WriteFile(string(n), text, 0o644)
}

// rememberUnlisted records the entries of was whose manifests now no longer lists.
func (n nameFile) rememberUnlisted(was, now catalog.Catalog) error {
	for _, m := range was.Staged {
		if _, listed := now.Model(m.ID()); listed {
			continue
		}
		if err := n.rememberDropped(m); err != nil {
			return err
		}
	}
	for _, m := range was.Models {
		if now.IsReleased(m.ID()) {
			continue
		}
		err := n.edit(m.Name, func(r *nameRecord) {
			others := slices.DeleteFunc(slices.Clone(r.Unlisted), func(other catalog.Model) bool { return other.Manifest == m.Manifest })
			r.Unlisted = append([]catalog.Model{m}, others[:min(len(others), maxUnlisted-1)]...)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// rememberDropped records an entry that was only staged, or was a thief's, and is listed no longer.
func (n nameFile) rememberDropped(m catalog.Model) error {
	return n.edit(m.Name, func(r *nameRecord) {
		others := slices.DeleteFunc(slices.Clone(r.Dropped), func(other catalog.Model) bool { return other.Manifest == m.Manifest })
		r.Dropped = append([]catalog.Model{m}, others[:min(len(others), maxUnlisted-1)]...)
	})
}

// droppedEntries returns what rememberDropped has recorded.
func (n nameFile) droppedEntries() (entries []catalog.Model) {
	records := n.records()
	for _, name := range slices.Sorted(maps.Keys(records)) {
		entries = append(entries, records[name].Dropped...)
	}
	return entries
}

// entriesOf returns the entries that a name has or has had, the latest first.
func (n nameFile) entriesOf(c catalog.Catalog, name string) (entries []catalog.Model) {
	if listed, ok := c.Named(name); ok {
		entries = append(entries, listed)
	}
	return append(entries, n.records()[name].Unlisted...)
}

// saidOf returns the texts that Describe has set for the latest released version of a name.
func (n nameFile) saidOf(c catalog.Catalog, name string) catalog.About {
	if said, withdrawn := c.WithdrawnTexts[name]; withdrawn {
		return said
	}
	earlier := n.entriesOf(c, name)
	if len(earlier) == 0 {
		return catalog.About{}
	}
	return firstOfEach(markedTexts(earlier[0]), except(earlier[0].About, n.records()[name].FromFile))
}

func (n nameFile) noteFromFile(name string, texts catalog.About) error {
	return n.edit(name, func(r *nameRecord) {
		r.FromFile = texts
		r.ForRelease = catalog.About{}
	})
}

// noteTextsOfNewVersions records which texts are from the files of the versions that a folder has taken from the swarm.
func (n nameFile) noteTextsOfNewVersions(was, now catalog.Catalog) (err error) {
	for _, m := range now.Models {
		if !was.IsReleased(m.ID()) {
			said := firstOfEach(markedTexts(m), n.saidOf(was, m.Name))
			err = errors.Join(err, n.noteFromFile(m.Name, except(m.About, said)))
		}
	}
	return err
}

// unlistedEntries returns the entries that the folder has replaced or withdrawn, the oldest of each name first.
func (n nameFile) unlistedEntries() (entries []catalog.Model) {
	records := n.records()
	for _, name := range slices.Sorted(maps.Keys(records)) {
		slices.Reverse(records[name].Unlisted)
		entries = append(entries, records[name].Unlisted...)
	}
	return entries
}
