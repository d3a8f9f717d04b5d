//go:build linux

package member

import "time"

// Kind is what a Note tells.
type Kind string

// These are the kinds of Note that a node sends the runner.
const (
	// Ready says that the node has joined the swarm.
	Ready Kind = "ready"
	// Began says that a turn has begun. It is not sent for the first turn, which begins with the process.
	Began Kind = "began"
	// Ended says that a turn has ended. The note has an Outcome or an Error.
	Ended Kind = "ended"
	// Relayed says that a donor has fetched more weights on behalf of other peers. The note's Bytes says how many.
	Relayed Kind = "relayed"
	// Gauged says how an observed node stands. The note has Gauges.
	Gauged Kind = "gauged"
)

// Note is one line of a node's output.
type Note struct {
	Kind   Kind
	At     Instant
	Turn   int
	Error  string
	Bytes  int64   `json:",omitempty"`
	Gauges *Gauges `json:",omitempty"`
	Outcome
}

// Outcome is what became of one turn.
type Outcome struct {
	ReplySHA256 string
	Lap
	// Waits splits the turn's waiting by cause, as the node itself sees it.
	Waits map[string]Wait
	// Course is zero unless the node is observed.
	Course Course `json:",omitzero"`
}

// Lap is what a Stopwatch timed in one turn.
type Lap struct {
	Misses []Miss
	// FirstAsk and FirstAnswer enclose the engine's first ask, which is for the dense weights.
	FirstAsk, FirstAnswer, FirstToken Instant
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
	// Lone means that this was the only missing slice among those that the engine asked for together.
	Lone bool
}
