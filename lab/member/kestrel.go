//go:build linux

package member

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/peer/exchange"
	"github.com/kestrel-commons/kestrel/internal/peer/pager"
	"github.com/kestrel-commons/kestrel/internal/peer/schedule"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
	"github.com/kestrel-commons/kestrel/lab/scenario"
	"github.com/kestrel-commons/kestrel/lab/webserver"
	"github.com/kestrel-commons/kestrel/lab/workload"
)

// startUp is the cause of the wait from a process's start until it can ask for slices.
const startUp = "start-up"

// Kestrel returns the System that runs the product's own node, with its default
// settings. With seedOnly it is the baseline in which every slice comes from the seed.
func Kestrel(seedOnly bool) System {
	return func(ctx context.Context, spec Spec, log *slog.Logger) (Peer, error) {
		invite, err := catalog.ParseInvite(spec.Invite)
		if err != nil {
			return nil, err
		}
		k := &kestrel{spec: spec, log: log}
		started := make(chan struct{})
		defer close(started)
		models := func() []catalog.Model {
			<-started
			if k.Member == nil {
				return nil
			}
			return k.Metadata().Catalog().Models
		}
		cfg := node.Config{
			DataDir: spec.DataDir, Invite: invite, Listen: spec.Listen, DiskBytes: spec.DiskBytes,
			OperatorDir: spec.OperatorDir, NewSwarm: spec.NewSwarm, SeedOnly: seedOnly, Log: log,
			WebEdge: webserver.NewTransport(func() *network.Host { <-started; return k.Host() }),
		}
		if spec.BesideSeed {
			cfg.Hosting.OnThisMachine = func(id wire.PeerID) bool { return id == invite.Seeds[0].ID }
		}
		k.closeLink, err = connect(&cfg, spec, models)
		if err != nil {
			return nil, err
		}
		err = k.start(ctx, cfg)
		if err != nil {
			return nil, errors.Join(err, k.closeLink())
		}
		if spec.WebDir != "" {
			webserver.Serve(k.Host(), spec.WebDir)
		}
		return k, nil
	}
}

// WireRole is the node's role in the product's terms.
func (s Spec) WireRole() wire.Role {
	return map[scenario.Role]wire.Role{
		scenario.Seed: wire.Seed, scenario.Tracker: wire.Tracker, scenario.Donor: wire.Donor, scenario.Chatter: wire.Chatter,
	}[s.Role]
}

type kestrel struct {
	node.Member
	// peer is the node unless it is a tracker, and tracker and chatter are the node if it has that role.
	peer    *node.Peer
	tracker *node.Tracker
	chatter *node.Chatter

	spec Spec
	log  *slog.Logger

	closeLink func() error

	// pager, stopwatch and engine run a chatter's model. They are nil until its first turn.
	model     *manifest.Manifest
	pager     *pager.Pager
	stopwatch *Stopwatch
	engine    *synth.Engine
	// drafting is nil unless the engine makes drafts.
	drafting *drafting
	// turns counts the turns that this process has ended.
	turns int
}

// start starts the node in the role that its spec gives.
func (k *kestrel) start(ctx context.Context, cfg node.Config) error {
	member, err := startAs(ctx, k.spec.Role, cfg)
	if err != nil {
		return err
	}
	k.Member = member
	switch n := member.(type) {
	case *node.Tracker:
		k.tracker = n
	case *node.Seed:
		k.peer = n.Peer
	case *node.Donor:
		k.peer = n.Peer
	case *node.Chatter:
		k.peer = n.Peer
		k.chatter = n
	}
	return nil
}

func startAs(ctx context.Context, role scenario.Role, cfg node.Config) (node.Member, error) {
	switch role {
	case scenario.Tracker:
		return node.StartTracker(ctx, cfg)
	case scenario.Seed:
		return node.StartSeed(ctx, cfg)
	case scenario.Donor:
		return node.StartDonor(ctx, cfg)
	default:
		return node.StartChatter(ctx, cfg)
	}
}

// Stats returns how much the node has uploaded and downloaded. A tracker moves no slices.
func (k *kestrel) Stats() exchange.Stats {
	if k.peer == nil {
		return exchange.Stats{}
	}
	return k.peer.Stats()
}

// Join waits until the node has a tracker, and has learnt from it whether it can be dialled.
// Nothing waits for a chatter to join.
func (k *kestrel) Join(ctx context.Context) error {
	if k.spec.Role == scenario.Tracker || k.spec.Role == scenario.Chatter {
		return nil
	}
	for k.Self().Reach == wire.ReachUnknown || k.peer.TrackerClient().Connected() == 0 {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(200 * time.Millisecond):
		}
	}
	return nil
}

func (k *kestrel) Hurry(on bool) { k.tracker.Tracker().SetUnpaced(on) }

func (k *kestrel) relayedBytes() (int64, error) { return k.RelayedBytes(), nil }

func (k *kestrel) Chat(ctx context.Context, turn workload.Turn) (outcome Outcome, err error) {
	defer func() { k.turns++ }()
	outcome.Waits = map[string]Wait{}
	if k.engine == nil {
		if err := k.load(ctx); err != nil {
			return outcome, err
		}
		outcome.Waits[startUp] = Wait{Time: time.Duration(Now() - k.spec.Started)}
	}
	if k.drafting != nil {
		number := k.spec.FirstTurn + k.turns
		k.drafting.beginTurn(k.spec.Drafts.Needs[number], uint64(k.spec.ID)<<16|uint64(number))
	}
	ctx, forgetDrafts := context.WithCancel(ctx)
	defer forgetDrafts()
	before := k.Stats().Waits
	end := k.pager.Turn()
	k.pager.Prompt(chatter.PromptTokens(k.model, turn.Request))
	outcome.ReplySHA256, err = turn.Play(ctx, k.engine, func() {
		k.stopwatch.Wrote()
		k.pager.Token()
	})
	end()
	for cause, w := range k.Stats().Waits {
		outcome.addWait(schedule.Cause(cause).String(), Wait(before[cause]), Wait(w))
	}
	outcome.Lap = k.stopwatch.Lap()
	return outcome, err
}

// load puts the synthetic engine on the node's pager, with a stopwatch between them.
func (k *kestrel) load(ctx context.Context) (err error) {
	k.pager, err = k.chatter.Pager(ctx, k.spec.Model)
	if err != nil {
		return err
	}
	m, ok := k.Metadata().Named(k.spec.Model)
	if !ok {
		return errors.New("the model was withdrawn")
	}
	k.model = m
	k.stopwatch = &Stopwatch{Weights: k.pager}
	if k.spec.Drafts != nil {
		k.drafting = newDrafting(k.pager, k.spec.Drafts, m.Dense(), k.spec.TokenTime)
		k.stopwatch.Weights = k.drafting
	}
	k.engine = synth.New(m, k.stopwatch, synth.Options{TokenTime: k.spec.TokenTime})
	k.chatter.Store().Watch(func(e store.Event) { // The watch lasts until the store is closed.
		if e.Kind == store.Stored {
			for _, ref := range m.Refs(e.Hash) {
				k.stopwatch.Arrived(int(ref.Index))
			}
		}
	})
	return nil
}

func (k *kestrel) Close() error {
	k.log.Info("final figures", "self", k.Self().ID, "reach", k.Self().Reach, "stats", k.Stats())
	return errors.Join(k.Member.Close(), k.closeLink())
}
