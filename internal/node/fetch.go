package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/exchange"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// fetcher is the exchange as chats and pulls use it. The exchange sees only that nobody sent a slice; this says why.
type fetcher struct {
	*exchange.Exchange
	node *Node
}

func (n *Node) fetcher() fetcher { return fetcher{n.exchange, n} }

func (f fetcher) Fetch(ctx context.Context, class wire.Class, refs ...manifest.Ref) error {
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
