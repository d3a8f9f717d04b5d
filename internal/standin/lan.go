package standin

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// While no tracker answers, a node also takes the catalogue and manifests from the members on its LAN. Both are signed. It asks
// those members nothing else, so none can name an address to it. What they hold, they say in the exchange.
const (
	// nearbyAsked is how many members are asked at once.
	nearbyAsked = 4
	// nearbyTimeout bounds one visit to a member. The next visit goes on with the manifests that are still missing.
	nearbyTimeout = 10 * time.Second
	// maxNearbyWait is the longest pause between two rounds of visits. The pause doubles from tendEvery.
	maxNearbyWait = 30 * time.Second
)

// FollowNearby keeps the node's catalogue and manifests up with those of its LAN while no tracker answers, until ctx ends.
func FollowNearby(ctx context.Context, cfg Config) {
	ctxtime.Sleep(ctx, chatterGrace)
	for wait := tendEvery; ctx.Err() == nil; {
		joined := cfg.Host.Nearby().Joined()
		peers := cfg.Host.Nearby().Peers()
		var again <-chan time.Time
		switch {
		case len(peers) == 0:
		case cfg.Trackers.Trouble() == nil:
			wait = tendEvery
			again = time.After(wire.Heartbeat)
		default:
			visitSome(ctx, cfg, peers)
			wait = min(2*wait, maxNearbyWait)
			again = time.After(wait)
		}
		select {
		case <-ctx.Done():
		case <-again:
		case <-joined:
			ctxtime.Sleep(ctx, tendEvery)
		}
	}
}

func visitSome(ctx context.Context, cfg Config, peers []wire.Peer) {
	var visits sync.WaitGroup
	defer visits.Wait()
	for _, i := range rand.Perm(len(peers))[:min(len(peers), nearbyAsked)] {
		visits.Go(func() {
			if err := visit(ctx, cfg, peers[i]); err != nil {
				cfg.Log.Debug("could not get the catalogue and manifests of a member on the LAN", "peer", peers[i].ID, "error", err)
			}
		})
	}
}

// visit takes a member's catalogue if that is newer, and then those of its manifests that this node lacks.
func visit(ctx context.Context, cfg Config, peer wire.Peer) error {
	ctx, cancel := context.WithTimeout(ctx, nearbyTimeout)
	defer cancel()
	conn, err := cfg.Host.Dial(ctx, peer, network.StandIn, network.DialOptions{})
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	r := wire.NewReader(conn)
	r.Weights = wire.RefuseWeights
	if err := wire.Write(conn, &wire.Attach{Role: wire.Chatter, CatalogVersion: cfg.Metadata.Catalog().Version}); err != nil {
		return err
	}
	state, err := readUntil[*wire.State](cfg, r)
	if err != nil {
		return err
	}
	for _, entry := range cfg.Metadata.Missing() {
		if !slices.Contains(state.Models, entry.ID()) {
			continue
		}
		if err := wire.Write(conn, &wire.GetManifest{Name: entry.Name}); err != nil {
			return err
		}
		manifest, err := readUntil[*wire.Manifest](cfg, r)
		if err != nil {
			return err
		}
		cfg.Trackers.TakeManifest(peer.ID, manifest)
	}
	return nil
}

// readUntil returns the next message of one type. It takes any catalogue that comes first, and skips the rest.
func readUntil[M wire.Message](cfg Config, r *wire.Reader) (none M, _ error) {
	for {
		m, err := r.Read()
		if catalog, ok := m.(*wire.Catalog); ok {
			err = takeCatalog(cfg.Metadata, catalog)
		}
		if wanted, ok := m.(M); ok || err != nil {
			return wanted, err
		}
	}
}

// ServeNearby has a chatter, which runs no Server, pass on its catalogue and manifests. It answers only its own machine, and
// those who have shown from a private network that they have the invite.
func ServeNearby(ctx context.Context, cfg Config) {
	const maxVisitors = 4
	visitors := make(chan struct{}, maxVisitors)
	cfg.Host.Handle(network.StandIn, func(conn network.Conn) {
		ctx, cancel := context.WithTimeout(ctx, nearbyTimeout)
		defer cancel()
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		ip := conn.From().Addr()
		// A chatter that has no-lan hears no announcement. But a closed swarm's gate lets in only those who show an invite.
		showedInvite := cfg.Metadata.Catalog().Closed && (ip.IsPrivate() || ip.IsLinkLocalUnicast())
		isMember := ip.IsLoopback() || showedInvite || cfg.Host.Nearby().Has(conn.Remote(), ip)
		if !isMember || conn.Path() != network.Direct {
			return
		}
		select {
		case visitors <- struct{}{}:
			answerVisitor(cfg, conn)
			<-visitors
		case <-ctx.Done():
		}
	})
}

// answerVisitor answers requests for the catalogue and for manifests, until anything else comes.
func answerVisitor(cfg Config, conn network.Conn) {
	r := wire.NewReader(conn)
	r.FieldLimit = wire.MaxRendezvousBytes
	r.Weights = wire.RefuseWeights
	for {
		var answers []wire.Message
		switch m, _ := r.Read(); m := m.(type) {
		case *wire.Attach:
			state := &wire.State{CatalogVersion: cfg.Metadata.Catalog().Version}
			if m.CatalogVersion < state.CatalogVersion {
				answers = append(answers, &wire.Catalog{Envelope: cfg.Metadata.Envelope()})
			}
			for _, model := range cfg.Metadata.Models() {
				state.Models = append(state.Models, model.ID())
			}
			answers = append(answers, state)
		case *wire.GetManifest:
			if found, ok := cfg.Metadata.Offered(m.Name); ok {
				answers = append(answers, cfg.Metadata.Profiles.Message(found))
			}
		}
		if answers == nil || wire.Write(conn, answers...) != nil {
			return
		}
	}
}
