package publish

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"slices"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// These are the names of the invites that the operator does not name.
const (
	// PublicInvite is the name of the invite that every swarm starts with, unless kestrel share made it.
	PublicInvite = "public"
	// OperatorInvite is the name of the invite that the operator's own chatters and donors use. It
	// is created when the public invite is revoked.
	OperatorInvite = "operator"
	// ShareInvite is the name of the invite in the link that kestrel share prints.
	ShareInvite = "share"
)

// ErrRevoked means that the operator has revoked the invite that was asked for.
var ErrRevoked = errors.New("the invite has been revoked")

// Ban shuts some peers and networks out of the swarm.
func (f *Folder) Ban(peers []wire.PeerID, networks []netip.Prefix) error {
	return f.restrict(func(d *draft) error {
		if i := slices.IndexFunc(peers, d.IsOperator); i >= 0 {
			return fmt.Errorf("%v is one of your own trackers or seeds, which cannot be banned; "+
				"first remove it with `kestrel trackers --remove` or `kestrel seeds --remove`", peers[i])
		}
		d.BannedPeers = union(d.BannedPeers, peers...)
		d.BannedNetworks = union(d.BannedNetworks, networks...)
		d.precautions.BannedPeers = union(d.precautions.BannedPeers, peers...)
		d.precautions.BannedNetworks = union(d.precautions.BannedNetworks, networks...)
		return nil
	})
}

// Lift removes the bans on some peers and networks.
func (f *Folder) Lift(peers []wire.PeerID, networks []netip.Prefix) error {
	return f.update(func(d *draft) error {
		return errors.Join(lift(&d.BannedPeers, peers), lift(&d.BannedNetworks, networks))
	})
}

func lift[T comparable](banned *[]T, items []T) error {
	for _, item := range items {
		i := slices.Index(*banned, item)
		if i < 0 {
			return fmt.Errorf("%v is not on the list of bans", item)
		}
		*banned = slices.Delete(*banned, i, i+1)
	}
	return nil
}

// Invite returns an invite for the operator's own use. That is the public invite, or the one named
// OperatorInvite if the public one has been revoked.
func (f *Folder) Invite() (catalog.Invite, error) {
	c, err := f.Catalog()
	// It is no error if the ticket is missing. Seeds and trackers do not need one, and must be able to start without it.
	invite, noPublic := f.tickets.publicInvite(c)
	if noPublic != nil {
		var renewed bool
		if invite.Ticket, renewed = f.tickets.next(c, OperatorInvite); !renewed {
			invite.Ticket, _ = loadKey(f.tickets.path(OperatorInvite))
		}
	}
	return invite, err
}

// NamedInvite returns the invite with a name, and makes it if there is none yet.
func (f *Folder) NamedInvite(name string) (catalog.Invite, error) {
	c, err := f.Catalog()
	if err != nil {
		return catalog.Invite{}, err
	}
	invite := c.Invite()
	if name == PublicInvite {
		invite, err = f.tickets.publicInvite(c)
	} else if invite.Ticket, err = f.tickets.load(name); err != nil || !c.Lists(invite.Ticket.Key()) {
		return f.updateInvite(name, func(*draft, catalog.Key) error { return nil })
	}
	key := invite.Ticket.Key()
	revokes := func(theirs verifiedCopy) bool {
		return theirs.Revokes(key) || (theirs.Closed && key == catalog.Key{})
	}
	if err == nil && slices.ContainsFunc(withoutRetired(c, aheadOf(c, f.copiesAndSpare())), revokes) {
		return invite, fmt.Errorf("%w, and one of them revokes the invite named %q; `kestrel catch-up --dry-run` shows them", ErrBehind, name)
	}
	return invite, err
}

// LinkInvite returns the invite named ShareInvite. If there has never been one and closeIfFirst is
// true, it also revokes a public invite that has no ticket, and reports whether that was still valid.
func (f *Folder) LinkInvite(closeIfFirst bool) (invite catalog.Invite, closed bool, _ error) {
	c, err := f.Catalog()
	if err != nil {
		return invite, false, err
	}
	ticket, _ := f.tickets.load(ShareInvite) // The zero key of a missing ticket is in no list.
	if slices.Contains(c.Invites, ticket.Key()) {
		invite = c.Invite()
		invite.Ticket = ticket
		return invite, false, nil
	}
	first := !slices.Contains(c.Revoked, ticket.Key())
	invite, err = f.updateInvite(ShareInvite, func(d *draft, _ catalog.Key) error {
		closed = first && closeIfFirst && !d.Closed
		if !d.HasPublicInvite() || closed {
			return d.close()
		}
		return nil
	})
	return invite, closed, err
}

// updateInvite lists the invite with a name, makes one more edit in the same catalogue, and returns the invite.
func (f *Folder) updateInvite(name string, edit func(*draft, catalog.Key) error) (invite catalog.Invite, _ error) {
	err := f.update(func(d *draft) (err error) {
		invite = d.Invite()
		if invite.Ticket, err = d.admit(name); err != nil {
			return err
		}
		return edit(d, invite.Ticket.Key())
	})
	return invite, err
}

// Unenrol stops trusting the donor that uses an enrolled invite. That donor stays in the swarm,
// unless the invite is also revoked. See Revoke for what name may be. Any of the given members that uses the invite is no longer
// enrolled by its id either.
func (f *Folder) Unenrol(name string, members ...wire.Member) error {
	return f.restrict(func(d *draft) error {
		key, err := d.findInvite(name)
		if err != nil {
			return err
		}
		if !slices.Contains(d.Enrolled, d.EntryOf(key)) {
			return fmt.Errorf("the invite %v is not enrolled", key)
		}
		d.numberRevocations()
		if d.Lists(key) {
			d.Invites = union(d.Invites, key) // With an entry of its own, an invite is no longer enrolled with its batch.
		}
		d.Enrolled = without(d.Enrolled, key)
		for _, m := range members {
			if m.Invite == key {
				d.Enrolled = without(d.Enrolled, m.ID.VouchKey())
			}
		}
		return nil
	})
}

// TrustEveryone says whether any donors' word can have surplus copies deleted, while no invite is
// enrolled.
func (f *Folder) TrustEveryone(trust bool) error {
	return f.update(func(d *draft) error {
		if trust && d.Enrols() {
			return errors.New("some donors are enrolled, so only they are trusted; first remove each with `kestrel enrol --remove NAME`")
		}
		d.TrustsEveryone = trust
		d.precautions.Distrusts = !trust
		return nil
	})
}

// Revoke revokes an invite, given its name, its key as Invites lists it, or its whole text. Everyone
// who uses it is shut out of the swarm until they get another invite.
func (f *Folder) Revoke(name string) error {
	return f.restrict(func(d *draft) error {
		if name == PublicInvite {
			return d.close()
		}
		key, err := d.findInvite(name)
		if err != nil {
			return err
		}
		if slices.Contains(d.PublicTickets(), key) {
			return d.close()
		}
		d.revoke(key)
		if _, isBatch := d.Batches[key]; name == key.String() && !isBatch && f.InviteNames()[key] == "" {
			d.Access = d.WithDonorRevoked(key)
			d.precautions.RevokedDonors = union(d.precautions.RevokedDonors, key)
		}
		if own, err := f.tickets.load(OperatorInvite); err == nil && own.Key() == key {
			// The operator needs an invite once the public one has been revoked.
			_, err = d.admit(OperatorInvite)
			return err
		}
		return nil
	})
}

// mayNameAnother reports whether a key is revoked, and its name may stand for a valid invite in the swarm. The remedy for a
// stolen folder frees the names, and an older backup knows nothing of what they were used for next.
func (d *draft) mayNameAnother(key catalog.Key) bool {
	names := sync.OnceValue(d.folder.InviteNames)
	isNameless := func(invite catalog.Key) bool { return invite != d.PublicTicket && names()[invite] == "" }
	// That remedy replaces every seed, so it has not been used since a catalogue that shares one with this.
	validSinceRemedy := func(stamp catalog.Stamp) bool {
		then, _ := d.folder.History.earlier(d.parent, stamp) // A catalogue that is not kept lists no invite.
		return slices.Contains(then.Invites, key) && slices.ContainsFunc(then.Seeds, d.IsOperator)
	}
	mayBeReused := len(d.Thefts) > 0 && slices.Contains(d.Revoked, key) && slices.ContainsFunc(d.Invites, isNameless)
	return mayBeReused && !slices.ContainsFunc(d.Ancestors, validSinceRemedy)
}

// close revokes the public invite, and gives the operator one to use instead.
func (d *draft) close() error {
	d.Closed = true
	if slices.Contains(d.Invites, d.PublicTicket) {
		d.revoke(d.PublicTicket)
	}
	d.revoke(d.FormerPublicTickets...)
	d.FormerPublicTickets = nil
	_, err := d.admit(OperatorInvite)
	return err
}

func (d *draft) revoke(keys ...catalog.Key) {
	d.Revoked = union(d.Revoked, keys...)
	d.Invites = without(d.Invites, keys...)
}

// foldRevokedBatches drops the entries of a revoked batch's invites, since the batch's entry revokes them all. One that is enrolled by
// itself keeps an entry, as a revoked one.
func (d *draft) foldRevokedBatches() {
	inRevokedBatch := func(key catalog.Key) bool {
		return d.Batches[wire.BatchOf(key)] > 0 && slices.Contains(d.Revoked, wire.BatchOf(key))
	}
	members := slices.DeleteFunc(slices.Concat(d.Invites, d.Revoked), func(key catalog.Key) bool { return !inRevokedBatch(key) })
	d.revoke(members...)
	d.Revoked = without(d.Revoked, without(members, d.Enrolled...)...)
}

// forgetOldRevocations makes room in a full list of invites. A closed swarm refuses every invite that it does not
// list as valid, so it need not remember those that were revoked longest ago.
func (d *draft) forgetOldRevocations() {
	excess := len(d.Invites) + len(d.Revoked) - catalog.MaxInvites
	if !d.Closed || excess <= 0 {
		return
	}
	var forgotten []catalog.Key
	for _, key := range d.Revoked {
		// With no enrolled invite on the list, every donor would count.
		isLastEnrolled := len(d.Enrolled) == 1 && d.Enrolled[0] == key
		// A batch's tickets are known to be revoked only by its entry, and one that has left it would count as part of it again.
		ofABatch := d.Batches[key] > 0 || slices.Contains(d.Invites, wire.BatchOf(key))
		if len(forgotten) < excess && !isLastEnrolled && !ofABatch {
			forgotten = append(forgotten, key)
			d.Enrolled = without(d.Enrolled, key)
		}
	}
	d.Revoked = without(d.Revoked, forgotten...)
	d.RevokedDonors = d.RevokedDonors[max(0, len(d.RevokedDonors)-catalog.MaxInvites):]
	for name, key := range d.folder.tickets.all() {
		// A ticket that stayed would be listed again when its name is next used.
		if slices.Contains(forgotten, key) {
			d.before = append(d.before, func() error { return removeIfThere(d.folder.tickets.path(name)) })
		}
	}
}

// revokeAll revokes every named invite, and frees their names.
func (d *draft) revokeAll() {
	d.revoke(without(d.Invites, d.PublicTickets()...)...)
	for _, key := range d.folder.tickets.all() {
		if !d.Revokes(key) {
			d.revoke(key)
		}
	}
	d.folder.tickets.removeDamaged()
	d.after = append(d.after, func() error { return d.folder.tickets.freeNames(d.Catalog) })
	if !d.HasPublicInvite() {
		// If the operator's ticket cannot be read, the swarm is made safe all the same.
		_ = d.close()
	}
}

// FreeRevokedNames finishes a ReplaceNodesAndInvites that was interrupted after it had signed.
func (f *Folder) FreeRevokedNames() error {
	return f.locked(func() error {
		c, err := f.Catalog()
		if err != nil {
			return err
		}
		return f.tickets.freeNames(c)
	})
}

// isRenewed reports whether a new invite is made under this name once the last has been revoked.
func isRenewed(name string) bool { return name == OperatorInvite || name == ShareInvite }

// admit lists the invite with a name, and returns its ticket. It makes one if the name has none.
func (d *draft) admit(name string) (catalog.Signer, error) {
	return d.admitWith(name, catalog.NewSigner)
}

func (d *draft) admitWith(name string, newTicket func() catalog.Signer) (catalog.Signer, error) {
	f := d.folder
	ticket, err := f.tickets.load(name)
	revoked := err == nil && d.Revokes(ticket.Key())
	_, namesKey := d.inviteWithKey(name)
	switch {
	case namesKey:
		return ticket, fmt.Errorf("the ticket of invite %s is not in this folder, so the invite can only be revoked; make another under a new name", name)
	case revoked && !isRenewed(name):
		return ticket, fmt.Errorf("cannot use the invite named %q: %w", name, ErrRevoked)
	case revoked:
		ticket = catalog.NewSigner()
		// The old ticket is worthless only once the catalogue that revokes it has been saved.
		d.before = append(d.before, func() error { return f.tickets.saveNext(name, ticket) })
		d.after = append(d.after, func() error { return f.tickets.finishRenewals(d.Catalog) })
	case errors.Is(err, fs.ErrNotExist):
		ticket = newTicket()
		d.newNames[name] = ticket.Key()
		d.before = append(d.before, func() error { return f.tickets.save(name, ticket) })
	case err != nil:
		return ticket, err
	}
	key := ticket.Key()
	if batch := catalog.Key(wire.BatchOf(key)); ticket.Endorsement() != nil && (err != nil || !d.parent.Lists(key)) {
		if d.Batches == nil {
			d.Batches = make(map[catalog.Key]int)
		}
		d.Batches[batch]++
	}
	d.Invites = union(d.Invites, d.EntryOf(key))
	return ticket, nil
}

// findInvite returns the key of a named invite. See Revoke for what text may be.
func (d *draft) findInvite(text string) (catalog.Key, error) {
	if key, ok := d.inviteWithKey(text); ok {
		return key, nil
	}
	if !catalog.IsInvite(text) {
		ticket, err := d.folder.tickets.load(text)
		if err != nil {
			if lost := d.folder.tickets.tagKey().named(d.Catalog, text); len(lost) > 0 {
				return lost[0], nil
			}
			return catalog.Key{}, fmt.Errorf("there is no invite named %.80q (`kestrel invite --list` has them all): %w", text, err)
		}
		if d.mayNameAnother(ticket.Key()) {
			return catalog.Key{}, fmt.Errorf("the invite that this folder knows as %q, whose key is %v, is revoked already. If that name was used again after this folder's backup, "+
				"give the new invite's text, or its key, which `kestrel invite --list` shows", text, ticket.Key())
		}
		return ticket.Key(), nil
	}
	invite, err := catalog.ParseInvite(text)
	if err == nil && (invite.Root != d.Root || invite.Ticket.Key() == catalog.Key{}) {
		err = errors.New("that is not a named invite of this swarm")
	}
	return invite.Ticket.Key(), err
}

func (d *draft) inviteWithKey(text string) (catalog.Key, bool) {
	var whole catalog.Key
	if whole.UnmarshalText([]byte(text)) == nil {
		return whole, d.Lists(whole) || d.Revokes(whole) // An invite of a batch has no entry in which to look the rest up.
	}
	if len(text) != len(catalog.Key{}.String()) {
		return catalog.Key{}, false
	}
	for _, key := range slices.Concat(d.Invites, d.Revoked) {
		if key.String() == text {
			return key, true
		}
	}
	return catalog.Key{}, false
}

// InviteState says whether an invite still works, and whether it is enrolled.
type InviteState struct {
	// Name is the start of the invite's public key if Nameless is true.
	Name     string `json:"name"`
	Revoked  bool   `json:"revoked"`
	Enrolled bool   `json:"enrolled"`
	// Nameless means that the folder lacks the invite's ticket, as when it was made after the backup
	// from which the folder was restored.
	Nameless bool `json:"nameless,omitempty"`
	// Publishes has the patterns of the names under which the invite's holder may publish.
	Publishes string `json:"publishes,omitempty"`
	// Batch is the number of invites that the key in Name stands for, if that is a batch's.
	Batch int `json:"batch,omitempty"`
}

// Invites lists the invites: the public one, then the others by name, and then those whose names are lost.
func (f *Folder) Invites() ([]InviteState, error) {
	c, err := f.Catalog()
	if err != nil {
		return nil, err
	}
	states := []InviteState{{Name: PublicInvite, Revoked: !c.HasPublicInvite()}}
	state := func(name string, key catalog.Key) InviteState {
		return InviteState{Name: name, Revoked: !c.Honours(key), Enrolled: slices.Contains(c.Enrolled, c.EntryOf(key)), Publishes: c.Publishers[key]}
	}
	named := make(map[catalog.Key]bool)
	for name, key := range f.tickets.all() {
		states = append(states, state(name, key))
		named[key] = true
	}
	for _, key := range union(union(without(c.Invites, c.PublicTickets()...), c.Enrolled...), publishersOf(c)...) {
		if named[key] {
			continue
		}
		s := state(key.String(), key)
		if c.EntryOf(key) != key { // An invite of a batch is found only by its whole key.
			s.Name = hex.EncodeToString(key[:])
		}
		s.Batch = c.Batches[key]
		s.Nameless = s.Batch == 0
		states = append(states, s)
	}
	return states, nil
}
