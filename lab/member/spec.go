//go:build linux

package member

import (
	"time"

	"github.com/kestrel-commons/kestrel/lab/scenario"
	"github.com/kestrel-commons/kestrel/lab/virtual"
	"github.com/kestrel-commons/kestrel/lab/workload"
)

// These are the values of Spec.Links for the links that carry packets.
const (
	KernelLinks  = "kernel"
	VirtualLinks = "virtual"
)

// CarriesPackets reports whether links of a kind carry encrypted packets, under the real governor.
func CarriesPackets(links string) bool { return links == KernelLinks || links == VirtualLinks }

// Spec is all that a node's process is told.
type Spec struct {
	// These fields are the product's own settings.
	Role    scenario.Role
	DataDir string
	// DiskBytes is the most that the node may store. Zero means no limit.
	DiskBytes int64
	Listen    string
	Invite    string
	// OperatorDir is the operator's folder, from which a seed serves. Other roles have none.
	OperatorDir string
	// NewSwarm tells a tracker that no other tracker has run in this swarm before it.
	NewSwarm bool
	// BesideSeed tells a tracker that the seed runs on its machine.
	BesideSeed bool
	// Birthday means that the links let birthday punches through.
	Birthday bool

	// These fields are read by the lab's wrappers, and never by the product.
	ID            int
	System, Links string
	LinksDir      string
	Misbehaviour  scenario.Misbehaviour
	// WebDir is the folder of the models' files, if the node is a seed that plays a web server.
	WebDir  string
	Started Instant
	Debug   bool
	// ProfilePrefix begins the paths of the CPU and heap profiles to write. If it is empty, none are written.
	ProfilePrefix string

	// stack is the node's sockets on virtual links, and is nil on others. Main sets it.
	stack *virtual.Stack

	// Models lists the scenario's models, for a system under test that has no catalogue of its own.
	Models []Model

	// HasHotSet tells a rival that a few experts of the chatter's model take most picks, so that it can choose its best settings.
	HasHotSet bool

	// These fields configure a chatter's engine.
	Model     string
	TokenTime time.Duration
	// FirstTurn is the number of the first entry of Turns. It is more than 0 after a restart in mid-chat.
	FirstTurn int
	Turns     []workload.Turn
	// Drafts is nil unless the engine is to make drafts, which the scenarios' rules leave out.
	Drafts *Drafts
}

// Model is one of the scenario's models.
type Model struct {
	Name  string
	Bytes int64
	// Before means that the model is published before the run's clock starts.
	Before bool
	// File is the path of the model's GGUF file. It is empty unless the node is a seed.
	File string
}

// Order is what the runner may tell a node after its Spec.
type Order string

// These are the orders that the runner can give a node.
const (
	// Hurry tells a tracker to have copies made as fast as it can.
	Hurry Order = "hurry"
	// Pace tells a tracker to go back to making copies at its usual pace.
	Pace Order = "pace"
	// Leave tells a node to shut down, as the product does on SIGTERM.
	Leave Order = "leave"
)
