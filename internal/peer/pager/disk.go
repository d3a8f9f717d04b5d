package pager

import (
	"time"
)

// Fits implements engine.Cache.
func (p *Pager) Fits(indexes []int) bool {
	bytes := p.cfg.Manifest.DenseBytes()
	for _, i := range indexes {
		bytes += int64(p.cfg.Manifest.SliceBytes(i))
	}
	_, capBytes := p.cfg.Store.Usage()
	return bytes <= capBytes
}

// Pin implements engine.Cache.
func (p *Pager) Pin(indexes []int) (release func()) {
	return p.cfg.Store.Pin(p.cfg.Manifest.HashesOf(indexes)...)
}

// Modified implements engine.Cache.
func (p *Pager) Modified(index int) (time.Time, error) {
	return p.cfg.Store.Modified(p.cfg.Manifest.Slice(index).Hash)
}

// Verify implements engine.Cache.
func (p *Pager) Verify(index int) error {
	return p.cfg.Store.Verify(p.cfg.Manifest.Slice(index).Hash)
}

// Restore implements engine.Cache.
func (p *Pager) Restore(index int, data []byte) error {
	return p.cfg.Store.Add(p.cfg.Manifest.Slice(index), data)
}
