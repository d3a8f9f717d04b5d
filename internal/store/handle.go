package store

import (
	"container/list"
	"os"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// maxHandles is how many files a store keeps open before it closes idle ones. Each open file also
// keeps up to 8 KiB of chunk hashes in memory.
const maxHandles = 128

// A handle is a slice's open file and its chunk hashes. Keeping both means that reading consecutive
// chunks costs a single system call.
type handle struct {
	entry *entry

	// once makes sure that file, hashes and err are set only by the first call of load.
	once   sync.Once
	file   file
	hashes manifest.ChunkHashes
	err    error

	// users counts the borrowers of the handle. Store.mu guards it.
	users int
	// element is the handle's position in handleCache.order, or nil once the handle has been retired.
	// Store.mu guards it.
	element *list.Element
}

// A handleCache keeps the files of recently used slices open.
type handleCache struct {
	disk disk
	// mu points to Store.mu, which also guards the entries that the handles belong to.
	mu *sync.Mutex
	// order lists the handles, least recently used first.
	order list.List
}

// borrowLocked returns e's handle. The caller must pass it to load, and afterwards to release.
func (c *handleCache) borrowLocked(e *entry) *handle {
	if e.handle == nil {
		e.handle = &handle{entry: e}
		e.handle.element = c.order.PushBack(e.handle)
	}
	e.handle.users++
	c.order.MoveToBack(e.handle.element)
	return e.handle
}

// load opens a handle's file, unless it is open already. The file cannot be renamed meanwhile,
// because whoever renames a file first loads this same handle, and keeps it borrowed.
func (c *handleCache) load(h *handle) error {
	h.once.Do(func() {
		c.mu.Lock()
		name := h.entry.name()
		flag := os.O_RDWR
		if h.entry.renamed {
			flag = os.O_RDONLY
		}
		c.mu.Unlock()
		h.file, h.err = h.entry.open(c.disk, name, flag)
		if h.err == nil {
			h.hashes, h.err = readHashes(h.file, h.entry.slice)
		}
	})
	return h.err
}

// open opens the slice's own file under the given name, or the user's files if the slice is linked.
func (e *entry) open(d disk, name string, flag int) (file, error) {
	if e.link != nil {
		return e.link.open(d)
	}
	return d.Open(name, flag)
}

// release returns a borrowed handle. If too many files are then open, it closes an idle one.
func (c *handleCache) release(h *handle) {
	c.mu.Lock()
	h.users--
	if h.err != nil {
		// If a slice's file could not be opened, drop its handle from the cache, so that the next use
		// tries to open the file again.
		c.retireLocked(h)
	}
	if h.element != nil {
		h = c.retireOldestLocked()
	}
	unused := h != nil && h.users == 0
	c.mu.Unlock()
	if unused {
		h.close()
	}
}

// retireOldestLocked retires and returns the least recently used idle handle, if too many files
// are open. Otherwise it returns nil.
func (c *handleCache) retireOldestLocked() *handle {
	if c.order.Len() <= maxHandles {
		return nil
	}
	for el := c.order.Front(); el != nil; el = el.Next() {
		if h := el.Value.(*handle); h.users == 0 {
			c.retireLocked(h)
			return h
		}
	}
	return nil
}

// retireLocked stops h from being borrowed again, and reports whether it is idle. The caller must
// close an idle handle. A handle that is in use is closed when its last user releases it.
func (c *handleCache) retireLocked(h *handle) (idle bool) {
	if h == nil || h.element == nil {
		return false
	}
	c.order.Remove(h.element)
	h.element = nil
	h.entry.handle = nil
	return h.users == 0
}

// forgetHandle makes the next use of a slice open its file again. It does nothing for a file that
// does not have its final name yet.
func (s *Store) forgetHandle(hash manifest.Hash) {
	var h *handle
	s.mu.Lock()
	if e := s.index.entries[hash]; e != nil && e.renamed {
		h = e.handle
	}
	idle := s.handles.retireLocked(h)
	s.mu.Unlock()
	if idle {
		h.close()
	}
}

// close closes the handle's file. It ignores errors, because any data that had to survive was
// synced earlier.
func (h *handle) close() {
	if h.file != nil {
		h.file.Close()
	}
}

// closeAll closes the idle files now, and makes each of the others close when it is released.
func (c *handleCache) closeAll() {
	var idle []*handle
	c.mu.Lock()
	for c.order.Len() > 0 {
		if h := c.order.Front().Value.(*handle); c.retireLocked(h) {
			idle = append(idle, h)
		}
	}
	c.mu.Unlock()
	for _, h := range idle {
		h.close()
	}
}
