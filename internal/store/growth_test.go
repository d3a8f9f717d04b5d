package store

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/store/retain"
)

// A pull claims all of its slices, so a search for victims at each one would pass all that came before it.
func TestASliceThatFitsStartsNoSearchForVictims(t *testing.T) {
	s, err := open(newMemDisk(), Options{Evict: true, CapBytes: 2 * sampleBytes})
	want(t, err, nil)
	x, y := newSample(1), newSample(2)
	s.Cache.Hold(retain.Pull, x.Hash, y.Hash)
	mustAdd(t, s, x)
	s.mu.Lock()
	order := &s.index.byState[whole].order
	trap := order.PushBack("no entry, so a search that comes here panics")
	s.mu.Unlock()

	mustAdd(t, s, y)
	s.Cache.Trim()
	s.mu.Lock()
	order.Remove(trap)
	s.mu.Unlock()
	want(t, s.Close(), nil) // This is not deferred, since the panic would leave the store locked.
}

func TestASiblingsFolderIsListedAgainOnlyIfItHasChanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		x, y := newSample(1), newSample(2)
		add := func(x sample, at time.Time) {
			want(t, os.WriteFile(FileOf(dir, x.Slice).Path, nil, 0o600), nil)
			want(t, os.Chtimes(dir, time.Time{}, at), nil)
		}
		sib := Sibling{dir: dir}
		first := time.Now()
		add(x, first)
		sib.list()
		add(y, first) // The folder's time is too coarse to show this.
		time.Sleep(time.Minute)
		if !sib.Has(x.Hash) || !sib.Has(y.Hash) {
			t.Fatal("a slice that came just after a listing is not found")
		}

		listedAt := sib.listedAt
		time.Sleep(time.Minute)
		if sib.list(); sib.listedAt != listedAt {
			t.Error("an unchanged folder was listed again")
		}
		z := newSample(3)
		add(z, time.Now())
		time.Sleep(time.Minute)
		if !sib.Has(z.Hash) {
			t.Error("a new slice is not found")
		}
	})
}
