// Package indextest makes up models and peers for tests of pure policy.
package indextest

import (
	"encoding/binary"
	"net/netip"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Model is an index.Layout of equal slices, with no weights behind them. The first slice
// is dense, and the rest are spread evenly over the layers.
type Model struct {
	Name       manifest.ModelID
	Slices     int
	SliceBytes int
}

// ID implements index.Layout.
func (m Model) ID() manifest.ModelID { return m.Name }

// Len implements index.Layout.
func (m Model) Len() int { return m.Slices }

// Layers implements index.Layout.
func (m Model) Layers() int { return 4 }

// Layer implements index.Layout.
func (m Model) Layer(i int) int {
	if i == 0 {
		return -1
	}
	return (i - 1) % m.Layers()
}

// Slice implements index.Layout.
func (m Model) Slice(i int) manifest.Slice {
	s := manifest.Slice{Bytes: m.SliceBytes, ChunkBytes: m.SliceBytes}
	binary.BigEndian.PutUint64(s.Hash[:], uint64(m.Name))
	binary.BigEndian.PutUint64(s.Hash[8:], uint64(i))
	return s
}

// Ref names slice i.
func (m Model) Ref(i int) manifest.Ref { return manifest.Ref{Model: m.Name, Index: uint32(i)} }

// All returns the indexes of all the slices.
func (m Model) All() []uint32 {
	all := make([]uint32, m.Slices)
	for i := range all {
		all[i] = uint32(i)
	}
	return all
}

// Peer returns a made-up peer whose id is derived from n.
func Peer(n int, role wire.Role, reach wire.Reach) wire.Peer {
	p := wire.Peer{Role: role, Reach: reach}
	binary.BigEndian.PutUint32(p.ID[:], uint32(n))
	return p
}

// Network returns a made-up /24 that is different for each n.
func Network(n int) netip.Prefix {
	return netip.PrefixFrom(netip.AddrFrom4([4]byte{byte(n >> 16), byte(n >> 8), byte(n), 0}), 24)
}
