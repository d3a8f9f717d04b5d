package report

import (
	"time"

	"github.com/kestrel-commons/kestrel/lab/phases"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
	"github.com/kestrel-commons/kestrel/lab/uplinks"
)

// Record is all that was observed in one run. Times are on the run's clock,
// and bytes of weights are at the run's scale.
type Record struct {
	Plan          *plan.Plan
	System, Links string
	// ChunkKiB is the size of a chunk, before any scaling down.
	ChunkKiB int
	// Slow is how many of the machine's seconds one second of the run lasted.
	Slow int
	// Profile says that some model was published with a usage profile.
	Profile      bool
	SetupS, RunS float64

	Turns []Turn
	// FirstChats holds the phases of first turns. It is empty if the nodes were whole programs.
	FirstChats []phases.Chat
	// Nodes lists the nodes that ran at some time.
	Nodes     []Node
	Deaths    []Death
	MinCopies int
	// Crashes says which nodes exited without being told to, and how.
	Crashes []string
	Marks   []Mark
	Samples []Sample

	// SeedDistinctBytes is how many bytes of weights the seeds sent, counting each chunk only once.
	SeedDistinctBytes int64
	// Uplinks says what became of the honest uplinks. It is empty on kernel links.
	Uplinks uplinks.Ledger
	// Lag is the p99 of how late the links' timers were.
	Lag time.Duration
}

// Turn is one line of turns.jsonl.
type Turn struct {
	Node  string `json:"node"`
	Group string `json:"group"`
	// Turn is the turn's number in its chat, counting from 0.
	Turn     int     `json:"turn"`
	DownMbit float64 `json:"down_mbit"`
	BeganS   float64 `json:"began_s"`
	// StallS is how long the turn took beyond its computing. It is infinite if the turn failed.
	StallS      Seconds `json:"stall_s"`
	FloorS      Seconds `json:"floor_s"`
	IdealStallS Seconds `json:"ideal_stall_s"`
	BestStallS  Seconds `json:"best_stall_s"`
	// OK means that the turn finished with the right reply.
	OK              bool   `json:"ok"`
	ReplySHA256     string `json:"reply_sha256"`
	ReferenceSHA256 string `json:"reference_sha256"`

	Link  string       `json:"link"`
	NAT   scenario.NAT `json:"nat"`
	Error string       `json:"error,omitempty"`
	// LostS splits the seconds that the turn lost by cause, as the node itself saw it.
	LostS map[string]float64 `json:"lost_s,omitempty"`
	Waits Waits              `json:"-"`
	// Struck means that a fault hit the turn's own chatter, so the turn counts only if its reply is wrong.
	Struck bool `json:"-"`
}

// Waits are the times in seconds that one turn's engine waited for slices.
type Waits struct {
	// SliceS holds the wait for each slice that the turn was the first of its chat to need.
	SliceS []float32
	// LoneS holds the wait of each request by the engine in which only one slice was missing.
	LoneS []float32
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
	// StoredBytes is what the node had on disk at the end. An unfinished slice counts at its full size.
	StoredBytes int64
}

// Bytes are counted by the links from time 0.
type Bytes struct {
	// Sent counts the weights that the node sent, including those that it relayed.
	Sent           int64
	SentToChatters int64
	Received       int64
	// Relayed counts the weights that the node passed on for other nodes.
	Relayed int64
	// Control counts all the bytes other than weights that the node sent.
	Control int64
}

// Queues says what the queues of a node's link did from time 0.
type Queues struct {
	// AddedDelays holds samples of the link's queueing delay, taken while the link was in use.
	AddedDelays         []time.Duration
	Packets, Overflowed int64
}

// Cost is what a node took of the machine.
type Cost struct {
	CPU time.Duration
	// PeakHeldBytes is the most private memory that the node's process was seen to hold.
	PeakHeldBytes int64
	PeakThreads   int
}

// Death is one donor's death, wipe or cut.
type Death struct {
	Node string          `json:"node"`
	AtS  float64         `json:"at_s"`
	How  scenario.Action `json:"how"`
	// Slices is how many slices the loss left with fewer than three copies.
	Slices  int     `json:"slices"`
	RepairS Seconds `json:"repair_s"`
}

// Mark is an event of the scenario, as it happened.
type Mark struct {
	AtS  float64 `json:"at_s"`
	What string  `json:"what"`
}

// Sample is the state of the swarm at one time.
type Sample struct {
	AtS float64
	// ToChatters holds the bytes of weights that chatters have received so far, by the role of the sender.
	ToChatters map[scenario.Role]int64
	// Copies has one entry for each model.
	Copies []Copies
	// Links has one entry for each node. In a large swarm it has only the seeds and trackers.
	Links []LinkSample
}

// LinkSample is the state of one node's link.
type LinkSample struct {
	Node int
	// Sent and Received count the bytes of weights that the link has carried so far, and Control the other bytes that it has sent.
	Sent, Received, Control int64
	UpBacklog, DownBacklog  time.Duration
}

// Copies sums up how many copies the slices of a model have.
type Copies struct {
	Least int
	Mean  float64
}
