package publish

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// NameSuccessor uses the root key to let another key take the swarm over, or none if that is zero. It ends any earlier appointment.
// That overrules a successor who has taken over, so the folder need not have what that one has signed.
func NameSuccessor(f *Folder, successor catalog.Key) error {
	var takeovers []catalog.Charter
	own, _ := f.Catalog() // The change fails by itself if that cannot be read.
	copies := slices.DeleteFunc(f.copies(), func(c Copy) bool {
		theirs, _ := catalog.Verify(c.Envelope, own.Root) // One that is not genuine is ignored in any case.
		if theirs.Appointment != nil && !own.Dismisses(theirs.Charter) {
			takeovers = append(takeovers, theirs.Charter)
		}
		return theirs.Appointment != nil
	})
	return f.WithCopies(func() []Copy { return copies }).update(func(d *draft) error {
		if root, err := loadKey(f.rootPath); err == nil && d.Appointment != nil && root.Key() == d.Successor {
			return errors.New("only the swarm's first root key can name a successor; to hand the swarm on, give away a backup with your own root.pem")
		}
		// A removal is signed even if the folder names nobody, since it may be older than an appointment.
		if named := successor != (catalog.Key{}); named && d.Successor == successor && d.Appointment == nil && takeovers == nil {
			return errUnchanged
		}
		if d.Appointment != nil {
			return d.recharterWithNewKey(d.WithSuccessor(successor, takeovers...))
		}
		return d.recharter(d.WithSuccessor(successor, takeovers...))
	})
}

// checkStillAppointed returns an error if ours is a successor's catalogue, and one of the copies has ended that appointment.
func checkStillAppointed(ours catalog.Catalog, copies []verifiedCopy) error {
	for _, theirs := range copies {
		if theirs.Dismisses(ours.Charter) {
			return errors.New("the swarm's first root key has ended this successor's appointment, so nothing can be signed here; " +
				"stop `kestrel host`, move the folder operator away, and join again with an invite from the operator")
		}
	}
	return nil
}

// withRemovalOf returns a merged charter with no successor, if ours has removed any since base. That removal may not have known of the
// one whom the other side has named.
func withRemovalOf(ours, base, merged catalog.Charter) catalog.Charter {
	hasRemoved := ours.Era() > base.Era() && ours.Successor == catalog.Key{}
	if hasRemoved && merged.Successor != (catalog.Key{}) {
		return merged.WithSuccessor(catalog.Key{})
	}
	return merged
}

// withServersOf returns c with the appointment, the trackers, the seeds and the public invite of a successor's catalogue.
func withServersOf(successors, c catalog.Catalog) catalog.Catalog {
	c.Appointment = successors.Appointment
	c.Epoch = successors.Epoch
	c.Key = successors.Key
	c.Trackers = successors.Trackers
	c.Seeds = successors.Seeds
	c.SeedAddrs = successors.SeedAddrs
	if successors.HasPublicInvite() && len(successors.FormerPublicTickets) > 0 {
		c.PublicTicket = successors.PublicTicket
		c.FormerPublicTickets = successors.FormerPublicTickets
		c.Invites = union(slices.Clone(c.Invites), c.PublicTicket)
	}
	return c
}

// SuccessorKey returns the key in a file, which it makes if there is none.
func SuccessorKey(path string) (catalog.Signer, error) {
	key, err := loadKey(path)
	if errors.Is(err, fs.ErrNotExist) {
		if err := CheckKeepsSecrets(filepath.Dir(path)); err != nil {
			return key, err
		}
		key = catalog.NewSigner()
		err = saveKey(path, key)
	}
	return key, err
}

// A Takeover is what a successor needs in order to run a swarm.
type Takeover struct {
	// Envelope is the swarm's newest catalogue, and Ticket that of the invite with which the successor has joined.
	Envelope []byte
	Ticket   catalog.Signer
	Key      catalog.Signer
	// Tracker and Seed take the places of all the swarm's own.
	Tracker  wire.Peer
	Seed     wire.PeerID
	SeedAddr string
}

// keepPublicInvite gives a successor's folder a ticket for the public invite, or else an invite for the operator's own use.
func (d *draft) keepPublicInvite(joinedWith catalog.Signer) error {
	tickets := d.folder.tickets
	if _, err := tickets.publicInvite(d.Catalog); err == nil && d.PublicTicket != (catalog.Key{}) {
		return nil
	}
	if !d.HasPublicInvite() || d.PublicTicket == (catalog.Key{}) {
		_, err := d.admit(OperatorInvite)
		return err
	}
	ticket := joinedWith
	if ticket.Key() != d.PublicTicket {
		ticket = catalog.NewSigner()
		d.FormerPublicTickets = append(d.FormerPublicTickets, d.PublicTicket)
		d.PublicTicket = ticket.Key()
		d.Invites = union(d.Invites, ticket.Key())
	}
	d.before = append(d.before, func() error { // An interrupted try may have left a ticket that was never listed.
		return errors.Join(removeIfThere(tickets.path(PublicInvite)), tickets.save(PublicInvite, ticket))
	})
	return nil
}

// TakeOver makes dir the operator's folder of a swarm that has named a successor. Models, bans and invites stay as they are. It can be
// repeated if it is interrupted.
func TakeOver(dir string, t Takeover) (*Folder, error) {
	c, err := catalog.Inspect(t.Envelope)
	if err != nil || c.Successor != t.Key.Key() || c.Appointment != nil {
		return nil, errors.New("the swarm's catalogue, as this machine has it, does not name this machine's key as the successor, or that has taken over already")
	}
	f := folderAt(dir)
	if had, err := f.Catalog(); err == nil && (had.Root != c.Root || had.Appointment != nil) {
		return nil, fmt.Errorf("%s already holds a swarm", dir)
	} else if err != nil && !errors.Is(err, ErrNoSwarm) {
		return nil, err
	}
	if err := makeFolder(dir); err != nil {
		return nil, err
	}
	if err := durable.WriteFile(f.path(catalogFile), t.Envelope, 0o644); err != nil {
		return nil, err
	}
	if err := saveKey(f.rootPath, t.Key); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	if err := f.tickets.saveTagKey(openTagKey(c.SealedTagKey, t.Key)); err != nil {
		return nil, err
	}
	return f, f.update(func(d *draft) error {
		d.before = append(d.before, func() error { return f.tickets.noteLost(catalog.Catalog{}, d.parent) })
		if err := d.keepPublicInvite(t.Ticket); err != nil {
			return err
		}
		d.removeSeeds(d.Seeds...)
		d.addSeed(t.Seed, t.SeedAddr)
		charter := d.TakenOver()
		charter.Trackers = asTrackers([]wire.Peer{t.Tracker})
		return d.recharterWithNewKey(charter)
	})
}
