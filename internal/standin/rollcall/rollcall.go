// Package rollcall lets donors keep the swarm's copies up among themselves while no tracker answers.
//
// Each donor visits every donor that can be dialled, again and again. In a visit both say what they hold, prove a sample of that, and
// name other donors (visit.go). A donor counts only what it has been told at first hand (roster.go). It puts that into the tracker's
// index, has package placement plan for the whole swarm (plan.go), and fetches its own share (copier.go). It never deletes anything.
//
// The protocol is in wire/rollcall.go, and journal/repair-without-trackers.md has the reasons.
package rollcall

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// DefaultRound is the time between two visits to one donor, in a small swarm that is changing.
const DefaultRound = 5 * time.Second

// These times are in units of Config.Round.
const (
	// settleRounds is how long a donor counts before it copies, which outlasts a tracker's restart. A newcomer, which is empty and has
	// never had a tracker, waits half a round.
	settleRounds = 30
	// catchUpRounds is how long a tracker that answers may take to give orders, before a roll call begins.
	catchUpRounds = 8
	// drawRounds is how long the donors use one draw of lots.
	drawRounds = 12
	// askRounds is the least time between two requests for a catalogue.
	askRounds = 4
	// distrustRounds is how long a donor that has failed a proof does not count.
	distrustRounds = 120
	ticksPerRound  = 20
)

// Keeper is the donor for which a RollCall works. A donor.Unled is one.
type Keeper interface {
	// Offer returns the donor's standing, its room, and the models that it does not want.
	Offer() wire.RollCall
	// Keeps reports whether the donor has a verified copy of a slice.
	Keeps(manifest.Slice) bool
	// Fetch makes a copy.
	Fetch(context.Context, wire.Assignment)
}

// Trackers is the donor's client of the trackers. A *trackerclient.Client is one.
type Trackers interface {
	InTouch() bool
	Led() bool
	ShutOut() error
	Remembered() []wire.Source
	Remember([][]wire.Source)
}

// Config holds the settings and dependencies of a RollCall.
type Config struct {
	Host     *network.Host
	Metadata *metadata.Store
	Holdings store.Reader
	Trackers Trackers
	// Upload is the owner's cap on the rate of upload. It may be nil.
	Upload *rate.Limiter
	// Ration limits the proofs that each network gets, in visits and in audits together.
	Ration *network.SubnetLimiter
	// InInvites means that the owner lets this donor's address go into other members' invites.
	InInvites bool
	// Round scales all the times of a roll call. Zero selects DefaultRound. The donors of a swarm should have the same.
	Round time.Duration
	Log   *slog.Logger
}

// A RollCall is one donor's count of the swarm's copies. It is safe for concurrent use.
type RollCall struct {
	cfg    Config
	id     wire.PeerID
	keeper Keeper
	upload *network.Cap
	// visits limits the visits that each subnet may pay.
	visits *network.SubnetLimiter
	// extraProofs is what each subnet gets beyond Config.Ration while the donor keeps a roll call.
	extraProofs *network.SubnetLimiter
	// askings limits how often the donor asks one that has a tracker for its catalogue.
	askings *rate.Limiter
	own     ownHoldings

	mu sync.Mutex
	// roster is nil while the donor has a tracker.
	roster *roster
}

// New returns a RollCall, which does nothing until it is Run.
func New(cfg Config) *RollCall {
	cfg.Round = cmp.Or(cfg.Round, DefaultRound)
	// One subnet may have a whole swarm, which visits about as often as a round allows.
	perS := rate.Limit(4 * donorsPerRound / cfg.Round.Seconds())
	return &RollCall{
		cfg: cfg, id: cfg.Host.Self().ID, upload: network.NewCap(cfg.Upload), visits: network.NewSubnetLimiter(perS, 4*donorsPerRound),
		extraProofs: network.NewSubnetLimiter(perS/2, maxSamples*donorsPerRound),
		askings:     rate.NewLimiter(rate.Every(askRounds*cfg.Round), 1),
	}
}

// Run answers other donors' visits, and keeps a roll call whenever the donor has no tracker, until ctx ends.
func (c *RollCall) Run(ctx context.Context, keeper Keeper) error {
	c.keeper = keeper
	c.cfg.Host.Handle(network.RollCall, func(conn network.Conn) { c.receive(ctx, conn) })
	newcomer := len(c.cfg.Holdings.List()) == 0
	for since := time.Now(); ctxtime.Sleep(ctx, c.cfg.Round/4); {
		patience := c.cfg.Round
		if c.cfg.Trackers.InTouch() {
			newcomer = false
			patience *= catchUpRounds
		}
		switch {
		case !c.isNeeded():
			since = time.Now()
		case newcomer, time.Since(since) >= patience:
			c.keep(ctx, newcomer)
		}
	}
	return nil
}

// isNeeded reports whether no tracker gives orders. One that answers may be restarted before it ever does.
func (c *RollCall) isNeeded() bool {
	return !c.cfg.Trackers.Led() && c.cfg.Trackers.ShutOut() == nil && !c.cfg.Host.Paused()
}

// keep visits, plans and copies, until a tracker is back or ctx ends.
func (c *RollCall) keep(ctx context.Context, newcomer bool) {
	c.cfg.Log.Debug("no tracker answers, so this donor counts and repairs copies with the other donors")
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := newRoster(c.id, c.cfg.Round, newcomer, time.Now())
	c.setRoster(r)
	defer c.setRoster(nil)

	copies := newCopier(c.cfg.Metadata, c.keeper)
	tasks.Go(func() { copies.run(ctx) })
	tasks.Go(func() {
		for ctxtime.Sleep(ctx, r.period()/4) {
			copies.replace(c.plan(r, time.Now()))
			c.cfg.Trackers.Remember([][]wire.Source{r.dialable(nil)})
		}
	})
	var models []*manifest.Manifest
	for tick := 0; c.isNeeded() && ctxtime.Sleep(ctx, c.cfg.Round/ticksPerRound); tick++ {
		now := time.Now()
		if listed := c.models(); !slices.Equal(listed, models) {
			models = listed
			r.recount(now)
		}
		if tick%ticksPerRound == 0 {
			r.addContacts(c.contacts())
		}
		for _, to := range r.due(now) {
			tasks.Go(func() { c.visit(ctx, r, to) })
		}
	}
}

// models returns the released models whose manifests the donor has. A staged one waits for its operator.
func (c *RollCall) models() []*manifest.Manifest {
	signed := c.cfg.Metadata.Catalog()
	return slices.DeleteFunc(slices.Clone(c.cfg.Metadata.Models()), func(m *manifest.Manifest) bool { return signed.IsStaged(m.ID()) })
}

// contacts returns the donors that this node knows of without a roll call: those that it remembers, and the members on its LAN.
func (c *RollCall) contacts() []wire.Peer {
	nearby := slices.DeleteFunc(c.cfg.Host.Nearby().Peers(), func(p wire.Peer) bool { return p.Role == wire.Seed })
	return append(nearby, c.remembered()...)
}

func (c *RollCall) remembered() (peers []wire.Peer) {
	for _, source := range c.cfg.Trackers.Remembered() {
		if source.Role == wire.Donor && source.Reach == wire.ReachDialable {
			peers = append(peers, source.Peer)
		}
	}
	return peers
}

func (c *RollCall) setRoster(r *roster) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.roster = r
}

func (c *RollCall) current() *roster {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.roster
}

// Donors returns, in random order, the donors that answer this one's dials. It returns none while a tracker answers.
func (c *RollCall) Donors() []wire.Source { return c.current().dialable(nil) }

// Holders returns those of Donors that have a slice.
func (c *RollCall) Holders(ref manifest.Ref) []wire.Source {
	holders := c.current().dialable(func(a *account) bool { return a.held.has(ref) })
	for i := range holders {
		holders[i].Whole = true
	}
	return holders[:min(len(holders), wire.MaxSources)]
}
