package publish

import (
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
)

const (
	invitesDir   = "invites"
	ticketSuffix = ".pem"
	// nextTicketSuffix ends the name of a renewed invite's ticket, from before the catalogue lists it until it has replaced the old one.
	nextTicketSuffix = ".next"
)

// A ticketDir is the folder that has the invites' tickets.
type ticketDir string

// all yields the name and the public key of each named invite's ticket that can be read, in the order of the names.
func (t ticketDir) all() iter.Seq2[string, catalog.Key] {
	return func(yield func(string, catalog.Key) bool) {
		files, _ := os.ReadDir(string(t)) // An invite whose ticket cannot be read is known by its key.
		for _, file := range files {
			name, isTicket := strings.CutSuffix(file.Name(), ticketSuffix)
			if !isTicket || name == PublicInvite {
				continue
			}
			if ticket, err := t.load(name); err == nil && !yield(name, ticket.Key()) {
				return
			}
		}
	}
}

// inviteName allows only lower case, because the name becomes a file name, and some file systems ignore case.
var inviteName = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,63}$`)

func checkInviteName(name string) error {
	if !inviteName.MatchString(name) {
		return fmt.Errorf("%.80q cannot name an invite: use up to 64 lower-case letters, digits and \"._-\"", name)
	}
	return nil
}

func (t ticketDir) load(name string) (catalog.Signer, error) {
	if err := checkInviteName(name); err != nil {
		return catalog.Signer{}, err
	}
	return loadKey(t.path(name))
}

func (t ticketDir) save(name string, ticket catalog.Signer) error {
	if err := durable.Mkdir(string(t), 0o700); err != nil {
		return err
	}
	return saveKey(t.path(name), ticket)
}

// saveNext saves a ticket beside the one that it is to replace. An earlier one that is still there was never listed.
func (t ticketDir) saveNext(name string, ticket catalog.Signer) error {
	path := t.path(name) + nextTicketSuffix
	if err := removeIfThere(path); err != nil {
		return err
	}
	return saveKey(path, ticket)
}

func (t ticketDir) path(name string) string {
	return filepath.Join(string(t), name+ticketSuffix)
}

func (t ticketDir) batchPath() string { return filepath.Join(string(t), batchFile) }

// countMissing returns how many of these names have no ticket yet.
func (t ticketDir) countMissing(names []string) (missing int) {
	for _, name := range names {
		if _, err := os.Stat(t.path(name)); err != nil {
			missing++
		}
	}
	return missing
}

// next returns the ticket that is to replace the one with a name, if c lists it.
func (t ticketDir) next(c catalog.Catalog, name string) (catalog.Signer, bool) {
	ticket, err := loadKey(t.path(name) + nextTicketSuffix)
	return ticket, err == nil && slices.Contains(c.Invites, ticket.Key())
}

// finishRenewals puts in place each new ticket that c lists. The caller must hold the folder's lock.
func (t ticketDir) finishRenewals(c catalog.Catalog) error {
	for _, name := range []string{OperatorInvite, ShareInvite} {
		if _, listed := t.next(c, name); !listed {
			continue
		}
		// The folder need not be synced, because a rename that a power cut undoes is made again.
		if err := os.Rename(t.path(name)+nextTicketSuffix, t.path(name)); err != nil {
			return err
		}
	}
	return nil
}

// publicInvite returns c's public invite. With an error, it returns one that has no ticket.
func (t ticketDir) publicInvite(c catalog.Catalog) (catalog.Invite, error) {
	invite := c.Invite()
	if !c.HasPublicInvite() {
		return invite, fmt.Errorf("cannot use the invite named %q: %w", PublicInvite, ErrRevoked)
	}
	if c.PublicTicket == (catalog.Key{}) {
		return invite, nil
	}
	ticket, _ := t.load(PublicInvite) // The zero key of a missing ticket does not match.
	if ticket.Key() != c.PublicTicket {
		return invite, fmt.Errorf("the public invite still works, but cannot be printed, because %s is missing or damaged; "+
			"restore that from a backup, or make another invite with `kestrel invite NAME`", t.path(PublicInvite))
	}
	invite.Ticket = ticket
	return invite, nil
}

// removeDamaged deletes the tickets' files that can be read, but hold no key.
func (t ticketDir) removeDamaged() {
	files, _ := os.ReadDir(string(t)) // A ticket that stays only keeps its name taken.
	for _, file := range files {
		name, isTicket := strings.CutSuffix(file.Name(), ticketSuffix)
		text, readErr := os.ReadFile(t.path(name))
		if _, err := catalog.ParseSigner(text); isTicket && readErr == nil && err != nil {
			_ = removeIfThere(t.path(name))
		}
	}
}

// freeNames deletes the tickets of the invites that c does not honour, so that their names can be used again.
func (t ticketDir) freeNames(c catalog.Catalog) (err error) {
	freed := false
	for name, key := range t.all() {
		if !isRenewed(name) && !c.Honours(key) {
			err = errors.Join(err, os.Remove(t.path(name)))
			freed = true
		}
	}
	if freed {
		err = errors.Join(err, durable.SyncDir(string(t)))
	}
	return err
}
