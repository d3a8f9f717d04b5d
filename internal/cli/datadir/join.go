package datadir

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/cli/joined"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// vetTimeout is how long the trackers have to confirm an invite that would replace another.
const vetTimeout = 8 * time.Second

// VetInvite returns the invite to save when the user has given one. For a swarm that this machine knows, that is the
// given one only if a signed catalogue bears it out, since anyone can make up an invite's epoch, addresses and ticket. A
// named invite that still works is never given up for the public one, nor an enrolled one for one that is not, nor any if
// keepTicket is true. If online is false, no tracker is asked.
func (d Dir) VetInvite(ctx context.Context, given catalog.Invite, keepTicket, online bool) (catalog.Invite, error) {
	invite, err := d.vet(ctx, given, keepTicket, online)
	if online {
		d.tellRestoredServer(ctx, given)
	}
	return invite, err
}

// tellRestoredServer sends this machine's catalogue to an invite's trackers that it does not list, if the root key has listed
// them on another branch. A folder that was restored counts its epochs again, so its invites look old and no node would dial
// those trackers. The server then hears that it is behind, and once it has caught up, its invites are newer. Until then it
// cannot be told from an old server that somebody has switched on, so this machine does not turn to it.
func (d Dir) tellRestoredServer(ctx context.Context, invite catalog.Invite) {
	isIn := func(trackers []wire.Peer) func(wire.Peer) bool {
		return func(p wire.Peer) bool {
			return slices.ContainsFunc(trackers, func(t wire.Peer) bool { return t.ID == p.ID })
		}
	}
	own := d.savedCatalog(invite.Root)
	invite.Trackers = slices.DeleteFunc(slices.Clone(invite.Trackers), isIn(own.Trackers))
	if own.Version == 0 || invite.Epoch > own.Epoch || len(invite.Trackers) == 0 {
		return
	}
	asking, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	heard, _ := node.AskCatalogs(asking, invite, catalog.NewSigner()) // A machine that cannot open a socket hears nothing.
	theirs := newestOf(catalog.Catalog{}, invite.Root, heard.Envelopes...)
	vouched := !slices.ContainsFunc(invite.Trackers, func(t wire.Peer) bool { return !isIn(theirs.Trackers)(t) })
	if vouched && !slices.Contains(own.Ancestors, theirs.Stamp()) {
		d.offerCatalog(ctx, invite, heard.Admitted, own)
	}
}

// offerCatalog sends some trackers the saved catalogue own.
func (d Dir) offerCatalog(ctx context.Context, invite catalog.Invite, trackers []wire.Peer, own catalog.Catalog) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	invite.Trackers = trackers
	for _, role := range []wire.Role{wire.Chatter, wire.Donor} {
		envelope := node.SavedCatalog(d.Node(role), own.Root)
		if c, err := catalog.Verify(envelope, own.Root); err == nil && c.Stamp() == own.Stamp() {
			// A tracker that keeps the catalogue only as a rival to its own makes this fail, and has heard all the same.
			_ = node.OfferCatalog(ctx, invite, envelope, own.Version)
			return
		}
	}
}

func (d Dir) vet(ctx context.Context, given catalog.Invite, keepTicket, online bool) (catalog.Invite, error) {
	saved, err := joined.Resolve(string(d), given.Root.String())
	wasJoined := err == nil // Otherwise saved is zero.
	newest := d.savedCatalog(given.Root)
	if !wasJoined && newest.Version == 0 {
		return given, nil // Such an invite displaces nothing, and cannot work until a catalogue has borne it out.
	}
	ticket := given.Ticket.Key()
	savedTicket := saved.Ticket.Key()
	if ticket != savedTicket && online {
		heard, _ := d.askAbout(ctx, given, newest) // An error comes again below.
		newest = newestOf(newest, given.Root, heard.Envelopes...)
		online = len(heard.Admitted) > 0 || heard.Denial != nil
	}
	losesEnrolment := newest.IsEnrolled(savedTicket) && !newest.IsEnrolled(ticket)
	prefersSaved := keepTicket || isPublic(newest, ticket) || losesEnrolment
	if prefersSaved && savedTicket != ticket && wasJoined && !isPublic(newest, savedTicket) {
		named := given
		named.Ticket = saved.Ticket
		if invite, err := d.confirm(ctx, named, saved, newest, online); !errors.Is(err, errRevoked) {
			return invite, err
		}
	}
	if given.String() == saved.String() && !isRevoked(newest, given) {
		// A machine whose invite is revoked is sent no more catalogues, so only a tracker can tell.
		if online && !keepTicket && d.isTurnedAway(ctx, given, newest) {
			return given, fmt.Errorf("this machine cannot join with this invite: %w", errRevoked)
		}
		return given, nil
	}
	return d.confirm(ctx, given, saved, newest, online)
}

// isTurnedAway reports whether the trackers that answer soon all refuse an invite.
func (d Dir) isTurnedAway(ctx context.Context, invite catalog.Invite, newest catalog.Catalog) bool {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	heard, _ := d.askAbout(ctx, invite, newest) // A machine that cannot open a socket hears nothing.
	refused := len(heard.Admitted) == 0 && heard.Denial != nil && heard.Denial.Why == wire.Uninvited
	// A tracker that is behind this machine, as after a restore, may only have yet to hear of the invite.
	return refused && heard.Denial.CatalogVersion > newest.Version
}

var errRevoked = errors.New("it has been revoked; ask the operator for a new one")

// confirm returns the given invite if the newest catalogue, here or at a tracker, bears it out. If no tracker can say
// whether a new address is genuine, it returns the saved invite with that address added.
func (d Dir) confirm(ctx context.Context, given, saved catalog.Invite, newest catalog.Catalog, online bool) (_ catalog.Invite, err error) {
	var heard node.Heard
	if online {
		if heard, err = d.askAbout(ctx, given, newest); err != nil {
			return given, err
		}
		newest = newestOf(newest, given.Root, heard.Envelopes...)
	}
	ticket := given.Ticket.Key()
	answered := len(heard.Admitted) > 0
	sameTicket := saved.Root == given.Root && saved.Ticket.Key() == ticket
	knownTicket := sameTicket || ticket == catalog.Key{} || newest.Lists(ticket)
	refused := heard.Denial != nil && !answered
	switch {
	case isRevoked(newest, given), refused && heard.Denial.Why == wire.Uninvited:
		err = errRevoked
	case refused:
		err = heard.Denial
	case knownTicket && given.Epoch <= newest.Epoch:
		return given, nil
	case answered:
		err = errors.New("the swarm's catalogue does not bear it out, so it may be forged; ask the operator")
	case sameTicket && slices.EqualFunc(given.Trackers, saved.Trackers, func(a, b wire.Peer) bool { return a.ID == b.ID }):
		saved.Trackers = catalog.WithAddrsOf(given.Trackers, saved.Trackers)
		return saved, nil
	default:
		err = errors.New("it is new to this machine, and no tracker could be asked about it; try again later")
	}
	return given, fmt.Errorf("this machine keeps what it had, and cannot join with this invite: %w", err)
}

// askAbout visits the trackers with an invite. They are those of the newest catalogue, unless the invite claims to be newer.
func (d Dir) askAbout(ctx context.Context, invite catalog.Invite, newest catalog.Catalog) (node.Heard, error) {
	if newest.Version > 0 && newest.Epoch >= invite.Epoch {
		invite.Trackers = catalog.WithAddrsOf(newest.Trackers, invite.Trackers)
	}
	if d.RunsSwarm() {
		invite.Trackers = node.WithLocalAddrs(invite.Trackers)
	}
	ctx, cancel := context.WithTimeout(ctx, vetTimeout)
	defer cancel()
	heard, err := node.AskCatalogs(ctx, invite, catalog.NewSigner())
	d.rememberThefts(invite.Root, heard)
	return heard, err
}

// isPublic reports whether a ticket is that of the swarm's public invite, or there is no ticket.
func isPublic(c catalog.Catalog, ticket catalog.Key) bool {
	return ticket == c.PublicTicket || ticket == catalog.Key{}
}

// isRevoked reports whether a catalogue says that an invite has been revoked, which is never undone.
func isRevoked(c catalog.Catalog, invite catalog.Invite) bool {
	ticket := invite.Ticket.Key()
	return c.Revokes(ticket) || (ticket == catalog.Key{} && c.Closed)
}

// newestOf returns the newest of c and of the envelopes that the swarm's operator has signed.
func newestOf(c catalog.Catalog, root catalog.Key, envelopes ...[]byte) catalog.Catalog {
	for _, envelope := range envelopes {
		if other, err := catalog.Verify(envelope, root); err == nil && other.Version > c.Version {
			c = other
		}
	}
	return c
}
