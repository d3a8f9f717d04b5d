package member

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-commons/kestrel/internal/lab/scenario"
	"github.com/kestrel-commons/kestrel/internal/lab/workload"
)

// Spec is all that a node's process is told.
type Spec struct {
	// The product's settings.
	Role        scenario.Role
	DataDir     string
	DiskBytes   int64 // 0: no cap
	Listen      string
	Invite      string
	OperatorDir string // for a seed
	NewSwarm    bool   // for a tracker: no other has run before it

	// For the lab's wrappers, and never for the product.
	ID            int
	System, Links string
	LinksDir      string
	Vice          scenario.Vice
	Started       Instant
	Debug         bool
	ProfilePrefix string // if set, where CPU and heap profiles go

	Models []Model // for a system that has no catalogue of its own

	// For a chatter's engine.
	Model     string
	TokenTime time.Duration
	FirstTurn int // the number of Turns[0], which a restart makes more than 0
	Turns     []workload.Turn
}

// Model is one of the scenario's models.
type Model struct {
	Name   string
	Bytes  int64
	Before bool   // it is published before the clock starts
	File   string // only a seed is told
}

// Order is what the runner may tell a node after its Spec.
type Order string

// The orders.
const (
	Hurry Order = "hurry" // a tracker may make copies as fast as it can
	Pace  Order = "pace"  // and no longer
	Leave Order = "leave" // do as the product does on SIGTERM
)

// Kind is what a Note tells.
type Kind string

// The kinds of Note.
const (
	Ready  Kind = "ready"  // the node has joined the swarm
	Began  Kind = "began"  // a turn has, other than the process's first
	Ended  Kind = "ended"  // a turn has, with an Outcome or an Error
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

// Instant is a time on the machine's monotonic clock, which all processes share.
type Instant time.Duration

// Now returns the present Instant.
func Now() Instant {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // every kernel has this clock
	return Instant(now.Nano())
}
