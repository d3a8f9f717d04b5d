//go:build linux

package member

import (
	"time"

	"github.com/kestrel-commons/kestrel/lab/scenario"
	"github.com/kestrel-commons/kestrel/lab/workload"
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
	WebDir        string // for a seed that plays a web server: where the models' files are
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
	File   string // its GGUF file; only a seed is told
}

// Order is what the runner may tell a node after its Spec.
type Order string

// The orders.
const (
	Hurry Order = "hurry" // a tracker may make copies as fast as it can
	Pace  Order = "pace"  // a tracker goes back to its usual pace
	Leave Order = "leave" // do as the product does on SIGTERM
)
