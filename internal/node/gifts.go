package node

import (
	"cmp"
	"context"
	"encoding/hex"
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
	return nameGifts(c, status.Gifts, folder.InviteNames()), nil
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
	return nameGifts(t.metadata.Catalog(), t.tracker.Gifts(), names.byKey)
}

// nameGifts returns the gifts in the order of their names.
func nameGifts(c catalog.Catalog, gifts []wire.Gift, names map[catalog.Key]string) []Gift {
	named := make([]Gift, len(gifts))
	told := make(map[catalog.Key]bool)
	for i, gift := range gifts {
		told[gift.Invite] = true
		key := catalog.Key(gift.Invite).String()
		if c.Batches[wire.BatchOf(gift.Invite)] > 0 {
			key = hex.EncodeToString(gift.Invite[:]) // Only its whole key revokes an invite of a batch, once its name is lost.
		}
		named[i] = Gift{cmp.Or(names[gift.Invite], key), gift}
	}
	for key, name := range names {
		// Only the folder knows the invites of a batch whose donors are away.
		if hasToldAll := len(gifts) < wire.MaxGifts; hasToldAll && !told[key] && c.IsEnrolled(key) {
			named = append(named, Gift{name, wire.Gift{Invite: key}})
		}
	}
	slices.SortFunc(named, func(a, b Gift) int { return strings.Compare(a.Name, b.Name) })
	return named
}
