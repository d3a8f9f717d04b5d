package publish

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
)

// nextTicketSuffix ends the name of a renewed invite's ticket, from before the catalogue lists it until it has
// replaced the old one.
const nextTicketSuffix = ".next"

// nextTicket returns the ticket that is to replace the one with a name, if c lists it.
func (f *Folder) nextTicket(c catalog.Catalog, name string) (catalog.Signer, bool) {
	ticket, err := loadKey(f.ticketPath(name) + nextTicketSuffix)
	return ticket, err == nil && slices.Contains(c.Invites, ticket.Key())
}

// finishRenewals puts in place each new ticket that c lists. The caller must hold the folder's lock.
func (f *Folder) finishRenewals(c catalog.Catalog) error {
	for _, name := range []string{OperatorInvite, ShareInvite} {
		if _, listed := f.nextTicket(c, name); !listed {
			continue
		}
		// The folder need not be synced, because a rename that a power cut undoes is made again.
		if err := os.Rename(f.ticketPath(name)+nextTicketSuffix, f.ticketPath(name)); err != nil {
			return err
		}
	}
	return nil
}

// removeLeftovers deletes what killed commands have left: temporary files, and signing keys that c has replaced. Any other
// key stays, since the swarm may have appointed it. Errors are ignored, because the next change tries again. The caller
// must hold the folder's lock.
func (f *Folder) removeLeftovers(c catalog.Catalog) {
	hasOtherKey := false
	for _, dir := range []string{f.dir, f.path(invitesDir), f.path(ModelsDir)} {
		files, _ := os.ReadDir(dir)
		for _, file := range files {
			path := filepath.Join(dir, file.Name())
			// Hashing is the only writing that is done without the lock.
			if isHashes, _ := filepath.Match(slicingPattern, file.Name()); !isHashes && strings.HasSuffix(path, durable.TempSuffix) {
				_ = os.Remove(path)
			}
			hasOtherKey = hasOtherKey || (strings.HasPrefix(file.Name(), signerPrefix) && path != f.signerPath(c.Key))
		}
	}
	if !hasOtherKey {
		return
	}
	sameEpoch := func(a, b catalog.Stamp) bool {
		return a.Version/catalog.EpochVersions == b.Version/catalog.EpochVersions
	}
	newestFirst := slices.Clone(c.Ancestors)
	slices.Reverse(newestFirst)
	for _, stamp := range slices.CompactFunc(newestFirst, sameEpoch) {
		if old, found := f.earlier(c, stamp); found && old.Key != c.Key {
			_ = removeIfThere(f.signerPath(old.Key))
		}
	}
}
