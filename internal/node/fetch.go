package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/exchange"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// fetcher is the exchange as chats and pulls use it. It looks on the donated disk first.
// The exchange sees only that nobody sent a slice; this says why.
type fetcher struct {
	*exchange.Exchange
	node *Node
}

func (n *Node) fetcher() fetcher { return fetcher{n.exchange, n} }

func (f fetcher) Fetch(ctx context.Context, class wire.Class, refs ...manifest.Ref) error {
	evict := class != wire.ClassExtra // what is fetched in idle time displaces nothing
	refs = f.node.adopt(ctx, refs, evict)
	if len(refs) == 0 {
		return nil
	}
	if paused := f.node.Paused(); paused != nil {
		return fmt.Errorf("no reachable holder of the weights that this machine lacks: %w", paused)
	}
	err := f.Exchange.Fetch(ctx, class, refs...)
	if _, noHolder := errors.AsType[*exchange.NoHolderError](err); !noHolder {
		return err
	}
	if trouble := cmp.Or(f.node.Paused(), f.node.trackers.Trouble()); trouble != nil {
		return fmt.Errorf("%w: %w", trouble, err)
	}
	return err
}

// Prefetch leaves out what the donor has, which a chat can adopt when it needs it.
func (f fetcher) Prefetch(model manifest.ModelID, likely []wire.Demand) {
	f.Exchange.Prefetch(model, slices.DeleteFunc(slices.Clone(likely), func(d wire.Demand) bool {
		slice, known := f.node.metadata.Slice(manifest.Ref{Model: model, Index: d.Index})
		return known && !f.node.store.Has(slice.Hash) && f.node.store.SiblingHas(slice.Hash)
	}))
}
