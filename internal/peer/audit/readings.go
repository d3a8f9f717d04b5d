package audit

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A witness reads all of each slice that it proves, and many donors may ask at once. Its disk is fastest with one reading at a time,
// so the readings form one queue (journal/proofs-in-a-crowd.md).
//
//   - A reading answers every question that had arrived when it began, and no later one.
//   - A reading for which nobody waits any more is dropped.
//   - The next reading is the one that comes next in the models' order.
//   - While a seed uploads, its readings take as little as a quarter of the disk's time.

const (
	// A disk gets another reader for each readerBytesPerS of its rate, which no hard disk reaches. One core cannot hash all that a fast SSD reads.
	readerBytesPerS = 300 << 20
	// A reading that has taken stalledAfter holds up no other, since one model's drive may hang.
	stalledAfter = 3 * time.Second
	// maxReaders bounds the threads that such a drive can hold. The listed and the retired versions each have that many.
	maxReaders = 8
	// After a reading, the disk is left to uploads for restPerUpload for each that has read meanwhile, up to maxRestRatio times as
	// long as the reading took.
	restPerUpload = 40 * time.Millisecond
	maxRestRatio  = 3
	// seekBytes is what a hard disk could have read in the time of a seek. It is added to the cost of each slice.
	seekBytes = 1 << 20
	// A disk's rate is the mean over about the last rateMemoryBytes. Until it is measured, it is that of a hard disk.
	rateMemoryBytes = 256 << 20
	firstBytesPerS  = 100 << 20
)

// A target is a slice that a witness is to read.
type target struct {
	slice manifest.Slice
	// retired means that a seed reads the slice from a retired version's files.
	retired bool
}

func (t target) costBytes() int64 { return int64(t.slice.Bytes) + seekBytes }

// A reading is one pass over a target.
type reading struct {
	target
	place manifest.Ref
	// waiters counts the questions that wait for the reading.
	waiters int
	began   time.Time
	// answers is the number of the last question that had arrived when the reading began.
	answers uint64

	// done is closed once hashes and err are set.
	done   chan struct{}
	hashes manifest.ChunkHashes
	err    error
}

// A demand exists for as long as an admitted question has yet to be answered about a target.
type demand struct {
	questions int
	// newest is the number of the latest of those questions.
	newest uint64
	// latest is the reading that began last, and queued is one that has yet to begin. Either may be nil.
	latest, queued *reading
}

// A readingQueue runs a witness's readings. It is safe for concurrent use.
type readingQueue struct {
	// verify reads all of a target from the disk. It need return the hashes only of a retired one.
	verify func(target) (manifest.ChunkHashes, error)
	// uploads counts the reads that have been made for others than askers of proofs.
	uploads func() int64

	mu sync.Mutex
	// uploadsSeen is the highest value of uploads so far, and restsUntil is when the next reading may begin.
	uploadsSeen int64
	restsUntil  time.Time
	// questions counts the questions that have been admitted, and so numbers them.
	questions       uint64
	admitted        map[*question]bool
	demands         map[target]*demand
	queued, running []*reading
	// head is the place of the reading that began last.
	head      manifest.Ref
	bytesPerS float64
	// movedAt is when a reading last ended, or began on an idle disk.
	movedAt time.Time
	line    line
}

func newReadingQueue(verify func(target) (manifest.ChunkHashes, error), uploads func() int64) *readingQueue {
	return &readingQueue{
		verify: verify, uploads: uploads, admitted: make(map[*question]bool), demands: make(map[target]*demand), bytesPerS: firstBytesPerS,
	}
}

// A question is a challenge that has been admitted. One goroutine at a time may use it, and must close it.
type question struct {
	queue  *readingQueue
	from   asker
	number uint64
	// left holds the targets that have not been answered.
	left []target
	// blocked means that the question waits for its asker to take an answer.
	blocked atomic.Bool
}

// send calls write, which may block for as long as the asker likes.
func (q *question) send(write func() error) error {
	q.blocked.Store(true)
	defer q.blocked.Store(false)
	return write()
}

// read returns the outcome of a reading of one of the question's targets that began after the question had arrived.
func (q *question) read(ctx context.Context, t target, place manifest.Ref) (manifest.ChunkHashes, error) {
	r := q.queue.join(q.number, t, place)
	defer q.leave(r)
	select {
	case <-r.done:
		return r.hashes, r.err
	case <-ctx.Done():
		return manifest.ChunkHashes{}, ctx.Err()
	}
}

func (q *readingQueue) join(number uint64, t target, place manifest.Ref) *reading {
	q.mu.Lock()
	defer q.mu.Unlock()
	d := q.demands[t]
	r := d.latest
	if r == nil || r.answers < number {
		if d.queued == nil {
			d.queued = &reading{target: t, place: place, done: make(chan struct{})}
			q.queued = append(q.queued, d.queued)
		}
		r = d.queued
	}
	r.waiters++
	q.startNext()
	return r
}

func (q *question) leave(r *reading) {
	queue := q.queue
	queue.mu.Lock()
	defer queue.mu.Unlock()
	r.waiters--
	if d := queue.demands[r.target]; r.waiters == 0 && d.queued == r {
		d.queued = nil
		queue.queued = slices.DeleteFunc(queue.queued, func(other *reading) bool { return other == r })
	}
	i := slices.Index(q.left, r.target)
	q.left = slices.Delete(q.left, i, i+1)
	queue.release(r.target)
}

func (q *question) close() {
	q.queue.mu.Lock()
	defer q.queue.mu.Unlock()
	delete(q.queue.admitted, q)
	for _, t := range q.left {
		q.queue.release(t)
	}
}

func (q *readingQueue) release(t target) {
	d := q.demands[t]
	d.questions--
	if d.questions == 0 {
		delete(q.demands, t)
	}
}

// startNext starts queued readings, for as long as the disk has room for them. The caller must hold q.mu.
func (q *readingQueue) startNext() {
	for r := q.next(); r != nil; r = q.next() {
		q.start(r)
	}
}

// next returns the queued reading that comes after the head, or nil if none may begin.
func (q *readingQueue) next() *reading {
	now := time.Now()
	atWork := 0
	threads := make(map[bool]int)
	for _, r := range q.running {
		threads[r.retired]++
		if now.Sub(r.began) < stalledAfter {
			atWork++
		}
	}
	if atWork > int(q.bytesPerS/readerBytesPerS) || now.Before(q.restsUntil) {
		return nil
	}
	slices.SortFunc(q.queued, func(a, b *reading) int { return comparePlaces(a.place, b.place) })
	after := max(slices.IndexFunc(q.queued, func(r *reading) bool { return comparePlaces(r.place, q.head) > 0 }), 0)
	for _, r := range slices.Concat(q.queued[after:], q.queued[:after]) {
		if threads[r.retired] < maxReaders {
			return r
		}
	}
	return nil
}

func (q *readingQueue) start(r *reading) {
	q.queued = slices.DeleteFunc(q.queued, func(other *reading) bool { return other == r })
	r.began = time.Now()
	r.answers = q.questions
	if len(q.running) == 0 {
		q.movedAt = r.began
	}
	q.running = append(q.running, r)
	q.head = r.place
	d := q.demands[r.target]
	d.latest = r
	d.queued = nil
	go q.run(r)
}

func comparePlaces(a, b manifest.Ref) int {
	return cmp.Or(cmp.Compare(a.Model, b.Model), cmp.Compare(a.Index, b.Index))
}

func (q *readingQueue) run(r *reading) {
	stalled := time.AfterFunc(stalledAfter, q.wake)
	r.hashes, r.err = q.verify(r.target)
	stalled.Stop()

	q.mu.Lock()
	defer q.mu.Unlock()
	q.movedAt = time.Now()
	took := q.movedAt.Sub(r.began)
	uploads := max(q.uploads(), q.uploadsSeen)
	rest := min(time.Duration(uploads-q.uploadsSeen)*restPerUpload, maxRestRatio*took, stalledAfter)
	q.uploadsSeen = uploads
	if rest > 0 {
		q.restsUntil = q.movedAt.Add(rest)
		time.AfterFunc(rest, q.wake)
	}
	if r.err == nil { // A file that is missing fails at once, which says nothing of the disk's rate.
		seconds := rateMemoryBytes/q.bytesPerS + (took + rest).Seconds()
		q.bytesPerS = float64(rateMemoryBytes+r.costBytes()) / seconds
	}
	q.running = slices.DeleteFunc(q.running, func(other *reading) bool { return other == r })
	close(r.done)
	q.startNext()
}

func (q *readingQueue) wake() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.startNext()
}

// isDue reports whether a target is yet to be read, or is being read, for some admitted question. The caller must hold q.mu.
func (q *readingQueue) isDue(d *demand) bool {
	return d.latest == nil || d.latest.answers < d.newest || slices.Contains(q.running, d.latest)
}

// timeFor returns how long the disk takes over some bytes. The caller must hold q.mu.
func (q *readingQueue) timeFor(bytes int64) time.Duration {
	return time.Duration(float64(bytes) / q.bytesPerS * float64(time.Second))
}
