package node

import "context"

// lend puts a chatter's idle uplink to use. A rush is a tracker's list of slices that a crowd is short of, for the
// chatter to fetch and pass on. Those are of models that it has not chatted with, so it may lack their manifests.
func (n *Node) lend(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case orders := <-n.directory.Orders():
			for _, rush := range orders.Rush {
				entry, listed := n.library.Catalog().Model(rush.Model)
				if !listed {
					continue
				}
				if _, err := n.directory.Model(ctx, entry.Name); err != nil {
					n.log.Debug("cannot join a rush", "model", entry.Name, "error", err)
					continue
				}
				n.exchange.Rush(rush.Model, rush.Indexes)
			}
		}
	}
}
