// Package schedule decides what one node asks of whom, what it sends to whom,
// and whom it stays connected to. It touches no socket, disk or clock: the
// caller reports events, calls Act, and carries out the Effects that Act orders.
// The same code therefore runs in a node and, by the thousand, in a simulation.
package schedule

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Effects is the work that a Scheduler orders. No method may block, or call
// the Scheduler. Messages to one peer must be sent in order.
type Effects interface {
	// Send sends a message to a neighbour.
	Send(to wire.PeerID, m wire.Message)
	// Upload sends chunks, after the slice's chunk hashes if a.Hashes is set.
	// Chunks that cannot be read are reported to Unsent.
	Upload(to wire.PeerID, a wire.Ask, heldMs int)
	// Dial ends in a call of Connected or DialFailed.
	Dial(p wire.Peer, allowRelay bool)
	// HangUp closes a connection, of which nothing more may be reported.
	HangUp(id wire.PeerID)
	// Lookup asks a tracker for sources, and ends in a call of Found.
	Lookup(refs []manifest.Ref, class wire.Class)
	// Forget says that a slice is no longer wanted, whole or not.
	Forget(manifest.Ref)
	// Discover asks a tracker for up to n peers with uplink to spare for a model,
	// and passes any answer to Discovered.
	Discover(model manifest.ModelID, n int)
}

// Facts is what a Scheduler may ask about its node. No method may block.
type Facts interface {
	// Self describes this node.
	Self() wire.Peer
	// Slices returns the number of slices in a model, or zero if it is unknown.
	Slices(manifest.ModelID) int
	// Slice describes a slice of a known model.
	Slice(manifest.Ref) manifest.Slice
	// Has reports whether a slice of a known model is here, whole.
	Has(manifest.Ref) bool
	// Fits reports whether so many bytes may be stored for others' sake.
	Fits(bytes int64) bool
	// IsSeed reports whether the operator vouches for a peer as a seed.
	IsSeed(wire.PeerID) bool
	// Reaches reports whether there may be a path to a peer without a relay.
	Reaches(wire.Peer) bool
}

// Config sets a Scheduler up.
type Config struct {
	Effects Effects
	Facts   Facts
	Rand    *rand.Rand
	Tuning
	// SeedOnly makes the node act as the client or server of a plain
	// download: peers are ignored, and the seed turns nobody away.
	SeedOnly bool
	// Origin may be nil if every seed has every model.
	Origin OriginFunc
	// NoHelp keeps the node from fetching slices for others.
	NoHelp bool
	// DownCapBytesPerS is the owner's cap on downloads, or zero. The caller
	// enforces it by reading slowly, but whatever has been asked for crosses
	// the link regardless, into the system's buffers.
	DownCapBytesPerS float64
	TrueDown, TrueUp float64
}

// state is what all parts of the policy share.
type state struct {
	Config
	role       wire.Role
	now        instant // of the event at hand
	models     []*model
	neighbours []*neighbour
	seeds      []*neighbour // those of them that are
	byID       map[wire.PeerID]*neighbour
	chunkBytes float64 // typical of the model that is wanted, or else was last sent
}

// ordinary returns the bytes a second that a source is expected to send when nothing is known of it.
func (s *state) ordinary() float64 { return s.OrdinaryChunksPerS * s.chunkBytes }

// Scheduler is one node's policy. It is not safe for concurrent use.
type Scheduler struct {
	*state
	epoch  time.Time
	tended instant

	mesh     mesh
	gossip   gossip
	find     finder
	download downloader
	upload   uploader
	help     helper
}

// idleBeatS is how often a node with nothing to do looks at its connections.
const idleBeatS = 5.0

// New returns a Scheduler with no neighbours and no wants.
func New(cfg Config, now time.Time) *Scheduler {
	const longAgo = 24 * time.Hour
	st := &state{
		Config: cfg, role: cfg.Facts.Self().Role, now: instant(longAgo.Seconds()),
		byID: map[wire.PeerID]*neighbour{}, chunkBytes: manifest.DefaultChunkBytes,
	}
	s := &Scheduler{state: st, epoch: now.Add(-longAgo)}
	s.mesh = mesh{state: st, dialling: map[wire.PeerID]bool{}, avoided: map[wire.PeerID]instant{}, leastRTTS: math.Inf(1), dropped: s.dropped}
	s.download = downloader{
		state: st, mesh: &s.mesh, wants: wantList{byRef: map[manifest.Ref]*want{}}, offset: cfg.Rand.Float64(), luck: cfg.Rand.Uint32() | 1,
		link: downlink{state: st, gauge: gauge{recent: meter{spanS: 1}}, moment: meter{spanS: 0.15}, needed: meter{spanS: 2}, steady: meter{spanS: 3}, rttS: unknownRTTS},
	}
	s.upload = uploader{
		state: st, wants: &s.download.wants, issues: map[manifest.Ref]*issue{}, shares: map[netip.Prefix]*share{}, sending: s.sending,
		link: uplink{state: st, gauge: gauge{recent: meter{spanS: 1}, errorS: receiptJitterS}, busy: meter{spanS: 1}, held: meter{spanS: cfg.HeavySpanS}, rttS: unknownRTTS},
	}
	s.gossip = gossip{state: st, wants: &s.download.wants, upload: &s.upload}
	s.find = finder{
		state: st, mesh: &s.mesh, download: &s.download,
		dials: budget{perS: cfg.DialsPerS, burstS: cfg.BurstS}, lookups: budget{perS: cfg.LookupsPerS, burstS: cfg.BurstS},
	}
	s.help = helper{state: st, download: &s.download, link: &s.upload.link, votes: map[manifest.Ref]int{}}
	return s
}

// At sets the time of the events that follow.
func (s *Scheduler) At(t time.Time) {
	now := max(s.now, instant(t.Sub(s.epoch).Seconds()))
	if s.download.wants.awaited > 0 {
		s.download.turn.wait(now.since(s.now))
	}
	s.upload.link.pass(now, s.upload.backlogged)
	s.now = now
}

// Act orders the work that the events so far call for. It returns when it must
// be called again if nothing else happens.
func (s *Scheduler) Act() time.Time {
	d := &s.download
	if s.now.since(s.tended) > 0.9*s.BeatS {
		s.tended = s.now
		s.mesh.tend()
		s.upload.tend()
		s.gossip.follow(s.urgencyS())
		s.help.help()
	}
	next := s.now.plus(idleBeatS)
	if s.downloading() {
		if s.now >= d.nextPlan.plus(-0.005) {
			s.plan()
		} else {
			for i := 0; i < len(d.touched); i++ {
				d.fill(d.touched[i])
			}
		}
		next = d.nextPlan
	}
	next = min(next, s.upload.serve())
	for _, n := range d.touched {
		s.sendRequest(n)
	}
	d.touched = d.touched[:0]
	next = min(next, s.gossip.announce())
	if len(s.upload.requesters) > 0 || s.now.since(s.help.wishedAt) < s.help.lifeS() {
		next = min(next, s.tended.plus(s.BeatS))
	}
	return s.time(max(next, s.now.plus(0.001)))
}

func (s *Scheduler) downloading() bool {
	for _, m := range s.models {
		if m.guessing {
			return true
		}
	}
	return len(s.download.wants.order) > 0
}

func (s *Scheduler) plan() {
	d := &s.download
	if len(d.wants.order) > 0 {
		s.chunkBytes = d.wants.order[0].model.chunkBytes
	}
	s.gossip.follow(s.urgencyS())
	d.plan()
	s.find.seek()
	s.help.wish(s.urgencyS())
	if d.wants.awaited > 0 {
		d.turn.cause = d.cause()
	}
}

// urgencyS returns what this node claims of its sources. One that fetches for others claims what they do.
func (s *Scheduler) urgencyS() float64 {
	urgencyS := s.download.urgencyS()
	if s.download.turn.open == 0 && s.now.since(s.help.wishedAt) < s.help.lifeS() {
		urgencyS = max(urgencyS, s.help.urgencyS)
	}
	if s.now.since(s.upload.link.blocked) > 0.5 {
		urgencyS += s.SpareBonusS
	}
	return urgencyS
}

// sendRequest sends what has been gathered for a source, if anything.
func (s *Scheduler) sendRequest(n *neighbour) {
	asks, cancels := n.request.Asks, n.request.Cancels
	n.request, n.touched = wire.Request{}, false
	for !n.gone && (n.owedReceipt || len(asks)+len(cancels) > 0) {
		r := &wire.Request{Received: n.received, UrgencyMs: int(1000 * s.urgencyS()), Batch: s.download.batch(n), Full: s.download.link.full()}
		r.UpBytesPerS, r.Load = s.Load()
		r.Cancels, cancels = split(cancels, wire.MaxAsks)
		if len(cancels) == 0 {
			r.Asks, asks = split(asks, wire.MaxAsks)
		}
		n.owedReceipt = false
		s.gossip.tellInPassing(n)
		s.Effects.Send(n.peer.ID, r)
	}
}

// sending hears of each batch just before it is uploaded.
func (s *Scheduler) sending(n *neighbour, a wire.Ask, bytes float64) {
	if w := s.download.wants.byRef[a.Ref]; w != nil {
		w.served = s.now
	}
	s.gossip.tellInPassing(n)
	n.carried(s.now, a.Class, bytes)
	if n.peer.Role == wire.Chatter && (a.Class == wire.ClassDemand || a.Class == wire.ClassPrefetch) {
		s.help.earn(bytes)
	}
}

// carried values a neighbour for bytes that went either way. Copying is in no
// hurry and can dial again, so it hardly counts against a chat's warm connection.
func (n *neighbour) carried(now instant, class wire.Class, bytes float64) {
	if class == wire.ClassRepair || class == wire.ClassExtra {
		bytes /= 1000
	}
	n.traffic.add(now, bytes)
}

// dropped hears of each neighbour that has gone.
func (s *Scheduler) dropped(n *neighbour) {
	s.seeds = without(s.seeds, n)
	s.download.forget(n)
	s.upload.forget(n)
}

func (s *Scheduler) time(t instant) time.Time {
	return s.epoch.Add(time.Duration(t * instant(time.Second)))
}
