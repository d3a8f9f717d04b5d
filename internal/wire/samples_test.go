package wire_test

import (
	"net/netip"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// samples returns a message of every kind.
func samples() []wire.Message {
	ref := manifest.Ref{Model: 1 << 63, Index: 7}
	return slices.Concat(exchangeMessages(), trackerMessages(), rendezvousMessages(), []wire.Message{
		&wire.Challenge{Spots: []wire.Spot{{Ref: ref, Offset: 21_299_999}}, Keeper: true, Whole: true, Hashes: []manifest.Hash{{1}}},
		&wire.Verified{Ref: ref},
	})
}

func exchangeMessages() []wire.Message {
	peer := wire.Peer{ID: wire.PeerID{1}, Role: wire.Seed, Reach: wire.ReachDialable, Addrs: []string{"192.0.2.1:4100"}}
	ref, chunks := manifest.Ref{Model: 1 << 63, Index: 7}, manifest.ChunkRange(60, 196)
	ask := wire.Ask{Ref: ref, Chunks: chunks, Class: wire.ClassPrefetch, Hashes: true, Relay: true, ElsewhereBytesPerS: 2e6}
	return []wire.Message{
		&wire.Greeting{Self: peer, UpBytesPerS: 9, Load: 0.5, NoHelp: true, Private: true},
		&wire.Ping{Reply: true},
		&wire.Follow{Model: 3, Stop: true, UrgencyMs: 4},
		&wire.Wish{Model: 3, UrgencyMs: 4, Needed: []uint32{7}, Likely: []uint32{9, 2}},
		&wire.Have{Model: 3, Whole: []uint32{5, 900, 2}, Parts: []wire.Part{{Index: 1, Chunks: chunks}}, UpBytesPerS: 9, Load: 0.25},
		&wire.Request{Received: 1, UrgencyMs: 2, UpBytesPerS: 3, Load: 0.5, Batch: 4, Cancels: []wire.Ask{ask}, Asks: []wire.Ask{ask, {}}, Sponsor: 5, OwnUrgencyMs: 6, StarvationMs: 7},
		&wire.Hashes{Ref: ref, Data: []byte("hashes")},
		&wire.Chunks{Ref: ref, First: 250, Count: 6, HeldMs: 7, Data: []byte("weights")},
		&wire.Refuse{Ref: ref, Chunks: chunks, Busy: true, Sent: chunks, Others: []wire.Peer{peer}},
	}
}

func trackerMessages() []wire.Message {
	peer := wire.Peer{ID: wire.PeerID{1}, Role: wire.Donor, Reach: wire.ReachCone, Addrs: []string{"192.0.2.1:4100"}}
	whole := wire.Source{Peer: peer, Whole: true, UpBytesPerS: 9, Load: 0.5}
	partial, other := whole, wire.Source{Peer: wire.Peer{ID: wire.PeerID{2}}}
	partial.Whole = false
	network := netip.MustParsePrefix("198.51.100.0/24")
	ref := manifest.Ref{Model: 1 << 63, Index: 7}
	return []wire.Message{
		&wire.Hello{Self: peer, CatalogVersion: 3, Voucher: wire.Voucher{Tracker: wire.PeerID{2}}},
		&wire.Voucher{Tracker: wire.PeerID{2}, Signature: [64]byte{3}},
		&wire.State{Ready: true, CatalogVersion: 3, CatalogConfirmed: true, Models: []manifest.ModelID{1, 2}, CatalogDigest: 1 << 63},
		&wire.Catalog{Envelope: []byte("{}")},
		&wire.Report{
			Vitals:  wire.Vitals{UpBytesPerS: 1, Load: 0.25, Standing: wire.Leaving, Following: true, DiskBytes: 3, FreeBytes: 2, ObsoleteBytes: 1},
			Ping:    true,
			Traffic: []wire.Traffic{{Network: network, SentBytes: 1, ReceivedBytes: 2, WishedBytes: 3}},
			News:    []wire.News{{Model: 1, Taken: []uint32{1}, Held: []uint32{2, 900}, Dropped: []uint32{3}, Failed: []uint32{4}, Used: []uint32{9, 5}}},
		},
		&wire.Orders{
			Fetch:   []wire.Assignment{{Ref: ref, Class: wire.ClassRepair}},
			Evict:   []wire.Eviction{{Ref: ref, Witnesses: []wire.Peer{peer}}},
			Verify:  []wire.Slices{{Model: 2, Indexes: []uint32{1, 7}}},
			Recheck: true, Release: true,
		},
		&wire.Full{},
		&wire.Denied{Why: wire.Uninvited, CatalogVersion: 9},
		&wire.GetPeers{Network: network},
		&wire.Peers{
			Seconds:  300,
			Networks: []wire.NetworkUse{{Network: network, Peers: 1, Suspects: 2, FromSeedsBytes: 3, FromVolunteersBytes: 4, GivenBytes: 5, WishedBytes: 6}},
			Members:  []wire.Member{{ID: peer.ID, Network: network, Role: "donor", Reach: "cone", Slices: 6, Counted: true, Suspect: true}},
		},
		&wire.Lookup{Class: wire.ClassExtra, Refs: []manifest.Ref{ref}},
		&wire.FindNeighbours{Model: 1, Count: 40},
		&wire.Sources{Lists: [][]wire.Source{{whole, other}, nil, {other, partial, whole}}, PauseMs: 1500},
		&wire.GetDemand{Model: 1, Known: 2},
		&wire.Demands{Slices: []wire.Demand{{Index: 1, Asked: 2, Of: 3}}, Digest: 4, Patch: true, PauseMs: 2500},
		&wire.Abandon{Except: 1, LeavesLine: true},
		&wire.GetManifest{Name: "big", InParts: true, WaitsInLine: true},
		&wire.ManifestPart{Raw: []byte("part"), Holders: []wire.Peer{peer}},
		&wire.Manifest{Raw: []byte("raw"), Unsure: true},
		&wire.GetStatus{},
		&wire.Status{
			Models: []wire.ModelStatus{{
				Name: "big", Slices: 2, MinCopies: 1, Bytes: 5, ByCopies: []int{0, 2}, AtRisk: 2, ReadyInS: 9,
				ByCause: []int{0, 0, 2}, Risks: []wire.Risk{{Index: 1, Copies: 1, Cause: wire.CauseNoRoom}},
			}},
			Peers: []wire.Census{{Role: "donor", Reach: "cone", Count: 1}},
			Lack:  wire.Lack{Bytes: 3, Donors: 2, DonorBytes: 1},
			Ready: true, CatalogVersion: 1, Donors: 2, Newcomers: 9, Followers: 3, Suspects: 4, Networks: 5, DiskBytes: 6, FreeBytes: 7, Orders: 8, AtRest: true,
		},
	}
}

func rendezvousMessages() []wire.Message {
	v4, v6 := netip.MustParseAddrPort("192.0.2.1:4100"), netip.MustParseAddrPort("[2001:db8::1]:4100")
	return []wire.Message{
		&wire.Attach{Role: wire.Donor, Reach: wire.ReachCone, Port: 4100, CatalogVersion: 7},
		&wire.RollCall{
			Port: 4100, Observed: v4, Standing: wire.Keeping, DiskBytes: 9000, FreeBytes: 700, Unwanted: []manifest.ModelID{3}, HasTracker: true, NextMs: 5000,
			Donors: []wire.Peer{{ID: wire.PeerID{1}}}, Plans: true, Share: []wire.Assignment{{Ref: manifest.Ref{Model: 2, Index: 5}, Class: wire.ClassRepair}},
		},
		&wire.Register{Role: wire.Donor, Port: 4100},
		&wire.Observed{Addr: v4},
		&wire.Reachability{Dialable: true, Addr: v6, Observers: []wire.Peer{{ID: wire.PeerID{1}}}},
		&wire.Call{Token: 1 << 63, Peer: wire.PeerID{1}, Way: wire.WayPunch, IPv6: v6},
		&wire.Reply{Token: 1, Peer: wire.PeerID{2}, Accepted: true, Addr: v4, IPv6: v6},
		&wire.KeepAlive{},
	}
}
