package node

import (
	"path/filepath"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/node/swarmdir"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Volunteer is a peer that keeps slices on its owner's disk, within its owner's limits: a donor or a chatter.
type Volunteer struct {
	*Peer
	store     *store.Store
	inventory *inventory.Inventory
	// chatted means that a chat has begun since the start.
	chatted atomic.Bool
}

// startVolunteer opens the store of slices, and starts trading them.
func startVolunteer(n *Node) (*Volunteer, error) {
	v := new(Volunteer)
	dir := filepath.Join(n.cfg.DataDir, SlicesDir)
	opts := store.Options{CapBytes: n.cfg.DiskBytes, HeadroomBytes: n.cfg.HeadroomBytes, SiblingDir: n.cfg.siblingSlicesDir(), Log: n.log}
	opts.Medium = n.cfg.Medium
	if n.role == wire.Chatter {
		opts = asCache(opts, n.cfg.DataDir)
		ofOtherSwarms := modelsInUse(n.cfg.DataDir, n.swarmDir)
		opts.Models = func() []*manifest.Manifest { return append(n.metadata.All(), ofOtherSwarms()...) }
		opts.HideUse = n.cfg.Private || n.cfg.Offline
		if n.cfg.Private {
			opts.OrderFile = "" // The order would show which experts the latest chats have used.
			opts.BeforeAdd = readPublicList(n.cfg.DataDir).strike
		} else if n.cfg.Offline {
			opts.BeforeAdd = (&offlinePrivacy{dir: n.cfg.DataDir, volunteer: v}).strike
		} else {
			opts.MayTakeIn = func() bool { return !MayBePrivate(n.cfg.DataDir) }
		}
	}
	slices, err := store.Open(dir, opts)
	if err != nil {
		return nil, err
	}
	n.own(slices)
	n.tasks.Go(func() { slices.Quarantine.Recover(n.ctx) })
	v.store = slices
	v.Peer = startPeer(n, slices, slices)
	v.inventory = inventory.New(inventory.Config{
		Metadata: n.metadata, Store: slices, Trackers: v.trackers, Paused: v.Paused,
		OtherSwarms: func() ([]*manifest.Manifest, error) { return swarmdir.InUse(n.cfg.DataDir, n.swarmDir) },
	})
	return v, nil
}

// asCache adds to some options what makes a store the cache of the chatter in dataDir.
func asCache(opts store.Options, dataDir string) store.Options {
	opts.Evict = true
	opts.OrderFile = filepath.Join(dataDir, lastUsedFile)
	opts.LoadKept = chatter.KeptRecord(dataDir).Load
	opts.CheckCap = func(s *store.Store, capBytes int64) error {
		return chatter.CheckCache(dataDir, s.Dir(), capBytes, s.Imports.Imported)
	}
	return opts
}

// modelsInUse returns a function that lists the models of a node's swarms, except the one whose folder is given. It reads them
// once, since they do not change while the node's folder is locked.
func modelsInUse(dataDir, exceptSwarmDir string) func() []*manifest.Manifest {
	return sync.OnceValue(func() []*manifest.Manifest {
		models, _ := swarmdir.InUse(dataDir, exceptSwarmDir) // Without them, slices are evicted in the order of use alone.
		return models
	})
}

// TrimCache brings the cache of the chatter in dataDir within a cap. It fails if that chatter is running. The same
// owner's donor, if any, is in donorDir.
func TrimCache(dataDir, donorDir string, capBytes int64) error {
	lock, err := Lock(dataDir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := markFormat(dataDir); err != nil {
		return err
	}
	opts := store.Options{CapBytes: capBytes, SiblingDir: filepath.Join(donorDir, SlicesDir), Models: modelsInUse(dataDir, "")}
	cache, err := store.Open(filepath.Join(dataDir, SlicesDir), asCache(opts, dataDir))
	if err != nil {
		return err
	}
	cache.Cache.Trim()
	return cache.Close()
}

// WithdrawnHere returns the names of the withdrawn models of which the volunteer has slices.
func (v *Volunteer) WithdrawnHere() []string { return v.inventory.WithdrawnHere() }

// Store returns the slices that the volunteer keeps.
func (v *Volunteer) Store() *store.Store { return v.store }

// Limits are the part of a Config that can be changed while a chatter or a donor runs.
type Limits struct {
	// DiskBytes caps the size of the slices on the disk, and HeadroomBytes is how much of the disk is always left
	// free.
	DiskBytes, HeadroomBytes int64
	// UpBytesPerS and DownBytesPerS cap the rates of upload and download. Zero means no cap.
	UpBytesPerS, DownBytesPerS int64
	// IdleHalted, unless it is empty, stops a chatter from fetching in the background, a donor from taking new copies,
	// and either from fetching for other peers. It gives the reason.
	IdleHalted string
	// NoFill keeps a chatter from fetching the rest of a model unless its user asks for that.
	NoFill bool
}

// SetLimits applies new limits. The rates change at once. A node that is over its new disk cap deletes slices within a
// minute, but keeps those that a chat is using, and a donor keeps the swarm's last copies.
func (v *Volunteer) SetLimits(l Limits) {
	_, oldCap := v.store.Room.Usage()
	v.store.Room.SetLimits(l.DiskBytes, l.HeadroomBytes)
	// A donor trims its own store, once it knows that the slices are still obsolete.
	if _, newCap := v.store.Room.Usage(); newCap < oldCap && v.role != wire.Donor {
		v.store.Cache.Trim()
	}
	setRate(v.up, l.UpBytesPerS)
	v.down.Set(l.DownBytesPerS)
	v.exchange.HaltHelp(l.IdleHalted != "")
}

func newLimiter(bytesPerS int64) *rate.Limiter {
	limiter := rate.NewLimiter(rate.Inf, 1)
	setRate(limiter, bytesPerS)
	return limiter
}

// setRate changes a limiter's rate, where zero means no limit. The burst is a twentieth of a second's worth, so that
// the limit holds over one second as well as over an hour.
func setRate(limiter *rate.Limiter, bytesPerS int64) {
	if bytesPerS <= 0 {
		limiter.SetLimit(rate.Inf)
		return
	}
	limiter.SetBurst(int(max(bytesPerS/20, 1)))
	limiter.SetLimit(rate.Limit(bytesPerS))
}
