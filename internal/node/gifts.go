package node

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A Gift is what one enrolled donor gives. Its name comes from the operator's folder, and never crosses the network.
type Gift struct {
	// Name is the name of the donor's invite, or the start of the invite's key on a machine that does not know that.
	Name string `json:"name"`
	wire.Gift
}

// Gifts asks the trackers what each enrolled donor gives. It needs the signing key.
func Gifts(ctx context.Context, folder *publish.Folder) ([]Gift, error) {
	host, c, err := operatorHost(folder)
	if err != nil {
		return nil, err
	}
	defer host.Close()
	status, err := trackerclient.Status(ctx, host, c.Trackers)
	if err != nil {
		return nil, err
	}
	return nameGifts(status.Gifts, folder.InviteNames()), nil
}

// inviteNames holds the names that the operator's folder had under one version of the catalogue.
type inviteNames struct {
	version uint64
	byKey   map[catalog.Key]string
}

// Gifts returns what each enrolled donor gives.
func (t *Tracker) Gifts() []Gift {
	names := t.inviteNames.Load()
	if version := t.metadata.Catalog().Version; names == nil || names.version != version {
		names = &inviteNames{version: version}
		if folder, err := publish.Open(t.cfg.OperatorDir); err == nil { // Only the operator's own tracker has the folder.
			names.byKey = folder.InviteNames()
		}
		t.inviteNames.Store(names)
	}
	return nameGifts(t.tracker.Gifts(), names.byKey)
}

// nameGifts returns the gifts in the order of their names.
func nameGifts(gifts []wire.Gift, names map[catalog.Key]string) []Gift {
	named := make([]Gift, len(gifts))
	for i, gift := range gifts {
		named[i] = Gift{cmp.Or(names[gift.Invite], catalog.Key(gift.Invite).String()), gift}
	}
	slices.SortFunc(named, func(a, b Gift) int { return strings.Compare(a.Name, b.Name) })
	return named
}
