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
	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/internal/node/swarmdir"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Config describes a node in any role. DataDir and Invite are required, and a role ignores the fields that are for
// others.
type Config struct {
	// DataDir is the folder in which the node keeps its key, its catalogue and its slices.
	DataDir string
	Invite  catalog.Invite
	// Listen is the host:port on which the node accepts peers. Either part may be empty.
	Listen string
	// Build names this program's release, which `kestrel status` shows.
	Build string
	// TellOfNewer, if it is set, is called with the number of each later release that a tracker turns out to run.
	TellOfNewer func(number string)

	// DiskBytes caps the size of the slices on the disk. A donor must have a cap. For a chatter, zero means no cap.
	DiskBytes int64
	// HeadroomBytes is how much of the disk the node leaves free, even if it is below its cap.
	HeadroomBytes int64

	// UpBytesPerS and DownBytesPerS cap the rates of upload and download. Zero means no cap.
	UpBytesPerS, DownBytesPerS int64
	// MaxConns caps the number of connections. Zero selects the default for the node's role.
	MaxConns int
	// Memory, if set, bounds the memory that peers can make the process hold. All the nodes of a process share one.
	Memory *network.MemoryGuard
	// NoRelay keeps the node from relaying traffic for peers that cannot reach each other.
	NoRelay bool
	// WholeLink lets the node fill its link. Otherwise it slows down when other programs need the link. With it, the node keeps its
	// share of an uplink of which a competing upload would otherwise take 90%. It is off because that upload usually belongs to the
	// owner's household. Turn it on for a rented server. journal/one-governor.md has the figures.
	WholeLink bool
	// LAN lets a node that is not private announce itself on its LAN, and look for members there.
	LAN bool
	// TrustProxy leaves it to the user's proxy to judge the names of web servers that this machine cannot look up.
	TrustProxy bool
	// NamedPeers lists the machines at which the user says that members are, each as host or host:port.
	NamedPeers []string

	// Private keeps a chatter from telling anyone which slices it has or has used, so it cannot serve them either. The
	// chatter stays private at later starts too, for as long as HoldsPrivateSlices is true.
	Private bool
	// Offline means that a chatter's user has chosen to show nothing of its chats. Paused is what stops its traffic.
	Offline bool
	// OwnedByService means that a chatter's folder belongs to a user who exists only to run Kestrel, and so does not chat.
	OwnedByService bool
	// Paused, unless it is empty, starts the node paused, and gives the reason. See Peer.SetPaused.
	Paused string

	// Preload names the models whose staged versions a chatter fetches in the background, after ResumeIdle.
	Preload []string
	// Patience is how long a chat waits without any progress before it fails. Zero selects exchange.DefaultPatience.
	Patience time.Duration
	// TokenTime is how long the synthetic engine takes for each token, so that it can imitate a real model's speed.
	TokenTime time.Duration

	// Llama holds the settings of the engine with which a chatter runs real models.
	Llama llama.Config

	// OperatorDir is the operator's folder (see package publish), which has the models that a seed serves.
	OperatorDir string
	// SeedDir is the data folder of the same owner's seed, which need not exist. A chatter exports over none of its models' files.
	SeedDir string
	// BesideTracker is the id of the tracker that runs in the same process as a seed, or zero.
	BesideTracker wire.PeerID
	// UplinkOf, if it is not nil, is a tracker with which a seed shares one cap on upload.
	UplinkOf *Tracker
	// Enlist, if it is not nil, is called once a seed has its folder and its sockets, and before it contacts anyone. It
	// may sign the seed into the catalogue, which a seed that cannot start must not do.
	Enlist func() error
	// NewSwarm tells a tracker that no peer holds any slices yet, so it need not wait for peers to report what they
	// hold. It tells a seed that its folder cannot be an old one.
	NewSwarm bool
	// Restored tells a tracker that its disk may be an old one, as at every start but a swarm's first.
	Restored bool
	// Hosting describes the network of the operator's machine, for the nodes that run there.
	Hosting network.Hosting
	// Sibling is a donor that runs in the same process as this chatter. The two share their caps on upload and
	// download.
	Sibling *Donor
	// SiblingDir is the data folder of the same owner's other node, which need not be running: the donor's folder for
	// a chatter, and the chatter's for a donor. A slice that is in that folder is neither downloaded nor stored again.
	SiblingDir string
	// InInvites means that a donor's owner lets its address go into other members' invites.
	InInvites bool
	// Mirror says which models a donor keeps whole.
	Mirror donor.Mirrored
	// Choice says of which models a donor takes copies.
	Choice donor.Choice

	// SeedOnly makes every slice come from a seed. The lab uses it as a baseline in which peers do not share.
	// It gains nothing and a lone seed cannot carry a crowd, so turn it on only for that comparison, as journal/archive/first-benchmarks.md does.
	SeedOnly bool
	// Edge, if it is not nil, is a wrapper that is put around every connection to a peer. The lab uses it to emulate links.
	Edge network.Edge
	// RollCallRound, unless it is zero, takes the place of rollcall.DefaultRound. Tests set it to speed a roll call up.
	RollCallRound time.Duration
	// Stack and Medium, if they are not nil, take the place of the system's sockets, and of the disk under the slices.
	// The lab sets them for virtual links.
	Stack  transport.Stack
	Medium store.Medium
	// Rates, if it is not nil, replaces the link rates that the governor measures. The lab sets it for emulated links.
	Rates func() network.Rates
	// WebEdge, if it is not nil, carries the requests to models' web servers. The lab uses it to emulate their links.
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
	switch {
	case c.Sibling != nil:
		return c.Sibling.metadata
	case c.SiblingDir != "":
		return swarmdir.Open(c.SiblingDir, c.Invite.Root)
	}
	return nil
}

func (c Config) siblingSlicesDir() string {
	if c.SiblingDir == "" {
		return ""
	}
	return filepath.Join(c.SiblingDir, SlicesDir)
}

func (c Config) pacing() network.Pacing {
	switch {
	// The governor, which is the congestion controller, cannot measure how full one of the lab's emulated links is, so it gets no
	// say in the rates.
	case c.Edge != nil && c.Stack == nil:
		return network.Unpaced
	case c.WholeLink:
		return network.Greedy
	default:
		return network.PaceByRole
	}
}
