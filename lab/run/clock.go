//go:build linux

package run

import (
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/lab/member"
)

// clock is the run's clock, in seconds. It is safe for concurrent use.
type clock struct {
	zero atomic.Int64
	// source tells the time on virtual links. It is nil on others.
	source func() member.Instant
}

func (c *clock) now() member.Instant {
	if c.source != nil {
		return c.source()
	}
	return member.Now()
}

func (c *clock) restart()      { c.zero.Store(int64(c.now())) }
func (c *clock) nowS() float64 { return c.seconds(c.now()) }

func (c *clock) seconds(t member.Instant) float64 {
	return time.Duration(int64(t) - c.zero.Load()).Seconds()
}
