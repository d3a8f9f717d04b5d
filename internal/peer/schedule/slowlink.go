package schedule

import (
	"cmp"
	"slices"
)

// A new downlink is assumed to be fast, so many sources are asked at once. If it is slow, they share it, and none
// finishes a chunk before the chat gives up. That shows as many messages that are arriving, and few bytes in all.
// The node then hangs up on most of those sources, since a message cannot be called back, and asks only a few at a time.
const (
	// crowdedS is how long sources must have been sending, with no chunk from any, before the node judges their rates.
	crowdedS = 8.0
	// slowLinkMemoryS is the time constant with which the highest rate that the link has carried is forgotten.
	slowLinkMemoryS = 60.0
	// As many sources are asked as can each deliver a chunk within goodChunkS. The node hangs up on some if each would
	// take over worstChunkS.
	goodChunkS  = 6.0
	worstChunkS = 12.0
	// hopelessChunkS is a time for one chunk, with the link to itself, in which a chat would all but have given up.
	hopelessChunkS = 50.0
	// onCourseS is the time within which one source must be set to finish a chunk, for all to be left alone. They may be
	// slow themselves, and all needed. It leaves a chat time for another try.
	onCourseS = 45.0
	// slowLinkProbeS is how often one more source is tried, because it may be the sources that are slow, and on purpose.
	slowLinkProbeS = 15.0
	// slowLinkLastsS is how long the limit on sources stays after the last message that was slow to arrive.
	slowLinkLastsS = 20.0
)

// slowLink limits how many sources send at once, while the downlink is too slow for all of them.
type slowLink struct {
	*state
	// totalBytes is how much the node had received, in whole chunks or not, at totalAt.
	totalBytes int64
	totalAt    instant
	// best is the highest rate at which bytes have come lately. It is topped up to each rate that is higher.
	best rateMeter
	// crowdedAt is when a message was first slow to arrive since the last chunk did, or zero if none has been.
	crowdedAt instant
	// arrivingAt is when any message was last slow to arrive.
	arrivingAt instant
	// limitedUntil is the time until which only a few sources are asked.
	limitedUntil instant
	// probedAt is when a source beyond the limit was last asked.
	probedAt instant
}

func newSlowLink(s *state) slowLink {
	return slowLink{state: s, best: rateMeter{spanS: slowLinkMemoryS}}
}

// carried records how much the node has received in all.
func (l *slowLink) carried(totalBytes int64) {
	rate := float64(totalBytes-l.totalBytes) / max(l.now.since(l.totalAt), 1)
	l.best.add(l.now, max(0, rate-l.best.rate(l.now))*slowLinkMemoryS)
	l.totalBytes = totalBytes
	l.totalAt = l.now
}

// arriving records more bytes of a message that is slow to arrive.
func (l *slowLink) arriving(n *neighbour, bytes float64) {
	n.heardAt = l.now
	n.arrivingAt = l.now
	n.partBytes += bytes
	n.gotBytes = max(n.gotBytes, n.partBytes)
	if l.crowdedAt == 0 || l.now.since(l.arrivingAt) > crowdedS {
		l.crowdedAt = l.now
	}
	l.arrivingAt = l.now
	if l.limited() {
		l.limitedUntil = l.now.plus(slowLinkLastsS)
	}
}

// heldUp records that a source's bytes keep coming, though this many of them wait behind a lost packet.
func (l *slowLink) heldUp(n *neighbour, bytes float64) {
	l.arriving(n, 0)
	n.gotBytes = max(n.gotBytes, n.partBytes+bytes)
}

// arrived records whole chunks, some of which may have been counted while they were arriving.
func (l *slowLink) arrived(n *neighbour, bytes float64) {
	n.partBytes = max(0, n.partBytes-bytes)
	n.gotBytes = n.partBytes
	l.crowdedAt = 0
}

func (l *slowLink) limited() bool { return l.now < l.limitedUntil }

// bound returns a guess at the downlink's rate, lowered to what is believable if the link has proved slow.
func (l *slowLink) bound(guess float64) float64 {
	if !l.limited() {
		return guess
	}
	return min(guess, 2*l.best.rate(l.now))
}

// isSending reports whether a neighbour is in the middle of a message that is slow to arrive.
func (l *slowLink) isSending(n *neighbour) bool {
	return l.now.since(n.arrivingAt) < goodChunkS
}

// fits returns how many sources can share the link, if each is to deliver a chunk within some time.
func (l *slowLink) fits(chunkS float64) int {
	return max(1, int(l.best.rate(l.now)*chunkS/l.chunkBytes))
}

// review begins the limit if too many sources are sending and none will finish a chunk in time,
// and returns those that should be hung up on.
func (l *slowLink) review() (excess []*neighbour) {
	waitedS := l.now.since(l.crowdedAt)
	if l.crowdedAt == 0 || waitedS < crowdedS {
		return nil
	}
	var senders []*neighbour
	for _, n := range l.neighbours {
		if l.isSending(n) {
			senders = append(senders, n)
		}
	}
	// If not even one chunk could come in time, then it is the sources that send too little, and others should be asked.
	worthSharing := l.best.rate(l.now)*hopelessChunkS > l.chunkBytes
	crowded := len(senders) > l.fits(worstChunkS)
	isOnCourse := func(n *neighbour) bool { return min(n.gotBytes, l.chunkBytes)*onCourseS > l.chunkBytes*waitedS }
	if !worthSharing || !crowded || slices.ContainsFunc(senders, isOnCourse) {
		return nil
	}
	l.crowdedAt = 0
	l.probedAt = l.now
	l.limitedUntil = l.now.plus(slowLinkLastsS)
	slices.SortStableFunc(senders, func(a, b *neighbour) int { return cmp.Compare(b.partBytes, a.partBytes) })
	// A sender that has got hardly anything through in order must first repeat all that the flood has lost, which can
	// take longer than a new connection does.
	kept := slices.DeleteFunc(senders[:l.fits(goodChunkS)], func(n *neighbour) bool { return n.partBytes < l.chunkBytes/4 })
	for _, n := range l.neighbours {
		// A source may be flooding the link although nearly all of its packets are lost, and its asks have been cancelled.
		maySend := l.isSending(n) || n.pendingBytes > 0 || n.cancelledChunks > 0
		if maySend && n.kind != webSource && !slices.Contains(kept, n) {
			excess = append(excess, n)
		}
	}
	return excess
}

// admits reports whether a source may be asked for more chunks.
func (l *slowLink) admits(n *neighbour) bool {
	return !l.limited() || l.hasRoomFor(n) || (!l.isBusy(n) && l.now.since(l.probedAt) > slowLinkProbeS)
}

// noteAsk records that a source is about to be asked, which uses up the probe if there was no room for it.
func (l *slowLink) noteAsk(n *neighbour) {
	if l.limited() && !l.hasRoomFor(n) {
		l.probedAt = l.now
	}
}

func (l *slowLink) hasRoomFor(n *neighbour) bool {
	others := 0
	for _, other := range l.neighbours {
		if other != n && l.isBusy(other) {
			others++
		}
	}
	return others < l.fits(goodChunkS)
}

// isBusy reports whether a source is sending, or has been asked and should soon begin.
func (l *slowLink) isBusy(n *neighbour) bool {
	return l.isSending(n) || (n.pendingBytes > 0 && n.owingS(l.now) < l.StalledS)
}
