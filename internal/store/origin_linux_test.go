package store

import (
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

func TestOriginGoesOnBesideADriveThatHangs(t *testing.T) {
	t.Parallel()
	unread, unreadSamples := newSource(t, 1)
	unopened, _ := newSource(t, 2)
	sound, samples := newSource(t, 3)
	// Opening a pipe hangs until it has a writer.
	unopened.Paths = []string{filepath.Join(t.TempDir(), "pipe")}
	want(t, syscall.Mkfifo(unopened.Paths[0], 0o600), nil)
	began, released := make(chan struct{}, 2), make(chan struct{})
	unread.ChunkHashes = func(i int) (manifest.ChunkHashes, error) {
		began <- struct{}{}
		<-released
		return unreadSamples[i].hashes, nil
	}
	o := NewOrigin()
	defer o.Close()
	want(t, o.Set(unread), nil)
	var reads sync.WaitGroup
	for _, x := range unreadSamples[:cap(began)] {
		reads.Go(func() { o.Hashes(x.Slice) })
		<-began
	}

	want(t, o.Set(unopened, sound), ctxtime.ErrStalled)
	wantReadable(t, o, samples[0])
	if o.Damaged() != unopened.Manifest.Len() {
		t.Errorf("%d slices count as damaged", o.Damaged())
	}
	close(released)
	reads.Wait()
	writer, err := os.OpenFile(unopened.Paths[0], os.O_WRONLY, 0)
	want(t, err, nil)
	writer.Close()
}
