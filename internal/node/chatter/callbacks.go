package chatter

import (
	"fmt"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
)

// Callbacks receive a reply while it is computed. They are called one at a time, and only Piece is required.
type Callbacks struct {
	// Piece receives the reply piece by piece. If it returns an error, the chat ends with that error.
	Piece func(engine.Piece) error
	// Version is told which version of the model is answering, just before the first piece of the reply.
	Version func(Version)
	// Notice receives a sentence that the user should see beside the reply, such as that the model is out of date.
	// If Notice is nil, the sentence goes to the node's log.
	Notice func(string)
}

// Version says which version of a model gave a reply.
type Version struct {
	// Ref is NAME@VERSION, which a user types to get exactly this version again.
	Ref string `json:"version"`
	// Retired is inventory.Replaced, Withdrawn or Disowned, or is empty if the node's catalogue lists the version.
	Retired string `json:"retired,omitzero"`
	// Confirmed means that a tracker has confirmed that the node's catalogue is the newest.
	Confirmed bool `json:"confirmed"`
}

// notice returns what the user should be told about the version, which is nothing if it is known to be the newest.
func (v Version) notice() string {
	switch {
	case v.Retired == inventory.Disowned:
		return fmt.Sprintf("This reply is from version %s, which the operator has disowned: a stolen key signed it.", v.Ref)
	case v.Retired != "":
		return fmt.Sprintf("This reply is from version %s, which the operator has %s.", v.Ref, v.Retired)
	case !v.Confirmed:
		return fmt.Sprintf("This reply is from version %s. No tracker could confirm that it is the newest.", v.Ref)
	}
	return ""
}

// reportVersion tells the caller of a chat which version is answering, with a notice if that may not be the newest.
func (r resolver) reportVersion(m *manifest.Manifest, out Callbacks) {
	// Ask whether a tracker has confirmed the catalogue before asking whether the version is retired. In the other
	// order, a catalogue that arrived between the two questions would seem to confirm a version that it retires.
	version := Version{Ref: inventory.FullName(m), Confirmed: r.cfg.Trackers.Fresh()}
	if !r.cfg.Inventory.Listed(m) {
		version.Retired = r.cfg.Inventory.Fate(m)
	}
	if out.Version != nil {
		out.Version(version)
	}
	r.notify(out, version.notice())
}

// notify passes a sentence to the caller of a chat, unless it is empty.
func (r resolver) notify(out Callbacks, notice string) {
	switch {
	case notice == "":
	case out.Notice != nil:
		out.Notice(notice)
	default:
		r.cfg.Log.Warn(notice)
	}
}
