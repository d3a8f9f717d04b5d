package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/cli/joined"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/node/swarmdir"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/units"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A Donation is a swarm that the donor may have slices of.
type Donation struct {
	Invite catalog.Invite
	// Manifests are those that the donor has from that swarm.
	Manifests []*manifest.Manifest
}

// Lent returns the slices that the donor, if there is one, is to serve from its owner's imported files.
func (d Dir) Lent() []manifest.Hash {
	if _, err := os.Stat(d.Node(wire.Donor)); err != nil {
		return nil
	}
	return node.Lendable(d.Node(wire.Chatter))
}

// DonatedSwarms returns the swarms whose slices the donor may have, in its own files or imported ones. The argument named selects the current swarm,
// as it does for Invite. If some slice is in no manifest on the disk, any swarm that the donor has run in may be its owner.
func (d Dir) DonatedSwarms(named string) (donations []Donation) {
	// The errors are ignored. RemoveDonor refuses to delete whatever is not handed over because of them.
	current, currentErr := d.Invite(named)
	files, _ := store.Survey(d.slices(wire.Donor))
	files = slices.DeleteFunc(files, func(f store.File) bool { return !f.Final })

	roots := swarmdir.Swarms(d.Node(wire.Donor), current.Root)
	if len(roots) == 0 && currentErr == nil {
		roots = append(roots, current.Root)
	}
	lent := d.Lent()
	unknown := slices.Clone(files)
	listed := make(map[catalog.Key][]*manifest.Manifest)
	owners := make(map[catalog.Key]bool)
	for _, root := range roots {
		manifests := swarmdir.Manifests(d.Node(wire.Donor), root)
		isTheirs := func(f store.File) bool { return inventory.AnyContains(manifests, f.Slice.Hash) }
		listed[root] = manifests
		lends := slices.ContainsFunc(lent, func(h manifest.Hash) bool { return inventory.AnyContains(manifests, h) })
		owners[root] = lends || slices.ContainsFunc(files, isTheirs)
		unknown = slices.DeleteFunc(unknown, isTheirs)
	}

	known := append([]catalog.Invite{current}, joined.All(string(d))...)
	if folder, err := d.OpenOperator(); err == nil {
		own, _ := folder.Invite()
		known = append(known, own)
	}
	for _, root := range roots {
		if !owners[root] && len(unknown) == 0 {
			continue
		}
		if i := slices.IndexFunc(known, func(invite catalog.Invite) bool { return invite.Root == root }); i >= 0 {
			donations = append(donations, Donation{known[i], listed[root]})
			continue
		}
		// The donor was given its invite by --join, which saves nothing. Its own folder has what is needed to get in.
		if invite, err := metadata.SavedInvite(filepath.Join(swarmdir.Find(d.Node(wire.Donor), root), swarmdir.Library), root); err == nil {
			donations = append(donations, Donation{invite, listed[root]})
		}
	}
	return donations
}

// RemoveDonor deletes the donor's files, and nobody else's. Unless force is set, it deletes nothing while a whole slice is left,
// since a donor that is leaving deletes each slice itself once that is safe. The caller must have locked the data folder.
func (d Dir) RemoveDonor(force bool) error {
	dir := d.slices(wire.Donor)
	lock, err := store.Exclude(dir, d.slices(wire.Chatter))
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := node.CheckOwnSlices(d.Node(wire.Donor)); err != nil {
		return err
	}
	files, err := store.Survey(dir)
	if _, linkErr := os.Readlink(dir); err == nil && linkErr == nil && !force {
		_, err = os.Stat(dir) // The folder is a link, perhaps to a disk that is not mounted.
	}
	if err != nil {
		return fmt.Errorf("the donated slices cannot be listed, so they have been kept: %w", err)
	}
	// The drive may have gone during the hand-over, and the listing then shows none of its slices.
	if err := node.CheckDrive(d.Node(wire.Donor)); err != nil && !force {
		return fmt.Errorf("%w. It may still hold last copies, so run `kestrel leave` again once it is back", err)
	}
	if err := checkNoneLeft(files); err != nil && !force {
		return err
	}
	for _, f := range files {
		if err := os.Remove(f.Path); err != nil {
			return err
		}
	}
	node.ReleaseSlices(d.Node(wire.Donor))
	entries, err := os.ReadDir(d.Node(wire.Donor))
	for _, entry := range entries {
		if entry.Name() != node.SlicesDir && node.OwnsName(entry.Name()) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(d.Node(wire.Donor), entry.Name())))
		}
	}
	for _, folder := range []string{dir, d.Node(wire.Donor)} {
		// A link is the owner's, and says on which drive a later donation goes.
		if info, statErr := os.Lstat(folder); statErr == nil && info.IsDir() {
			_ = os.Remove(folder) // The folder stays if the owner has put anything in it.
		}
	}
	return err
}

// checkNoneLeft returns an error that says why, if any of a donor's files is a whole slice.
func checkNoneLeft(files []store.File) error {
	var keptBytes units.Bytes
	var unreadable error
	for _, f := range files {
		if !f.Final {
			continue
		}
		keptBytes += units.Bytes(f.Slice.Bytes)
		if opened, err := os.Open(f.Path); err == nil {
			opened.Close()
		} else if !errors.Is(err, fs.ErrNotExist) {
			unreadable = err
		}
	}
	switch {
	case unreadable != nil:
		return fmt.Errorf("this donor kept %s of weights, because some could not be read and passed on (%w); make them readable and try again, or delete them with `kestrel leave --force`",
			keptBytes, unreadable)
	case keptBytes > 0:
		return fmt.Errorf("this donor kept %s of weights, because %w; try again later, or free the disk now with `kestrel leave --force`", keptBytes, donor.ErrUnanchored)
	}
	return nil
}
