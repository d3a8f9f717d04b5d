package rollcall

import (
	"bytes"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func onlyModelOne(id manifest.ModelID) int {
	if id == 1 {
		return 100
	}
	return 0
}

func liveBytes() int64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestAnUnfinishedListHoldsNoMoreThanItsModels(t *testing.T) {
	var stream bytes.Buffer
	repeats := slices.Repeat([]uint32{70}, maxListedSlices-4)
	if err := wire.Write(&stream, holdings{1: append(repeats, 3, 100), 2: {5}}.messages()...); err != nil {
		t.Fatal(err)
	}
	var live []int64
	held, err := readHoldings(wire.NewReader(&stream), func(id manifest.ModelID) int {
		live = append(live, liveBytes())
		return onlyModelOne(id)
	})
	if err != nil || len(held) != 1 || !slices.Equal(held[1], []uint32{3, 70}) {
		t.Errorf("it has read %v: %v", held, err)
	}
	if grownBytes := slices.Max(live) - live[0]; grownBytes > maxListedSlices {
		t.Errorf("the list took %d bytes while it was being read", grownBytes)
	}
}

func TestEveryListOfAnAccountCountsAgainstTheRoster(t *testing.T) {
	padded := func() *account {
		a := accountFrom(2, 0)
		for i := range manifest.ModelID(wire.MaxModels) {
			a.Unwanted = append(a.Unwanted, i/2)
		}
		a.Share = make([]wire.Assignment, wire.MaxOrders)
		return a
	}
	a := padded()
	if a.forgetUnknown(onlyModelOne); cap(a.Unwanted) != 1 || cap(a.Share) > 0 {
		t.Errorf("it keeps room for %d models and %d copies", cap(a.Unwanted), cap(a.Share))
	}

	now := time.Now()
	r := newRoster(wire.PeerID{}, DefaultRound, false, now)
	fit := maxRosterBytes / (8 * wire.MaxModels)
	for i := range fit + 1 {
		r.noteVisitor(wire.PeerID{2, byte(i), byte(i >> 8)}, padded(), nil, now)
	}
	if donors := len(r.view(now).donors); donors > fit {
		t.Errorf("the roster has all %d accounts", donors)
	}
}
