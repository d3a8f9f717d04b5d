package pager

import (
	"fmt"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/units"
)

// Companion returns the Pager of a file that an admitted turn of p reads besides, such as the model's projector. The turn holds
// none of that file throughout, so its slices pass through the room beside p's dense weights, as experts do. Companion returns
// an error if the store's cap has no room there for one of them.
func (p *Pager) Companion(m *manifest.Manifest) (*Pager, error) {
	c := &Pager{cfg: p.cfg, beside: p, used: make([]bool, m.Len()), claimed: make(map[int]bool)}
	c.cfg.Manifest = m
	c.spared.Store(p.lastSpared())
	room := &p.cfg.Store.Room
	needsNoRoom := room.NeedsNoRoom()
	var own footprint
	for i := range m.Len() {
		if slice := m.Slice(i); !needsNoRoom(slice.Hash) {
			own.expertBytes = max(own.expertBytes, int64(slice.Bytes))
		}
	}
	c.measured.Store(&own)
	minBytes := room.KeptBytes() + p.footprint().denseBytes + own.expertBytes
	if _, capBytes := room.Usage(); own.expertBytes > 0 && capBytes < minBytes {
		return nil, room.BlameKept(fmt.Errorf("a disk cap of %v is too small for model %q with %q, which need at least %v; raise it",
			units.Bytes(capBytes), p.cfg.Manifest.Name(), m.Name(), units.Bytes(minBytes)))
	}
	return c, nil
}

// FitsBesideTurn reports whether the store's cap holds all of a companion's file beside all that its model's turns have used.
func (p *Pager) FitsBesideTurn() bool {
	_, capBytes := p.cfg.Store.Room.Usage()
	takenBytes := p.beside.bytesWithDense(p.beside.Claimed()) + p.beside.sparedBytes(p.beside.lastSpared()) + p.cfg.Store.Room.KeptBytes()
	return takenBytes+p.bytesBesidesDense(p.cfg.Manifest.DenseSlices()) <= capBytes
}

// dense returns how many of the first slices a turn holds from its beginning to its end.
func (p *Pager) dense() int {
	if p.beside != nil {
		return 0
	}
	return p.cfg.Manifest.Dense()
}
