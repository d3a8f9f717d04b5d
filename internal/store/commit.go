package store

import (
	"cmp"
	"context"
	"fmt"
)

// committer is the state of the one goroutine that syncs.
type committer struct {
	queue   []*entry // whole and not durable; guarded by Store.mu
	wake    chan struct{}
	flush   chan chan error
	stop    chan struct{}
	stopped chan struct{}
}

func newCommitter() committer {
	return committer{
		wake:    make(chan struct{}, 1),
		flush:   make(chan chan error),
		stop:    make(chan struct{}),
		stopped: make(chan struct{}),
	}
}

// Sync waits until every slice that is now whole is durable. It returns an error
// if any slice since the last Sync was dropped because it could not be made so.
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

// finishLocked makes whole an entry that has all of its chunks.
func (s *Store) finishLocked(e *entry) {
	s.shelveLocked(e, whole)
	s.commits.queue = append(s.commits.queue, e)
	select {
	case s.commits.wake <- struct{}{}:
	default:
	}
}

// commitLoop needs no timer to make batches: the slower the disk, the more
// slices become whole during one commit.
func (s *Store) commitLoop() {
	c := &s.commits
	defer close(c.stopped)
	var failure error // since the last Sync
	for {
		select {
		case <-c.wake:
			failure = cmp.Or(s.commit(), failure)
		case done := <-c.flush:
			done <- cmp.Or(s.commit(), failure)
			failure = nil
		case <-c.stop:
			_ = s.commit() // each failure is logged
			return
		}
	}
}

// commit makes the queued slices durable, with one sync of the folder for all.
// A slice that fails is dropped: after a failed sync the kernel may have
// forgotten which pages were unwritten, so trying again would prove nothing.
func (s *Store) commit() (err error) {
	s.mu.Lock()
	batch := s.commits.queue
	s.commits.queue = nil
	s.mu.Unlock()
	if len(batch) == 0 {
		return nil
	}
	fail := func(cause error, entries ...*entry) {
		err = fmt.Errorf("saving a slice: %w", cause)
		for _, e := range entries {
			s.discard(e, err)
		}
	}
	for _, e := range batch {
		if err := s.seal(e); err != nil {
			fail(err, e)
		}
	}
	if err := s.disk.Sync(); err != nil {
		fail(err, batch...)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range batch {
		if !e.dropped() {
			e.durable = true
			s.announce(Event{e.slice.Hash, Stored})
		}
	}
	return err
}

// seal syncs e's file and gives it its final name, unless e is dropped first.
// A file that was adopted from the sibling has had both done already.
func (s *Store) seal(e *entry) error {
	s.mu.Lock()
	if e.dropped() || e.renamed {
		s.mu.Unlock()
		return nil
	}
	h := s.borrowLocked(e)
	s.mu.Unlock()
	defer s.giveBack(h)
	err := s.load(h)
	if err == nil {
		err = h.file.Sync()
	}

	s.naming.Lock()
	defer s.naming.Unlock()
	s.mu.Lock()
	dropped := e.dropped()
	s.mu.Unlock()
	if dropped {
		return nil
	}
	if err == nil {
		err = s.disk.Rename(fileName(e.slice, false), fileName(e.slice, true))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	e.renamed = err == nil
	return err
}
