//go:build linux

package run

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/lab/member"
	"github.com/kestrel-commons/kestrel/lab/workload"
)

// opaqueLinks reports whether the links see only encrypted packets, and so
// cannot tell which slices they carry.
func (s *swarm) opaqueLinks() bool { return member.CarriesPackets(s.Links) }

// estimateFromDisks fills in the figures that opaque links could not count.
//
// A slice that no volunteer held at time 0 can only have come from a seed. That
// misses those that were dropped since, and so can only overstate the repeats.
//
// A volunteer is taken to have passed on all that it fetched for others, as far
// as its link sent that much.
func (s *swarm) estimateFromDisks(ref *workload.Reference) error {
	all, err := held(s.nodes...)
	if err != nil {
		return err
	}
	s.record.SeedDistinctBytes = bytesBeyond(all, s.heldAtStart)

	for i := range s.record.Nodes {
		n := &s.record.Nodes[i]
		h := s.nodes[n.ID]
		forOthers := h.relayedBytes
		if h.Chat != nil {
			stored, err := held(h)
			if err != nil {
				return err
			}
			m := s.manifestOf(h)
			needed := map[manifest.Slice]bool{}
			for _, slice := range workload.Slices(m, slices.Concat(ref.Needs[h.ID]...)) {
				needed[m.Slice(slice)] = true
			}
			forOthers = bytesBeyond(stored, needed)
		}
		n.Relayed += min(forOthers, n.Sent)
	}
	return nil
}

// held returns the slices that any of the hosts has stored.
func held(hosts ...*host) (map[manifest.Slice]bool, error) {
	held := map[manifest.Slice]bool{}
	for _, h := range hosts {
		files, err := store.Survey(h.storeDir())
		if err != nil {
			return nil, err
		}
		for _, f := range files {
			if f.Final {
				held[f.Slice] = true
			}
		}
	}
	return held, nil
}

// bytesBeyond returns the total size of the slices that are in set and not in other.
func bytesBeyond(set, other map[manifest.Slice]bool) (bytes int64) {
	for slice := range set {
		if !other[slice] {
			bytes += int64(slice.Bytes)
		}
	}
	return bytes
}
