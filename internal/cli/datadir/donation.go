package datadir

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/units"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// CheckDonation checks a size that the owner offers to donate, and makes the data folder. It returns an error if the
// size must be a mistake. Otherwise it returns how much of that size the disk has room for now, with headroom left free.
func (d Dir) CheckDonation(size, headroom units.Bytes) (available units.Bytes, _ error) {
	const minSize = 50 * units.KB // A smaller size has most likely been typed without its unit.
	switch {
	case size == 0:
		return 0, errors.New("say how much disk to give, such as --disk 20GB")
	case size < minSize:
		return 0, fmt.Errorf("%d bytes of disk are too few to donate; give a size such as 20GB or 500MB", size)
	}
	if err := d.Create(); err != nil {
		return 0, fmt.Errorf("cannot create the data folder: %w", err)
	}
	folder := d.slices(wire.Donor) // It may be on a drive of its own.
	for _, above := range []string{d.Node(wire.Donor), string(d)} {
		if _, err := os.Lstat(folder); err != nil {
			folder = above
		}
	}
	freeBytes, totalBytes, err := store.DiskBytes(folder)
	if unknown := err != nil || totalBytes == 0; unknown || node.CheckDrive(d.Node(wire.Donor)) != nil {
		return size, nil // Some network disks do not report their size, and the store copes with a full disk.
	}
	room := max(units.Bytes(freeBytes)+d.DonatedBytes()-headroom, 0)
	// Owners have saved sizes that were checked only against the data folder's disk, and their donors must go on starting.
	_, homeBytes, _ := store.DiskBytes(string(d)) // If that fails, the slices' disk alone decides.
	if int64(size) > max(totalBytes, homeBytes) {
		return 0, fmt.Errorf("--disk %s is more than the whole disk that holds %s, whose size is %s, and which has room for %s; give less, or choose another disk with --data",
			size, folder, units.Bytes(totalBytes), room)
	}
	return min(size, room), nil
}

// DonatedBytes returns the size of the slices that this data folder keeps as a donor.
func (d Dir) DonatedBytes() units.Bytes { return sliceBytes(d.slices(wire.Donor), nil) }

// SharedBytes returns the size of the donated slices whose files the owner's chats use too. Deleting the donor's
// copies of those frees no disk.
func (d Dir) SharedBytes() units.Bytes {
	return sliceBytes(d.slices(wire.Donor), func(f store.File) bool { return f.SharedWith(d.slices(wire.Chatter)) })
}

// sliceBytes adds up the slices in a folder, or only those that match if that is not nil.
func sliceBytes(dir string, matches func(store.File) bool) (total units.Bytes) {
	_ = store.VisitFiles(dir, func(f store.File) { // A role that has never run has no folder.
		if matches == nil || matches(f) {
			total += units.Bytes(f.Slice.Bytes)
		}
	})
	return total
}

func (d Dir) slices(role wire.Role) string { return filepath.Join(d.Node(role), node.SlicesDir) }

// OverCache reports whether the chatter's slices take more than a limit on the cache, of which zero means none.
func (d Dir) OverCache(size units.Bytes) bool {
	return size > 0 && sliceBytes(d.slices(wire.Chatter), nil) > size
}

// HasImports reports whether the chatter may read any slice from a file that the user has imported.
func (d Dir) HasImports() bool { return store.HasImports(d.slices(wire.Chatter)) }

// CheckCache returns an error if a limit on the cache is too small for a model that is in it.
func (d Dir) CheckCache(size units.Bytes) error {
	check := func(imported map[manifest.Hash]bool) error {
		return chatter.CheckCache(d.Node(wire.Chatter), d.slices(wire.Chatter), int64(size), func(h manifest.Hash) bool { return imported[h] })
	}
	if check(nil) == nil {
		return nil // There is no need to look at imported files, which may be on a slow drive.
	}
	return check(store.SurveyImports(d.slices(wire.Chatter)))
}
