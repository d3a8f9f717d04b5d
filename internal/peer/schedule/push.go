package schedule

import (
	"maps"
	"net/netip"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A crowd can be no quicker than a new model leaves its seed. If first copies went to whoever asks, most would land on slow uplinks,
// and the seed would have to send them again. So while a crowd waits, the seed pushes: it deals the slices that have never left it
// among fast donors (roots.go), and serves those first. Chats then find the donors as they would any holder.
// journal/pushing-a-model.md has the measurements.

// stream is a seed's push of one model.
type stream struct {
	model *model
	// asked holds the slices that any chat has asked this seed for, and dealt those that have been given to a root.
	asked, dealt bitset
	// askedBytes is the size of the slices in asked, and unaskedBytes that of the slices that are only in dealt.
	askedBytes, unaskedBytes float64
	// waiting says when each network's chats last asked for a slice that no volunteer has.
	waiting map[netip.Prefix]instant
	// cursor is the first slice that may still be due to be dealt in the model's order.
	cursor uint32
}

// pusher decides which slices a seed deals to its roots, and when.
type pusher struct {
	*state
	upload  *uploader
	roots   roots
	streams []*stream
	dealtAt instant
}

func newPusher(u *uploader) *pusher {
	return &pusher{state: u.state, upload: u, roots: roots{state: u.state, upload: u, droppedAt: map[netip.Prefix]instant{}}}
}

// noteAsk records what a chat asks a seed for.
func (p *pusher) noteAsk(n *neighbour, q *queued) {
	if !n.chatsFor(q.Ask) {
		return
	}
	s := p.streamOf(q.Ref.Model)
	if onlyHere := q.unsent() && q.ElsewhereBytesPerS == 0; onlyHere {
		if s == nil {
			m := p.modelOf(q.Ref)
			s = &stream{model: m, asked: newBitset(m.slices), dealt: newBitset(m.slices), waiting: map[netip.Prefix]instant{}}
			p.streams = append(p.streams, s)
		}
		s.waiting[n.network] = p.now
	}
	if index := q.Ref.Index; s != nil && !s.asked.has(index) {
		s.asked.add(index)
		s.askedBytes += p.bytesOf(q.Ref)
		if s.dealt.has(index) {
			s.unaskedBytes -= p.bytesOf(q.Ref)
		}
	}
}

func (s *state) bytesOf(ref manifest.Ref) float64 { return float64(s.Facts.Slice(ref).Bytes) }

func (p *pusher) streamOf(id manifest.ModelID) *stream {
	if i := slices.IndexFunc(p.streams, func(s *stream) bool { return s.model.id == id }); i >= 0 {
		return p.streams[i]
	}
	return nil
}

// pushes reports whether a stream has a crowd waiting for it, and roots that together could pass on all that the seed sends.
func (p *pusher) pushes(s *stream) bool {
	return s != nil && len(s.waiting) >= p.PushCrowd && p.roots.uplinks >= p.upload.link.rate()
}

// deal keeps PushAheadS of the seed's uplink dealt out.
func (p *pusher) deal() {
	elapsedS := p.now.since(p.dealtAt)
	if len(p.streams)+len(p.roots.all) == 0 || elapsedS < p.QuickTickS {
		return
	}
	p.dealtAt = p.now
	p.streams = slices.DeleteFunc(p.streams, func(s *stream) bool {
		maps.DeleteFunc(s.waiting, func(_ netip.Prefix, at instant) bool { return p.now.since(at) > stuckS })
		return len(s.waiting) == 0
	})
	for _, ref := range p.roots.review(elapsedS, len(p.streams) > 0) {
		if s := p.streamOf(ref.Model); s != nil && s.dealt.has(ref.Index) {
			s.dealt.remove(ref.Index)
			s.cursor = min(s.cursor, ref.Index)
			if !s.asked.has(ref.Index) {
				s.unaskedBytes -= p.bytesOf(ref)
			}
		}
	}
	for _, s := range p.streams {
		for p.pushes(s) && p.roots.stripeBytes < p.PushAheadS*p.upload.link.rate() {
			ref, ok := p.nextSlice(s)
			if !ok || !p.roots.give(ref) {
				break
			}
			s.dealt.add(ref.Index)
			if !s.asked.has(ref.Index) {
				s.unaskedBytes += p.bytesOf(ref)
			}
		}
	}
	p.roots.sendStripes()
}

// nextSlice returns an undealt slice that the most urgent chat is asking for. If there is none, it returns the next in the model's
// order, but only for as long as chats go on to ask for most of what is dealt. So a model with a hot set is not sent whole.
func (p *pusher) nextSlice(s *stream) (ref manifest.Ref, ok bool) {
	u := p.upload
	mostUrgentS := 0.0
	for _, n := range u.requesters {
		for i := range n.queue {
			q := &n.queue[i]
			due := q.Ref.Model == s.model.id && n.chatsFor(q.Ask) && q.unsent() && !s.dealt.has(q.Ref.Index)
			if due && (!ok || n.urgencyS > mostUrgentS) {
				ref = q.Ref
				mostUrgentS = n.urgencyS
				ok = true
			}
		}
	}
	if ok || s.unaskedBytes > p.PushLeadS*u.link.rate()+p.PushLeadShare*s.askedBytes {
		return ref, ok
	}
	left := u.leftOf(s.model.id)
	for s.model.contains(s.cursor) && (s.dealt.has(s.cursor) || left.has(s.cursor)) {
		s.cursor++
	}
	return s.model.ref(s.cursor), s.model.contains(s.cursor)
}

// bypasses reports whether a chat's ask goes ahead of the push, because neither that nor any volunteer does anything for it.
// Any peer can say so, so a network that has had a root's share of the uplink must queue as usual.
func (p *pusher) bypasses(n *neighbour, q *queued) bool {
	switch {
	case p.roots.stripeBytes == 0 || !n.chatsFor(q.Ask):
		return false
	case q.unsent():
		if q.ElsewhereBytesPerS > 0 || (!q.Relay && p.pushes(p.streamOf(q.Ref.Model))) {
			return false
		}
	case !p.roots.hasFailed(q):
		return false
	}
	return p.upload.shares.fraction(n.share) < 1/float64(len(p.roots.all)+1)
}

// takeStripe has a donor fetch and keep the slices that a seed has dealt to it, as far as it has free room.
func (h *helper) takeStripe(seed *neighbour, m *model, stripe []uint32) {
	d := h.download
	bytes := 0.0
	for _, index := range stripe {
		if h.role != wire.Donor || !m.contains(index) || m.held.has(index) {
			continue
		}
		if bytes += h.bytesOf(m.ref(index)); !h.Facts.Fits(int64(bytes)) {
			return
		}
		if w := d.open(m, index); !w.inTransit && w.relayReason != relayPushed {
			w.relayReason = relayPushed
			w.fetchedFor = seed.network
			w.surveyedAt = 0
			d.classify(w)
			d.nextPlan = h.now
			h.relays++
		}
	}
}
