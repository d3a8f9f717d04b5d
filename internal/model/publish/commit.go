package publish

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// errUnchanged is returned by an edit that finds nothing to change. Nothing is signed, and the
// command succeeds.
var errUnchanged = errors.New("the catalogue needs no change")

// A draft is the next catalogue, while it is being edited under the folder's lock.
type draft struct {
	catalog.Catalog
	folder *Folder
	// parent is the folder's current catalogue.
	parent catalog.Catalog
	// parentEnvelope is the parent as it was signed.
	parentEnvelope []byte
	// restored is the catalogue with which the folder was last restored. See provenance.
	restored catalog.Stamp
	// confirmed means that a tracker which has caught up with the swarm has the parent.
	confirmed bool
	// precautions are those that CatchUp must keep.
	precautions precautions
	// unconfirmed and released are as in provenance.
	unconfirmed bool
	released    []manifest.Hash
	milestones  milestones
	// everConfirmed is what the function of that name returns for the parent. Only CatchUp sets it.
	everConfirmed uint64
	// conflicts is as in CaughtUp.
	conflicts []string
	// undecided holds the releases that CatchUp cannot settle. Only a dry run goes on without the operator's answers.
	undecided []catalog.Model
	// refusal says why CatchUp cannot do as the operator has asked, or is nil.
	refusal error
	// maxParts is the most files that a model has which the draft adds.
	maxParts int
	// newNames has the name of each invite that the draft makes.
	newNames map[string]catalog.Key
	// newSigner is the key that the draft's charter appoints, if that is not the parent's.
	newSigner catalog.Signer
	// before holds the writes that the catalogue depends on. They are made once it has been signed,
	// just before it is saved, and so must do no harm if it never is.
	before []func() error
	// after holds the writes that may be made only once the catalogue has been saved.
	after []func() error
}

// updateOnce is update, without the question of consent.
func updateOnce(f *Folder, edit func(*draft) error) error {
	copies := f.copiesAndSpare()
	var someRefuse bool
	err := f.commit(catalog.CheckRewritable, func(d *draft) error {
		if err := cmp.Or(f.permit(d.parent), checkAgainst(d.parent, copies)); err != nil {
			return err
		}
		someRefuse = len(aheadOf(d.parent, copies)) > 0
		d.confirmed = confirms(copies, d.parent)
		// A publisher's own donors can make a tracker sure, so that publisher must not be able to push a fork off the list of ancestors.
		if f.askedBy == (catalog.Key{}) || len(d.MoreAncestors) >= catalog.MaxMoreAncestors {
			d.milestones.Agreed = max(d.milestones.Agreed, latestAgreed(copies, d.parent))
		}
		d.SetParentsSince(d.milestones.Agreed, d.parent)
		if err := edit(d); err != nil {
			// The command may be a repeat of one that made this very change, but could not sync it.
			if syncErr := durable.SyncDir(f.dir); syncErr != nil {
				return fmt.Errorf("the last change may not survive a power cut; check the disk, and run the command again: %w", syncErr)
			}
			return err
		}
		d.Access = d.WithNewInvites(slices.DeleteFunc(slices.Clone(d.Invites), d.parent.Lists)...)
		if d.confirmed || d.restored == (catalog.Stamp{}) {
			d.precautions = precautions{}
			d.unconfirmed = false
		}
		retiresOne := slices.ContainsFunc(d.parent.All(), func(m catalog.Model) bool {
			_, still := d.Model(m.ID())
			return !still
		})
		if retiresOne {
			d.withdrawSpareProjectors()
		} else {
			d.renewDiscard()
		}
		return cmp.Or(d.checkRoom(), d.checkOlderCanRead(), d.prepareNewNames())
	})
	if err == nil && someRefuse {
		f.warn(ErrRetiredKey)
	}
	return err
}

// restrict is like update, for a change that takes something away which a later one may give back. See Catalog.Nonce.
func (f *Folder) restrict(edit func(*draft) error) error {
	return f.update(func(d *draft) error {
		d.Nonce = rand.Text()
		return edit(d)
	})
}

// renewDiscard carries the parent's discard on, for as long as the draft's ancestors reach back to it. Beyond that, a donor could
// take the draft in place of a catalogue that it does not descend from, whose models the operator has never discarded. So could
// one that follows a successor, once the draft has begun a new era.
func (d *draft) renewDiscard() {
	if d.parent.DiscardsRetired() && d.Ancestors[0].Version <= d.milestones.Discarded && d.Era() == d.parent.Era() {
		d.DiscardIn = d.Version
	}
}

// commit is the only way in which an existing catalogue changes. It reads, checks, signs and saves
// in one step under the lock. The function accept may refuse the current catalogue's envelope.
func (f *Folder) commit(accept func(envelope []byte) error, edit func(*draft) error) error {
	return lockedUnless(f, f.check, func() error {
		f.notes.finishSaving()
		f.tickets.makeTagKey()
		envelope, parent, err := f.read()
		if err != nil {
			return err
		}
		if err := accept(envelope); err != nil {
			return err
		}
		if err := f.tickets.finishRenewals(parent); err != nil {
			return err
		}
		own := f.notes.own()
		d := &draft{
			folder: f, parent: parent, parentEnvelope: envelope, newNames: make(map[string]catalog.Key),
			restored: f.notes.restoredWith(parent), precautions: own.Precautions, unconfirmed: own.Unconfirmed, released: own.Released,
			milestones: f.notes.milestonesUpTo(parent),
		}
		// The draft is decoded again, so that it shares no list with its parent.
		if d.Catalog, err = catalog.Inspect(envelope); err != nil {
			return err
		}
		d.parent = withRetired(parent, f.names.unlistedEntries())
		d.Retired = slices.Clone(d.parent.Retired)
		d.Version++
		d.SetParentsSince(d.milestones.Agreed, parent)
		d.DiscardIn = 0 // A discard holds only where an edit renews it.
		if err := edit(d); errors.Is(err, errUnchanged) {
			return nil
		} else if err != nil {
			return err
		}
		d.foldRevokedBatches()
		d.forgetOldRevocations()
		d.AskedBy = f.askedBy
		handOverNames(d)
		d.dropNameTags()
		d.precautions.keepThoseIn(d.Catalog)
		d.noteWithdrawals(d.parent)
		retire(&d.Catalog, d.parent.Models...)
		d.noteWithdrawnTexts()
		d.HeldBack = nil // The folder's own catalogue is never an interim one.
		d.HeldBackNames = nil
		d.HeldBackAfter = 0
		signed, err := d.sign()
		if err != nil {
			return err
		}
		return d.save(signed)
	})
}

// noteWithdrawals sets HasWithdrawn if an earlier catalogue has it, or lists a name that the draft does not. The folder's
// records tell of what an earlier version of Kestrel has withdrawn.
func (d *draft) noteWithdrawals(earlier catalog.Catalog) {
	isGone := func(m catalog.Model) bool {
		_, listed := d.Named(m.Name)
		return !listed
	}
	known := slices.Concat(earlier.Models, d.folder.names.unlistedEntries())
	d.HasWithdrawn = d.HasWithdrawn || earlier.HasWithdrawn || slices.ContainsFunc(known, isGone)
}

func (d *draft) sign() (_ []byte, err error) {
	if d.Version/catalog.EpochVersions != d.Epoch {
		return nil, errors.New("this signing key has signed as many changes of the catalogue as one key may; run `kestrel rotate-key` to get a new one")
	}
	signer := d.newSigner
	if signer.Key() != d.Key {
		if signer, err = d.folder.loadSigner(d.Key); err != nil {
			return nil, err
		}
	}
	signed, err := d.Sign(signer)
	if err != nil {
		return nil, err
	}
	if _, err := catalog.Verify(signed, d.Root); err != nil {
		return nil, fmt.Errorf("nothing was changed, because no member could read the result: %w", err)
	}
	return signed, nil
}

// maxModelBytes limits the models' entries together, so that a catalogue always has room for every ban, and for the answer to a theft.
const maxModelBytes = catalog.MaxBytes * 3 / 8

// checkRoom returns an error if the draft has made the models' entries longer than maxModelBytes.
func (d *draft) checkRoom() error {
	size := func(c catalog.Catalog) int {
		text, _ := json.Marshal(c.All()) // An entry has only texts and numbers.
		return len(text)
	}
	if now := size(d.Catalog); now > maxModelBytes && now > size(d.parent) {
		return errors.New("the catalogue has no room for more models or longer descriptions; withdraw some models first")
	}
	return nil
}

// save makes the signed draft the folder's catalogue.
func (d *draft) save(signed []byte) error {
	f := d.folder
	// If this command is killed once it has saved, CatchUp and removeLeftovers still need the parent.
	f.History.add(d.parent.Stamp(), d.parentEnvelope)
	for _, write := range append(d.before, func() error { return f.names.rememberUnlisted(d.parent, d.Catalog) }) {
		if err := write(); err != nil {
			return err
		}
	}
	f.notes.noteComing(d.provenance(), signed, f.History.path(d.parent.Stamp()))
	if err := durable.WriteFile(f.path(catalogFile), signed, 0o644); err != nil {
		if now, _ := os.ReadFile(f.path(catalogFile)); bytes.Equal(now, signed) {
			return fmt.Errorf("the change is signed and in effect, but may not survive a power cut; check the disk, and run the command again: %w", err)
		}
		return err
	}
	f.notes.noteSaved(d.provenance())
	f.saveSpare(signed)
	f.History.prune(append(d.Lineage(), d.restored))
	var err error
	for _, write := range d.after {
		err = errors.Join(err, write())
	}
	f.removeLeftovers(d.Catalog)
	f.forgetRecords(d.parent, d.Catalog)
	if err != nil {
		return fmt.Errorf("the change has been signed, but run the command again, since it could not be finished: %w", err)
	}
	return nil
}

// saveSpare writes the second copy of a catalogue that has just been saved. An error is ignored, because the change is in
// effect, and an older spare copy does no harm.
func (f *Folder) saveSpare(envelope []byte) {
	_ = durable.WriteFile(f.path(spareFile), envelope, 0o644)
}

// recharter signs a charter with the root key, and makes it the draft's.
func (d *draft) recharter(charter catalog.Charter) error {
	path := d.folder.rootPath
	root, err := loadKey(path)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNoRoot, err)
	}
	if root.Key() != charter.Holder() {
		return fmt.Errorf("%w, but %s holds a different key", ErrNoRoot, path)
	}
	return d.SetCharter(charter, root)
}

// recharterWithNewKey is like recharter, and has the charter appoint a new signing key.
func (d *draft) recharterWithNewKey(charter catalog.Charter) error {
	f := d.folder
	if err := CheckKeepsSecrets(f.dir); err != nil {
		return err
	}
	d.newSigner = catalog.NewSigner()
	charter.Key = d.newSigner.Key()
	// The new key is saved before the catalogue, and the old one deleted afterwards, so that a crash
	// cannot leave a catalogue without its key.
	d.before = append(d.before, func() error { return saveKey(f.signerPath(charter.Key), d.newSigner) })
	d.after = append(d.after, func() error { return removeIfThere(f.signerPath(d.parent.Key)) })
	return d.recharter(charter)
}

func removeIfThere(path string) error {
	switch err := os.Remove(path); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	}
	return durable.SyncDir(filepath.Dir(path))
}

// locked calls do while holding the folder's lock file, so that two processes cannot sign different
// catalogues with the same version.
func (f *Folder) locked(do func() error) error {
	return lockedUnless(f, func() error { return nil }, do)
}

// seedsPatience is how long a seed waits for the folder's lock, which a command that has been suspended may hold for good.
const seedsPatience = 2 * time.Second

// lockedSoon is like locked, but gives up after seedsPatience.
func lockedSoon(f *Folder, do func() error) error {
	ctx, cancel := context.WithTimeout(context.Background(), seedsPatience)
	defer cancel()
	return lockedUnless(f, ctx.Err, do)
}

// lockedUnless is like locked, but gives up waiting, and does nothing, once check returns an error.
func lockedUnless(f *Folder, check, do func() error) error {
	const retryAfter = 10 * time.Millisecond
	durable.CreateEmpty(f.path(lockFile))
	lock := flock.New(f.path(lockFile))
	for {
		if err := check(); err != nil {
			return err
		}
		if taken, err := lock.TryLock(); err != nil {
			return err
		} else if taken {
			break
		}
		time.Sleep(retryAfter)
	}
	return errors.Join(do(), lock.Unlock())
}

func union[T comparable](list []T, more ...T) []T {
	for _, item := range more {
		if !slices.Contains(list, item) {
			list = append(list, item)
		}
	}
	return list
}

func without[T comparable](list []T, unwanted ...T) []T {
	return slices.DeleteFunc(slices.Clone(list), func(item T) bool { return slices.Contains(unwanted, item) })
}
