//go:build unix

package node_test

import (
	"os"
	"syscall"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/publish"
)

func TestASeedDoesNotWaitForAFileThatNeverOpens(t *testing.T) {
	r := newReplacement(t)
	r.check(r.Seed.Close())
	hung := r.replace()
	r.check(os.Remove(hung))
	r.check(syscall.Mkfifo(hung, 0o600)) // Opening a pipe waits for a writer.
	_, err := r.Operator.Publish(t.Context(), r.modelFile(3), publish.Options{Name: "sound"})
	r.check(err)
	r.restoreSeed()
	defer func() {
		writer, err := os.OpenFile(hung, os.O_RDWR, 0)
		r.check(err)
		r.check(os.Remove(hung))
		r.check(writer.Close())
	}()
	r.Await("the other model to be announced", func() bool {
		_, listed := r.Tracker.Metadata().Named("sound")
		return listed
	})
}
