package publish

import (
	"bytes"
	"testing"
)

// dropTags leaves the invites as an earlier build has made them.
func dropTags(t *testing.T, f *Folder) {
	check(t, f.update(func(d *draft) error {
		d.NameTags = nil
		return nil
	}))
}

func TestASuccessorRecognisesTheNamesOfEarlierInvites(t *testing.T) {
	swarm := newPublicFolder(t)
	untagged := must(swarm.NamedInvite("alice")).Ticket.Key()
	dropTags(t, swarm)
	key := appointed(t, swarm)
	later := must(swarm.NamedInvite("bob")).Ticket.Key()
	if bytes.Contains(must(swarm.Catalog()).SealedTagKey, swarm.tickets.tagKey()) {
		t.Error("every member can read the key of the tags")
	}
	f := must(takeOver(t, swarm, key))
	if _, err := f.NamedInvite("bob"); err == nil {
		t.Error("one name stands for two valid invites")
	}
	check(t, f.Revoke("alice"), f.Revoke("bob"))
	fresh := must(f.NamedInvite("bob")).Ticket.Key()
	if c := must(f.Catalog()); c.Honours(untagged) || c.Honours(later) || !c.Honours(fresh) {
		t.Errorf("the catalogue says %q", facts(c))
	}
}
