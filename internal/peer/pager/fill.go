package pager

import (
	"slices"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/fill"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// FillerConfig describes a Filler.
type FillerConfig struct {
	Exchange Exchange
	Store    *store.Store
}

// A Filler has the exchange fetch the rest of a model whenever the downlink is idle. It does so only while package fill finds that
// worthwhile, the owner allows it, and the whole model fits on the disk without an eviction. All of a node's Pagers share one Filler.
type Filler struct {
	cfg FillerConfig

	mu       sync.Mutex
	models   map[manifest.ModelID]*filling
	disabled bool
}

// filling is the state of fetching the rest of one model.
type filling struct {
	manifest *manifest.Manifest
	policy   *fill.Policy
	allowed  bool
	// active means that the exchange has been given a list of the model's slices to fetch.
	active bool
}

// NewFiller returns a Filler that fetches no model until Allow is called for it.
func NewFiller(cfg FillerConfig) *Filler {
	return &Filler{cfg: cfg, models: map[manifest.ModelID]*filling{}}
}

// Allow lets the rest of a model be fetched in the background, until forbid is called.
func (f *Filler) Allow(m *manifest.Manifest) (forbid func()) {
	set := func(allowed bool) {
		f.update(m, func(state *filling) bool {
			state.allowed = allowed
			return true
		})
	}
	set(true)
	return func() { set(false) }
}

// SetDisabled stops or resumes the background fetching of all models, whatever Allow has said.
func (f *Filler) SetDisabled(disabled bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.disabled = disabled
	for _, state := range f.models {
		f.review(state)
	}
}

// Filling reports whether the rest of any model is being fetched.
func (f *Filler) Filling() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, state := range f.models {
		if state.active {
			return true
		}
	}
	return false
}

func (f *Filler) turnChanged(m *manifest.Manifest) {
	f.update(m, func(state *filling) bool {
		state.policy.TurnChanged()
		return state.active
	})
}

func (f *Filler) used(m *manifest.Manifest, refs []manifest.Ref) {
	f.update(m, func(state *filling) (review bool) {
		for _, ref := range refs {
			review = state.policy.Used(int(ref.Index)) || review
		}
		return review
	})
}

func (f *Filler) token(m *manifest.Manifest) {
	f.update(m, func(state *filling) bool { return state.policy.Token() })
}

// update calls change on a model's state, under the lock. If change returns true, the exchange is then given a new list of slices to fetch.
func (f *Filler) update(m *manifest.Manifest, change func(*filling) (review bool)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	state := f.models[m.ID()]
	if state == nil {
		state = &filling{manifest: m, policy: fill.New(shapeOf(m), fill.DefaultHorizonTokens)}
		f.models[m.ID()] = state
	}
	if change(state) {
		f.review(state)
	}
}

// review gives the exchange an up-to-date list of the slices of a model to fetch while the downlink is idle.
func (f *Filler) review(state *filling) {
	rest := f.rest(state)
	if rest != nil || state.active {
		f.cfg.Exchange.Fill(state.manifest.ID(), rest)
	}
	state.active = rest != nil
}

// rest returns the missing slices that are to be fetched while the downlink is idle, or nil if there are none.
func (f *Filler) rest(state *filling) []uint32 {
	if f.disabled || !state.allowed {
		return nil
	}
	m := state.manifest
	experts := state.policy.Slices()
	if experts == nil {
		return nil
	}
	// A chat reads few pages of a lookup table, but without them a new prompt fails offline.
	var pages []uint32
	for i := m.Dense(); i < m.FirstExpert(); i++ {
		pages = append(pages, uint32(i))
	}
	experts, expertBytes := f.missing(m, experts)
	pages, pageBytes := f.missing(m, pages)
	switch {
	case len(pages) > 0 && f.cfg.Store.Room.Fits(expertBytes+pageBytes):
		return append(experts, pages...)
	case len(experts) > 0 && f.cfg.Store.Room.Fits(expertBytes):
		return experts
	}
	return nil
}

// missing removes the slices that are on the disk from a list, and returns the others and their size.
func (f *Filler) missing(m *manifest.Manifest, indexes []uint32) (missing []uint32, bytes int64) {
	missing = slices.DeleteFunc(indexes, func(index uint32) bool { return f.has(m.Slice(int(index)).Hash) })
	for _, index := range missing {
		bytes += int64(m.SliceBytes(int(index)))
	}
	return missing, bytes
}

func (f *Filler) has(slice manifest.Hash) bool {
	return f.cfg.Store.Has(slice) || f.cfg.Store.Sibling.Has(slice)
}

func shapeOf(m *manifest.Manifest) fill.Shape {
	shape := fill.Shape{FirstExpert: m.FirstExpert(), Experts: m.Experts()}
	for layer := range m.Layers() {
		if _, routed := m.Expert(layer, 0); routed {
			shape.Layers++
		}
	}
	return shape
}
