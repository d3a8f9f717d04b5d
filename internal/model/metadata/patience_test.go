//go:build unix

package metadata

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

func TestADiskThatHangsIsTreatedAsOneThatFails(t *testing.T) {
	f := newFixture(t)
	f.SetDiskPatience(200 * time.Millisecond)
	// Reading a pipe hangs until somebody opens its other end.
	pipe := filepath.Join(f.dir, manifestFile(manifest.Hash{1}))
	if err := syscall.Mkfifo(pipe, 0o600); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		if changed, err := f.Offer(f.sign()); !changed || !errors.Is(err, ErrNotSaved) {
			t.Fatalf("the catalogue was accepted: %v, with the error %v", changed, err)
		}
	}

	// If the machine is slow, some earlier operation has used up the patience, and nobody is reading the pipe.
	for answered := false; !answered; time.Sleep(time.Millisecond) {
		if end, err := os.OpenFile(pipe, os.O_WRONLY|syscall.O_NONBLOCK, 0); err == nil {
			end.Close()
		}
		select {
		case <-f.folder.lastEnded:
			answered = true
		default:
		}
	}
	f.SetDiskPatience(time.Minute)
	if _, err := f.Offer(f.Envelope()); err != nil {
		t.Fatal(err)
	}
	if err := os.Remove(pipe); err != nil {
		t.Fatal(err)
	}
	version := f.Catalog().Version
	if f.restart(); f.Catalog().Version != version {
		t.Errorf("version %d was saved, want %d", f.Catalog().Version, version)
	}
}
