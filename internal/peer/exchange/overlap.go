package exchange

// One goroutine that reads, decrypts, verifies and stores can carry only about half of what the connection could, and so can
// one that does the reverse. So on a fast link, each batch's work on the disk overlaps with the next one's on the connection.

// worthOverlapping reports whether a batch is large enough for a goroutine of its own. Only a fast link has such batches.
func worthOverlapping(bytes int) bool { return bytes >= 1<<20 }

// An overlap is one piece of work that runs beside its owner. The zero value has none.
type overlap[T any] struct{ result chan T }

// start begins the work. The last one must have been waited for.
func (o *overlap[T]) start(work func() T) {
	result := make(chan T, 1)
	o.result = result
	go func() { result <- work() }()
}

func (o *overlap[T]) started() bool { return o.result != nil }

// wait returns the work's result, or the zero value at once if there is no work.
func (o *overlap[T]) wait() (result T) {
	if o.started() {
		result = <-o.result
		o.result = nil
	}
	return result
}
