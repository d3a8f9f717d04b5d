package publish

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
)

// An invite that was made after a backup, or before a takeover, has no ticket in the folder, and so no name. If its name is used again,
// that stands for a second invite, and to take a power from that one takes none from the first. Most such names are
// recognised by their tags. This file is for the rest: those of a batch, and of an earlier build.

// lostFile, among the tickets, holds a lostNames.
const lostFile = "lost.json"

type lostNames struct {
	// Keys are the entries that the folder has taken from the swarm without their tickets.
	Keys []catalog.Key `json:"keys"`
	// NamesSince are the names that were first used here while one of those was valid.
	NamesSince []string `json:"names_since,omitempty"`
}

func (t ticketDir) lost() (lost lostNames) {
	text, _ := os.ReadFile(filepath.Join(string(t), lostFile))
	_ = json.Unmarshal(text, &lost) // Most folders have lost nothing, and have no such file.
	return lost
}

func (t ticketDir) saveLost(lost lostNames) error {
	if err := durable.Mkdir(string(t), 0o700); err != nil {
		return err
	}
	text, _ := json.Marshal(lost) // It has only keys and texts.
	return durable.WriteFile(filepath.Join(string(t), lostFile), text, 0o600)
}

// noteLost records the invites that the folder is about to take from the swarm, as its catalogue goes from was to now.
func (t ticketDir) noteLost(was, now catalog.Catalog) error {
	tags := t.tagKey()
	taken := slices.DeleteFunc(without(now.Invites, now.PublicTickets()...), func(key catalog.Key) bool {
		return tags.recognises(now, key) || (was.Lists(key) && was.Batches[key] == now.Batches[key])
	})
	if len(taken) == 0 {
		return nil
	}
	lost := t.lost()
	lost.Keys = union(lost.Keys, taken...)
	return t.saveLost(lost)
}

// prepareNewNames tags the draft's new invites, and checks that their names are free and their tickets will be secret. It records the
// names if they may be lost ones all the same.
func (d *draft) prepareNewNames() error {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(d.newNames)), isRenewed) // Those are needed in order to revoke the public invite.
	if len(names) == 0 {
		return nil
	}
	tags := d.folder.tickets.tagKey()
	taken := tags.byTag(d.Catalog)
	for _, name := range names {
		if lost := taken[tags.tag(name)]; len(lost) > 0 {
			return fmt.Errorf("the invite %q, whose key is %v, was made after this folder's backup, or before a takeover. It still works, but cannot be printed; "+
				"leave that name out, or run `kestrel invite --revoke %[1]s` and make it again", name, lost[0])
		}
		if key := d.newNames[name]; len(tags) > 0 && d.EntryOf(key) == key {
			d.setNameTag(key, tags.tag(name))
		}
	}
	if lost := d.folder.tickets.lost(); slices.ContainsFunc(lost.Keys, d.Lists) {
		lost.NamesSince = append(lost.NamesSince, names...)
		d.before = slices.Insert(d.before, 0, func() error { return d.folder.tickets.saveLost(lost) })
	}
	return CheckKeepsSecrets(d.folder.dir)
}

// CheckNoNamesake returns an error if another invite that has a name still has some power. Call it once that power has been taken
// from the invite which the name stands for. With orUnknown, it also counts the lost invites whose names cannot be recognised.
func CheckNoNamesake(f *Folder, name string, orUnknown bool, hasPower func(catalog.Catalog, catalog.Key) bool) error {
	c, err := f.Catalog()
	if err != nil {
		return err
	}
	suspects := f.tickets.tagKey().named(c, name)
	if lost := f.tickets.lost(); orUnknown && slices.Contains(lost.NamesSince, name) {
		// An invite of a lost batch may publish under its own key.
		isKnown := func(key catalog.Key) bool { return !slices.Contains(lost.Keys, c.EntryOf(key)) }
		suspects = append(suspects, slices.DeleteFunc(union(slices.Clone(lost.Keys), publishersOf(c)...), isKnown)...)
	}
	suspects = slices.DeleteFunc(suspects, func(key catalog.Key) bool { return !hasPower(c, key) })
	if len(suspects) == 0 {
		return nil
	}
	return fmt.Errorf("that is done for the invite that this folder has made as %q. But it did so after a restore or a takeover, and if that name was used before, "+
		"the earlier invite is unchanged. Give that one's text, or its key from `kestrel invite --list`, such as %v", name, suspects[0])
}
