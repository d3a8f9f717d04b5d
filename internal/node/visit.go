package node

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
	"github.com/kestrel-commons/kestrel/internal/standin"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Status asks the trackers for their summary of the swarm. It visits them with the given identity, and does not join the swarm.
func Status(ctx context.Context, invite catalog.Invite, identity catalog.Signer) (*wire.Status, error) {
	host, err := network.New(network.Config{Key: identity.Private(), Ticket: invite.Ticket.Private(), Endorsement: invite.Ticket.Endorsement(), NoRelay: true})
	if err != nil {
		return nil, err
	}
	defer host.Close()
	return trackerclient.Status(ctx, host, invite.Trackers)
}

// Reach asks the trackers to test whether peers could connect to a node that listens on the given address. It returns
// wire.ReachUnknown if ctx ends before they answer.
func Reach(ctx context.Context, listen string, invite catalog.Invite) (wire.Reach, error) {
	host, err := temporaryHost(listen, invite.Ticket, invite.Trackers)
	if err != nil {
		return wire.ReachUnknown, err
	}
	defer host.Close()
	for changed := host.Changed(); host.Self().Reach == wire.ReachUnknown && ctx.Err() == nil; changed = host.Changed() {
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return host.Self().Reach, nil
}

// temporaryHost returns a host with a new identity that is never saved, for a command that only asks the trackers a
// question.
func temporaryHost(listen string, ticket catalog.Signer, trackers []wire.Peer) (*network.Host, error) {
	key := catalog.NewSigner().Private()
	return network.New(network.Config{Key: key, Ticket: ticket.Private(), Endorsement: ticket.Endorsement(), Listen: listen, Trackers: trackers, NoRelay: true})
}

// visitDialTimeout is how long a visitor tries to reach a tracker.
const visitDialTimeout = 10 * time.Second

// Heard is what a swarm's trackers have said of its catalogue.
type Heard struct {
	// Envelopes holds the signed catalogues that the trackers have. They have not been verified.
	Envelopes [][]byte
	// Confirmed holds those of the Envelopes that came from a tracker which has caught up with the swarm.
	Confirmed [][]byte
	// Newest holds those of the Envelopes that came from a tracker which is sure that the swarm has no newer catalogue.
	Newest [][]byte
	// Admitted lists the trackers that admitted the visitor.
	Admitted []wire.Peer
	// Denial is why a tracker refused the visitor, if one did.
	Denial *wire.Denied
}

// AskCatalogs asks the invite's trackers for their catalogues, all at once, until each has answered or ctx ends. It
// visits them with the given identity, and with the invite's ticket.
func AskCatalogs(ctx context.Context, invite catalog.Invite, identity catalog.Signer) (Heard, error) {
	return AskCatalogsUntil(ctx, invite, identity, func(Heard) bool { return false })
}

// AskCatalogsUntil is like AskCatalogs, but waits for no more trackers once it has heard enough.
func AskCatalogsUntil(ctx context.Context, invite catalog.Invite, identity catalog.Signer, enough func(Heard) bool) (Heard, error) {
	return askCatalogs(ctx, invite, identity, visitDialTimeout, enough)
}

// AskReachableCatalogs is like AskCatalogs, but waits only for the trackers that are reached within dialTimeout. Once one has
// answered that has heard from the swarm, the others get as long again.
func AskReachableCatalogs(ctx context.Context, invite catalog.Invite, identity catalog.Signer, dialTimeout time.Duration) (Heard, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	hurry := sync.OnceFunc(func() { time.AfterFunc(dialTimeout, cancel) })
	return askCatalogs(ctx, invite, identity, dialTimeout, func(heard Heard) bool {
		if len(heard.Newest) > 0 || len(heard.Confirmed) > 0 {
			hurry()
		}
		return false
	})
}

func askCatalogs(ctx context.Context, invite catalog.Invite, identity catalog.Signer, dialTimeout time.Duration, enough func(Heard) bool) (heard Heard, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	host, err := network.New(network.Config{Key: identity.Private(), Ticket: invite.Ticket.Private(), Endorsement: invite.Ticket.Endorsement(), NoRelay: true})
	if err != nil {
		return heard, err
	}
	defer host.Close()
	var mu sync.Mutex
	var visits sync.WaitGroup
	for _, tracker := range invite.Trackers {
		visits.Go(func() {
			envelopes, state, err := trackerclient.Catalogs(ctx, host, tracker, dialTimeout)
			mu.Lock()
			defer mu.Unlock()
			heard.Envelopes = append(heard.Envelopes, envelopes...)
			if state.CatalogConfirmed {
				heard.Newest = append(heard.Newest, envelopes...)
			}
			if state.Ready {
				heard.Confirmed = append(heard.Confirmed, envelopes...)
			}
			if denial, denied := errors.AsType[*wire.Denied](err); denied {
				heard.Denial = denial
			} else if err == nil {
				heard.Admitted = append(heard.Admitted, tracker)
			}
			if enough(heard) {
				cancel()
			}
		})
	}
	visits.Wait()
	return heard, nil
}

// VisitStandIns calls standin.Swap for some seeds and donors. It returns the answers by the peers' ids.
func VisitStandIns(ctx context.Context, ticket catalog.Signer, peers []wire.Peer, version uint64, offered []byte) (map[wire.PeerID]standin.Swapped, error) {
	const askedAtOnce = 64
	host, err := temporaryHost("", ticket, nil)
	if err != nil {
		return nil, err
	}
	defer host.Close()
	var mu sync.Mutex
	answers := make(map[wire.PeerID]standin.Swapped)
	var asking errgroup.Group
	asking.SetLimit(askedAtOnce)
	for _, p := range peers {
		asking.Go(func() error {
			answer, err := standin.Swap(ctx, host, p, version, offered)
			mu.Lock()
			defer mu.Unlock()
			if err == nil || answer.CutShort {
				answers[p.ID] = answer
			}
			return nil
		})
	}
	err = asking.Wait()
	return answers, err
}

// swarmsCatalogs returns the seed's own copy of the catalogue, and those of the trackers that answer.
func (s *Seed) swarmsCatalogs() []publish.Copy {
	const dialTimeout = 3 * time.Second
	var heard Heard
	if signer, err := s.operator.Signer(); err == nil && !s.host.Paused() {
		ctx, cancel := context.WithCancel(s.ctx)
		defer cancel()
		go cancelAtPause(ctx, cancel, s.host)
		invite := s.cfg.Invite
		invite.Trackers = WithLocalAddrs(s.metadata.Trackers())
		heard, _ = AskReachableCatalogs(ctx, invite, signer, dialTimeout) // A machine that cannot open a socket hears nothing.
	}
	copies := []publish.Copy{{Envelope: s.metadata.Envelope()}}
	for _, envelope := range heard.Envelopes {
		copies = append(copies, publish.Copy{Envelope: envelope})
	}
	return copies
}

// OfferCatalog sends a signed catalogue of the given version to the invite's trackers, without joining the swarm.
func OfferCatalog(ctx context.Context, invite catalog.Invite, envelope []byte, version uint64) error {
	host, err := temporaryHost("", invite.Ticket, nil)
	if err != nil {
		return err
	}
	defer host.Close()
	return trackerclient.Announce(ctx, host, invite.Trackers, envelope, version)
}
