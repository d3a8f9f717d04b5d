package publish

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
)

// ErrBehind means that the swarm has changes that the operator's folder lacks. That happens when the
// folder was restored from a backup, or when somebody else has used the signing key.
var ErrBehind = errors.New("the operator's folder is behind the swarm, which has changes that the folder lacks")

// ErrRetiredKey means that some node has changes that a retired signing key has signed, and that the
// operator's folder lacks. It keeps nothing from being signed.
var ErrRetiredKey = errors.New("some node has changes that were signed with a retired key, and refuses newer catalogues; `kestrel catch-up --dry-run` shows them. " +
	"If they are the operator's own, as after a restore, take them with `kestrel catch-up --keep both`. " +
	"If not, dismiss them with `kestrel catch-up --keep mine`, or end that key for good with `kestrel rotate-key --stolen`")

// A Copy is a signed catalogue that some node has. It need not be genuine.
type Copy struct {
	Envelope []byte
	// Path is the file that holds the copy, or is empty if it came from a tracker.
	Path string
	// Confirmed means that the copy came from a tracker which has caught up with the swarm.
	Confirmed bool
	// Newest means that the copy came from a tracker which is sure that the swarm has no newer catalogue.
	Newest bool
	// ConfirmedUpTo is the last version that the tracker which has saved the copy has ever been sure of.
	ConfirmedUpTo uint64
}

// WithCopies returns a Folder for the same swarm that calls collect before each change, and compares
// its catalogue with the copies that it gets.
func (f *Folder) WithCopies(collect func() []Copy) *Folder {
	with := *f
	with.copies = collect
	return &with
}

// WithCheck returns a Folder for the same swarm that makes no change while check returns an error. It calls check once the copies
// have been collected, so that a collection which was cut short does not pass for the swarm's silence.
func (f *Folder) WithCheck(check func() error) *Folder {
	with := *f
	with.check = func() error { return cmp.Or(f.check(), check()) }
	return &with
}

// Copies collects the copies with which the folder would compare itself now.
func (f *Folder) Copies() []Copy { return f.copies() }

// copiesAndSpare collects the nodes' copies, and adds the folder's spare one. That is ahead of the catalogue if an older
// one has been put in the catalogue's place.
func (f *Folder) copiesAndSpare() []Copy {
	spare, _ := os.ReadFile(f.path(spareFile)) // A file that cannot be read fails its verification.
	return slices.Concat(f.copies(), []Copy{{Envelope: spare, Path: f.path(spareFile)}}, f.History.followedCopies())
}

// WithWarnings returns a Folder for the same swarm that calls warn with ErrRetiredKey after a change
// which some node will refuse.
func (f *Folder) WithWarnings(warn func(error)) *Folder {
	with := *f
	with.warn = warn
	return &with
}

// CheckCurrent returns ErrBehind if a change would be refused because the folder is behind the swarm.
func (f *Folder) CheckCurrent() error {
	copies := f.copiesAndSpare()
	ours, err := f.Catalog()
	if err != nil {
		return err
	}
	return cmp.Or(f.permit(ours), checkAgainst(ours, copies))
}

// CheckAgainst returns ErrBehind if some node's copy of the catalogue has changes that the folder's
// lacks. Nodes that have that copy refuse what the folder signs. A copy that is missing, damaged or
// from another swarm is ignored.
func (f *Folder) CheckAgainst(envelopes ...[]byte) error {
	var copies []Copy
	for _, envelope := range envelopes {
		copies = append(copies, Copy{Envelope: envelope})
	}
	return f.WithCopies(func() []Copy { return copies }).CheckCurrent()
}

func checkAgainst(ours catalog.Catalog, copies []Copy) error {
	ahead := withoutRetired(ours, aheadOf(ours, copies))
	if len(ahead) == 0 {
		return nil
	}
	return fmt.Errorf("%w (the swarm has version %d%s). If the changes are yours, as after a restore from a backup, take them with `kestrel catch-up`; "+
		"its --dry-run shows them. If they are not, the signing key was stolen: run `kestrel rotate-key --stolen`", ErrBehind, ahead[0].Version, ahead[0].where())
}

// A verifiedCopy is a Copy that the swarm's operator, or a thief of the signing key, has signed.
type verifiedCopy struct {
	Copy
	catalog.Catalog
}

func (c verifiedCopy) where() string {
	if c.Path == "" {
		return ""
	}
	return ", in " + c.Path
}

// aheadOf returns the genuine copies that have changes which ours lacks, the newest first. It leaves
// out a copy whose changes are all in another.
func aheadOf(ours catalog.Catalog, copies []Copy) (ahead []verifiedCopy) {
	var genuine []verifiedCopy
	for _, copied := range copies {
		if c, err := catalog.Verify(copied.Envelope, ours.Root); err == nil && !ours.Follows(c) {
			genuine = append(genuine, verifiedCopy{copied, c})
		}
	}
	slices.SortStableFunc(genuine, func(a, b verifiedCopy) int { return cmp.Compare(b.Version, a.Version) })
	for _, c := range genuine {
		if !slices.ContainsFunc(ahead, func(newer verifiedCopy) bool { return newer.Follows(c.Catalog) }) {
			ahead = append(ahead, c)
		}
	}
	return ahead
}

// withoutRetired returns the copies whose signing keys neither ours nor another copy has retired, and no copy declares stolen.
// A theft that only ours declares is not enough: if it has not overruled a copy, it has not ended that key.
func withoutRetired(ours catalog.Catalog, copies []verifiedCopy) []verifiedCopy {
	return slices.DeleteFunc(slices.Clone(copies), func(c verifiedCopy) bool {
		ends := func(other verifiedCopy) bool { return other.Retires(c.Charter) || other.ListsTheft(c.Key) }
		return ours.Retires(c.Charter) || slices.ContainsFunc(copies, ends)
	})
}

// PublishedSince returns the models that the folder lists, and that an earlier version of its catalogue did not. It
// returns none if the folder is of another swarm, or that version is not earlier than its own.
func (f *Folder) PublishedSince(root catalog.Key, version uint64) []catalog.Model {
	ours, err := f.Catalog()
	if err != nil || ours.Root != root || ours.Version <= version {
		return nil
	}
	var then catalog.Catalog
	if i := slices.IndexFunc(ours.Ancestors, func(s catalog.Stamp) bool { return s.Version == version }); i >= 0 {
		then, _ = f.History.earlier(ours, ours.Ancestors[i]) // A version that is not kept counts as listing nothing.
	}
	return slices.DeleteFunc(ours.Models, func(m catalog.Model) bool { return then.IsReleased(m.ID()) })
}

// Unconfirmed reports whether the folder looks restored, and no tracker that has caught up with the swarm has its catalogue.
func (f *Folder) Unconfirmed() bool {
	copies := f.copies()
	ours, err := f.Catalog()
	return err == nil && f.notes.restoredWith(ours) != catalog.Stamp{} && !confirms(copies, ours)
}

// confirms reports whether some tracker that has heard from the swarm has exactly the catalogue c.
func confirms(copies []Copy, c catalog.Catalog) bool {
	return slices.ContainsFunc(copies, func(copied Copy) bool {
		theirs, err := catalog.Verify(copied.Envelope, c.Root)
		return copied.Confirmed && err == nil && theirs.Stamp() == c.Stamp()
	})
}

// everConfirmed returns the latest version, of c and its ancestors, that this machine's tracker has been sure of, or else zero.
func everConfirmed(copies []Copy, c catalog.Catalog) (version uint64) {
	for _, copied := range copies {
		if theirs, err := catalog.Verify(copied.Envelope, c.Root); err == nil && c.Follows(theirs) {
			version = max(version, min(copied.ConfirmedUpTo, theirs.Version))
		}
	}
	return version
}

// latestAgreed returns the latest version, of c and its ancestors, that some tracker is sure to be the swarm's newest, or else zero.
func latestAgreed(copies []Copy, c catalog.Catalog) (version uint64) {
	for _, copied := range copies {
		if !copied.Newest {
			continue
		}
		if theirs, err := catalog.Verify(copied.Envelope, c.Root); err == nil && c.Follows(theirs) {
			version = max(version, theirs.Version)
		}
	}
	return version
}
