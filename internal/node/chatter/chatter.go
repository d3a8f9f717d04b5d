// Package chatter runs models on a volunteer's machine, and fetches their weights from the swarm as they are needed.
// It also manages the models that are on the disk: it pulls, imports, exports and removes them.
//
// A chat begins in chat.go. Package node starts the parts that a Chatter works with, and stops them.
package chatter

import (
	"context"
	"log/slog"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/node/swarmdir"
	"github.com/kestrel-commons/kestrel/internal/peer/exchange"
	"github.com/kestrel-commons/kestrel/internal/peer/pager"
	"github.com/kestrel-commons/kestrel/internal/standin"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// Config holds the running parts of a node that a Chatter works with, and its settings.
type Config struct {
	// DataDir is the chatter's data folder.
	DataDir string
	// SwarmDir is the folder in which the chatter keeps what it knows of this swarm.
	SwarmDir string

	Metadata    *metadata.Store
	Store       *store.Store
	Inventory   *inventory.Inventory
	Trackers    *standin.Client
	Exchange    *exchange.Exchange
	DownloadCap *exchange.DownloadCap
	// SiblingMetadata has the catalogue and manifests of the same owner's donor, which need not be running. It is nil if there are none.
	SiblingMetadata *metadata.Store
	// Paused returns the reason why the chatter may not use the network, or nil if it may.
	Paused func() error
	// Patience is how long a chat waits for weights without any progress. Zero means exchange.DefaultPatience.
	Patience time.Duration
	// Private means that the chatter must save nothing that comes from the text of a chat.
	Private bool
	// EndedPrivacy identifies the latest period of privacy that has ended. It is empty if there has been none.
	EndedPrivacy string
	// Preload names the models whose staged versions are fetched in the background.
	Preload []string
	// BeforeChat is called as each chat begins.
	BeforeChat func()
	// OwnedByService means that the folder belongs to a user who exists only to run Kestrel.
	OwnedByService bool
	// PublishedFrom returns the versions that have been published from a file on this machine.
	PublishedFrom func(path string) []manifest.Hash

	// TokenTime is how long the synthetic engine takes for each token, so that it can imitate a real model's speed.
	TokenTime time.Duration
	// Llama holds the settings of the engine that runs real models.
	Llama llama.Config

	Log *slog.Logger
}

// Chatter runs models. It is safe for concurrent use.
type Chatter struct {
	cfg Config
	// ctx ends when the node stops, and its cause says why.
	ctx context.Context

	disk       disk
	keeper     *keeper
	resolver   resolver
	fetcher    *fetcher
	prefetcher *pager.Prefetcher
	filler     *pager.Filler
	idle       *idler
	owned      *ownedModels

	models loadedModels
	waits  waits
	gate   chatGate
	// planning lets one export at a time look at the disk's room and set its share aside.
	planning     sync.Mutex
	destinations destinations
}

// New returns a Chatter whose chats and downloads all end when ctx does.
// The caller must run RunHousekeeping, and call CloseEngines after ctx has ended.
func New(ctx context.Context, cfg Config) *Chatter {
	c := &Chatter{cfg: cfg, ctx: ctx, disk: disk{cfg.Store, pager.NewRoom(cfg.Store)}}
	c.keeper = &keeper{record: KeptRecord(cfg.DataDir), store: cfg.Store, proofs: metadata.Proofs{Store: cfg.Metadata}}
	c.keeper.mend()
	c.models.keepAlive = cfg.Llama.KeepAlive.Or(-1)
	c.models.log = cfg.Log
	c.destinations.cfg = &c.cfg
	c.models.ramBytes = MemoryBytes()
	c.destinations.settleExports(cfg.DataDir, cfg.Log)
	c.clearStaleRemovals()
	c.owned = newOwnedModels(&c.cfg)
	c.resolver = resolver{
		cfg: &c.cfg, disk: c.disk,
		fingerprints: newFingerprints(filepath.Join(cfg.SwarmDir, swarmdir.Replies), cfg.Private, cfg.Log),
		otherSwarms:  sync.OnceValue(func() map[string][]record { return readOtherSwarms(&c.cfg) }),
	}
	c.resolver.fingerprints.noticeGap(continuityOf(cfg.SwarmDir), cfg.Metadata.All(), cfg.Metadata.CatalogAsOpened().Models...)
	c.fetcher = &fetcher{Exchange: cfg.Exchange, cfg: &c.cfg, disk: c.disk}
	c.prefetcher = pager.NewPrefetcher(c.fetcher, cfg.Trackers)
	c.filler = pager.NewFiller(pager.FillerConfig{Exchange: c.fetcher, Store: cfg.Store})
	c.idle = newIdler(c)
	return c
}

// RunHousekeeping keeps the cache within its cap, records the speed of downloads, and saves the goals for idle time.
// It returns when the context given to New has ended, and nothing more is being fetched in the background.
func (c *Chatter) RunHousekeeping() {
	var tasks sync.WaitGroup
	tasks.Go(c.tendCache)
	tasks.Go(c.tendHoldings)
	tasks.Go(func() { c.keeper.keepMending(c.ctx) })
	if models := c.cfg.Metadata.All(); len(models) > 0 {
		// This also gives the folder of an earlier version its spare files. A failure is reported by the next chat or pull.
		_ = c.cfg.Metadata.RewriteIfDamaged(models[0])
	}
	tasks.Go(func() { c.fetcher.recordSpeed(c.ctx) })
	tasks.Go(func() { c.idle.run(c.ctx) })
	tasks.Go(func() { c.resolver.fingerprints.keepSaving(c.ctx) })
	tasks.Wait()
}

// CloseEngines waits until every chat has returned, and frees the memory of the loaded models. No chat can start afterwards.
func (c *Chatter) CloseEngines() error {
	err := c.models.close()
	_ = c.resolver.fingerprints.flush() // An earlier failure to save has been logged.
	return err
}

// KeepAlive changes how long the loaded versions of a model stay in memory, counting from now or from the end of their chats.
// Zero unloads them, and a negative time means no limit. That holds until they are unloaded. It reports whether any was loaded.
func (c *Chatter) KeepAlive(_ context.Context, model string, keepAlive time.Duration) (loaded bool, _ error) {
	for _, m := range c.resolver.versions(strings.Replace(model, "~", "@", 1)) {
		loaded = c.models.setKeepAlive(m, keepAlive) || loaded
	}
	return loaded, nil
}

// within returns a context that ends when ctx does, or when the node stops.
func (c *Chatter) within(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(c.ctx, func() { cancel(context.Cause(c.ctx)) })
	return ctx, func() { stop(); cancel(nil) }
}

// List returns the swarm's models, and how much of each the chatter has.
func (c *Chatter) List(ctx context.Context) ([]inventory.Model, error) {
	c.cfg.Store.Imports.Relink()
	return c.cfg.Inventory.List(ctx, c.describe)
}

// Show describes one model, fetching its manifest if need be.
func (c *Chatter) Show(ctx context.Context, model string) (inventory.Model, error) {
	m, err := c.resolver.choose(ctx, model)
	if err != nil {
		return inventory.Model{}, err
	}
	// A manifest is known before it is saved, and `import --scan` reads its file next. A failure is reported by whatever needs the file.
	_ = c.cfg.Metadata.RewriteIfDamaged(m)
	return c.describe(m), nil
}

// describe adds what only a chatter knows to the inventory's description of a model.
func (c *Chatter) describe(m *manifest.Manifest) inventory.Model {
	model := c.cfg.Inventory.Describe(m)
	model.Files = c.cfg.Store.Imports.FilesInUse(m.Contains)
	model.Kept = c.cfg.Store.Cache.Kept().Has(m) && len(model.Files) == 0
	model.Running, model.Loaded = c.models.describe(m)
	model.IdleGoal, model.IdleHalted = c.IdleGoal(m)
	return model
}
