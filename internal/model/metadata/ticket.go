package metadata

import (
	"os"
	"path/filepath"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
)

const ticketFile = "ticket.pem"

// SaveTicket saves the ticket of this node's invite, if it has one, for SavedInvite.
func (l *Store) SaveTicket() {
	if l.Ticket() == (catalog.Key{}) || l.Ticket() == savedTicket(l.folder.dir).Key() {
		return
	}
	if text, err := l.invite.Ticket.PEM(); err == nil {
		// Without the file, the node's owner only has to give the invite again.
		_ = durable.WriteFile(filepath.Join(l.folder.dir, ticketFile), text, 0o600)
	}
}

// SavedInvite returns an invite made of the catalogue and the ticket that the Store in dir has saved.
func SavedInvite(dir string, root catalog.Key) (catalog.Invite, error) {
	f := folder{dir: dir}
	c, err := catalog.Verify(f.read(catalogFile), root)
	invite := c.Invite()
	invite.Ticket = savedTicket(dir)
	return invite, err
}

func savedTicket(dir string) catalog.Signer {
	text, _ := os.ReadFile(filepath.Join(dir, ticketFile))
	ticket, _ := catalog.ParseSigner(text) // A file that is missing or damaged holds no ticket.
	return ticket
}
