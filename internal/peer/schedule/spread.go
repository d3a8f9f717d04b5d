package schedule

import (
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// In a rush an idle uplink is of no use until it has what the crowd wants, so
// its node fetches slices only to upload them. But whatever it fetches comes out
// of the crowd's share, so it fetches only what its uplink will soon pay back.
const (
	// firstStake chunks may be fetched before any have been asked for.
	firstStake = 100.0
	// After that it may fetch reinvest chunks for each one sent, up to
	// paybackS of its uplink.
	reinvest = 2.0
	paybackS = 7.0
	// While a new model's front moves, that is released in step with it, headStart of
	// the model ahead. Spent at once, it would all go on the first layers, and the
	// latest chats would find nothing of the last. The front has stopped after frontS.
	headStart = 0.05
	frontS    = 10.0
	// spareS without a wait for the uplink shows that it has room.
	spareS = 0.5
	// A chatter joins in only when its own chat has not waited for ownFirstS.
	ownFirstS = 2.0
	// It fetches at most lendShare as much for others as it has for its own chats.
	lendShare = 0.25
	// An uplink under leastSpreader leaves the seed's to those who can multiply it.
	leastSpreader = 1.5 * unknownRate
)

// stake is a node's account of one rush, in chunks.
type stake struct {
	spent, earned int
	told, grew    instant
	known         float64 // the share of the model that the list has got to
}

// Rush replaces the list of a model's slices that a crowd is short of. The node
// fetches those that its uplink can put to use, unless its own chat has a list.
func (s *Scheduler) Rush(id manifest.ModelID, indexes []uint32) {
	m := s.modelOf(manifest.Ref{Model: id})
	switch {
	case m == nil || (m.stake == nil && len(m.likely) > 0):
		return
	case len(indexes) == 0:
		m.stake = nil
	case m.stake == nil:
		m.stake = &stake{told: s.now}
	default:
		m.stake.told = s.now
	}
	s.list(m, indexes)
	if st := m.stake; st != nil && len(m.likely) > 0 {
		if known := float64(m.likely[len(m.likely)-1]+1) / float64(m.slices); known > st.known {
			if known < 1-headStart {
				st.grew = s.now
			}
			st.known = known
		}
	}
}

// expireRushes ends those that have not been repeated.
func (s *Scheduler) expireRushes() {
	for _, m := range s.learned {
		if m.stake != nil && s.since(m.stake.told) > wire.RushLife.Seconds() {
			s.Rush(m.id, nil)
		}
	}
}

// account books chunks that were gained.
func (s *Scheduler) account(w *want, chunks int) {
	if w.staked() {
		w.model.stake.spent += chunks
		s.lent += chunks
	} else {
		s.own += chunks
	}
}

// rests reports whether a chatter is to stay out of rushes for now.
func (s *Scheduler) rests() bool {
	return s.role == wire.Chatter && (s.since(s.turn.waited) < ownFirstS || float64(s.lent) >= lendShare*float64(s.own))
}

func (s *Scheduler) spreads() bool { return s.up.forChats(s.now) >= leastSpreader }

func (s *Scheduler) hasSpareUplink() bool { return s.since(s.up.blocked) > spareS }

func (w *want) staked() bool { return w.model.stake != nil && !w.claimed() }

// affords reports whether a want may be asked for, which is in doubt only when
// a slice would be begun for a rush.
func (s *Scheduler) affords(w *want) bool {
	return !w.staked() || !w.have.Empty() || !w.asked.Empty() || s.mayStake(w.model.stake)
}

// mayStake reports whether another slice may be begun. A busy uplink rules that out
// only once the front has stopped: until then it is busy with what is common by now.
func (s *Scheduler) mayStake(st *stake) bool {
	budget := firstStake + min(paybackS*s.up.peak*min(1, st.known+headStart), reinvest*float64(st.earned))
	return (s.hasSpareUplink() || s.frontMoves(st)) && !s.rests() && float64(st.spent+s.down.pipeline) < budget
}

func (s *Scheduler) frontMoves(st *stake) bool { return s.since(st.grew) < frontS }
