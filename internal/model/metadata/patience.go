package metadata

import (
	"errors"
	"io/fs"
	"time"
)

var errDiskHangs = errors.New("the disk does not answer")

// SetDiskPatience makes the Store treat a disk that takes longer than patience over one operation as one that has failed, until
// it answers again. That suits a node that can do its job from memory.
func (l *Store) SetDiskPatience(patience time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.folder.patience = patience
}

// onDisk runs one operation on a folder's files, and gives up waiting for it after the folder's patience. No other is begun until
// that one has ended, so the files still change in the order that a crash needs.
func onDisk[T any](f *folder, operation func() (T, error)) (T, error) {
	if f.patience == 0 {
		return operation()
	}
	var none T
	if f.lastEnded != nil {
		select {
		case <-f.lastEnded:
		default:
			return none, errDiskHangs
		}
	}
	ended := make(chan struct{})
	f.lastEnded = ended
	var result T
	var err error
	go func() {
		defer close(ended)
		result, err = operation()
	}()
	select {
	case <-ended:
		return result, err
	case <-time.After(f.patience):
		return none, errDiskHangs
	}
}

// Close waits for a save that is under way, and lets no other begin. A peer's message may still be handled after its node has stopped.
func (l *Store) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.folder.closed = true
	return nil
}

// change is like onDisk, for an operation that has no result.
func (f *folder) change(operation func() error) error {
	if f.closed {
		return fs.ErrClosed
	}
	_, err := onDisk(f, func() (struct{}, error) { return struct{}{}, operation() })
	return err
}
