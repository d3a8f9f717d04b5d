package datadir

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/swarmdir"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// consentTimeout is how long donors have to say that they may be named in an invite.
const consentTimeout = 2 * time.Second

// Reinvite returns the public invite of a swarm that this folder has joined with it, with the newest addresses that are known here.
// If this folder's donor can be dialled, it is the first of the members, and namesOwn is true. Other donors are named only with mayAsk.
func (d Dir) Reinvite(ctx context.Context, joined catalog.Invite, mayAsk bool) (_ catalog.Invite, namesOwn bool, err error) {
	signed := d.savedCatalog(joined.Root)
	switch {
	case signed.Version == 0:
		return joined, false, errors.New("this machine has not heard from that swarm yet; run `kestrel list` first")
	case !signed.HasPublicInvite():
		return joined, false, errors.New("this swarm has no public invite, so only its operator can invite people")
	case joined.Ticket.Key() != signed.PublicTicket:
		return joined, false, errors.New("this machine joined with an invite of its own, which must not be passed on; ask the operator for the public one")
	}
	invite := signed.Invite()
	if joined.Epoch > signed.Epoch {
		invite = joined
	}
	invite.Ticket = joined.Ticket
	invite.Members = nil
	own, namesOwn := node.DonorAddress(d.Node(wire.Donor), joined.Root)
	if namesOwn {
		invite.Members = []wire.Peer{own}
	}
	if !mayAsk {
		return invite, namesOwn, nil
	}
	known := slices.Concat(joined.Members, node.RememberedPeers(d.Node(wire.Donor), joined.Root), node.RememberedPeers(d.Node(wire.Chatter), joined.Root))
	known = slices.DeleteFunc(known, func(p wire.Peer) bool { return p.ID == own.ID })
	ctx, cancel := context.WithTimeout(ctx, consentTimeout)
	defer cancel()
	willing, err := node.WillingDonors(ctx, signed, invite.Ticket, known, nil, catalog.MaxMembers-len(invite.Members))
	invite.Members = append(invite.Members, willing...)
	return invite, namesOwn, err
}

// Members returns some donors for an invite to the swarm that is run from this folder. It returns none unless the folder's
// tracker is running, and asks nobody then.
func (d Dir) Members(ctx context.Context, folder *publish.Folder) []wire.Peer {
	signed, _ := folder.Catalog() // It has just been read.
	own, err := folder.Invite()
	if err != nil || !node.InUse(d.Node(wire.Tracker)) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, consentTimeout)
	defer cancel()
	members, _ := node.WillingDonors(ctx, signed, own.Ticket, nil, node.WithLocalAddrs(own.Trackers), catalog.MaxMembers) // An invite works without any.
	return members
}

// MemberInvite is like Invite, but also finds the swarm of a donor that was given its invite by --join, which saves nothing.
func (d Dir) MemberInvite(named string) (catalog.Invite, error) {
	invite, err := d.Invite(named)
	if roots := swarmdir.Swarms(d.Node(wire.Donor), catalog.Key{}); errors.Is(err, ErrNotJoined) && len(roots) == 1 {
		return metadata.SavedInvite(filepath.Join(swarmdir.Find(d.Node(wire.Donor), roots[0]), swarmdir.Library), roots[0])
	}
	return invite, err
}
