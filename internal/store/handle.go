package store

import (
	"container/list"
	"os"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// maxHandles bounds the idle open files, each with up to 8 KiB of hashes.
const maxHandles = 128

// A handle is a slice's open file and its chunk hashes. With one, a run of
// chunks costs a single system call.
type handle struct {
	entry *entry

	// These are set once, by load.
	once   sync.Once
	file   file
	hashes manifest.ChunkHashes
	err    error

	// These are guarded by Store.mu.
	users int
	place *list.Element // in Store.handles; nil once retired
}

// borrowLocked returns e's handle, which the caller must load and then give back.
func (s *Store) borrowLocked(e *entry) *handle {
	if e.handle == nil {
		e.handle = &handle{entry: e}
		e.handle.place = s.handles.PushBack(e.handle)
	}
	e.handle.users++
	s.handles.MoveToBack(e.handle.place)
	return e.handle
}

// load opens the file, if nobody has. The name cannot change meanwhile, because
// whoever renames a file first loads this same handle, and keeps it borrowed.
func (s *Store) load(h *handle) error {
	h.once.Do(func() {
		s.mu.Lock()
		name, flag := h.entry.name(), os.O_RDWR
		if h.entry.renamed {
			flag = os.O_RDONLY
		}
		s.mu.Unlock()
		h.file, h.err = s.openFile(h.entry, name, flag)
		if h.err == nil {
			h.hashes, h.err = readHashes(h.file, h.entry.slice)
		}
	})
	return h.err
}

func (s *Store) openFile(e *entry, name string, flag int) (file, error) {
	if e.link != nil {
		return s.openLinked(e.link)
	}
	return s.disk.Open(name, flag)
}

// giveBack ends a borrowing, and closes whatever file is then one too many.
func (s *Store) giveBack(h *handle) {
	s.mu.Lock()
	h.users--
	if h.err != nil {
		s.retireLocked(h) // so that the next use tries again
	}
	if h.place != nil {
		h = s.spareLocked()
	}
	unused := h != nil && h.users == 0
	s.mu.Unlock()
	if unused {
		h.close()
	}
}

// spareLocked retires and returns the least recently used idle handle, if
// there are too many.
func (s *Store) spareLocked() *handle {
	if s.handles.Len() <= maxHandles {
		return nil
	}
	for el := s.handles.Front(); el != nil; el = el.Next() {
		if h := el.Value.(*handle); h.users == 0 {
			s.retireLocked(h)
			return h
		}
	}
	return nil
}

// retireLocked stops h from being borrowed again, and reports whether it is
// for the caller to close. Otherwise its last user will.
func (s *Store) retireLocked(h *handle) (idle bool) {
	if h == nil || h.place == nil {
		return false
	}
	s.handles.Remove(h.place)
	h.place, h.entry.handle = nil, nil
	return h.users == 0
}

// forgetHandle makes the next use of a slice open its file again, if that has its final name.
func (s *Store) forgetHandle(hash manifest.Hash) {
	var h *handle
	s.mu.Lock()
	if e := s.entries[hash]; e != nil && e.renamed {
		h = e.handle
	}
	idle := s.retireLocked(h)
	s.mu.Unlock()
	if idle {
		h.close()
	}
}

// close ignores errors: whatever had to be durable was synced.
func (h *handle) close() {
	if h.file != nil {
		h.file.Close()
	}
}

func (s *Store) closeHandles() {
	var idle []*handle
	s.mu.Lock()
	for s.handles.Len() > 0 {
		if h := s.handles.Front().Value.(*handle); s.retireLocked(h) {
			idle = append(idle, h)
		}
	}
	s.mu.Unlock()
	for _, h := range idle {
		h.close()
	}
}
