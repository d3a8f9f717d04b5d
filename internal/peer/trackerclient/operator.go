package trackerclient

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Peers asks the trackers in turn for the list of the swarm's members, until one answers. Only the operator may ask, so the host's identity must be the catalogue's signing key.
func Peers(ctx context.Context, host *network.Host, trackers []wire.Peer, within netip.Prefix) (*wire.Peers, error) {
	var errs []error
	for _, tracker := range trackers {
		peers, err := visit[*wire.Peers](ctx, host, tracker, &wire.GetPeers{Network: within})
		if err == nil {
			return peers, nil
		}
		errs = append(errs, err)
	}
	return nil, fmt.Errorf("no tracker that recognises the operator's signing key could be reached: %w", errors.Join(errs...))
}

// Catalogs returns the signed catalogues that a tracker has: its own, and for the operator also one that conflicts with it.
// They have not been verified. It also returns the tracker's state, which says how far they can be relied on.
// The error is a *wire.Denied if the tracker does not admit the host.
func Catalogs(ctx context.Context, host *network.Host, tracker wire.Peer, dialTimeout time.Duration) (envelopes [][]byte, _ wire.State, _ error) {
	const maxCatalogs = 9 // A tracker has its own catalogue, and up to eight rivals.
	hello := &wire.Hello{Self: wire.Peer{ID: host.Self().ID, Role: wire.Chatter}}
	state, err := visitWith[*wire.State](ctx, host, tracker, dialTimeout, func(m wire.Message) bool {
		c, ok := m.(*wire.Catalog)
		if ok {
			envelopes = append(envelopes, c.Envelope)
		}
		return ok && len(envelopes) <= maxCatalogs
	}, hello)
	if err != nil {
		return envelopes, wire.State{}, err
	}
	return envelopes, *state, nil
}

// Announce sends a catalogue to all the trackers. Its error names each tracker that does not have that version afterwards.
func Announce(ctx context.Context, host *network.Host, trackers []wire.Peer, envelope []byte, version uint64) error {
	errs := make([]error, len(trackers))
	var visits sync.WaitGroup
	for i, tracker := range trackers {
		visits.Go(func() {
			if err := announce(ctx, host, tracker, envelope, version); err != nil {
				errs[i] = fmt.Errorf("sending the catalogue to tracker %s: %w", strings.Join(tracker.Addrs, ", "), err)
			}
		})
	}
	visits.Wait()
	return errors.Join(errs...)
}

func announce(ctx context.Context, host *network.Host, tracker wire.Peer, envelope []byte, version uint64) error {
	// A tracker that has not heard of a new signing key may refuse the key's holder at first. It still takes the catalogue, so a retry succeeds.
	const tries = 5
	const pause = 250 * time.Millisecond
	for try := 1; ; try++ {
		status, err := visit[*wire.Status](ctx, host, tracker, &wire.Catalog{Envelope: envelope}, &wire.GetStatus{})
		if _, denied := errors.AsType[*wire.Denied](err); denied && try < tries {
			ctxtime.Sleep(ctx, pause)
			continue
		}
		if err == nil && status.CatalogVersion != version {
			return fmt.Errorf("the tracker has version %d of the catalogue, and not version %d, which was sent to it", status.CatalogVersion, version)
		}
		if err == nil && hasRival(ctx, host, tracker, envelope) {
			return fmt.Errorf("the tracker has another version %d of the catalogue, and keeps that; `kestrel catch-up --dry-run` shows how they differ", version)
		}
		return err
	}
}

// hasRival reports whether a tracker says that its catalogue has the same version as the given one, but is not that one.
func hasRival(ctx context.Context, host *network.Host, tracker wire.Peer, envelope []byte) bool {
	sent, err := catalog.Inspect(envelope)
	if err != nil {
		return false
	}
	hello := &wire.Hello{Self: wire.Peer{ID: host.Self().ID, Role: wire.Chatter}, CatalogVersion: sent.Version}
	isCatalog := func(m wire.Message) bool { return m.Kind() == wire.KindCatalog }
	state, err := visitWith[*wire.State](ctx, host, tracker, visitTimeout, isCatalog, hello)
	return err == nil && state.CatalogVersion == sent.Version && state.CatalogDigest != sent.Stamp().Digest
}
