package schedule

import "time"

// instant is a time in seconds. The policy is all arithmetic on times and
// rates, which this keeps short and cheap. The zero instant is long ago.
type instant float64

const longAgo = 24 * time.Hour

func (t instant) since(earlier instant) float64 { return float64(t - earlier) }

func (s *Scheduler) since(t instant) float64       { return s.now.since(t) }
func (s *Scheduler) after(seconds float64) instant { return s.now + instant(seconds) }

func (s *Scheduler) time(t instant) time.Time {
	return s.epoch.Add(time.Duration(t * instant(time.Second)))
}
