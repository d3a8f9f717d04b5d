package store

import (
	"cmp"
	"context"
	"fmt"
	"time"
)

// A committer makes a store's completed slices durable. Its goroutine is the only one that syncs
// their files, so nobody who writes a chunk waits for a sync.
type committer struct {
	store *Store
	// queue holds the slices that are whole but not yet durable. Store.mu guards it.
	queue   []*entry
	wake    chan struct{}
	flush   chan chan error
	stop    chan struct{}
	stopped chan struct{}
}

func newCommitter(s *Store) *committer {
	return &committer{
		store:   s,
		wake:    make(chan struct{}, 1),
		flush:   make(chan chan error),
		stop:    make(chan struct{}),
		stopped: make(chan struct{}),
	}
}

// Sync waits until every slice that is now whole is durable. It returns an error if, since the last
// Sync, any slice was dropped because it could not be saved to disk.
func (s *Store) Sync(ctx context.Context) error {
	done := make(chan error, 1)
	select {
	case s.commits.flush <- done:
	case <-s.commits.stop:
		return ErrClosed
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// enqueueLocked marks as whole an entry that has all of its chunks, and queues it to be made durable.
func (c *committer) enqueueLocked(e *entry) {
	c.store.index.setState(e, whole)
	c.queue = append(c.queue, e)
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// run commits queued slices until the store closes. It needs no timer to form batches: the slower
// the disk is, the more slices become whole during one commit.
func (c *committer) run() {
	defer close(c.stopped)
	// failure is the latest error since the last call of Sync.
	var failure error
	for {
		select {
		case <-c.wake:
			failure = cmp.Or(c.commit(), failure)
		case done := <-c.flush:
			done <- cmp.Or(c.commit(), failure)
			failure = nil
		case <-c.stop:
			// The error can be ignored, because commit has logged each failure.
			_ = c.commit()
			return
		}
	}
}

// commit makes the queued slices durable, and syncs the folder once for all of them. A slice that
// cannot be synced is dropped. After a failed sync the kernel may have forgotten which pages were
// unwritten, so a second sync that succeeded would prove nothing.
func (c *committer) commit() (err error) {
	s := c.store
	s.mu.Lock()
	batch := c.queue
	c.queue = nil
	s.mu.Unlock()
	if len(batch) == 0 {
		return nil
	}
	fail := func(cause error, entries ...*entry) {
		err = fmt.Errorf("saving a slice: %w", cause)
		s.Writes.noteError(cause)
		for _, e := range entries {
			s.discard(e, err)
		}
	}
	for _, e := range batch {
		if err := c.syncAndRename(e); err != nil {
			fail(err, e)
		}
	}
	endWrite := s.Writes.begin()
	if err := s.disk.Sync(); err != nil {
		fail(err, batch...)
	}
	endWrite()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range batch {
		if !e.dropped() {
			e.durable = true
			if s.index.hasReplaced(e) {
				s.index.setQuarantined(e.slice.Hash, nil)
			}
			s.Writes.failure = writeFailure{}
			s.watchers.announce(Event{e.slice.Hash, Stored})
		}
	}
	return err
}

// syncAndRename syncs e's file and gives it its final name, unless e is dropped first. It has
// nothing to do for a file that was adopted from the sibling store, which has its final name
// already.
func (c *committer) syncAndRename(e *entry) error {
	s := c.store
	s.mu.Lock()
	if e.dropped() {
		s.mu.Unlock()
		return nil
	}
	if e.renamed { // This is a hard link to the sibling's file, which may just have been copied there.
		s.mu.Unlock()
		defer s.Writes.begin()()
		return s.found.syncFile(e.slice)
	}
	h := s.handles.borrowLocked(e)
	s.mu.Unlock()
	defer s.handles.release(h)
	defer s.Writes.begin()()
	err := s.handles.load(h)
	var written time.Time
	if err == nil {
		err = h.file.Sync()
		written = timeOf(h.file)
	}

	s.namesMu.Lock()
	defer s.namesMu.Unlock()
	s.mu.Lock()
	dropped := e.dropped()
	s.mu.Unlock()
	if dropped {
		return nil
	}
	if err == nil {
		err = s.disk.Rename(fileName(e.slice, false), fileName(e.slice, true))
	}
	synced := s.found.versionOfFile(e.slice)
	s.mu.Lock()
	defer s.mu.Unlock()
	e.renamed = err == nil
	e.written = written
	e.synced = synced
	return err
}
