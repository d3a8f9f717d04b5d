package publish

import (
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
)

const (
	invitesDir   = "invites"
	ticketSuffix = ".pem"
)

// tickets yields the name and the public key of each named invite's ticket that can be read, in the order of the names.
func (f *Folder) tickets() iter.Seq2[string, catalog.Key] {
	return func(yield func(string, catalog.Key) bool) {
		files, _ := os.ReadDir(f.path(invitesDir)) // An invite whose ticket cannot be read is known by its key.
		for _, file := range files {
			name, isTicket := strings.CutSuffix(file.Name(), ticketSuffix)
			if !isTicket || name == PublicInvite {
				continue
			}
			if ticket, err := f.loadTicket(name); err == nil && !yield(name, ticket.Key()) {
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

func (f *Folder) loadTicket(name string) (catalog.Signer, error) {
	if err := checkInviteName(name); err != nil {
		return catalog.Signer{}, err
	}
	return loadKey(f.ticketPath(name))
}

func (f *Folder) saveTicket(name string, ticket catalog.Signer) error {
	if err := durable.Mkdir(f.path(invitesDir), 0o700); err != nil {
		return err
	}
	return saveKey(f.ticketPath(name), ticket)
}

// saveNextTicket saves a ticket beside the one that it is to replace. An earlier one that is still there was never listed.
func (f *Folder) saveNextTicket(name string, ticket catalog.Signer) error {
	path := f.ticketPath(name) + nextTicketSuffix
	if err := removeIfThere(path); err != nil {
		return err
	}
	return saveKey(path, ticket)
}

func (f *Folder) ticketPath(name string) string {
	return filepath.Join(f.dir, invitesDir, name+ticketSuffix)
}
