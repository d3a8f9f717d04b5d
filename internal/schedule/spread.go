package schedule

import "github.com/kestrel-commons/kestrel/internal/wire"

// A donor prefetches only to upload: in a rush its idle uplink is of no use
// until it has what the crowd wants. But whatever it fetches comes out of the
// crowd's share, so it fetches only what its uplink will soon pay back.
const (
	// firstStake chunks may be fetched before any have been asked for.
	firstStake = 100.0
	// After that it may fetch reinvest chunks for each one sent, up to
	// paybackS of its uplink.
	reinvest = 2.0
	paybackS = 15.0
	// spareS without a wait for the uplink shows that it has room.
	spareS = 0.5
)

// stake is a donor's account of one rush, in chunks.
type stake struct {
	spent, earned int
	urgencyS      float64 // typical of the chats served
}

func (s *Scheduler) hasSpareUplink() bool { return s.since(s.up.blocked) > spareS }

// affords reports whether a want may be asked for, which is in doubt only when
// a donor would begin a slice that it has not been assigned.
func (s *Scheduler) affords(w *want) bool {
	if s.role != wire.Donor || w.claimed() || !w.have.Empty() || !w.asked.Empty() {
		return true
	}
	return s.mayStake()
}

func (s *Scheduler) mayStake() bool {
	budget := firstStake + min(paybackS*s.up.peak, reinvest*float64(s.stake.earned))
	return s.hasSpareUplink() && float64(s.stake.spent+s.down.pipeline) < budget
}
