package store

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
)

func TestWhatGivesWayToANewSlice(t *testing.T) {
	a := newSample(1)
	b := newSample(2)
	c := newSample(3)
	unfinish := func(s *Store, x sample) { lose(s, x.Hash); add(s, x, 1) }
	for _, tc := range []struct {
		name           string
		mayEvict, asks bool
		// prepare changes the store before the new slice is begun. The store is full at that point,
		// with a, b and c added in that order.
		prepare func(s *Store)
		size    int
		err     error
		left    string
	}{
		{"the oldest", true, true, func(*Store) {}, 1, nil, "bc"},
		{"as many as it takes", true, true, func(*Store) {}, 2, nil, "c"},
		{"not one used since", true, true, func(s *Store) { s.Cache.Hold(retain.Pin, a.Hash)() }, 1, nil, "ac"},
		{"not a pinned one", true, true, func(s *Store) { s.Cache.Hold(retain.Pin, a.Hash); s.Cache.Hold(retain.Pin, b.Hash, c.Hash)() }, 1, nil, "ac"},
		{"not one that two pinned and one released twice", true, true, func(s *Store) {
			release := s.Cache.Hold(retain.Pin, a.Hash)
			s.Cache.Hold(retain.Pin, a.Hash, b.Hash, c.Hash)
			release()
			release()
		}, 1, ErrFull, "abc"},
		{"not one pinned before it came", true, true, func(s *Store) {
			lose(s, a.Hash)
			s.Cache.Hold(retain.Pin, a.Hash, b.Hash, c.Hash)
			add(s, a, 4)
		}, 1, ErrFull, "abc"},
		{"none unless that is enough", true, true, func(s *Store) { s.Cache.Hold(retain.Pin, b.Hash, c.Hash) }, 2, ErrFull, "abc"},
		{"none on a donor", false, true, func(*Store) {}, 1, ErrFull, "abc"},
		{"none for a prefetch", true, false, func(*Store) {}, 1, ErrFull, "abc"},
		{"not one being fetched", true, true, func(s *Store) { unfinish(s, a); s.Cache.Hold(retain.Pin, b.Hash, c.Hash) }, 1, ErrFull, "abc"},
		{"an abandoned one, even on a donor", false, false, func(s *Store) { unfinish(s, c); s.Abandon(c.Hash) }, 1, nil, "ab"},
		{"not one that was resumed", false, false, func(s *Store) {
			unfinish(s, c)
			s.Abandon(c.Hash)
			s.Begin(c.hashes, false)
		}, 1, ErrFull, "abc"},
	} {
		t.Run(tc.name, func(t *testing.T) {
			d := newMemDisk()
			s := openMem(t, d, Options{CapBytes: 3 * sampleBytes, Evict: tc.mayEvict})
			mustAdd(t, s, a, b, c)
			tc.prepare(s)
			_, err := s.Begin(sizedSample(4, tc.size*sampleBytes, 262).hashes, tc.asks)
			want(t, err, tc.err)
			var left string
			for i, x := range []sample{a, b, c} {
				if !s.Have(x.Hash).Empty() {
					left += "abc"[i : i+1]
				}
			}
			if left != tc.left {
				t.Errorf("left %q, want %q", left, tc.left)
			}
			s.Close()
			if used, capBytes := s.Room.Usage(); used > capBytes || len(d.names) != len(s.index.entries) {
				t.Errorf("%d of %d bytes are used, by %d entries in %d files", used, capBytes, len(s.index.entries), len(d.names))
			}
		})
	}
}

func TestHeadroomCountsWhatIsStillToBeWritten(t *testing.T) {
	d := newMemDisk()
	d.free = 5000 + 2*sampleBytes
	s := openMem(t, d, Options{HeadroomBytes: 5000})
	want(t, add(s, newSample(1), 0), nil)
	want(t, add(s, newSample(2), 0), nil)
	want(t, add(s, newSample(3), 0), ErrFull)
}

func TestRoomThatIsSetAsideIsNotFilled(t *testing.T) {
	d := newMemDisk()
	d.free = 5000 + 2*sampleBytes
	s := openMem(t, d, Options{HeadroomBytes: 5000})
	s.Room.SetAside(sampleBytes)
	want(t, add(s, newSample(1), 0), nil)
	want(t, add(s, newSample(2), 0), ErrFull)
	s.Room.SetAside(-sampleBytes)
	want(t, add(s, newSample(2), 0), nil)
}

func TestALoweredCapEvictsOnlyAtTheNextBegin(t *testing.T) {
	d := newMemDisk()
	mustAdd(t, openMem(t, d, Options{}), newSample(1), newSample(2), newSample(3))
	s := openMem(t, d.crash(true, true), Options{CapBytes: 2 * sampleBytes, Evict: true})
	before := len(s.List())
	mustAdd(t, s, newSample(4))
	if after := len(s.List()); before != 3 || after != 2 {
		t.Errorf("held %d slices and then %d", before, after)
	}
}

func TestAbandonedSlicesAreBounded(t *testing.T) {
	d := newMemDisk()
	s := openMem(t, d, Options{})
	for i := range 2 * maxAbandoned {
		want(t, add(s, newSample(i), 1), nil)
		s.Abandon(newSample(i).Hash)
	}
	newest := s.Have(newSample(2*maxAbandoned - 1).Hash)
	if used, _ := s.Room.Usage(); used != 0 || len(d.names) != maxAbandoned || newest != manifest.ChunkRange(0, 1) {
		t.Errorf("%d bytes are used, %d files are kept, and the newest has %v", used, len(d.names), newest)
	}
}
