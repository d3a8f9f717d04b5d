package datadir

import (
	"context"
	"errors"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Status asks the invite's trackers for their summary of the swarm, as a volunteer. If they tell of a theft, this
// machine remembers that.
func (d Dir) Status(ctx context.Context, invite catalog.Invite) (*wire.Status, error) {
	status, err := node.Status(ctx, invite, catalog.NewSigner())
	if denial, denied := errors.AsType[*wire.Denied](err); denied {
		d.rememberThefts(invite.Root, node.Heard{Denial: denial})
	}
	if err != nil {
		return nil, err
	}
	epoch := status.CatalogVersion / catalog.EpochVersions
	if saved := d.savedCatalog(invite.Root); saved.Version > 0 && saved.Epoch < epoch {
		ctx, cancel := context.WithTimeout(ctx, askTimeout)
		defer cancel()
		hasEpoch := func(h node.Heard) bool {
			return newestOf(catalog.Catalog{}, invite.Root, h.Envelopes...).Epoch >= epoch
		}
		heard, _ := node.AskCatalogsUntil(ctx, invite, catalog.NewSigner(), hasEpoch) // A machine that cannot open a socket hears nothing.
		d.rememberThefts(invite.Root, heard)
	}
	return status, nil
}

// OwnStatus is like Status. But if the trackers refuse this machine and it has the swarm's signing key, it asks again with
// that, to which no ban applies.
func (d Dir) OwnStatus(ctx context.Context, invite catalog.Invite) (*wire.Status, error) {
	status, refusal := d.Status(ctx, invite)
	if _, denied := errors.AsType[*wire.Denied](refusal); !denied {
		return status, refusal
	}
	folder, c, err := OperatorsCatalog(d)
	if err != nil || c.Root != invite.Root {
		return nil, refusal
	}
	signer, err := folder.Signer()
	if err != nil {
		return nil, refusal
	}
	return node.Status(ctx, invite, signer)
}

// savedCatalog returns the newest catalogue of a swarm that this machine's chatter or donor has, or zero.
func (d Dir) savedCatalog(root catalog.Key) catalog.Catalog {
	return newestOf(catalog.Catalog{}, root, node.SavedCatalog(d.Node(wire.Chatter), root), node.SavedCatalog(d.Node(wire.Donor), root))
}

// SavedEnvelope returns the newest signed catalogue of a swarm that this machine's chatter or donor has, or nil.
func (d Dir) SavedEnvelope(root catalog.Key) []byte {
	envelope := node.SavedCatalog(d.Node(wire.Donor), root)
	if newestOf(catalog.Catalog{}, root, envelope).Version < d.savedCatalog(root).Version {
		return node.SavedCatalog(d.Node(wire.Chatter), root)
	}
	return envelope
}

// rememberThefts passes on to this machine's chatter and donor any theft that a command has heard of without them.
func (d Dir) rememberThefts(root catalog.Key, heard node.Heard) {
	for _, role := range []wire.Role{wire.Chatter, wire.Donor} {
		node.SaveTheftNotice(d.Node(role), root, newestOf(catalog.Catalog{}, root, heard.Envelopes...).TheftNotice())
		if heard.Denial != nil {
			node.SaveTheftNotice(d.Node(role), root, heard.Denial.TheftNotice)
		}
	}
}
