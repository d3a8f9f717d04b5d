package metadata

import (
	"context"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
)

// KeepSaved tries again to write whatever could not be saved: every few seconds, and once more when ctx ends.
func (l *Store) KeepSaved(ctx context.Context) {
	const retryEvery = 3 * time.Second
	isSaved := func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.folder.writeFailed = l.folder.writeFailed && l.folder.save(l.current.Load()) != nil
		return !l.folder.writeFailed
	}
	for range l.Watch(ctx) {
		for saved := false; !saved && ctxtime.Sleep(ctx, retryEvery); {
			saved = isSaved()
		}
	}
	isSaved()
}
