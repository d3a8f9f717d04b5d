package exchange

// One goroutine that decrypts, verifies and stores carries about half of what two do, and so does one that reads, verifies and
// encrypts. So on a fast link, one batch's work on the disk overlaps with another's on the connection.
// journal/fast-links.md has the measurements.
const (
	// minOverlapBytes is the smallest batch that is worth a goroutine of its own. Only a fast link has such batches.
	minOverlapBytes = 1 << 19
	// maxOverlaps is how many links may overlap at once in each direction. Each then holds a second batch in memory.
	maxOverlaps = 8
)

// overlapSlots has an element for each overlap that holds a batch.
type overlapSlots chan struct{}

// take reports whether a batch of the given size may be worked on beside its link. The caller must then call release.
func (s overlapSlots) take(bytes int) bool {
	if bytes < minOverlapBytes {
		return false
	}
	select {
	case s <- struct{}{}:
		return true
	default:
		return false
	}
}

func (s overlapSlots) release() { <-s }

// An overlap is one piece of work that runs beside the goroutine that started it. The zero value has none.
type overlap[T any] struct{ result chan T }

// start begins the work. The last one must have been waited for.
func (o *overlap[T]) start(work func() T) {
	result := make(chan T, 1)
	o.result = result
	go func() { result <- work() }()
}

// wait returns the work's result, or the zero value at once if there is no work.
func (o *overlap[T]) wait() (result T) {
	if o.result != nil {
		result = <-o.result
		o.result = nil
	}
	return result
}
