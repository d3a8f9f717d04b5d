package node

import (
	"log/slog"
	"net/http"
	"path/filepath"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/network"
)

// Config describes a node. DataDir and Invite are required.
type Config struct {
	DataDir string
	Invite  catalog.Invite
	Listen  string // host:port; either part may be empty
	Build   string // the name of this program's release, for `kestrel status`

	DiskBytes     int64 // caps the weights on disk; a donor needs one, and a chatter's 0 is none
	HeadroomBytes int64 // of the disk, left free whatever the cap

	UpBytesPerS, DownBytesPerS int64 // caps; 0 is none
	MaxConns                   int   // 0 suits the role
	NoRelay                    bool
	WholeLink                  bool // do not give way to the link's other users

	// Private keeps a chatter from telling anyone which slices it has or has used, and so from serving them.
	// That outlasts the node: see HoldsPrivateSlices.
	Private bool
	// Paused starts the node as after SetPaused with this reason.
	Paused string

	// Patience is how long a chat waits without any progress before it fails; 0 is exchange.DefaultPatience.
	Patience time.Duration
	// TokenTime is how long the synthetic engine takes over a token, so that it can stand in for a real one.
	TokenTime time.Duration

	// Llama says how a chatter runs real models.
	Llama llama.Config

	// OperatorDir is the folder, in package publish's form, whose models a seed serves.
	OperatorDir string
	// NewSwarm tells a tracker that nobody holds anything yet, so that it has nothing to catch up on.
	NewSwarm bool
	// Hosting is for the nodes on an operator's machine.
	Hosting network.Hosting
	// Sibling is a donor in the same process. A chatter shares its caps on rates.
	Sibling *Donor
	// SiblingDir is the folder of the same volunteer's other node, whether or not that is running: the donor's for
	// a chatter, and the chatter's for a donor. A slice that is there is neither downloaded nor stored again.
	SiblingDir string

	// SeedOnly and Edge are for the lab: a baseline in which peers do not share, and emulated links.
	SeedOnly bool
	Edge     network.Edge
	// Rates stands in for the governor's rates on emulated links.
	Rates func() network.Rates
	// WebEdge is to models' web servers what Edge is to peers.
	WebEdge http.RoundTripper

	Log *slog.Logger
}

func (c Config) siblingHost() *network.Host {
	if c.Sibling == nil {
		return nil
	}
	return c.Sibling.host
}

func (c Config) siblingMetadata() *metadata.Store {
	if c.Sibling == nil {
		return nil
	}
	return c.Sibling.metadata
}

func (c Config) siblingSlicesDir() string {
	if c.SiblingDir == "" {
		return ""
	}
	return filepath.Join(c.SiblingDir, SlicesDir)
}

func (c Config) pacing() network.Pacing {
	switch {
	case c.Edge != nil: // the bytes on an emulated link do not say how full it is
		return network.Unpaced
	case c.WholeLink:
		return network.Greedy
	default:
		return network.PaceByRole
	}
}
