package schedule

import "github.com/kestrel-commons/kestrel/internal/wire"

// The chat that is furthest into a new model sets the pace of all those behind it, and only the seed can supply it. But connections
// share a full link equally, however they rank. So while that chat is taking first copies, other batches are followed by gaps,
// which its connection fills. journal/second-copies.md says what the gaps gain, and where they would lose.

// firstCopySpanS is the time over which a requester's share of a seed's first copies is averaged.
const firstCopySpanS = 3.0

// firstCopyMeter measures how fast a seed sends chunks that a chat awaits, and that no other peer has been sent.
type firstCopyMeter struct{ moment, recent rateMeter }

func (m *firstCopyMeter) add(now instant, bytes float64) {
	m.moment.spanS = momentS
	m.recent.spanS = firstCopySpanS
	m.moment.add(now, bytes)
	m.recent.add(now, bytes)
}

// raiseTo replaces each rate with another meter's, if that is higher.
func (m *firstCopyMeter) raiseTo(now instant, other firstCopyMeter) {
	if other.moment.rate(now) > m.moment.rate(now) {
		m.moment = other.moment
	}
	if other.recent.rate(now) > m.recent.rate(now) {
		m.recent = other.recent
	}
}

// leaveRoom returns how many times its own duration a seed's batch is to postpone the next one. The gap shrinks with the leader's
// rate, so a trickle cannot slow the seed. Outside a crowd, a batch is followed by a gap only as far as volunteers could supply it.
func (u *uploader) leaveRoom(n *neighbour, record *sentRecord, a wire.Ask, bytes float64) (stretch float64) {
	if record == nil {
		return 1
	}
	if firstCopy := a.ElsewhereBytesPerS == 0 && !a.Chunks.Minus(record.sent).Empty(); firstCopy {
		if a.Class == wire.ClassDemand {
			n.firstCopies.add(u.now, bytes)
			u.toAll.add(u.now, bytes)
			u.toLeader.raiseTo(u.now, n.firstCopies)
		}
		return 1
	}
	rate := u.link.rate()
	leading := min(1, u.toLeader.moment.rate(u.now)/(fastShare*rate))
	gap := min(1, float64(a.ElsewhereBytesPerS)/rate)
	if u.crowdFollowsLeader() {
		gap = u.SeedGap
	}
	return 1 + leading*leading*gap
}

// crowdFollowsLeader reports whether the chats depend more on the leader's pace than on the seed's throughput. They do if they
// need few first copies themselves, and have far more uplink than the seed.
func (u *uploader) crowdFollowsLeader() bool {
	needSameSlices := u.toLeader.recent.rate(u.now) > u.LeaderShare*u.toAll.recent.rate(u.now)
	return needSameSlices && u.link.rate() < fastShare*u.market.chattersBytesPerS
}
