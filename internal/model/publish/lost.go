package publish

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
)

// An invite that was made after a backup, or before a takeover, has no ticket in the folder, and so no name. If its name is used again,
// that stands for a second invite, and to take a power from that one takes none from the first.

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
	taken := slices.DeleteFunc(without(now.Invites, now.PublicTickets()...), func(key catalog.Key) bool {
		return was.Lists(key) && was.Batches[key] == now.Batches[key]
	})
	if len(taken) == 0 {
		return nil
	}
	lost := t.lost()
	lost.Keys = union(lost.Keys, taken...)
	return t.saveLost(lost)
}

// prepareNewNames checks that the tickets of the draft's new invites will be secret, and records their names if they may be lost ones.
func (d *draft) prepareNewNames() error {
	names := slices.DeleteFunc(slices.Clone(d.newNames), isRenewed) // Those are needed in order to revoke the public invite.
	if len(names) == 0 {
		return nil
	}
	if lost := d.folder.tickets.lost(); slices.ContainsFunc(lost.Keys, d.Lists) {
		lost.NamesSince = append(lost.NamesSince, names...)
		d.before = slices.Insert(d.before, 0, func() error { return d.folder.tickets.saveLost(lost) })
	}
	return CheckKeepsSecrets(d.folder.dir)
}

// CheckNoNamesake returns an error if a name may also have been that of a lost invite, which still has some power. Call it once that
// power has been taken from the invite which has the name now.
func CheckNoNamesake(f *Folder, name string, hasPower func(catalog.Catalog, catalog.Key) bool) error {
	c, err := f.Catalog()
	lost := f.tickets.lost()
	if err != nil || !slices.Contains(lost.NamesSince, name) {
		return err
	}
	// An invite of a lost batch may publish under its own key.
	suspects := slices.DeleteFunc(union(lost.Keys, publishersOf(c)...), func(key catalog.Key) bool {
		return !slices.Contains(lost.Keys, c.EntryOf(key)) || !hasPower(c, key)
	})
	if len(suspects) == 0 {
		return nil
	}
	return fmt.Errorf("that is done for the invite that this folder has made as %q. But it did so after a restore or a takeover, and if that name was used before, "+
		"the earlier invite is unchanged. Give that one's text, or its key from `kestrel invite --list`, such as %v", name, suspects[0])
}
