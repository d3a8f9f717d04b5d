package schedule

import (
	"maps"
	"math"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A seed is the only way in for a new model, so it super-seeds: it favours the chunks that it has sent
// least and the askers who can pass them on fastest, and it refers the others to those whom it has served.

// issueMemoryS after it was last sent, a slice counts as new again: those who got it may have left.
const issueMemoryS = 120.0

// scarceCopies is the number of copies from which a chunk is no longer favoured.
const scarceCopies = 2

type issues map[manifest.Ref]*issue

// issue is what a seed has lately sent of one slice.
type issue struct {
	sent [scarceCopies]manifest.ChunkSet // at least once, at least twice
	to   []wire.Peer                     // the latest
	at   instant

	spread   manifest.ChunkSet // sent to a peer that has as much uplink idle as half of the seed's
	spreadAt instant
}

// leastSent returns those of some chunks that have been sent least, and how often.
func (is *issue) leastSent(chunks manifest.ChunkSet) (least manifest.ChunkSet, times int) {
	for ; is != nil && times < len(is.sent); times++ {
		if rest := chunks.Minus(is.sent[times]); !rest.Empty() {
			return rest, times
		}
	}
	return chunks, times
}

// ration takes a new ask. Chunks that have just gone to a fast, idle peer are not sent again: the asker is referred there at once.
func (u *uploader) ration(n *neighbour, q *queued) {
	is := u.issues[q.Ref]
	if is == nil {
		is = &issue{at: u.now}
		u.issues[q.Ref] = is
	}
	q.issue = is
	if again := q.Chunks.Intersect(is.spread); !again.Empty() && u.now.since(is.spreadAt) < u.ReferS {
		u.refer(n, q.Ref, again, is.spread)
		q.Chunks = q.Chunks.Minus(again)
	}
}

// refer refuses some chunks for now, and says who has been sent which.
func (u *uploader) refer(n *neighbour, ref manifest.Ref, chunks, sent manifest.ChunkSet) {
	refusal := &wire.Refuse{Ref: ref, Chunks: chunks, Busy: true, Sent: sent}
	if is := u.issues[ref]; is != nil {
		refusal.Others = slices.Clone(is.to)
	}
	u.Effects.Send(n.peer.ID, refusal)
}

// referWaiting refers those who have waited long. That also tells them that the seed is alive.
func (u *uploader) referWaiting() {
	for _, n := range u.requesters {
		n.queue = slices.DeleteFunc(n.queue, func(q queued) bool {
			waited := u.now.since(max(q.at, n.waiting)) >= u.ReferS
			if waited {
				u.refer(n, q.Ref, q.Chunks, q.issue.sent[0])
			}
			return waited
		})
	}
	maps.DeleteFunc(u.issues, func(_ manifest.Ref, is *issue) bool { return u.now.since(is.at) > issueMemoryS })
}

// scarcityS returns how much more urgent an ask is for the sake of everyone else who will want its chunks.
func (u *uploader) scarcityS(n *neighbour, q *queued) float64 {
	if u.AD > 0 && q.Class != wire.ClassRepair {
		own, others := max(u.link.estimate(), u.chunkBytes), q.Others
		switch _, times := q.issue.leastSent(q.Chunks); times {
		case 1:
			others = max(others, u.ordinary()/2)
		case 2:
			others = max(others, own/2)
		}
		needS, first := u.AD*math.Log2(1+own/(others+u.ordinary()/2)), 0.0
		if q.issue == nil {
			needS *= u.AF
		} else if others == 0 {
			first = u.AH
		}
		return first + needS + u.AE*math.Log2(1+min(n.uplink, 16*own)/(others+u.ordinary()*u.AG))
	}
	if false && q.Holders < 2 && q.Class != wire.ClassRepair {
		return u.AB * math.Log2(max(1, min(n.uplink/max(u.link.peak, u.chunkBytes), 16)))
	}
	if q.issue == nil || q.Class == wire.ClassRepair {
		return 0
	}
	_, times := q.issue.leastSent(q.Chunks)
	lacking := scarceCopies - max(times, q.Holders)
	if lacking <= 0 {
		return 0
	}
	// A claim to be several times as fast as the seed itself gains nothing more.
	uplink := min(n.uplink, max(u.link.estimate(), u.ordinary())*4)
	return float64(lacking)*u.ScarceS + u.SpreaderS*math.Log2(1+uplink/u.ordinary())
}

func (u *uploader) recordIssue(n *neighbour, is *issue, chunks manifest.ChunkSet) {
	if n.private {
		return // it passes nothing on
	}
	is.at = u.now
	if n.uplink*(1-n.load) > u.link.peak/2 {
		is.spread, is.spreadAt = is.spread.Union(chunks), u.now
	}
	if u.AA > 0 {
		is.sent[0] = is.sent[0].Union(chunks)
		if n.uplink > u.link.peak/u.AA {
			is.sent[1] = is.sent[1].Union(chunks)
		}
		chunks = manifest.ChunkSet{}
	}
	for times, sent := range is.sent {
		is.sent[times], chunks = sent.Union(chunks), sent.Intersect(chunks)
	}
	if !slices.ContainsFunc(is.to, func(p wire.Peer) bool { return p.ID == n.peer.ID }) {
		is.to = append(is.to[max(0, len(is.to)+1-wire.MaxOthers):], n.peer)
	}
}
