// Package ipc defines the messages between the llama engine and its child process.
//
// The parent writes Commands to the child's standard input. The child writes Events to a separate
// pipe, because C libraries may print to standard output. Both are encoded with gob, which is safe
// because the two ends are the same program. A Load or a Chat is answered by any number of Needs,
// Expects and Pieces, and then one Done. Several commands may be under way at once, and each message
// has the ID of its own. No field may be a pointer to a number, since gob delivers
// a pointer to zero as nil.
//
// The parent answers a Need with a Supply, which says where the slices lie on the disk. The child
// reads and verifies them itself, so the model's weights never pass between the two. An Expect is also answered by
// a Supply, but at once, because it only starts fetches.
//
// On one more pipe the child writes a byte every HeartbeatInterval, whatever else it is doing. That
// lets the parent tell a long computation from a frozen process. A child whose computation stalls
// while the rest of it runs ends itself.
//
// The child runs in the folder of llama.cpp's libraries, so every path that it is sent must be absolute.
//
// The child exits as soon as its standard input closes, so it cannot outlive its parent, even if
// the parent crashes. If it is frozen at the time, the operating system ends it.
package ipc

import (
	"errors"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// HeartbeatInterval is how often the child process signals to its parent that it is still running.
const HeartbeatInterval = time.Second

// A Command is a message from the parent to the child process. Exactly one of Load, Chat, Recall,
// Projector, Supply and Cancel is set.
type Command struct {
	// ID numbers the commands in rising order, but a Supply or a Cancel has the ID of
	// its command, which may have finished by the time that the Cancel arrives.
	ID   int64
	Load *Load
	Chat *engine.Request
	// Recall is the index of a slice that the child should send back from its memory, because the
	// copy on disk has been lost.
	Recall    engine.Optional[int]
	Projector *ProjectorPart
	Supply    *Supply
	Cancel    bool
	// OnlyTokenize makes a Chat end with the tokens of its prompt, and compute nothing.
	OnlyTokenize bool
	// OnlyPrepare makes a Chat evaluate as much of its prompt as a later one could reuse, and give no reply.
	OnlyPrepare bool
	// LocalLayers lists the layers whose experts are all on the local disk. It is sent with a Chat.
	LocalLayers []int
}

// A ProjectorPart has some verified bytes of the file of the model's projector. The parts come in order, and the child loads the
// projector with the last.
type ProjectorPart struct {
	Offset, FileBytes int64
	Data              []byte
}

// Load is the first command that the child process gets. If none of Manifest, File and Header is
// set, the child loads llama.cpp's libraries but no model.
type Load struct {
	Settings Settings
	// Manifest is the encoded manifest of a model whose slices the parent supplies on demand.
	Manifest []byte
	// FitsDisk means that the disk has room for the whole model, so no slice will be evicted. The
	// child may then read a slice again from where it last was, without asking the parent.
	FitsDisk bool
	// GPUSpareBytes, if it is given, makes the Load fail with ErrGPUFull unless the GPU's free memory exceeds the plan's by that much.
	GPUSpareBytes engine.Optional[int64]
	// GPUVerdicts, if it is given, says by Done.GPU whether each GPU has passed the check of its guard. The model then goes on the CPU
	// in place of one that has failed, and the Load fails with ErrGPUUnchecked for one that is not listed.
	GPUVerdicts engine.Optional[map[string]bool]
	// SavedDir, unless it is empty, is a folder in which up to SavedBytes of conversations are kept for after a restart.
	SavedDir   string
	SavedBytes int64
	// File is the path of a complete model, which llama.cpp loads in its ordinary way.
	File string
	// Header is the GGUF header of a model that is only to be checked. If the model cannot be loaded,
	// the Load fails with a *engine.RequestError. The child can do nothing else afterwards.
	Header []byte
	// StallHeartbeats is how many heartbeats may pass with no progress, before a child that is not
	// computing ends itself. Zero means a minute's worth. Only tests set it.
	StallHeartbeats int64

	// Stock loads a File with llama.cpp's own defaults, which repack the weights for this CPU. That
	// can compute faster on some CPUs and tensor types. It is off because repacking reads every
	// expert at load, which a model that is fetched on demand cannot do, and the reference must
	// compute exactly as such a model does. Turn it on only in a benchmark that compares the engine
	// with plain llama.cpp. See journal/engine-switches.md.
	Stock bool
	// RAMBytes makes the child plan as if the machine had this much RAM. It gains nothing in normal
	// use, so it is zero, which means the real size. Set it only to test or benchmark a model that
	// fills the RAM. See journal/engine-switches.md.
	RAMBytes int64
}

// SavedPrefix returns how the names of a model's files in Load.SavedDir begin, given the hash of its manifest.
func SavedPrefix(model manifest.Hash) string { return model.ModelID().String() + "-" }

// Settings tune llama.cpp. For each number, zero means that the engine chooses a value. On one
// machine, two runs give identical logits if their settings differ only in MemoryBytes, Parallel and NoDraft.
type Settings struct {
	// Libraries is the folder that holds llama.cpp's libraries. If it is empty, the default folder
	// is used.
	Libraries string
	// CPUOnly keeps the engine from using a GPU. That leaves the GPU's memory to other programs. It
	// is off because a GPU usually computes much faster. Turn it on if the GPU is needed for
	// something else, or its driver crashes. See journal/engine-switches.md.
	CPUOnly bool
	// GPULayers is the number of layers whose attention and dense weights go on a GPU. Zero means
	// as many as fit on a discrete GPU. Any other number also allows an integrated GPU, which can
	// take work off the CPU. That is off by default because an integrated GPU is seldom faster than
	// the CPU. Try it on a machine whose integrated GPU is strong. See journal/engine-switches.md.
	GPULayers int
	// SoftwareGPU allows a Vulkan device that only imitates a GPU on the CPU. Such a device is slower
	// than the CPU itself, and Mesa 22's crashes, so only tests and the doctor turn this on.
	SoftwareGPU bool
	// GPUExperts is the number of layers that also keep their experts on the GPU. If it is not
	// given, as many do as fit.
	GPUExperts engine.Optional[int]
	Threads    int
	// ContextTokens limits the length of a conversation.
	ContextTokens int
	// KeyType and ValueType are the types in which a context keeps its keys and values.
	KeyType, ValueType CacheType
	// MemoryBytes limits the total size of the experts that are kept in RAM.
	MemoryBytes int64
	// Parallel is the most chats that take turns at computing, each in a context of its own. Fewer do if memory is short.
	Parallel int
	// NoDraft makes the engine simply wait for a missing expert, instead of running ahead to guess
	// which experts to fetch next. That saves the CPU time of running ahead, and the downloads of
	// wrong guesses. It is off because most guesses are right, and each right one saves a wait for
	// the network. Turn it on if llama.cpp fails to undo a draft, or when CPU time or data matters
	// more than waiting. See journal/drafting-ahead.md.
	NoDraft bool
	// HashLogits makes the child hash the logits of every token into Done.Logits, which lets two
	// runs be compared exactly. It is off because it slows each token: a real vocabulary has about
	// 600 kB of logits. Turn it on in tests, or to find out why two replies differ; debug logging
	// also turns it on. See journal/replies.md.
	HashLogits bool
}

// An Event is a message from the child process to its parent. Exactly one field is set besides ID.
type Event struct {
	ID int64
	// Release says only what every event implies: that the slices of the command's last Supply need not stay on the disk.
	Release bool
	// ReserveBytes asks for room for a file in Load.SavedDir, until the command's next event.
	ReserveBytes int64
	Need         *Need
	Expect       *Expect
	Piece        engine.Piece
	Done         *Done
}

// Need asks the parent to fetch slices and say where they are on disk.
type Need struct {
	// Optional means that the command can do without the slices, so they are not worth a download.
	Optional bool
	Slices   []int
	// Unreadable lists the slices whose files the child has found missing or damaged since its last Need.
	Unreadable []int
	// Used lists the slices that the turn has used for the first time since the last Need, so that
	// the parent can keep them on disk.
	Used []int
}

// Expect asks the parent to prefetch slices in the background. See engine.Cache.Expect.
type Expect struct {
	Needed, Guessed []int
}

// Supply is the parent's answer to the child's Need, Expect or ReserveBytes.
type Supply struct {
	// Located says where the slices of a Need are on disk. It may cover only the first of them, and
	// the child then asks again for the rest. It is empty if the slices could not be fetched.
	Located []manifest.Location
	// Absent lists the slices of an Expect that are not on the disk yet.
	Absent []int
	// Reserved means that the disk has room for the file.
	Reserved bool
}

// Done is the child's last event for a command, and carries the command's result.
type Done struct {
	Failure Failure
	// Device describes the CPU or GPU on which a Load has put the model.
	Device string
	// GPU identifies the GPU that a Load has used, or would have, together with all the code that drives it. It is empty if there is none.
	GPU string
	// PassedOver has a sentence on each of llama.cpp's files that a Load has left out because it is damaged.
	PassedOver []string
	// ContextTokens is the size, in tokens, of the context that a Load has created.
	ContextTokens int
	Result        engine.Result
	// Logits is a hash over the logits of every token of a Chat's reply.
	Logits manifest.Hash
	// Used lists the experts and lookup-table pages that a Chat depended on. It includes those for
	// any part of the prompt that was cached from an earlier chat, because a restarted child would
	// have to compute that part.
	Used []int
	// NotSaved says why a Chat's conversation could not be written to Load.SavedDir.
	NotSaved Failure
	// Tokens holds the result of a Chat with OnlyTokenize.
	Tokens []int32
	// Recalled holds the bytes of the slice that a Recall asked for.
	Recalled []byte
}

// ErrNotNumbers means that the model has computed NaN or an infinity.
var ErrNotNumbers = errors.New("the model's computation overflowed or gave no number, so it has no reply; " +
	"try --cache-type-k bf16 --cache-type-v bf16, and if that fails too, tell the operator that the model's file is faulty")

// ErrGPUFull means that a model was not loaded, because too little of the GPU's memory is free.
var ErrGPUFull = errors.New("other models or programs have the GPU's memory")

// ErrGPUUnchecked means that a model was not loaded, because its GPU has yet to be checked.
var ErrGPUUnchecked = errors.New("the GPU has not been checked")

// Failure carries an error from the child process to its parent. It preserves the error types that
// callers need to distinguish. The zero value means no error.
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
	case f.Text == ErrNotNumbers.Error():
		return ErrNotNumbers
	case f.Text == ErrGPUFull.Error():
		return ErrGPUFull
	case f.Text == ErrGPUUnchecked.Error():
		return ErrGPUUnchecked
	case f.Text != "":
		return errors.New(f.Text)
	}
	return nil
}
