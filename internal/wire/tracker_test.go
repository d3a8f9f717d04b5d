package wire_test

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func trackerMessages() []wire.Message {
	peer := wire.Peer{ID: wire.PeerID{1}, Role: wire.Donor, Reach: wire.ReachCone, Addrs: []string{"192.0.2.1:4100"}}
	whole := wire.Source{Peer: peer, Whole: true, UpBytesPerS: 9, Load: 0.5}
	partial, other := whole, wire.Source{Peer: wire.Peer{ID: wire.PeerID{2}}}
	partial.Whole = false
	ref := manifest.Ref{Model: 1 << 63, Index: 7}
	return []wire.Message{
		&wire.Hello{Self: peer, CatalogVersion: 3},
		&wire.State{Ready: true, CatalogVersion: 3, Models: []manifest.ModelID{1, 2}},
		&wire.Catalog{Envelope: []byte("{}")},
		&wire.Report{
			Vitals: wire.Vitals{UpBytesPerS: 1, Load: 0.25, Standing: wire.Leaving, Following: true, DiskBytes: 3, FreeBytes: 2},
			Ping:   true,
			News:   []wire.News{{Model: 1, Taken: []uint32{1}, Held: []uint32{2, 900}, Dropped: []uint32{3}, Failed: []uint32{4}, Used: []uint32{9, 5}}},
		},
		&wire.Orders{
			Fetch:   []wire.Assignment{{Ref: ref, Class: wire.ClassRepair}},
			Evict:   []wire.Eviction{{Ref: ref, Witnesses: []wire.Peer{peer}}},
			Recheck: true, Release: true,
		},
		&wire.Challenge{Ref: ref, Chunk: 81, Keeper: true},
		&wire.Lookup{Class: wire.ClassExtra, Refs: []manifest.Ref{ref}},
		&wire.FindNeighbours{Model: 1, Count: 40},
		&wire.Sources{Lists: [][]wire.Source{{whole, other}, nil, {other, partial, whole}}},
		&wire.GetDemand{Model: 1},
		&wire.Demands{Slices: []wire.Demand{{Index: 1, Asked: 2, Of: 3}}},
		&wire.GetManifest{Name: "big"},
		&wire.Manifest{Raw: []byte("raw")},
		&wire.GetStatus{},
		&wire.Status{
			Models: []wire.ModelStatus{{
				Name: "big", Slices: 2, LeastCopies: 1, Bytes: 5, ByCopies: []int{0, 2}, AtRisk: 2,
				ByCause: []int{0, 0, 2}, Risks: []wire.Risk{{Index: 1, Copies: 1, Cause: wire.CauseNoRoom}},
			}},
			Peers: []wire.Census{{Role: "donor", Reach: "cone", Count: 1}},
			Ready: true, CatalogVersion: 1, Donors: 2, Followers: 3, Suspects: 4, Networks: 5, DiskBytes: 6, FreeBytes: 7, Orders: 8, AtRest: true,
		},
	}
}

func readOne(frame []byte) (wire.Message, error) {
	return wire.NewReader(bytes.NewReader(frame)).Read()
}

func TestTrackerMessagesSurviveTheWire(t *testing.T) {
	for _, sent := range trackerMessages() {
		if got, err := readOne(wire.Append(nil, sent)); err != nil || !reflect.DeepEqual(got, sent) {
			t.Errorf("sent %+v, got %+v, %v", sent, got, err)
		}
	}
}

func TestSourcesSpellEachPeerOnce(t *testing.T) {
	list := []wire.Source{{Peer: wire.Peer{ID: wire.PeerID{1}, Addrs: []string{"192.0.2.1:4100"}}}}
	frame := wire.Append(nil, &wire.Sources{Lists: slices.Repeat([][]wire.Source{list}, 100)})
	if len(frame) > 400 {
		t.Errorf("one peer in 100 lists takes %d bytes", len(frame))
	}
}

func FuzzTrackerMessages(f *testing.F) {
	for _, m := range trackerMessages() {
		f.Add(wire.Append(nil, m))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		m, err := readOne(frame)
		if err != nil {
			return
		}
		if _, err := readOne(wire.Append(nil, m)); err != nil {
			t.Errorf("%+v was accepted, but cannot be passed on: %v", m, err)
		}
	})
}
