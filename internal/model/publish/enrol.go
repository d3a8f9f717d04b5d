package publish

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// maxSinglyEnrolled is how many enrolled invites get entries of their own, which programs of protocol 14 understand too. After
	// that, each list becomes a batch, so that the catalogue stops growing.
	maxSinglyEnrolled = 256
	// crowdedEntries is how many entries for invites a catalogue may have before single invites join a batch too.
	crowdedEntries = catalog.MaxInvites - maxSinglyEnrolled
	// batchFile, among the tickets, holds the key of that batch. No other batch's key is kept, since it makes invites that no
	// catalogue shows.
	batchFile = "batch.key"
	// maxNames is the most donors that one command enrols.
	maxNames = 200_000
)

// Enrol returns the invite with a name, as NamedInvite does, and marks the one donor that uses it
// as trusted by the operator.
func (f *Folder) Enrol(name string) (catalog.Invite, error) {
	invites, err := f.EnrolAll([]string{name})
	if err != nil {
		return catalog.Invite{}, err
	}
	return invites[0], nil
}

// EnrolAll is like Enrol for each name. It signs one catalogue, so either all are enrolled or none is.
func (f *Folder) EnrolAll(names []string) (invites []catalog.Invite, _ error) {
	// ticketWriters is how many tickets are saved at once, so that the disk can sync them together.
	const ticketWriters = 32
	err := f.update(func(d *draft) error {
		d.numberRevocations()
		invites = nil
		newTicket := catalog.NewSigner
		if fresh := f.tickets.countMissing(names); isCrowded(d.Access) || (fresh > 1 && len(d.ValidEnrolled())+fresh > maxSinglyEnrolled) {
			batch := sync.OnceValue(d.openBatch)
			newTicket = func() catalog.Signer { return batch().Endorse() }
		}
		for _, name := range names {
			if err := checkDonorName(name); err != nil {
				return err
			}
			ticket, err := d.admitWith(name, newTicket)
			if err != nil {
				return err
			}
			invite := d.Invite()
			invite.Ticket = ticket
			invites = append(invites, invite)
			if d.parent.Lists(ticket.Key()) && !d.parent.IsEnrolled(ticket.Key()) {
				d.Invites = union(d.Invites, ticket.Key()) // The rest of its batch stays as it is.
			}
			d.Enrolled = union(d.Enrolled, d.EntryOf(ticket.Key()))
			if entry := d.EntryOf(ticket.Key()); d.parent.Batches[entry] == 0 {
				d.precautions.Enrolled = union(d.precautions.Enrolled, entry)
			} else if len(d.precautions.Enrolled) < catalog.MaxInvites { // The operator has said nothing of the rest of its batch.
				d.precautions.Enrolled = union(d.precautions.Enrolled, ticket.Key())
			}
		}
		d.TrustsEveryone = false
		d.precautions.Distrusts = true
		writes := d.before
		d.before = []func() error{func() error {
			var saving errgroup.Group
			saving.SetLimit(ticketWriters)
			for _, write := range writes {
				saving.Go(write)
			}
			return saving.Wait()
		}}
		return nil
	})
	return invites, err
}

func isCrowded(a catalog.Access) bool { return len(a.Invites)+len(a.Revoked) >= crowdedEntries }

// openBatch returns the key that is to endorse new enrolled invites. In a crowded catalogue that is the last one, unless it is lost,
// may no longer be enrolled, or is older than some donor's revocation, which a new invite must lift.
func (d *draft) openBatch() catalog.Signer {
	batch := catalog.NewSigner()
	if !isCrowded(d.Access) {
		return batch
	}
	path := d.folder.tickets.batchPath()
	isCurrent := d.confirmed || !d.unconfirmed
	if last, err := loadKey(path); err == nil && isCurrent && d.IsEnrolled(last.AsBatch()) && d.ReadmitsAll(last.AsBatch()) {
		return last
	}
	d.after = append(d.after, func() error { return errors.Join(removeIfThere(path), saveKey(path, batch)) })
	return batch
}

// endStolenBatch stops trusting the batch whose key is in the folder, since a thief can add to that. The invites of it whose tickets
// are here get entries of their own. If there is no room for all, the rest stay valid, but are no longer enrolled.
func (d *draft) endStolenBatch() {
	f := d.folder
	last, err := loadKey(f.tickets.batchPath())
	if err != nil {
		return
	}
	batch := last.AsBatch()
	d.after = append(d.after, func() error { return removeIfThere(f.tickets.batchPath()) })
	if !slices.Contains(d.Invites, batch) {
		return
	}
	wasEnrolled := d.IsEnrolled(batch)
	var members []catalog.Key
	for _, key := range f.tickets.all() {
		if d.EntryOf(key) == batch {
			members = append(members, key)
		}
	}
	room := max(0, min(crowdedEntries-len(d.Invites)-len(d.Revoked), crowdedEntries-len(d.Enrolled)))
	listed := members[:min(len(members), room)]
	d.Access = d.WithBatchSplit(batch, listed)
	if len(listed) == len(members) {
		d.Invites = without(d.Invites, batch)
		delete(d.Batches, batch)
	} else if wasEnrolled {
		d.after = append(d.after, func() error {
			f.warn(fmt.Errorf("%d invites of the batch %v are no longer enrolled, since the thief can add to it; enrol those donors under new names", len(members)-len(listed), batch))
			return nil
		})
	}
}

// numberRevocations gives a generation to the donors that an earlier build has revoked, before the enrolled keys change.
func (d *draft) numberRevocations() {
	names := sync.OnceValue(d.folder.InviteNames)
	for _, key := range d.Enrolled {
		if d.RevokesDonorKey(key) && names()[key] == "" {
			d.Access = d.WithRevocationNumbered(key)
		}
	}
}

func checkDonorName(name string) error {
	if name == PublicInvite || isRenewed(name) {
		return fmt.Errorf("many machines use the %s invite, so it cannot be enrolled; give each donor an invite with a name of its own", name)
	}
	return checkInviteName(name)
}

// ReadDonorNames reads a text with one name on each line, in UTF-8 or UTF-16. It skips empty lines, and whatever follows a #.
func ReadDonorNames(text io.Reader) (names []string, _ error) {
	const maxBytes = 16 << 20
	decoded, err := io.ReadAll(io.LimitReader(transform.NewReader(text, unicode.BOMOverride(transform.Nop)), maxBytes))
	if err != nil || len(decoded) == maxBytes {
		return nil, cmp.Or(err, errNoNames)
	}
	lines := strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(decoded)), "\n")
	lineOf := make(map[string]int)
	for line := 1; line <= len(lines); line++ {
		name, _, _ := strings.Cut(lines[line-1], "#")
		name = strings.TrimSpace(name)
		switch err := checkDonorName(name); {
		case name == "":
			continue
		case err != nil:
			return nil, fmt.Errorf("line %d: %w", line, err)
		case lineOf[name] > 0:
			return nil, fmt.Errorf("lines %d and %d both name %s, but each donor needs an invite of its own", lineOf[name], line, name)
		case len(names) == maxNames:
			return nil, fmt.Errorf("it has more than %d names; enrol them in parts", maxNames)
		}
		lineOf[name] = line
		names = append(names, name)
	}
	if len(names) == 0 {
		return nil, errNoNames
	}
	return names, nil
}

var errNoNames = errors.New("it should have one donor's name on each line")

// InviteNames returns the name of each invite whose ticket is in the folder.
func (f *Folder) InviteNames() map[catalog.Key]string {
	names := make(map[catalog.Key]string)
	for name, key := range f.tickets.all() {
		names[key] = name
	}
	return names
}

// Vouch enrols donors by their ids, so that they need no new invites. Each one's VouchKey is listed as the key of a named invite, and
// can be removed or revoked as one.
func (f *Folder) Vouch(donors ...wire.PeerID) error {
	return f.update(func(d *draft) error {
		for _, id := range donors {
			key := catalog.Key(id.VouchKey())
			if d.RevokesDonor(id) {
				return fmt.Errorf("the donor %v has been revoked; name the other donors, or ban this one", key)
			}
			d.Revoked = without(d.Revoked, key)
			d.Invites = union(d.Invites, key)
			d.setNameTag(key, noName)
			d.Enrolled = union(d.Enrolled, key)
			d.precautions.Enrolled = union(d.precautions.Enrolled, key)
		}
		d.TrustsEveryone = false
		d.precautions.Distrusts = true
		return nil
	})
}
