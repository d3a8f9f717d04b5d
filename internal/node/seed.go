package node

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/peer/webseed"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Seed is a node that serves the operator's own copies of the models.
type Seed struct {
	*Peer
	operator *publish.Folder
	files    *store.Origin
	// lacksRecords is true while a listed model cannot be served because its records are damaged or missing.
	lacksRecords atomic.Bool
	webWatch     *webseed.Watch

	// offerMu is held while the seed changes what it uploads, and guards published and retired. Those are the versions that have
	// files here, and that the operator's folder lists or has retired.
	offerMu            sync.Mutex
	published, retired []store.Source
	// leftOut, which offerMu guards too, lists the versions that were suspended when the files were last opened.
	leftOut []manifest.ModelID

	mu sync.Mutex
	// ownersPause is why the owner has paused the seed, or is empty.
	ownersPause string
}

// StartSeed starts a seed that serves the models in cfg.OperatorDir.
func StartSeed(ctx context.Context, cfg Config) (*Seed, error) {
	return start(ctx, wire.Seed, cfg, func(n *Node) (*Seed, error) {
		operator, err := publish.Open(cfg.OperatorDir)
		if err != nil {
			return nil, err
		}
		if cfg.Enlist != nil {
			if err := cfg.Enlist(); err != nil {
				return nil, err
			}
		}
		n.metadata.SetDiskPatience(holderDiskPatience)
		files := store.NewOrigin()
		files.Swarm = cfg.Invite.Root
		n.own(files)
		s := &Seed{Peer: startPeer(n, files, nil), operator: operator, files: files, ownersPause: cfg.Paused}
		s.webWatch = webseed.NewWatch(s.web, s.webOrigins, n.log)
		n.tasks.Go(func() { s.webWatch.Run(n.ctx) })
		s.followFolder()
		n.tasks.Go(s.watchOperator)
		n.tasks.Go(s.followSwarm)
		n.tasks.Go(s.heedRestorations)
		n.tasks.Go(s.tellFormerServers)
		n.forgetRetired()
		return s, nil
	})
}

// followFolder starts serving the operator's folder, and then the tracker client. A seed that took a tracker's catalogue first would
// tell nobody of a conflicting one in its folder, whatever that has banned or replaced.
func (s *Seed) followFolder() {
	const patience = 10 * time.Second // A drive may hang.
	read, noteRead := context.WithTimeout(s.ctx, patience)
	s.tasks.Go(func() {
		defer noteRead()
		s.operator.Follow(s.ctx, s.log, func(snapshot publish.Snapshot) error {
			defer noteRead()
			return s.serve(snapshot)
		})
	})
	s.run("tracker client", func(ctx context.Context) error {
		<-read.Done()
		return s.trackerClient.Run(ctx)
	})
}

// heedRestorations tells the exchange which repairs the trackers vouch for, until the seed stops.
func (s *Seed) heedRestorations() {
	for {
		select {
		case <-s.ctx.Done():
			return
		case orders := <-s.trackerClient.Orders():
			s.exchange.Restoring(orders.Restorations)
		}
	}
}

// Go runs a task beside the seed, with a context that ends when the seed stops. Close waits for the task.
func (s *Seed) Go(task func(context.Context)) { s.tasks.Go(func() { task(s.ctx) }) }

// SetLimits applies a new limit on the rate of upload. A seed downloads and stores nothing.
func (s *Seed) SetLimits(l Limits) { setRate(s.up, l.UpBytesPerS) }

// Origin returns the slices that the seed serves.
func (s *Seed) Origin() *store.Origin { return s.files }

// watchOperator logs an error whenever the swarm has a newer catalogue than the operator's folder, as after restoring
// an old backup.
func (s *Seed) watchOperator() {
	for range s.metadata.Watch(s.ctx) {
		if err := s.CheckOperator(); errors.Is(err, publish.ErrBehind) {
			s.log.Error("changes to the catalogue will not reach the swarm", "error", err)
		}
		s.pauseIfDue()
	}
}

// SetPaused stops all of the seed's traffic at once, or resumes it if the reason is empty.
func (s *Seed) SetPaused(reason string) {
	s.mu.Lock()
	s.ownersPause = reason
	s.mu.Unlock()
	s.pauseIfDue()
}

// pauseIfDue keeps the seed paused while its owner wants that, or its key is in use at another address.
func (s *Seed) pauseIfDue() {
	s.mu.Lock()
	defer s.mu.Unlock()
	reason := cmp.Or(s.ownersPause, s.whyReplaced())
	if reason == "" { // A catalogue that was taken during a pause goes out now.
		s.operator.NoteAnnounced(s.metadata.Catalog())
	}
	if reason == *s.paused.Load() {
		return
	}
	if reason != s.ownersPause {
		s.log.Error("this seed has stopped serving", "reason", reason)
	}
	s.Peer.SetPaused(reason)
}

// whyReplaced says so if a catalogue that the operator's folder lacks has moved this seed to another address. The seed
// there has the same id, so peers would take one for the other, and only that one has what is published from now on.
func (s *Seed) whyReplaced() string {
	id := s.Self().ID
	swarms := s.metadata.Catalog()
	addr := swarms.SeedAddrs[id]
	mark := filepath.Join(s.cfg.DataDir, movedToFile)
	reason := "the swarm's catalogue has moved this seed to " + addr
	if movedTo, _ := os.ReadFile(mark); addr != "" && string(movedTo) == addr {
		return reason + "; if that is this machine, delete " + mark + " and start again"
	}
	if addr == "" || addr == s.cfg.Hosting.Advertised {
		return ""
	}
	own, err := s.operator.Catalog()
	if err != nil || own.SeedAddrs[id] == addr || own.Follows(swarms) {
		return ""
	}
	// A restored folder may be on the very machine that the seed moved to. Any other has been left behind, even if it catches up.
	if !s.operator.MayBeOld() {
		_ = durable.WriteFile(mark, []byte(addr), 0o600) // Without the mark, the seed is paused until the folder catches up.
	}
	return reason + "; if it has not moved, run `kestrel catch-up --dry-run` here"
}

// servedDir, in a swarm's folder, has a seed's records of the versions that it has served.
const servedDir = "served"

// movedToFile holds the address at which another machine has taken this seed's place.
const movedToFile = "moved-to"

// CheckOperator returns an error if the catalogue in the operator's folder cannot be read, or lacks changes that the
// swarm's has, or has taken some that may be a thief's.
func (s *Seed) CheckOperator() error {
	return s.operator.CheckAgainst(append(s.metadata.Rivals(), s.metadata.Envelope())...)
}

// LacksRecords reports whether the seed cannot serve a listed model, because what the operator's folder records about
// the model is damaged or missing.
func (s *Seed) LacksRecords() bool { return s.lacksRecords.Load() }
