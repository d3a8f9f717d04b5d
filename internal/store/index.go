package store

import (
	"container/list"
	"errors"
	"iter"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
)

// An index is a store's record, in memory, of which slices it holds and in which order they may be
// evicted. It does no I/O. Store.mu must be held for every use of it.
type index struct {
	entries map[manifest.Hash]*entry
	byState [states]lruList
	// quarantined holds the finished files that are on the disk, but do not count as copies.
	quarantined map[manifest.Hash]*quarantinedFile
	// quarantinedBytes is how much of the cap those files take. It leaves out any that is being replaced, so that the
	// replacement can have its room.
	quarantinedBytes int64
	// kept lists the versions that a cache's owner keeps, and keptBytes is the size of their whole slices' own files.
	kept      retain.Kept
	keptBytes int64
	// closed means that the store has been closed, so find fails.
	closed bool
}

func newIndex() index {
	return index{
		entries:     make(map[manifest.Hash]*entry),
		quarantined: make(map[manifest.Hash]*quarantinedFile),
	}
}

// An lruList holds the entries that are in one state, least recently used first.
type lruList struct {
	order list.List
	// bytes is the total size of the listed slices, counting unfinished ones at their full size.
	bytes int64
}

func (l *lruList) all() iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		for el := l.order.Front(); el != nil && yield(el.Value.(*entry)); el = el.Next() {
		}
	}
}

// find returns a slice's entry, or else ErrMissing or ErrClosed.
func (x *index) find(hash manifest.Hash) (*entry, error) {
	if x.closed {
		return nil, ErrClosed
	}
	if e := x.entries[hash]; e != nil {
		return e, nil
	}
	return nil, ErrMissing
}

// resume returns the chunks that a slice already has. If the slice was abandoned, its room is reserved again.
func (x *index) resume(slice manifest.Slice, optional bool) (manifest.ChunkSet, error) {
	e, err := x.find(slice.Hash)
	if err == nil && !sameShape(e.slice, slice) {
		err = errors.New("another model lists this slice with a different size")
	}
	if err != nil {
		return manifest.ChunkSet{}, err
	}
	if e.state == abandoned {
		x.setState(e, filling)
		e.optional = true
	}
	e.optional = e.optional && optional
	return e.have, nil
}

// setState adds e to the index if it is new, and makes it the most recently used entry in a state.
func (x *index) setState(e *entry, to state) {
	x.remove(e)
	l := &x.byState[to]
	e.state = to
	e.element = l.order.PushBack(e)
	l.bytes += int64(e.slice.Bytes)
	x.keptBytes += x.keptBytesOf(e)
	x.quarantinedBytes -= x.quarantinedRoom(e.slice.Hash)
	x.entries[e.slice.Hash] = e
	x.quarantinedBytes += x.quarantinedRoom(e.slice.Hash)
}

// remove takes e out of the index, if it is there.
func (x *index) remove(e *entry) {
	if e.element == nil {
		return
	}
	l := &x.byState[e.state]
	l.order.Remove(e.element)
	l.bytes -= int64(e.slice.Bytes)
	x.keptBytes -= x.keptBytesOf(e)
	e.element = nil
	x.quarantinedBytes -= x.quarantinedRoom(e.slice.Hash)
	delete(x.entries, e.slice.Hash)
	x.quarantinedBytes += x.quarantinedRoom(e.slice.Hash)
}

// heldBytes returns the total size of the slices that have files in the store's folder.
func (x *index) heldBytes() (bytes int64) {
	for i := range x.byState {
		bytes += x.byState[i].bytes
	}
	return bytes - x.byState[linked].bytes + x.quarantinedBytes
}
