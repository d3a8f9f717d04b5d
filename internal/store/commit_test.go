package store

import (
	"context"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// backloggedStore returns a store whose every sync takes a second, with 1,000 whole slices that are not durable yet.
func backloggedStore(t *testing.T) (s *Store, d *memDisk, hashes []manifest.Hash) {
	d = newMemDisk()
	d.intercept(func(op string) error {
		if op == "sync" || op == "sync folder" {
			time.Sleep(time.Second)
		}
		return nil
	})
	s = openMem(t, d, Options{})
	for i := range 1000 {
		x := newSample(i)
		want(t, add(s, x, x.Chunks()), nil)
		hashes = append(hashes, x.Hash)
	}
	return s, d, hashes
}

func TestAFewSlicesAreSavedAheadOfMany(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, d, hashes := backloggedStore(t)
		pulled := make(chan error)
		go func() { pulled <- s.Save(t.Context(), hashes[500:990]) }()
		synctest.Wait()

		began := time.Now()
		few := hashes[990:]
		want(t, s.SaveUnlessHung(t.Context(), few), nil)
		if took := time.Since(began); took > 4*time.Second {
			t.Errorf("ten slices took %v, which is more than two rounds", took)
		}
		afterCut := openMem(t, d.crash(false, false), Options{})
		for _, h := range few {
			want(t, afterCut.Verify(h), nil)
		}

		want(t, s.Save(t.Context(), hashes), nil)
		want(t, <-pulled, nil)
		if saved := len(s.List()); saved != len(hashes) {
			t.Errorf("only %d slices are durable", saved)
		}
	})
}

func TestCloseLeavesALongBacklogToTheNextStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, d, hashes := backloggedStore(t)
		began := time.Now()
		want(t, s.Close(), nil)
		if took := time.Since(began); took > 2*closePatience {
			t.Errorf("closing took %v", took)
		}
		want(t, s.Save(t.Context(), hashes), ErrClosed)

		s = openMem(t, d.crash(true, true), Options{})
		want(t, s.Sync(t.Context()), nil)
		if saved := len(s.List()); saved != len(hashes) {
			t.Errorf("only %d slices are left", saved)
		}
	})
}

func TestSavingOnADiskThatHangsAndThenFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newMemDisk()
		s := openMem(t, d, Options{})
		old := newSample(1)
		mustAdd(t, s, old)
		d.intercept(func(op string) error {
			if op != "sync" {
				return nil
			}
			time.Sleep(time.Hour)
			return syscall.EIO
		})
		x := newSample(2)
		want(t, add(s, x, x.Chunks()), nil)
		unsaved := []manifest.Hash{x.Hash}

		brief, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		want(t, s.Save(brief, unsaved), context.DeadlineExceeded)
		want(t, s.SaveUnlessHung(t.Context(), unsaved), errSlowDisk)
		want(t, s.SaveUnlessHung(t.Context(), []manifest.Hash{old.Hash, newSample(3).Hash}), nil)
		want(t, s.Save(t.Context(), unsaved), syscall.EIO)

		// The failure is also reported to whoever asks only afterwards.
		want(t, s.Save(t.Context(), unsaved), syscall.EIO)
		d.intercept(nil)
		want(t, add(s, x, x.Chunks()), nil)
		want(t, s.Save(t.Context(), unsaved), nil)
	})
}

func TestAReplyDoesNotWaitLongForManyRounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _, hashes := backloggedStore(t)
		want(t, s.SaveUnlessHung(t.Context(), hashes[600:]), errSlowDisk)
		time.Sleep(savePatience)
		if !s.Durable(hashes[999]) || s.Durable(hashes[599]) {
			t.Error("the reply's slices have lost their place at the front")
		}
	})
}
