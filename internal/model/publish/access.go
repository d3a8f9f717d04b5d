package publish

import (
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// These are the names of the two invites that the operator does not name.
const (
	// PublicInvite is the name of the invite that every swarm starts with. It has no ticket.
	PublicInvite = "public"
	// OperatorInvite is the name of the invite that the operator's own chatters and donors use. It
	// is created when the public invite is revoked.
	OperatorInvite = "operator"
)

const (
	invitesDir   = "invites"
	ticketSuffix = ".pem"
)

// ErrRevoked means that the operator has revoked the invite that was asked for.
var ErrRevoked = errors.New("the invite has been revoked")

// Ban shuts some peers and networks out of the swarm.
func (f *Folder) Ban(peers []wire.PeerID, networks []netip.Prefix) error {
	return f.update(func(c *catalog.Catalog) error {
		if i := slices.IndexFunc(peers, c.IsOperator); i >= 0 {
			return fmt.Errorf("%v is one of your own trackers or seeds, which cannot be banned", peers[i])
		}
		c.BannedPeers = union(c.BannedPeers, peers)
		c.BannedNetworks = union(c.BannedNetworks, networks)
		return nil
	})
}

// Lift removes the bans on some peers and networks.
func (f *Folder) Lift(peers []wire.PeerID, networks []netip.Prefix) error {
	return f.update(func(c *catalog.Catalog) error {
		return errors.Join(lift(&c.BannedPeers, peers), lift(&c.BannedNetworks, networks))
	})
}

func union[T comparable](list, more []T) []T {
	for _, item := range more {
		if !slices.Contains(list, item) {
			list = append(list, item)
		}
	}
	return list
}

func lift[T comparable](banned *[]T, items []T) error {
	for _, item := range items {
		i := slices.Index(*banned, item)
		if i < 0 {
			return fmt.Errorf("%v is not on the list of bans", item)
		}
		*banned = slices.Delete(*banned, i, i+1)
	}
	return nil
}

// Invite returns an invite for the operator's own use. That is the public invite, or the one named
// OperatorInvite if the public one has been revoked.
func (f *Folder) Invite() (catalog.Invite, error) {
	c, err := f.Catalog()
	invite := c.Invite()
	if c.Closed {
		// It is no error if the key of the operator's own invite is missing. Seeds and trackers do
		// not need one, and must be able to start without it.
		invite.Ticket, _ = loadKey(f.ticketPath(OperatorInvite))
	}
	return invite, err
}

// NamedInvite returns the invite with a name, and makes it if there is none yet.
func (f *Folder) NamedInvite(name string) (catalog.Invite, error) {
	c, err := f.Catalog()
	if err != nil {
		return catalog.Invite{}, err
	}
	invite := c.Invite()
	if name != PublicInvite {
		invite.Ticket, err = f.ticket(name)
		if err != nil {
			return catalog.Invite{}, err
		}
	}
	key := invite.Ticket.Key()
	switch {
	case slices.Contains(c.Revoked, key), name == PublicInvite && c.Closed:
		return catalog.Invite{}, fmt.Errorf("cannot use the invite named %q: %w", name, ErrRevoked)
	case name == PublicInvite, slices.Contains(c.Invites, key):
		return invite, nil
	}
	return invite, f.update(func(c *catalog.Catalog) error {
		c.Invites = union(c.Invites, []catalog.Key{key})
		return nil
	})
}

// Enrol returns the invite with a name, as NamedInvite does, and marks the one donor that uses it
// as trusted by the operator.
func (f *Folder) Enrol(name string) (catalog.Invite, error) {
	if name == PublicInvite || name == OperatorInvite {
		return catalog.Invite{}, fmt.Errorf("many machines use the %s invite, so it cannot be enrolled; give each donor an invite with a name of its own", name)
	}
	invite, err := f.NamedInvite(name)
	if err != nil {
		return catalog.Invite{}, err
	}
	return invite, f.update(func(c *catalog.Catalog) error {
		c.Enrolled = union(c.Enrolled, []catalog.Key{invite.Ticket.Key()})
		return nil
	})
}

// Unenrol stops trusting the donor that uses an enrolled invite. That donor stays in the swarm,
// unless the invite is also revoked.
func (f *Folder) Unenrol(name string) error {
	ticket, err := loadKey(f.ticketPath(name))
	if err != nil {
		return fmt.Errorf("there is no invite named %q: %w", name, err)
	}
	return f.update(func(c *catalog.Catalog) error {
		i := slices.Index(c.Enrolled, ticket.Key())
		if i < 0 {
			return fmt.Errorf("the invite named %q is not enrolled", name)
		}
		c.Enrolled = slices.Delete(c.Enrolled, i, i+1)
		return nil
	})
}

// Revoke revokes the invite with a name. Everyone who uses it is shut out of the swarm until they
// get another invite.
func (f *Folder) Revoke(name string) error {
	switch name {
	case OperatorInvite:
		return f.replaceOperatorInvite()
	case PublicInvite:
		if _, err := f.NamedInvite(OperatorInvite); err != nil {
			return err
		}
		return f.update(func(c *catalog.Catalog) error {
			c.Closed = true
			return nil
		})
	}
	return f.revokeTicket(name)
}

func (f *Folder) revokeTicket(name string) error {
	ticket, err := loadKey(f.ticketPath(name))
	if err != nil {
		return fmt.Errorf("there is no invite named %q: %w", name, err)
	}
	return f.update(func(c *catalog.Catalog) error {
		c.Invites = slices.DeleteFunc(c.Invites, func(k catalog.Key) bool { return k == ticket.Key() })
		c.Revoked = union(c.Revoked, []catalog.Key{ticket.Key()})
		return nil
	})
}

// replaceOperatorInvite revokes the operator's invite and makes a new one, because the operator
// needs one once the public invite has been revoked.
func (f *Folder) replaceOperatorInvite() error {
	if err := f.revokeTicket(OperatorInvite); err != nil {
		return err
	}
	if err := os.Remove(f.ticketPath(OperatorInvite)); err != nil {
		return err
	}
	_, err := f.NamedInvite(OperatorInvite)
	return err
}

// InviteState says whether an invite still works, and whether it is enrolled.
type InviteState struct {
	Name     string `json:"name"`
	Revoked  bool   `json:"revoked"`
	Enrolled bool   `json:"enrolled"`
}

// Invites lists the invites: the public one, and then the others by name.
func (f *Folder) Invites() ([]InviteState, error) {
	c, err := f.Catalog()
	if err != nil {
		return nil, err
	}
	states := []InviteState{{Name: PublicInvite, Revoked: c.Closed}}
	files, err := os.ReadDir(f.path(invitesDir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, file := range files {
		name, ok := strings.CutSuffix(file.Name(), ticketSuffix)
		if !ok {
			continue
		}
		ticket, err := loadKey(f.ticketPath(name))
		if err != nil {
			return nil, fmt.Errorf("reading the key of the invite named %q: %w", name, err)
		}
		states = append(states, InviteState{
			Name:     name,
			Revoked:  !c.Honours(ticket.Key()),
			Enrolled: slices.Contains(c.Enrolled, ticket.Key()),
		})
	}
	return states, nil
}

// ticket returns the private key of the invite with a name, and creates one if there is none yet.
func (f *Folder) ticket(name string) (ticket catalog.Signer, err error) {
	// Allow only lower case in an invite's name, because the name becomes a file name, and some
	// file systems ignore case.
	if ok, _ := regexp.MatchString(`^[a-z0-9][a-z0-9._-]{0,63}$`, name); !ok {
		return ticket, fmt.Errorf("%.80q cannot name an invite: use up to 64 lower-case letters, digits and \"._-\"", name)
	}
	if err := os.MkdirAll(f.path(invitesDir), 0o700); err != nil {
		return ticket, err
	}
	err = f.locked(func() error {
		ticket, err = loadKey(f.ticketPath(name))
		if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		ticket = catalog.NewSigner()
		return saveKey(f.ticketPath(name), ticket)
	})
	return ticket, err
}

func (f *Folder) ticketPath(name string) string {
	return filepath.Join(f.dir, invitesDir, name+ticketSuffix)
}
