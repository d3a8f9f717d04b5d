package index

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A real model has thousands of slices in demand, and every chat polls for them. Each new vote changes the exact counts of a
// whole layer, but tells nobody anything once there are many. So an entry is then kept until it is noticeably wrong, and a
// chatter is sent only the entries that have changed.
const (
	// exactVoters is the most chatters that an entry counts exactly.
	exactVoters = 32
	// shareTolerance is how far the share of chats that use a slice may drift from what its entry says.
	shareTolerance = 1.0 / 32
	// votersTolerance is the factor by which the number of chatters may differ from what an entry says.
	votersTolerance = 2
)

// A demandList is what chatters are told of the demand for one model's slices.
type demandList struct {
	// entries has one element for each of the model's slices, once anybody has asked.
	entries []demandEntry
	// listed holds the entries that are in demand, in order. It is replaced and never modified.
	listed      []wire.Demand
	refreshedAt time.Time

	// digest depends only on listed, so it means the same list at every tracker. It is zero for an empty list.
	digest uint64
	// changes holds the latest changes to listed, the oldest first. It is only appended to, or replaced.
	changes []wire.Demand
	// changesAt holds, for each recent digest, how long changes was when the list had that digest.
	changesAt map[uint64]int
}

type demandEntry struct {
	asked, of int32
	listed    bool
}

// demand returns the entry as it is sent. One that is not listed has no counts.
func (e demandEntry) demand(index int) wire.Demand {
	if !e.listed {
		return wire.Demand{Index: uint32(index)}
	}
	return wire.Demand{Index: uint32(index), Asked: int(e.asked), Of: int(e.of)}
}

// approximates reports whether e may stand for the exact counts.
func (e demandEntry) approximates(exact wire.Demand) bool {
	fewer := min(int(e.of), exact.Of)
	similarVoters := fewer > exactVoters && max(int(e.of), exact.Of) < votersTolerance*fewer
	if !similarVoters || (e.asked == 0) != (exact.Asked == 0) {
		return false
	}
	return math.Abs(float64(e.asked)/float64(e.of)-float64(exact.Asked)/float64(exact.Of)) <= shareTolerance
}

func (l *demandList) refresh(m *Model, now time.Time) {
	l.refreshedAt = now
	if l.entries == nil {
		l.entries = make([]demandEntry, len(m.Slices))
	}
	if l.changesAt == nil || len(l.changes) > len(l.listed) {
		l.forgetOldChanges()
	}
	before := len(l.changes)
	deepest := m.deepestUsed()
	for i, old := range l.entries {
		s := &m.Slices[i]
		e := &l.entries[i]
		if exact := s.Demand(); !e.approximates(exact) {
			*e = demandEntry{asked: int32(exact.Asked), of: int32(exact.Of)}
		}
		popular := e.asked > 0 && float64(e.asked) >= hotShare*float64(e.of)
		e.listed = popular || s == deepest
		if e.demand(i) != old.demand(i) {
			l.changes = append(l.changes, e.demand(i))
			l.digest += hashOf(e.demand(i)) - hashOf(old.demand(i))
		}
	}
	if len(l.changes) == before {
		return
	}
	l.changesAt[l.digest] = len(l.changes)
	l.listed = make([]wire.Demand, 0, len(l.listed))
	for i, e := range l.entries {
		if e.listed {
			l.listed = append(l.listed, e.demand(i))
		}
	}
}

// forgetOldChanges keeps only as many changes as half of the list has entries.
func (l *demandList) forgetOldChanges() {
	forgotten := max(len(l.changes)-len(l.listed)/2, 0)
	l.changes = slices.Clone(l.changes[forgotten:])
	kept := make(map[uint64]int)
	for digest, at := range l.changesAt {
		if at >= forgotten {
			kept[digest] = at - forgotten
		}
	}
	l.changesAt = kept
}

// since returns what to send to a chatter that has the list with some digest.
func (l *demandList) since(digest uint64) *wire.Demands {
	if at, known := l.changesAt[digest]; known && digest != 0 && len(l.changes)-at < len(l.listed) {
		return &wire.Demands{Slices: slices.Clip(l.changes[at:]), Digest: l.digest, Patch: true}
	}
	return &wire.Demands{Slices: l.listed, Digest: l.digest}
}

func hashOf(d wire.Demand) uint64 {
	var b [12]byte
	binary.LittleEndian.PutUint32(b[:], uint32(d.Asked))
	binary.LittleEndian.PutUint32(b[4:], uint32(d.Of))
	binary.LittleEndian.PutUint32(b[8:], d.Index)
	sum := sha256.Sum256(b[:])
	return binary.LittleEndian.Uint64(sum[:])
}
