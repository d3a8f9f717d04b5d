package datadir

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/cli/joined"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/swarmdir"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// ErrNotJoined means that the data folder has no invite, and runs no swarm.
var ErrNotJoined = errors.New("this machine has not joined a swarm: get an invite from an operator, and run `kestrel join INVITE`")

// Invite returns the invite of the swarm that a command should use. The argument named selects the swarm: it is an
// invite, a link or a swarm's id. If it is empty, Invite uses the swarm that was joined last, or else the one that is
// run from this folder.
func (d Dir) Invite(named string) (catalog.Invite, error) {
	if named != "" {
		return joined.Resolve(string(d), named)
	}
	if saved, err := joined.Default(string(d)); !errors.Is(err, fs.ErrNotExist) {
		return d.ownIfRevoked(saved), err
	}
	folder, err := d.OpenOperator()
	if errors.Is(err, publish.ErrNoSwarm) {
		return catalog.Invite{}, ErrNotJoined
	} else if err != nil {
		return catalog.Invite{}, err
	}
	return folder.Invite()
}

// ownIfRevoked returns the operator's own invite in place of a revoked one to the swarm that is run from this folder.
func (d Dir) ownIfRevoked(saved catalog.Invite) catalog.Invite {
	folder, c, err := OperatorsCatalog(d)
	if err != nil {
		return saved
	}
	own, err := folder.Invite()
	if err != nil || c.Root != saved.Root || c.Honours(saved.Ticket.Key()) || !c.Honours(own.Ticket.Key()) {
		return saved
	}
	return own
}

// TrackerInvite is like OwnInvite, but a tracker that has served a swarm which this folder has joined stays in that swarm.
func (d Dir) TrackerInvite(named string) (catalog.Invite, error) {
	own, err := d.OwnInvite(named)
	if named != "" || err != nil {
		return own, err
	}
	envelope, _ := os.ReadFile(node.CatalogPaths(d.Node(wire.Tracker))[0])
	served, _ := catalog.Inspect(envelope) // A tracker that has no catalogue has served no swarm.
	if invite, err := joined.Resolve(string(d), served.Root.String()); err == nil && served.Root != own.Root && d.RunsSwarm() {
		return invite, nil
	}
	return own, nil
}

// OwnInvite is like Invite, but prefers the swarm that is run from this folder to the one that was joined last. It is for
// the commands that an operator uses.
func (d Dir) OwnInvite(named string) (catalog.Invite, error) {
	folder, err := d.OpenOperator()
	switch {
	case named != "" || errors.Is(err, publish.ErrNoSwarm):
		return d.Invite(named)
	case err != nil:
		return catalog.Invite{}, err
	}
	return folder.Invite()
}

// UpdatedInvite is like Invite, but adds any trackers that this machine's nodes have heard of since the invite was made.
// It is for the commands that query trackers without starting a node.
func (d Dir) UpdatedInvite(named string) (catalog.Invite, error) {
	invite, err := d.Invite(named)
	if err != nil {
		return invite, err
	}
	return d.WithKnownTrackers(invite), nil
}

// WithKnownTrackers returns an invite with the newest list of trackers that this machine's nodes have heard of.
func (d Dir) WithKnownTrackers(invite catalog.Invite) catalog.Invite {
	for _, role := range []wire.Role{wire.Chatter, wire.Donor, wire.Tracker} {
		invite = node.UpdateInvite(d.Node(role), invite)
	}
	if d.RunsSwarm() {
		invite.Trackers = node.WithLocalAddrs(invite.Trackers)
	}
	return invite
}

// Swarm describes a swarm that has been joined, using only what is on this machine.
type Swarm struct {
	ID string `json:"id"`
	// Address is the address of the swarm's first tracker.
	Address string `json:"address"`
	// Current is true of the swarm that commands use.
	Current bool `json:"current"`
	// Models names the swarm's models that have been used on this machine.
	Models []string `json:"models"`
}

// Swarms describes every swarm that has been joined. It marks as current the swarm that Invite selects for the argument
// named.
func (d Dir) Swarms(named string) []Swarm {
	current, _ := d.Invite(named) // If there is no invite, no swarm is current.
	swarms := []Swarm{}
	for _, invite := range joined.All(string(d)) {
		s := Swarm{ID: invite.Root.String(), Current: invite.Root == current.Root, Models: []string{}}
		if len(invite.Trackers) > 0 {
			s.Address = strings.Join(invite.Trackers[0].Addrs, " ")
		}
		for _, m := range swarmdir.Manifests(d.Node(wire.Chatter), invite.Root) {
			if !slices.Contains(s.Models, m.Name()) {
				s.Models = append(s.Models, m.Name())
			}
		}
		swarms = append(swarms, s)
	}
	return swarms
}
