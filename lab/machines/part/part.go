// Package part describes what one machine does in a run on separate machines.
// lab/machines writes a Part for each machine, and `checker play` carries it out.
package part

// File is the name of a Part, as JSON, in a machine's kit.
const File = "part.json"

// A Part is all that one machine does. Its times are seconds after the moment at which the model becomes news.
type Part struct {
	// Name, Group and Role are the node's, as in the lab's reports.
	Name, Group, Role string
	// Machines is how many machines the whole run has.
	Machines int

	Invite, Model string
	// Command holds the arguments with which kestrel runs the node.
	Command []string
	// StartS is when the node first starts. It is negative for a node that is there before the model.
	StartS float64
	// EndS is when every machine loses power for the last time.
	EndS float64

	Turns  []Turn
	Faults []Fault
}

// A Turn is one request of a chatter.
type Turn struct {
	// ThinkS is the pause before the request.
	ThinkS float64
	// LeastS is how long the turn takes with no excess: its floor, and its computing.
	LeastS float64
	Prompt string
	Tokens int
}

// A Fault is something that a machine does to itself.
type Fault struct {
	Kind Kind
	AtS  float64
	// ForS is how long the fault lasts. One that would last beyond the Part's end is never undone.
	ForS float64
	// SameSide lists the hosts that a partition does not affect.
	SameSide []string `json:",omitempty"`
	// ShiftS is how far the clock is set forward.
	ShiftS float64 `json:",omitempty"`
}

// A Kind is a kind of fault.
type Kind string

const (
	// PowerCut silences the machine, kills its node, and loses every write that was not synced.
	PowerCut Kind = "power cut"
	// Deaf is a partition that loses only what the other side sends.
	Deaf Kind = "partition, inwards"
	// Mute is a partition that loses only what is sent to the other side.
	Mute Kind = "partition, outwards"
	// FullDisk uses up every free block of the node's disk.
	FullDisk Kind = "full disk"
	// WrongClock moves the machine's own clock.
	WrongClock Kind = "clock set hours off"
)
