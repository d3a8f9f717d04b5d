//go:build linux

package member

import "time"

// Kind is what a Note tells.
type Kind string

// The kinds of Note.
const (
	Ready  Kind = "ready"  // the node has joined the swarm
	Began  Kind = "began"  // a turn has begun; not sent for the process's first
	Ended  Kind = "ended"  // a turn has ended, with an Outcome or an Error
	Errand Kind = "errand" // a donor has fetched so many more Bytes for others
)

// Note is one line of a node's output.
type Note struct {
	Kind  Kind
	At    Instant
	Turn  int
	Error string
	Bytes int64 `json:",omitempty"`
	Outcome
}

// Outcome is what became of one turn.
type Outcome struct {
	ReplySHA256 string
	Misses      []Miss
	Waits       map[string]Wait // by cause, as the node itself sees it
}

// addWait records what the turn added to a node's total for one cause.
func (o Outcome) addWait(cause string, before, after Wait) {
	if after.Time > before.Time {
		o.Waits[cause] = Wait{Time: after.Time - before.Time, Bytes: after.Bytes - before.Bytes}
	}
}

// Wait is the time that a turn spent waiting for one cause, and the weights
// that it wanted and got meanwhile.
type Wait struct {
	Time  time.Duration
	Bytes int64
}

// Miss is a slice that was not on disk when the engine asked for it.
type Miss struct {
	Slice int
	WaitS float32
	Lone  bool // nothing else in the ask was missing
}
