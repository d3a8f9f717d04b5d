package store

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// Space says how much a store holds, and how much it really has room for.
type Space struct {
	// UsedBytes is the size of the slices that Usage counts, without the files in quarantine.
	UsedBytes int64
	// ObsoleteBytes is the size of the obsolete slices, which the caller may delete when their room is needed.
	ObsoleteBytes int64
	// LimitBytes is the most that the store can hold, under its cap and with the headroom left free.
	LimitBytes int64
	// ShortBytes is how much less than the headroom the disk has free.
	ShortBytes int64
}

// Space measures the store's room. If the disk cannot be measured, the store has no room for more.
func (r *Room) Space() Space {
	r.Settle()
	freeBytes, err := r.freeBytes()
	r.store.mu.Lock()
	defer r.store.mu.Unlock()
	return r.spaceLocked(freeBytes, err)
}

// LackingBytes returns how many bytes of whole slices must be deleted before some more fit, whose sizes are given. It leaves out
// those that have their room already, and is zero if the disk cannot be measured.
func (r *Room) LackingBytes(wanted map[manifest.Hash]int) int64 {
	s := r.store
	r.Settle()
	freeBytes, err := r.freeBytes()
	s.mu.Lock()
	defer s.mu.Unlock()
	var wantedBytes int64
	for h, bytes := range wanted {
		if e := s.index.entries[h]; e == nil || e.state == abandoned {
			wantedBytes += int64(bytes) - s.index.quarantinedRoom(h)
		}
	}
	if wantedBytes <= 0 || err != nil {
		return 0
	}
	space := r.spaceLocked(freeBytes, nil)
	return max(space.UsedBytes+space.ObsoleteBytes+wantedBytes-space.LimitBytes, 0)
}

// spaceLocked is like Space, given what freeBytes has returned. The caller must hold s.mu.
func (r *Room) spaceLocked(freeBytes int64, err error) Space {
	s := r.store
	spareBytes := freeBytes - s.opts.HeadroomBytes - s.index.owedBytes()
	for e := range s.index.byState[abandoned].all() {
		spareBytes += e.writtenBytes()
	}
	space := Space{
		UsedBytes:     s.index.byState[whole].bytes + s.index.byState[filling].bytes,
		ObsoleteBytes: s.index.byState[obsolete].bytes,
	}
	capBytes := max(s.opts.CapBytes-s.index.quarantinedBytes, 0)
	space.LimitBytes = min(capBytes, space.UsedBytes)
	if err == nil {
		space.LimitBytes = min(capBytes, max(space.UsedBytes+space.ObsoleteBytes+spareBytes, 0))
		space.ShortBytes = max(s.opts.HeadroomBytes-freeBytes, 0)
	}
	return space
}

// SetAside keeps the store from filling some more of the disk's free space, which a file outside the store is about to take.
// A negative number gives that much back.
func (r *Room) SetAside(bytes int64) { r.asideBytes.Add(bytes) }

// SetAsideBytes returns how much is set aside.
func (r *Room) SetAsideBytes() int64 { return r.asideBytes.Load() }

// Settle waits until a disk that is near its headroom shows what the store has lately deleted and written.
func (r *Room) Settle() { r.meter.settle(r.HeadroomBytes()) }

// freeBytes returns the disk's free space, less what is set aside.
func (r *Room) freeBytes() (int64, error) {
	bytes, err := r.meter.freeBytes(r.HeadroomBytes())
	return bytes - r.SetAsideBytes(), err
}

// owedBytes returns how much is still to be written of the slices that are being filled.
func (x *index) owedBytes() (bytes int64) {
	for e := range x.byState[filling].all() {
		bytes += int64(e.slice.Bytes) - e.writtenBytes()
	}
	return bytes
}

// WholeBytes returns the size of the whole slices that are not obsolete, and that match.
func (r *Room) WholeBytes(matches func(manifest.Hash) bool) (bytes int64) {
	s := r.store
	s.mu.Lock()
	list := &s.index.byState[whole]
	entries := slices.AppendSeq(make([]*entry, 0, list.order.Len()), list.all())
	s.mu.Unlock()
	for _, e := range entries {
		if matches(e.slice.Hash) {
			bytes += int64(e.slice.Bytes)
		}
	}
	return bytes
}
