package pager

import (
	"fmt"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
	"github.com/kestrel-commons/kestrel/internal/units"
)

// A footprint says how much of the store a turn needs. It leaves out the slices that lie in imported files, and those of
// kept versions, whose room is not shared.
type footprint struct {
	denseBytes int64
	// expertBytes is the size of the largest slice that is not dense.
	expertBytes int64
}

func footprintOf(m *manifest.Manifest, s *store.Store) footprint {
	return footprintWithout(m, s.Room.NeedsNoRoom())
}

// footprintWithout returns the footprint of a model of which some slices need no room.
func footprintWithout(m *manifest.Manifest, needsNoRoom func(manifest.Hash) bool) (f footprint) {
	for i := range m.Len() {
		switch slice := m.Slice(i); {
		case needsNoRoom(slice.Hash):
		case i < m.Dense():
			f.denseBytes += int64(slice.Bytes)
		default:
			f.expertBytes = max(f.expertBytes, int64(slice.Bytes))
		}
	}
	return f
}

func (f footprint) minBytes() int64 { return f.denseBytes + f.expertBytes }

func (f footprint) check(m *manifest.Manifest, s *store.Store) error {
	minBytes := s.Room.KeptBytes() + f.minBytes()
	if _, capBytes := s.Room.Usage(); capBytes < minBytes {
		return s.Room.BlameKept(fmt.Errorf("a disk cap of %v is too small for model %q, which needs at least %v; raise it",
			units.Bytes(capBytes), m.Name(), units.Bytes(minBytes)))
	}
	return nil
}

// CheckCap returns an error if the store's cap cannot hold a model's dense weights and one expert beside the kept versions.
func CheckCap(m *manifest.Manifest, s *store.Store) error { return footprintOf(m, s).check(m, s) }

// measure works out the model's footprint again, and returns an error if the store's cap is below it.
func (p *Pager) measure() error {
	f := footprintOf(p.cfg.Manifest, p.cfg.Store)
	p.measured.Store(&f)
	return f.check(p.cfg.Manifest, p.cfg.Store)
}

func (p *Pager) footprint() footprint { return *p.measured.Load() }

// Fits implements engine.Cache.
func (p *Pager) Fits(indexes []int) bool {
	_, capBytes := p.cfg.Store.Room.Usage()
	return p.bytesWithDense(indexes)+p.sparedBytes(p.lastSpared())+p.cfg.Store.Room.KeptBytes() <= capBytes
}

// FitsNow implements engine.Cache.
func (p *Pager) FitsNow(indexes []int) bool {
	room := p.cfg.Room
	takenBytes := room.othersBytes(p) + room.reservedBytes(p.cfg.Manifest.ID()) + p.sparedBytes(p.lastSpared())
	return p.bytesWithDense(indexes)+takenBytes <= p.cfg.Store.Room.CapacityBytes()
}

// bytesWithDense returns how much of the store the dense slices and the given ones take together.
func (p *Pager) bytesWithDense(indexes []int) int64 {
	return p.footprint().denseBytes + p.bytesBesidesDense(indexes)
}

func (p *Pager) bytesBesidesDense(indexes []int) (bytes int64) {
	needsNoRoom := p.cfg.Store.Room.NeedsNoRoom()
	for _, i := range indexes {
		if slice := p.cfg.Manifest.Slice(i); i >= p.dense() && !needsNoRoom(slice.Hash) {
			bytes += int64(slice.Bytes)
		}
	}
	return bytes
}

// Pin implements engine.Cache.
func (p *Pager) Pin(indexes []int) (release func()) {
	p.claimForTurn(indexes)
	return p.cfg.Store.Cache.Hold(retain.Turn, p.cfg.Manifest.HashesOf(indexes)...)
}

// Modified implements engine.Cache.
func (p *Pager) Modified(index int) (time.Time, error) {
	return p.cfg.Store.Modified(p.cfg.Manifest.Slice(index).Hash)
}

// Verify implements engine.Cache.
func (p *Pager) Verify(index int) error {
	return p.cfg.Store.VerifyAgain(p.cfg.Manifest.Slice(index).Hash, &p.seals)
}

// Restore implements engine.Cache.
func (p *Pager) Restore(index int, data []byte) error {
	if spared := p.lastSpared(); spared != nil {
		return p.cfg.Store.Cache.AddSparing(p.cfg.Manifest.Slice(index), data, spared)
	}
	return p.cfg.Store.Add(p.cfg.Manifest.Slice(index), data)
}
