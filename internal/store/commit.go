package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

const (
	// A round is the files that are synced at once, which a file system can do with one write of its journal. It takes
	// files until it has maxRoundFiles or maxRoundBytes, so that a slice for which somebody waits is never far behind.
	maxRoundFiles = 32
	maxRoundBytes = 64 << 20

	// savePatience is the longest that SaveUnlessHung waits.
	savePatience = 15 * time.Second
	// closePatience is for how long Close lets new rounds begin.
	closePatience = 5 * time.Second
)

var errSlowDisk = errors.New("the disk is very slow, and is still writing them")

// A committer makes a store's completed slices durable. Only it syncs their files, so nobody who
// writes a chunk waits for a sync.
type committer struct {
	store   *Store
	wake    chan struct{}
	stopped chan struct{}

	// Store.mu guards all of the fields below.

	// queue holds the whole slices that no round has taken from it yet.
	queue backlog
	// awaited has the slices of each call of Save. Rounds take those first.
	awaited []*backlog
	// round holds the slices that are being synced.
	round []*entry
	// lost says why each slice that could not be saved was dropped, until it is whole again.
	lost map[manifest.Hash]error
	// roundEnded is closed, and replaced, after each round.
	roundEnded chan struct{}
	// failure is the latest error since the last call of Sync.
	failure error
	// closedAt is when Close was called, or zero.
	closedAt time.Time
}

func newCommitter(s *Store) *committer {
	return &committer{
		store: s, wake: make(chan struct{}, 1), stopped: make(chan struct{}),
		lost: make(map[manifest.Hash]error), roundEnded: make(chan struct{}),
	}
}

// Sync waits until every slice that is now whole is durable. It returns an error if, since the last
// Sync, any slice was dropped because it could not be saved to disk.
func (s *Store) Sync(ctx context.Context) error {
	c := s.commits
	s.mu.Lock()
	unsaved := slices.Concat(c.round, c.queue)
	closed := s.index.closed
	s.mu.Unlock()
	if closed {
		return ErrClosed
	}
	if err := c.await(ctx, unsaved); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	err := c.failure
	c.failure = nil
	return err
}

// Save waits until those of some slices that are now whole are durable, and has them synced ahead of the others. It returns
// an error if one is missing because it could not be saved to disk.
func (s *Store) Save(ctx context.Context, hashes []manifest.Hash) error {
	c := s.commits
	var unsaved backlog
	s.mu.Lock()
	for _, h := range hashes {
		if e := s.index.entries[h]; e != nil && e.awaitsSync() {
			unsaved = append(unsaved, e)
		}
	}
	untaken := new(unsaved)
	c.awaited = append(c.awaited, untaken)
	s.mu.Unlock()

	err := c.await(ctx, unsaved)

	s.mu.Lock()
	defer s.mu.Unlock()
	c.awaited = slices.DeleteFunc(c.awaited, func(b *backlog) bool { return b == untaken })
	if err != nil {
		c.queue.moveToFront(*untaken)
	}
	for _, h := range hashes {
		if e := s.index.entries[h]; e == nil || !e.isWhole() {
			err = cmp.Or(err, c.lost[h])
		}
	}
	return err
}

// SaveUnlessHung is like Save, but returns an error instead of waiting long for the disk. The slices are still synced first.
func (s *Store) SaveUnlessHung(ctx context.Context, hashes []manifest.Hash) error {
	patience := savePatience
	if s.Writes.Hang() {
		patience = 0
	}
	ctx, cancel := context.WithTimeoutCause(ctx, patience, errSlowDisk)
	defer cancel()
	return s.Save(ctx, hashes)
}

// await returns nil once each of some slices is durable, or has been dropped.
func (c *committer) await(ctx context.Context, unsaved backlog) error {
	for stopped := false; ; {
		c.store.mu.Lock()
		unsaved.skipSaved()
		roundEnded := c.roundEnded
		c.store.mu.Unlock()
		switch {
		case len(unsaved) == 0:
			return nil
		case stopped:
			return ErrClosed
		}
		select {
		case <-roundEnded:
		case <-c.stopped:
			stopped = true
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// A backlog lists slices that awaited a sync when they were added to it.
type backlog []*entry

// skipSaved removes slices from the front, up to the first that still awaits a sync.
func (b *backlog) skipSaved() {
	for len(*b) > 0 && !(*b)[0].awaitsSync() {
		*b = (*b)[1:]
	}
	if len(*b) == 0 {
		*b = nil
	}
}

// moveToFront puts some of the slices ahead of the others.
func (b *backlog) moveToFront(first backlog) {
	isFirst := make(map[*entry]bool, len(first))
	for _, e := range first {
		isFirst[e] = true
	}
	*b = slices.Concat(first, slices.DeleteFunc(*b, func(e *entry) bool { return isFirst[e] }))
}

// nextRound takes the slices that are to be synced next. The awaited backlogs give one each in turn, so that a chat does not wait
// for all of a pull. The queue fills any places that they leave.
func nextRound(awaited []*backlog, queue *backlog) (round []*entry) {
	roundBytes := 0
	for _, turns := range [][]*backlog{slices.Clone(awaited), {queue}} {
		for len(turns) > 0 && len(round) < maxRoundFiles && roundBytes < maxRoundBytes {
			b := turns[0]
			turns = turns[1:]
			if b.skipSaved(); len(*b) == 0 {
				continue
			}
			if e := (*b)[0]; !slices.Contains(round, e) {
				round = append(round, e)
				roundBytes += e.slice.Bytes
			}
			*b = (*b)[1:]
			turns = append(turns, b)
		}
	}
	return round
}

// enqueueLocked marks as whole an entry that has all of its chunks, and queues it to be made durable.
func (c *committer) enqueueLocked(e *entry) {
	c.store.index.setState(e, whole)
	delete(c.lost, e.slice.Hash)
	c.queue = append(c.queue, e)
	c.wakeUp()
}

func (c *committer) wakeUp() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// run commits slices until the store closes. It needs no timer to form rounds: the slower
// the disk is, the more slices become whole during one.
func (c *committer) run() {
	defer close(c.stopped)
	for {
		round, closing := c.beginRound()
		switch {
		case len(round) > 0:
			c.commit(round)
		case closing:
			return
		default:
			<-c.wake
		}
	}
}

func (c *committer) beginRound() (round []*entry, closing bool) {
	c.store.mu.Lock()
	defer c.store.mu.Unlock()
	closing = !c.closedAt.IsZero()
	if !closing || time.Since(c.closedAt) < closePatience {
		c.round = nextRound(c.awaited, &c.queue)
	}
	return c.round, closing
}

// stop returns once the committer has ended.
func (c *committer) stop() {
	c.store.mu.Lock()
	c.closedAt = time.Now()
	c.store.mu.Unlock()
	c.wakeUp()
	<-c.stopped
}

// commit makes a round's slices durable, and syncs the folder once for all of them. A slice that
// cannot be synced is dropped. After a failed sync the kernel may have forgotten which pages were
// unwritten, so a second sync that succeeded would prove nothing.
func (c *committer) commit(round []*entry) {
	s := c.store
	fail := func(cause error, entries ...*entry) {
		err := fmt.Errorf("saving a slice: %w", cause)
		s.Writes.noteError(cause)
		for _, e := range entries {
			s.mu.Lock()
			c.failure = err
			c.lost[e.slice.Hash] = err
			s.mu.Unlock()
			s.discard(e, err)
		}
	}
	var syncs sync.WaitGroup
	for _, e := range round {
		syncs.Go(func() {
			if err := c.syncAndRename(e); err != nil {
				fail(err, e)
			}
		})
	}
	syncs.Wait()
	endWrite := s.Writes.begin()
	if err := s.disk.Sync(); err != nil {
		fail(err, round...)
	}
	endWrite()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range round {
		if !e.dropped() {
			e.durable = true
			if s.index.hasReplaced(e) {
				s.index.setQuarantined(e.slice.Hash, nil)
			}
			s.Writes.failure = writeFailure{}
			s.watchers.announce(Event{e.slice.Hash, Stored})
		}
	}
	c.round = nil
	close(c.roundEnded)
	c.roundEnded = make(chan struct{})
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
	e.written = !written.IsZero()
	e.soundAtNs = written.UnixNano()
	e.synced = synced
	return err
}
