// Package control lets a command use the chatter of another process that holds the same data folder, and change its settings.
//
// The holder listens on loopback, and leaves the address and a secret in a file that only its user can read.
// After a crash anyone may take that port, so the file also has the certificate that the holder must show.
// A call is one HTTPS request. The answer is a JSON line for each piece of a reply, and then one with the outcome.
package control

import (
	"context"
	"encoding/json"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/limits"
)

// Chatter is what the commands ask of a chatter, in this process or another. See node.Node for each method.
type Chatter interface {
	Chat(ctx context.Context, model string, req engine.Request, emit func(engine.Piece) error) (engine.Result, error)
	List(ctx context.Context) ([]node.Model, error)
	Show(ctx context.Context, model string) (node.Model, error)
	Forecast(ctx context.Context, model string) (node.Forecast, error)
	Pull(ctx context.Context, model string, all bool) (node.Model, error)
	FetchWhenIdle(ctx context.Context, model string, goal node.Goal) (node.Model, error)
	Import(ctx context.Context, model, path string) (node.Model, error)
	Copy(ctx context.Context, model, path string) (node.Model, error)
	Export(ctx context.Context, model, path string) (node.Exported, error)
	Remove(ctx context.Context, model string) (freedBytes int64, err error)
	Prune(ctx context.Context) (freedBytes int64, err error)
	Progress(ctx context.Context) (node.Progress, error)
}

// Process is what an owner's commands ask of whichever process holds the data folder.
type Process interface {
	Status(ctx context.Context) (Status, error)
	// Change gives a setting a new value, and reports whether that works without a restart.
	// Force lets a donor delete the swarm's last copies to come within its cap.
	Change(ctx context.Context, name, value string, force bool) (applied bool, err error)
	// Stop asks the process to exit, and does not wait for it.
	Stop(ctx context.Context) error
}

// Status describes a Process.
type Status struct {
	Command  string            `json:"command"`
	Settings map[string]string `json:"settings"` // those that were given a value, as it was written
	Traffic  limits.Status     `json:"traffic"`
	// DonatedBytes are on a donor's disk, and ExcessBytes of them are over its cap.
	DonatedBytes int64 `json:"donated_bytes"`
	ExcessBytes  int64 `json:"excess_bytes"`
	// Build names the release that the process runs.
	Build string `json:"build,omitzero"`
	// ShutOut says why the trackers will not have a donor, if they will not.
	ShutOut string `json:"shut_out,omitzero"`
}

// fileName is where, in the data folder, the holder leaves its endpoint.
const fileName = "control.json"

type endpoint struct {
	Addr        string `json:"addr"`
	Certificate []byte `json:"certificate"`
	Secret      string `json:"secret"`
	// Swarm is the operator's key, so that a command given another swarm's invite is not answered from this one.
	Swarm []byte `json:"swarm"`
	// NoChatter says that the holder will exit when its own work is done, so no other command should depend on it.
	NoChatter bool `json:"no_chatter,omitzero"`
}

// arguments are those of every method together. They are sent as a gob, because JSON replaces any bytes that are
// not UTF-8, and a changed prompt gets a different reply.
type arguments struct {
	Model   string
	Request engine.Request
	All     bool
	Goal    node.Goal
	Path    string

	Name, Value string
	Force       bool
}

// line is one line of an answer. The last has a result or an error.
type line struct {
	Piece  []byte          `json:"piece,omitzero"`  // an engine.Piece in gob, for the same reason as the arguments
	Notice string          `json:"notice,omitzero"` // see node.WithNotices
	Result json.RawMessage `json:"result,omitzero"`
	Error  string          `json:"error,omitzero"`
}
