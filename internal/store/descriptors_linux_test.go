package store

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/durable"
)

// takeDescriptors lets the whole process open nothing for a while, so it is not for a parallel test.
func takeDescriptors(t *testing.T, d time.Duration) {
	var was syscall.Rlimit
	want(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &was), nil)
	giveBack := func() { syscall.Setrlimit(syscall.RLIMIT_NOFILE, &was) }
	want(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: was.Max}), nil)
	timer := time.AfterFunc(d, giveBack)
	t.Cleanup(func() { timer.Stop(); giveBack() })
}

func TestALackOfDescriptorsIsWaitedOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openDir(t, t.TempDir(), Options{CapBytes: 1 << 20})
		x := newSample(1) // With a second, one might wait for a lock, and the clock would stand still.

		takeDescriptors(t, 20*time.Second)
		want(t, add(s, x, 1), nil)
		takeDescriptors(t, 20*time.Second) // The file is open, but the folder has yet to be synced.
		mustAdd(t, s, x)

		takeDescriptors(t, 20*time.Second)
		_, err := s.Read(x.Slice, nil)
		want(t, err, nil)

		takeDescriptors(t, 2*durable.DescriptorPatience)
		_, err = s.Read(x.Slice, nil)
		if want(t, err, syscall.EMFILE); !s.Has(x.Hash) {
			t.Error("the slice was dropped")
		}
	})
}
