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

// banForEarlierBuilds bans the donor whose id is about to be revoked under the given name, if some node may ignore the revocation.
// It fails for a donor that is away only if there is known to be such a node.
func banForEarlierBuilds(ctx context.Context, env *environment, folder *publish.Folder, swarm *datadir.Copies, name string) error {
	invites, _ := folder.Invites() // The command fails by itself if it cannot read the catalogue.
	i := slices.IndexFunc(invites, func(in publish.InviteState) bool { return in.Nameless && in.Name == name })
	c, _ := folder.Catalog()
	banned := slices.ContainsFunc(c.BannedPeers, func(id wire.PeerID) bool { return catalog.Key(id.VouchKey()).String() == name })
	if i < 0 || banned {
		return nil
	}
	isSure := hasEarlierBuilds(ctx, env, folder, swarm)
	answered := len(swarm.Trackers())
	if !isSure && (answered == 0 || answered >= len(c.Trackers)) { // Without a tracker, nothing gives the donor's id.
		return nil
	}
	donors, err := presentDonors(ctx, env, folder)
	for _, donor := range donors {
		if catalog.Key(donor.Invite).String() == name {
			return nil
		}
		if catalog.Key(donor.ID.VouchKey()).String() != name {
			continue
		}
		if err := folder.Ban([]wire.PeerID{donor.ID}, nil); err != nil {
			return err
		}
		env.note("Some nodes run an earlier version, so the donor is banned too. Before it can return with a new invite, run `kestrel ban --lift %x`.", donor.ID[:])
		return nil
	}
	if !isSure {
		return nil
	}
	if err == nil && invites[i].Enrolled {
		err = errors.New("the donor is away, so its whole id is not known")
	}
	return err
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
