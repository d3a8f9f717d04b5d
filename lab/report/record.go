package report

import (
	"time"

	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// Record is all that was observed in one run. Times are on the run's clock,
// and bytes of weights are at the run's scale.
type Record struct {
	Plan          *plan.Plan
	System, Links string
	ChunkKiB      int  // at real size
	Slow          int  // Slow is how many of the machine's seconds one second of the run lasted.
	Profile       bool // Profile says that some model was published with a usage profile.
	SetupS, RunS  float64

	Turns     []Turn
	Nodes     []Node // those that ever ran
	Deaths    []Death
	MinCopies int
	Crashes   []string // the nodes that exited by themselves, and how
	Marks     []Mark
	Samples   []Sample

	SeedDistinctBytes int64         // of all the weights that seeds sent, the distinct ones
	Lag               time.Duration // the p99 lateness of the links' timers
}

// Turn is one line of turns.jsonl.
type Turn struct {
	Node            string  `json:"node"`
	Group           string  `json:"group"`
	Turn            int     `json:"turn"` // from 0
	DownMbit        float64 `json:"down_mbit"`
	BeganS          float64 `json:"began_s"`
	StallS          Seconds `json:"stall_s"` // infinite if it failed
	FloorS          Seconds `json:"floor_s"`
	IdealStallS     Seconds `json:"ideal_stall_s"`
	BestStallS      Seconds `json:"best_stall_s"`
	OK              bool    `json:"ok"` // it finished, with the right reply
	ReplySHA256     string  `json:"reply_sha256"`
	ReferenceSHA256 string  `json:"reference_sha256"`

	Link   string             `json:"link"`
	NAT    scenario.NAT       `json:"nat"`
	Error  string             `json:"error,omitempty"`
	LostS  map[string]float64 `json:"lost_s,omitempty"` // by cause, as the node itself saw it
	Waits  Waits              `json:"-"`
	Struck bool               `json:"-"` // a fault hit its chatter, so it counts only if it is wrong
}

// Waits are the times in seconds that one turn's engine waited for slices.
type Waits struct {
	SliceS []float32 // one for each slice in the floor
	LoneS  []float32 // one for each ask that missed a single slice
}

func (t Turn) failed() bool          { return !t.StallS.finite() }
func (t Turn) wrong() bool           { return !t.failed() && t.ReplySHA256 != t.ReferenceSHA256 }
func (t Turn) excessS() Seconds      { return t.StallS - t.FloorS }
func (t Turn) idealExcessS() Seconds { return t.IdealStallS - t.FloorS }
func (t Turn) bestExcessS() Seconds  { return t.BestStallS - t.FloorS }

// Node is what one node's link carried, and what its processes cost.
type Node struct {
	*plan.Node
	Bytes
	Queues
	Cost
	StoredBytes int64 // at the end; an unfinished slice counts at its full size
}

// Bytes are counted by the links from time 0.
type Bytes struct {
	Sent           int64 // weights, relayed ones included
	SentToChatters int64
	Received       int64
	Relayed        int64 // passed on for another node
	Control        int64 // all that was sent but weights
}

// Queues says what the queues of a node's link did from time 0.
type Queues struct {
	AddedDelays         []time.Duration // sampled while the link was in use
	Packets, Overflowed int64
}

// Cost is what a node took of the machine.
type Cost struct {
	CPU           time.Duration
	PeakHeldBytes int64 // of private memory
	PeakThreads   int
}

// Death is one donor's death, wipe or cut.
type Death struct {
	Node    string          `json:"node"`
	AtS     float64         `json:"at_s"`
	How     scenario.Action `json:"how"`
	Slices  int             `json:"slices"` // how many it left with under three copies
	RepairS Seconds         `json:"repair_s"`
}

// Mark is an event of the scenario, as it happened.
type Mark struct {
	AtS  float64 `json:"at_s"`
	What string  `json:"what"`
}

// Sample is the state of the swarm at one time.
type Sample struct {
	AtS        float64
	ToChatters map[scenario.Role]int64 // weights sent so far, by the role of their source
	Copies     []Copies                // by model
	Links      []LinkSample            // by node; none in a large swarm
}

// LinkSample is the state of one node's link.
type LinkSample struct {
	Sent, Received         int64 // weights so far
	UpBacklog, DownBacklog time.Duration
}

// Copies sums up how many copies the slices of a model have.
type Copies struct {
	Least int
	Mean  float64
}
