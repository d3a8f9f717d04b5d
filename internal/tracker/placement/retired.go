package placement

import (
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// NeedsDiscard estimates from a tracker's status whether a new model would lack its promised copies, because donors keep retired
// versions that no origin proves. Their size is filelessBytes. The status still lists the version that the new one replaces, and
// replacedFileless says whether no origin proves that one.
func NeedsDiscard(status *wire.Status, modelBytes int64, replaces string, filelessBytes int64, replacedFileless bool) bool {
	if filelessBytes == 0 && !replacedFileless {
		return false
	}
	after := *status
	// Trusted donors prove copies to each other, down to the last. Among strangers every copy stays.
	after.DiskBytes -= min(status.RetiredBytes, filelessBytes)
	if filelessBytes > 0 {
		after.FreeBytes -= status.RetiredBytes
	}
	for _, m := range status.Models {
		if replacedFileless && m.Name == replaces {
			after.FreeBytes -= spareBytes(m)
		}
	}
	return LackFor(&after, modelBytes, replaces) > 0
}

// spareBytes returns the least room that a model's copies take beyond the first.
func spareBytes(m wire.ModelStatus) int64 { return int64(max(m.MinCopies-1, 0)) * m.Bytes }
