// Package ipc is what passes between the llama engine and its child process.
//
// The parent writes Commands to the child's standard input, and the child writes
// Events to a pipe of its own, since C libraries print where they please. Both
// are in gob: the two ends are the same program. A Load or a Chat is answered by
// any number of Needs, Expects and Pieces, and then one Done. No field may be a pointer to
// a number, since gob delivers a pointer to zero as nil.
//
// The parent answers a Need with a Supply, which says where the slices lie on the
// disk. The child reads and verifies them itself, so no weights pass between the two.
// An Expect is answered by a Supply too, but at once: it only starts fetches.
//
// On one more pipe the child writes a byte every PulseEvery, whatever else it is
// doing. That tells a long computation from a process that is frozen.
//
// The child exits as soon as its standard input closes, so it cannot outlive its
// parent, however that dies.
package ipc

import (
	"errors"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// PulseEvery is how often the child shows that it runs.
const PulseEvery = time.Second

// Command has one of Load, Chat, Recall, Supply and Cancel set.
type Command struct {
	// ID rises with each Load, Chat and Recall. A Cancel carries that of
	// its target, which may have finished by the time that it arrives.
	ID   int64
	Load *Load
	Chat *engine.Request
	// Recall asks for a slice back from the child's memory.
	Recall engine.Optional[int]
	Supply *Supply
	Cancel bool
	// LocalLayers, with a Chat, are those whose experts are all on the local disk.
	LocalLayers []int
}

// Load is the first command. With neither Manifest nor File, it loads only the
// libraries.
type Load struct {
	Settings Settings
	// Manifest is that of a model whose slices the parent supplies.
	Manifest []byte
	// FitsDisk says that the disk has room for the whole model. Slices then stay where they are, and the disk
	// need not hear of each use, so the child may read one again without asking where it is.
	FitsDisk bool
	// File is a whole model, for llama.cpp to load in its ordinary way.
	File string

	// For benchmarks: Stock lets llama.cpp repack a File's weights, as it would by default,
	// and RAMBytes plans for a smaller machine.
	Stock    bool
	RAMBytes int64
}

// Settings tune llama.cpp. The zero value of each chooses by itself. Two runs
// give identical logits if they agree on all but MemoryBytes and NoDraft, on one machine.
type Settings struct {
	// Libraries is the folder that holds llama.cpp, if not the usual one.
	Libraries string
	// CPUOnly leaves any GPU alone.
	CPUOnly bool
	// GPULayers is how many layers' attention and dense weights go on a GPU.
	GPULayers int
	// GPUExperts is how many of those layers have their experts there too.
	GPUExperts engine.Optional[int]
	Threads    int
	// ContextTokens limits the length of a conversation.
	ContextTokens int
	// MemoryBytes limits the experts that are kept in RAM.
	MemoryBytes int64
	// NoDraft has the engine simply wait for an expert, and not run ahead to guess the next ones.
	NoDraft bool
	// HashLogits fills in Done.Logits, which takes a little time for each token.
	HashLogits bool
}

// Event has one field set.
type Event struct {
	Need   *Need
	Expect *Expect
	Piece  engine.Piece
	Done   *Done
}

// Need asks for slices.
type Need struct {
	Slices []int
	// Unreadable lists those of the Slices that have just been supplied, but were missing or damaged.
	Unreadable []int
	// Used lists the slices on which the turn has come to depend since the last Need.
	Used []int
}

// Expect asks for slices to be fetched in the background, as engine.Cache's method of that name does.
type Expect struct {
	Needed, Guessed []int
}

// Supply answers a Need or an Expect.
type Supply struct {
	// Located is for the first slices of the Need, and the child asks again for any others.
	// It is empty if they cannot be had.
	Located []manifest.Location
	// Absent lists those slices of an Expect that are not on the disk.
	Absent []int
}

// Done ends a command.
type Done struct {
	Failure Failure
	// Spent asks for the child to be ended, since it cannot serve another command.
	Spent bool
	// Device says where a Load has put the model.
	Device string
	// ContextTokens is the size of the context that a Load has made.
	ContextTokens int
	Result        engine.Result
	// Logits is a hash over the logits of every token of a Chat's reply.
	Logits manifest.Hash
	// Used lists the experts and pages on which a Chat depended. It includes those of a beginning
	// of the prompt that was remembered, since a new child would have to compute that.
	Used []int
	// Recalled answers a Recall.
	Recalled []byte
}

// Failure carries an error between the processes, and keeps the types that callers
// tell apart. The zero value is no error.
type Failure struct {
	Request *engine.RequestError
	TooLong *engine.TooLongError
	Text    string
}

// FailureOf returns the Failure that carries err.
func FailureOf(err error) (f Failure) {
	if err != nil {
		f.Request, _ = errors.AsType[*engine.RequestError](err)
		f.TooLong, _ = errors.AsType[*engine.TooLongError](err)
		f.Text = err.Error()
	}
	return f
}

// Err returns the error that f carries.
func (f Failure) Err() error {
	switch {
	case f.Request != nil:
		return f.Request
	case f.TooLong != nil:
		return f.TooLong
	case f.Text != "":
		return errors.New(f.Text)
	}
	return nil
}
