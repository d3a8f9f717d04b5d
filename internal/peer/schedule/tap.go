package schedule

import "github.com/kestrel-commons/kestrel/internal/model/manifest"

// A mesh is mostly other chats, which together upload less than they want. Where
// donors are too full to join a rush, their uplinks stand idle meanwhile: each has
// only a slice or two that a chat needs, and is in nobody's mesh. So a chat that
// is falling behind taps them: it looks up its next slices, and dials idle holders.
const (
	// tapLateS is how far behind it must be, and idleLoad the most load of an idle holder.
	tapLateS = 1.0
	idleLoad = 0.3
	// It dials one for a slice, while all its dials have stayed under tapDialsPerS.
	tapDialsPerS = 3.0
	// In a crowd nobody is idle, so lookups must pay their way. Each dial earns
	// tapReward of them and each second tapTrickle, and at most tapSavings are kept.
	tapReward  = 2.0
	tapTrickle = 0.3
	tapSavings = 8.0
)

// tapCredit is how many lookups tapping may make.
type tapCredit struct {
	lookups float64
	at      instant
}

func (c *tapCredit) earn(now instant, lookups float64) {
	c.lookups, c.at = min(c.lookups+lookups+tapTrickle*now.since(c.at), tapSavings), now
}

func (s *Scheduler) tapping() bool {
	return s.plan.bulk && !s.down.full(s.now) && s.latenessS() > tapLateS && s.dials.rate(s.now, dialSpanS) < tapDialsPerS
}

// tapLookups returns the next slices whose holders are worth knowing.
func (s *Scheduler) tapLookups() (lookups []manifest.Ref) {
	credit := &s.plan.tapCredit
	if credit.earn(s.now, 0); !s.tapping() {
		return nil
	}
	for _, w := range s.wants.order {
		if credit.lookups < 1 {
			break
		}
		if h := &w.search; h.lookups == 0 && worthTapping(w) && h.startLookup(s.now) {
			lookups = append(lookups, w.ref)
			credit.lookups--
		}
	}
	return lookups
}

// tap dials the best idle holder that a lookup has found.
func (s *Scheduler) tap(w *want) {
	if !s.tapping() || !worthTapping(w) {
		return
	}
	for _, p := range w.search.prospects {
		if p.Whole && p.Load < idleLoad && s.dial(p.Peer, false) {
			s.plan.tapCredit.earn(s.now, tapReward)
			return
		}
	}
}

// worthTapping reports whether enough of a want is left to pay for a connection.
func worthTapping(w *want) bool { return !w.staked() && 2*w.unasked().Len() >= w.all.Len() }
