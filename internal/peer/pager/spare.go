package pager

import (
	"context"
	"fmt"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// Spared reports whether a slice is one that a chat must not evict. It must not use the store.
type Spared func(manifest.Hash) bool

type sparedKey struct{}

// Sparing returns the context for a chat of another user of the machine, which must not evict the owner's slices.
func Sparing(ctx context.Context, spared Spared) context.Context {
	return context.WithValue(ctx, sparedKey{}, spared)
}

// SparedBy returns what was given to Sparing, or nil if the chat may evict any slice.
func SparedBy(ctx context.Context) Spared {
	spared, _ := ctx.Value(sparedKey{}).(Spared)
	return spared
}

// lastSpared returns what the chat that last acquired slices must spare. That also binds the engine when it saves that
// chat's slices again, which it may do after the chat's context has ended.
func (p *Pager) lastSpared() Spared {
	spared, _ := p.spared.Load().(Spared)
	return spared
}

// sparedBytes returns how much of the room that chats share is closed to a chat with this model, apart from that model's own slices.
func (p *Pager) sparedBytes(spared Spared) int64 {
	if spared == nil {
		return 0
	}
	needsNoRoom := p.cfg.Store.Room.NeedsNoRoom()
	return p.cfg.Store.Room.WholeBytes(func(h manifest.Hash) bool {
		return spared(h) && !p.cfg.Manifest.Contains(h) && !needsNoRoom(h)
	})
}

// checkRoomBeside returns an error if the model cannot run without evicting a spared slice.
func (p *Pager) checkRoomBeside(spared Spared) error {
	if spared == nil {
		return nil
	}
	s := p.cfg.Store
	needsNoRoom := s.Room.NeedsNoRoom()
	sparedBytes := s.Room.WholeBytes(func(h manifest.Hash) bool { return spared(h) && !needsNoRoom(h) })
	minBytes := footprintWithout(p.cfg.Manifest, func(h manifest.Hash) bool { return needsNoRoom(h) || (spared(h) && s.Has(h)) }).minBytes()
	if sparedBytes == 0 || minBytes == 0 || sparedBytes+minBytes <= p.cfg.Room.capacityBytes() {
		return nil
	}
	return fmt.Errorf("%w for model %q beside the models of the user who runs this kestrel, which another user's chat may not evict; "+
		"that user can raise --cache, remove a model with `kestrel rm` or its old versions with `kestrel rm --withdrawn`, "+
		"or start Kestrel with --api-key", store.ErrFull, p.cfg.Manifest.Name())
}
