package wire

import (
	"bytes"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// Floor is the number of copies of each slice that is promised.
const Floor = 3

// ReserveBytes returns how much of some donated disk is kept for repairs.
func ReserveBytes(diskBytes int64) int64 { return diskBytes / 20 }

// Outranks reports whether donor a's copy of a slice is kept in preference to donor b's.
//
// A donor deletes a slice only after Floor donors that outrank it have proved
// their copies. Of any set of holders, the top Floor can find no such donors,
// so evictions cannot take a slice below the Floor, however many are ordered at
// once and by whom. That holds only if every node ranks alike, so the ranking
// is part of the protocol. It differs for each slice, so that no donor is stuck
// with everything. A pinned copy (Custody) counts whatever its rank.
//
// Where donors are enrolled, the witnesses must have Floor different enrolled invites.
// A donor that is not enrolled is nobody's witness, so every enrolled one outranks it.
func Outranks(slice manifest.Hash, a, b PeerID) bool {
	rankA := Rank(slice, a)
	rankB := Rank(slice, b)
	return bytes.Compare(rankA[:], rankB[:]) > 0
}

// Rank returns what Outranks compares.
func Rank(slice manifest.Hash, id PeerID) manifest.Hash {
	return manifest.Sum(append(slice[:], id[:]...))
}
