// Package control lets a command use the chatter of another process that holds the same data folder, and change its settings.
//
// The process that holds the data folder listens on loopback, and leaves its address and a secret in a file that only its
// user can read. After a crash any program may take that port, so the file also has the certificate that the server must
// present. A call is one HTTPS request. The response has a line of JSON for each piece of a reply, and a last line with the
// result or the error.
package control

import (
	"context"
	"encoding/json"
	"time"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/node/limits"
)

// Chatter is what the commands ask of a chatter, in this process or another. See chatter.Chatter for each method.
type Chatter interface {
	Chat(ctx context.Context, model string, req engine.Request, out chatter.Callbacks) (engine.Result, error)
	List(ctx context.Context) ([]inventory.Model, error)
	Show(ctx context.Context, model string) (inventory.Model, error)
	Forecast(ctx context.Context, model string) (chatter.Forecast, error)
	Pull(ctx context.Context, model string, all bool) (inventory.Model, error)
	FetchWhenIdle(ctx context.Context, model string, goal inventory.Goal) (inventory.Model, error)
	Import(ctx context.Context, model, path string) (inventory.Model, error)
	Copy(ctx context.Context, model, path string) (inventory.Model, error)
	Export(ctx context.Context, model, path string) (chatter.Exported, error)
	Move(ctx context.Context, model, path string) (chatter.Exported, error)
	StreamExport(ctx context.Context, model string, to chatter.Destination, sink chatter.ExportSink) (chatter.Exported, error)
	Remove(ctx context.Context, model string) (freedBytes int64, err error)
	KeepAlive(ctx context.Context, model string, keepAlive time.Duration) (loaded bool, err error)
	Prune(ctx context.Context) (freedBytes int64, err error)
	Progress(ctx context.Context) (chatter.Progress, error)
}

// Process is what an owner's commands ask of whichever process holds the data folder.
type Process interface {
	Status(ctx context.Context) (Status, error)
	// Change gives a setting a new value, and reports whether it has taken effect without a restart. With force, a donor
	// comes within its disk cap even if that deletes the swarm's last copy of a slice.
	Change(ctx context.Context, name, value string, force bool) (applied bool, err error)
	// Stop asks the process to exit, and does not wait for it.
	Stop(ctx context.Context) error
}

// Status describes a Process.
type Status struct {
	Command string `json:"command"`
	// Settings has each setting that was given a value, with the value as it was written.
	Settings map[string]string `json:"settings"`
	Traffic  limits.Status     `json:"traffic"`
	// Until is when the process ends by itself. It is zero if it does not.
	Until time.Time `json:"until,omitzero"`
	// DonatedBytes is the size of the slices that a donor keeps.
	DonatedBytes int64 `json:"donated_bytes"`
	// ExcessBytes is how far the donor is over its disk cap, counting the slices of retired models too.
	ExcessBytes int64 `json:"excess_bytes"`
	// Obstacle says what keeps the donor over its limits, if that is not the want of a proof.
	Obstacle string `json:"obstacle,omitempty"`
	// SacrificedSlices counts the slices that the latest forced change of disk has deleted without hearing of another copy.
	SacrificedSlices int64 `json:"sacrificed_slices,omitzero"`
	// Build names the release that the process runs.
	Build string `json:"build,omitzero"`
	// ShutOut is the reason why the trackers reject this donor. It is empty if they accept it.
	ShutOut string `json:"shut_out,omitzero"`
	// WebProblems has, from a seed, a sentence for each model whose web server no longer gives it.
	WebProblems []string `json:"web_problems,omitzero"`
}

// fileName is the file in the data folder that tells other commands how to reach the running process.
const fileName = "control.json"

type endpoint struct {
	Addr        string `json:"addr"`
	Certificate []byte `json:"certificate"`
	Secret      string `json:"secret"`
	// Swarm is the operator's key, so that a command given another swarm's invite is not answered from this one.
	Swarm []byte `json:"swarm"`
	// NoChatter means that the process will exit when its own work is done, so other commands must not use its chatter.
	NoChatter bool `json:"no_chatter,omitzero"`
	// Folder is the folder that the process holds. It is zero if the process has not said.
	Folder durable.FileID `json:"folder,omitzero"`
}

// holds reports whether the endpoint's process may be the one that holds dataDir. A copy of a folder has the original's file.
func (e endpoint) holds(dataDir string) bool {
	if e.Folder == (durable.FileID{}) {
		return node.InUse(dataDir)
	}
	return e.Folder == durable.IDOf(dataDir)
}

// arguments holds the arguments of any call; each method uses a few of its fields. It is sent as a gob, because JSON
// replaces bytes that are not UTF-8, and a changed prompt would get a different reply.
type arguments struct {
	Model   string
	Request engine.Request
	// WantsVersion asks for the line that names a reply's version.
	WantsVersion bool

	KeepAlive time.Duration
	All       bool
	Goal      inventory.Goal
	Path      string
	// Probe, unless it is empty, is an empty file that the caller has made beside Path. It shows whether the two processes
	// see the same folder under that name.
	Probe string
	// Destination is where the caller will write a model that it is sent.
	Destination chatter.Destination

	Name, Value string
	Force       bool
}

// line is one line of a response. The last line has Result or Error.
type line struct {
	// Piece is an engine.Piece encoded as a gob, which unlike JSON keeps bytes that are not UTF-8.
	Piece []byte `json:"piece,omitzero"`
	// Version says which version of the model is answering.
	Version *chatter.Version `json:"version,omitzero"`
	// Paths names the files of an export, and comes before the first Exported. They are bytes, since a name need not be UTF-8.
	Paths    [][]byte             `json:"paths,omitzero"`
	Exported *chatter.ExportPiece `json:"exported,omitzero"`
	// Notice is a remark for the user about the reply.
	Notice string          `json:"notice,omitzero"`
	Result json.RawMessage `json:"result,omitzero"`
	Error  string          `json:"error,omitzero"`
}
