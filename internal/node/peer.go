package node

import (
	"errors"
	"path/filepath"
	"sync/atomic"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network/httprange"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/node/linkspeed"
	"github.com/kestrel-commons/kestrel/internal/node/swarmdir"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/peer/exchange"
	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
	"github.com/kestrel-commons/kestrel/internal/standin"
	"github.com/kestrel-commons/kestrel/internal/standin/rollcall"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Peer is a node that trades slices with others, which every role but the tracker does.
type Peer struct {
	*Node
	sent  inventory.Sent
	newer newerRelease
	// The field trackers sends this node's queries to the trackers, or to stand-ins while no tracker answers. The field
	// trackerClient never uses stand-ins.
	trackers      *standin.Client
	trackerClient *trackerclient.Client
	exchange      *exchange.Exchange
	// rollCall is nil unless the peer is a donor.
	rollCall *rollcall.RollCall
	// keeper is set once a donor has started.
	keeper atomic.Pointer[donor.Donor]
	// down caps the rate of download. A chatter shares it with a donor in the same process.
	down *exchange.DownloadCap
	// web downloads from models' web servers. A chatter shares it with a donor in the same process.
	web          *httprange.Client
	localTracker localTracker
	// served remembers the files of the versions that a seed has served. It is nil for other peers.
	served *store.Served
	// paused holds the reason why the node is paused, or an empty string if it is not.
	paused atomic.Pointer[string]
}

// startPeer starts finding other peers, and trading slices with them. The peer uploads from holdings, and
// downloads into downloads, which is nil for a seed.
func startPeer(n *Node, holdings store.Reader, downloads *store.Store) *Peer {
	p := &Peer{Node: n}
	p.paused.Store(&p.cfg.Paused)
	p.down = new(exchange.DownloadCap)
	p.down.Set(p.cfg.DownBytesPerS)
	if sibling := p.cfg.Sibling; sibling != nil {
		p.down = sibling.down
	}
	p.localTracker.path = filepath.Join(p.swarmDir, localTrackerFile)
	p.localTracker.invited = p.cfg.Invite.Trackers
	if p.role == wire.Seed {
		p.served = store.OpenServed(filepath.Join(p.swarmDir, servedDir))
	}
	var imported func(manifest.Hash) bool
	if p.role == wire.Donor {
		imported = downloads.Imports.Linked
	}
	p.newer = newerRelease{own: p.cfg.Build, tell: p.cfg.TellOfNewer}
	p.trackerClient = trackerclient.New(trackerclient.Config{
		Answered: p.localTracker.answeredAt,
		Host:     p.host, Metadata: p.metadata, Holdings: holdings, Private: p.cfg.Private, Patience: p.cfg.Patience, Log: p.log,
		Imported:       imported,
		ChargeDownload: p.down.Prepay,
		Build:          p.cfg.Build,
		HeardBuild:     p.newer.hear,
		PeersPath:      filepath.Join(p.swarmDir, swarmdir.Peers),
		VoucherFile:    filepath.Join(p.swarmDir, swarmdir.Voucher),
		Served:         p.served, Upload: p.up,
	})
	p.rememberMembers(p.cfg.Invite)
	standIns := standin.Config{
		Host: p.host, Metadata: p.metadata, Holdings: holdings, Trackers: p.trackerClient, Private: p.cfg.Private, Log: p.log,
		Load: func() (int64, float64) { return p.exchange.Load() },
	}
	if p.role == wire.Donor {
		p.rollCall = rollcall.New(rollcall.Config{
			Ration: p.trackerClient.Ration,
			Host:   p.host, Metadata: p.metadata, Holdings: holdings, Trackers: p.trackerClient, Upload: p.up, Log: p.log,
			InInvites: p.cfg.InInvites, Round: p.cfg.RollCallRound,
		})
		standIns.Counted = p.rollCall
	}
	p.trackers = standin.NewClient(standIns)
	p.web = p.webClient()
	p.exchange = exchange.New(exchange.Config{
		Host: p.host, Trackers: p.trackers, Metadata: p.metadata, Reader: holdings, Store: downloads, Sent: p.sent.Add,
		Web: p.web, Up: p.up, Down: p.down, Rates: p.startLinkMemory().Rates, Patience: p.cfg.Patience, Log: p.log,
		StoresRelayed: func() bool {
			d := p.keeper.Load()
			return d != nil && donor.StoresRelayed(d)
		},
		SeedOnly: p.cfg.SeedOnly, NoRelay: p.cfg.NoRelay, Private: p.cfg.Private, AllowLookup: p.trackerClient.Pauses.AllowLookup,
	})
	p.trackerClient.SetLoad(p.exchange.Load)
	p.trackerClient.SetActivity(p.exchange.Activity)
	if p.role != wire.Seed { // A seed runs its tracker client by itself.
		p.run("tracker client", p.trackerClient.Run)
		p.run("stand-in client", p.trackers.Run)
	}
	if p.role != wire.Chatter {
		p.run("stand-in server", standin.NewServer(standIns).Run)
	}
	p.run("exchange", p.exchange.Run)
	p.findNearby(standIns)
	return p
}

// linkSpeedFile is the file, in the data folder, in which a node remembers how fast its link is.
const linkSpeedFile = "link.json"

// startLinkMemory starts keeping the link's measured capacity on the disk, so that it is known after a restart.
func (p *Peer) startLinkMemory() *linkspeed.Memory {
	governed := p.cfg.Rates
	if governed == nil {
		governed = p.host.Rates
	}
	memory := linkspeed.Open(filepath.Join(p.cfg.DataDir, linkSpeedFile), governed, p.log)
	p.run("recorder of the link's speed", memory.Run)
	return memory
}

// Paused returns the reason why the node is paused, or nil if it is not.
func (p *Peer) Paused() error {
	if reason := *p.paused.Load(); reason != "" {
		return errors.New(reason)
	}
	return nil
}

// ShutOut returns the reason why the trackers refuse this node, or "" if they accept it. Downloads go on regardless,
// since other peers or a web server may still answer.
func (p *Peer) ShutOut() string {
	if refusal := p.trackers.ShutOut(); refusal != nil {
		return refusal.Error()
	}
	return ""
}

// TrackerClient returns the peer's client of the trackers.
func (p *Peer) TrackerClient() *trackerclient.Client { return p.trackerClient }

// StandIns returns how many other peers this one is using in place of the trackers. That is zero while a tracker answers.
func (p *Peer) StandIns() int { return p.trackers.StandIns() }

// Exchange returns the part of the peer that uploads and downloads slices.
func (p *Peer) Exchange() *exchange.Exchange { return p.exchange }

// Stats returns how much the peer has uploaded and downloaded since it started.
func (p *Peer) Stats() exchange.Stats { return p.exchange.Stats() }

// RelayedBytes returns how many bytes the peer has fetched for neighbours that could not reach a holder themselves.
func (p *Peer) RelayedBytes() int64 { return p.exchange.Stats().HelpedBytes }

// Traffic returns how many bytes the peer has sent and received since it started, as an internet provider would count them.
func (p *Peer) Traffic() (sentBytes, receivedBytes int64) { return p.exchange.WireBytes() }

// SetPaused stops all of the peer's traffic at once, or resumes it if the reason is empty. While a chatter is
// paused, chats work with the slices on the disk, and a chat that needs more fails with the reason.
func (p *Peer) SetPaused(reason string) {
	was := *p.paused.Swap(&reason)
	p.host.SetPaused(reason != "")
	p.web.DisconnectIfHalted()
	if was != "" && reason == "" {
		p.trackerClient.Reconnect()
	}
}

// FollowInvite has the peer dial the trackers of a newer invite to its swarm.
func (p *Peer) FollowInvite(invite catalog.Invite) {
	p.metadata.FollowInvite(invite)
	p.rememberMembers(invite)
	p.trackerClient.Reconnect()
}

// rememberMembers adds an invite's members to the peers that are tried while no tracker answers.
func (p *Peer) rememberMembers(invite catalog.Invite) {
	for _, member := range invite.Members {
		p.trackerClient.Remember([][]wire.Source{{{Peer: member}}})
	}
}
