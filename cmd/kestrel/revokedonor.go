package main

import (
	"context"
	"errors"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// errNoTrackerForID stops a revocation before it is signed, because afterwards no tracker would admit the donor and so learn its id.
var errNoTrackerForID = errors.New("nothing was changed, because no tracker answers. If that key is a donor's id, nodes that run protocol 10 or older need a ban, " +
	"and only a tracker has the whole id. Start `kestrel host`, wait until the donors have connected, and run this command again. If there are no such nodes, add --leave-open")

// banForEarlierBuilds bans the donor whose id is about to be revoked under the given name, if some node may ignore the revocation.
// If nothing gives the donor's whole id, it fails, unless some tracker answers and knows of no such node.
func banForEarlierBuilds(ctx context.Context, env *environment, folder *publish.Folder, swarm *datadir.Copies, name string) error {
	invites, _ := folder.Invites() // The command fails by itself if it cannot read the catalogue.
	i := slices.IndexFunc(invites, func(in publish.InviteState) bool { return in.Nameless && in.Name == name })
	c, _ := folder.Catalog()
	isNamed := func(id wire.PeerID) bool { return catalog.Key(id.VouchKey()).String() == name }
	if i < 0 || slices.ContainsFunc(c.BannedPeers, isNamed) {
		return nil
	}
	isSure := hasEarlierBuilds(ctx, env, folder, swarm)
	if !isSure && len(swarm.Trackers()) >= len(c.Trackers) {
		return nil
	}
	ids := folder.VouchedDonors()
	unknown := errNoTrackerForID
	if !slices.ContainsFunc(ids, isNamed) && swarm.Answered() {
		donors, err := presentDonors(ctx, env, folder)
		if err != nil && isSure {
			return err
		}
		for _, donor := range donors {
			if catalog.Key(donor.Invite).String() == name {
				return nil
			}
			ids = append(ids, donor.ID)
		}
		unknown = errors.New("the donor is away, so its whole id is not known")
	}
	if at := slices.IndexFunc(ids, isNamed); at >= 0 {
		if err := folder.Ban(ids[at:at+1], nil); err != nil {
			return err
		}
		env.note("Some nodes may run an earlier version, so the donor is banned too. Before it can return with a new invite, run `kestrel ban --lift %x`.", ids[at][:])
		return nil
	}
	if invites[i].Enrolled && (isSure || !swarm.Answered()) {
		return unknown
	}
	return nil
}

// hasEarlierBuilds reports whether a tracker that answers, or one of its peers, is too old to know that a donor's id can be revoked.
func hasEarlierBuilds(ctx context.Context, env *environment, folder *publish.Folder, swarm *datadir.Copies) bool {
	const firstProtocolToObey = 11
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	swarm.Collect()
	invite, _ := folder.Invite() // The command fails by itself if it cannot read the catalogue.
	return slices.ContainsFunc(swarm.Trackers(), func(tracker wire.Peer) bool {
		invite.Trackers = []wire.Peer{tracker}
		status, err := env.dir.OwnStatus(ctx, invite)
		return err == nil && slices.ContainsFunc(status.Versions, func(v wire.VersionCount) bool { return v.Protocol < firstProtocolToObey })
	})
}
