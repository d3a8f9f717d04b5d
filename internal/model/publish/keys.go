package publish

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// RootFile is the name of the root key in the folder.
const RootFile = "root.pem"

// signerPrefix begins the name of a signing key's file.
const signerPrefix = "signing-"

// ErrNoRoot means that an operation needs the root key, and the key's file is missing or holds
// another key.
var ErrNoRoot = errors.New("this change needs the root key")

// RootPath returns where the folder looks for the root key.
func (f *Folder) RootPath() string { return f.rootPath }

// WithRoot returns a Folder for the same swarm that reads the root key from the given path.
func (f *Folder) WithRoot(path string) *Folder {
	with := *f
	with.rootPath = path
	return &with
}

// SetTrackers replaces the swarm's trackers, whatever they are. See ChangeTrackers.
func (f *Folder) SetTrackers(trackers []wire.Peer) error {
	return f.ChangeTrackers(func([]wire.Peer) ([]wire.Peer, error) { return trackers, nil })
}

// ChangeTrackers replaces the swarm's trackers with what change makes of them. It needs the root key.
// Nodes learn of the change from a tracker that they already know, so keep an old tracker running
// until they have.
func (f *Folder) ChangeTrackers(change func([]wire.Peer) ([]wire.Peer, error)) error {
	return f.update(func(d *draft) error { return d.changeTrackers(change) })
}

// MoveServer is like ChangeTrackers, and also replaces the key of the seed that has moved with a tracker. It bans the former
// key, by which the server that was left behind knows to stop.
func (f *Folder) MoveServer(change func([]wire.Peer) ([]wire.Peer, error), formerSeed, freshSeed wire.PeerID) error {
	return f.update(func(d *draft) error {
		if place := slices.Index(d.Seeds, formerSeed); place >= 0 && !slices.Contains(d.Seeds, freshSeed) {
			d.Seeds[place] = freshSeed
		}
		d.addSeed(freshSeed, d.SeedAddrs[formerSeed])
		d.removeSeeds(formerSeed)
		d.banStolen(formerSeed)
		return d.changeTrackers(change)
	})
}

func (d *draft) changeTrackers(change func([]wire.Peer) ([]wire.Peer, error)) error {
	trackers, err := change(d.Trackers)
	if err != nil {
		return err
	}
	for _, t := range trackers {
		if !d.IsOperator(t.ID) && slices.Contains(d.BannedPeers, t.ID) {
			return fmt.Errorf("tracker %v is banned, perhaps because its key was stolen; give it a new key by deleting tracker/identity.key, or lift the ban", t.ID)
		}
	}
	if len(trackers) == 0 {
		return errors.New("a swarm needs at least one tracker")
	}
	charter := d.Charter
	charter.Epoch++
	charter.Trackers = asTrackers(trackers)
	return d.recharter(charter)
}

func asTrackers(peers []wire.Peer) (trackers []wire.Peer) {
	for _, p := range peers {
		trackers = append(trackers, wire.Peer{ID: p.ID, Role: wire.Tracker, Reach: wire.ReachDialable, Addrs: p.Addrs})
	}
	return trackers
}

// RotateKey uses the root key to appoint a new signing key, and deletes the old one. It works even
// if the old key is lost. Existing invites go on working.
//
// It undoes nothing: a node that has other changes under the old key keeps them, and reports them. They
// also stop the operator's commands, unless a tracker that has caught up confirmed the folder. Without that
// they may be the operator's own, since a disk that was rolled back to a snapshot shows no sign of it.
func (f *Folder) RotateKey() error {
	return f.update(func(d *draft) error {
		charter := d.Charter
		charter.Epoch++
		if d.confirmed {
			charter = d.retiringEarlierKeys(charter)
		}
		if !d.HasPublicInvite() {
			// A restored folder may lack the operator's invite. If its ticket is damaged, the key is replaced all the same.
			_ = d.close()
		}
		return d.recharterWithNewKey(charter)
	})
}

// retiringEarlierKeys returns a charter like the one given, which retires the keys of the draft's ancestors. Where neither the history
// nor the copies show an ancestor's key, it retires every key up to that epoch.
func (d *draft) retiringEarlierKeys(charter catalog.Charter, copies ...verifiedCopy) catalog.Charter {
	retiring := catalog.Charter{RetiredBefore: charter.Epoch, RetiredKeysFrom: d.Lineage()[0].Version / catalog.EpochVersions}
	for _, stamp := range slices.Concat(d.Ancestors, d.MoreAncestors) {
		if i := slices.IndexFunc(copies, func(c verifiedCopy) bool { return c.Stamp() == stamp }); i >= 0 {
			retiring.RetiredKeys = union(retiring.RetiredKeys, copies[i].Key)
		} else if ancestor, found := d.folder.History.earlier(d.parent, stamp); found {
			retiring.RetiredKeys = union(retiring.RetiredKeys, ancestor.Key)
		} else {
			retiring.RetiredKeysFrom = max(retiring.RetiredKeysFrom, stamp.Version/catalog.EpochVersions+1)
		}
	}
	return charter.WithRetirementsOf(retiring)
}

// RotateStolenKey is like RotateKey, but its catalogue overrules everything that any earlier key has
// signed or will sign. Of the swarm's copies it takes only the charters, which no thief can have made.
// Nodes then run a model that the folder's catalogue does not list only for a user who asks for that
// exact version.
func (f *Folder) RotateStolenKey() error { return AnswerTheft(f, wire.PeerID{}) }

// AnswerTheft is Folder.RotateStolenKey, on a machine whose seed has the given id. That is zero if it has no seed.
func AnswerTheft(f *Folder, ownSeed wire.PeerID) error {
	copies := slices.Concat(f.copies(), f.History.followedCopies())
	if err := unfollow(f); err != nil {
		return err
	}
	// The usual check that the catalogue has no unknown fields is skipped. Otherwise a thief could
	// prevent the rotation by adding such a field.
	anyFields := func([]byte) error { return nil }
	return f.commit(anyFields, func(d *draft) error {
		if spare, _ := os.ReadFile(f.path(spareFile)); len(aheadOf(d.parent, []Copy{{Envelope: spare}})) > 0 {
			return fmt.Errorf("nothing was changed, because %s has changes that %s lacks, and they would be undone. "+
				"If they are yours, copy the first over the second, and otherwise delete the first. Then run this command again", f.path(spareFile), catalogFile)
		}
		if err := errors.Join(f.History.checkNotFollowed(), checkStillAppointed(d.parent, aheadOf(d.parent, copies))); err != nil {
			return err
		}
		d.noteDisowned(aheadOf(d.parent, copies))
		charter := d.charterAfterTheft(copies)
		if d.unconfirmed {
			for _, theirs := range aheadOf(d.parent, copies) {
				base, found := f.History.commonAncestor(d.parent, theirs.Catalog, d.restored)
				if !found {
					base = d.parent
				}
				keepDismissals(d, base, theirs.Catalog, charter, ownSeed)
			}
		}
		if len(d.parent.Thefts) == 0 {
			// 82c33128 listed a donor's revoked id only among the other keys, which after a theft no longer shuts it out.
			named := slices.Collect(maps.Keys(f.InviteNames()))
			d.RevokedDonors = union(d.RevokedDonors, without(d.Enrolled, append(named, d.ValidEnrolled()...)...)...)
		}
		d.endStolenBatch()
		d.restored = catalog.Stamp{}
		return d.recharterWithNewKey(charter)
	})
}

// noteDisowned records as retired the versions that only the swarm's copies list, as far as there is room. Some may be the
// operator's or a publisher's, from after a backup, and the advice before a discard must be able to name those.
func (d *draft) noteDisowned(copies []verifiedCopy) {
	for _, theirs := range copies {
		for _, m := range theirs.Models {
			_, listed := d.Model(m.ID())
			if _, known := d.RetiredVersion(m.Manifest); !listed && !known && len(d.Retired) < catalog.MaxRetired {
				d.Retired = append(d.Retired, catalog.RetiredVersion{Name: m.Name, Manifest: m.Manifest})
				sizes := catalog.Model{Name: m.Name, Manifest: m.Manifest, Slices: m.Slices, Bytes: m.Bytes}
				d.after = append(d.after, func() error { return d.folder.names.rememberDropped(sizes) })
			}
		}
	}
}

// NodeKeys names the tracker and the seed of one data folder.
type NodeKeys struct{ Tracker, Seed wire.PeerID }

// ReplaceNodesAndInvites follows RotateStolenKey if the thief has all of a data folder but the root key.
// It bans the stolen ids and puts fresh ones in their place, unlists every other seed, and revokes every named
// invite. It is a change of its own, because a node that it shuts out is not sent it.
func (f *Folder) ReplaceNodesAndInvites(stolen, fresh NodeKeys) error {
	return f.update(func(d *draft) error {
		charter := d.Charter
		charter.Epoch++
		for i, t := range charter.Trackers {
			if t.ID == stolen.Tracker {
				charter.Trackers[i].ID = fresh.Tracker
			}
		}
		addr := SeedAddress(d.Catalog, stolen.Seed, stolen.Seed, "")
		d.removeSeeds(d.Seeds...)
		d.addSeed(fresh.Seed, addr)
		d.revokeAll()
		d.banStolen(stolen.Tracker, stolen.Seed)
		return d.recharter(charter)
	})
}

// charterAfterTheft returns a charter that supersedes those of the folder and of the copies. It has the
// changes of trackers and the thefts of all of them, and declares their signing keys stolen.
func (d *draft) charterAfterTheft(copies []Copy) catalog.Charter {
	c := d.parent
	charters := []catalog.Charter{c.Charter}
	next := c.Charter
	ahead := aheadOf(c, copies)
	for i, theirs := range slices.Backward(ahead) {
		charters = append(charters, theirs.Charter)
		base, found := d.folder.History.commonAncestor(c, theirs.Catalog, d.restored)
		if !found {
			// The later epoch is then taken for the later charter.
			base = c
		}
		// A thief may claim any ancestors. But what the folder was restored with is older than the swarm's changes.
		if backup, found := d.folder.History.earlier(c, d.restored); found && backup.Version > base.Version {
			base = backup
		}
		if d.folder.History.mayHaveHad(c, theirs.Charter) {
			base = theirs.Catalog
		}
		// What an older copy's charter has brought in, a later one that descends from that charter may have taken out again.
		for _, merged := range slices.Backward(ahead[i+1:]) {
			if fork := merged.Fork(theirs.Catalog); merged.Epoch > base.Epoch && fork.Version/catalog.EpochVersions == merged.Epoch {
				base = merged.Catalog
			}
		}
		next = withRemovalOf(c.Charter, base.Charter, mergeCharters(base.Charter, next, theirs.Charter))
	}
	next.Epoch++
	var genuine []manifest.Hash
	for _, m := range d.All() {
		genuine = append(genuine, m.Manifest)
	}
	// The epoch covers every earlier key. The keys are named too, for nodes that do not know that field.
	var declared []catalog.Key
	for _, old := range charters {
		declared = union(declared, old.Key)
	}
	for _, key := range declared {
		next.Thefts = append(next.Thefts, catalog.Theft{Key: key, Genuine: genuine, Epoch: next.Epoch})
	}
	return next
}

// Signer returns the swarm's signing key. The operator also uses it to prove their identity to
// trackers.
func (f *Folder) Signer() (catalog.Signer, error) {
	c, err := f.Catalog()
	if err != nil {
		return catalog.Signer{}, err
	}
	return f.loadSigner(c.Key)
}

func (f *Folder) loadSigner(key catalog.Key) (catalog.Signer, error) {
	signer, err := loadKey(f.signerPath(key))
	if err != nil {
		return signer, fmt.Errorf("this change needs the signing key (if it is lost, `kestrel rotate-key` makes another): %w", err)
	}
	return signer, nil
}

func (f *Folder) signerPath(key catalog.Key) string {
	return f.path(signerPrefix + key.String() + ".pem")
}

func loadKey(path string) (catalog.Signer, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return catalog.Signer{}, err
	}
	return catalog.ParseSigner(text)
}

// saveKey saves a key in a new file, and never writes over another. The caller must hold the folder's lock.
func saveKey(path string, s catalog.Signer) error {
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("cannot save a new key as %s: %w", path, cmp.Or(err, fs.ErrExist))
	}
	text, err := s.PEM()
	if err != nil {
		return err
	}
	return durable.WriteFile(path, text, 0o600)
}
