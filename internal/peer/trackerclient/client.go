// Package trackerclient is a peer's client of the trackers.
//
// It keeps a session with each tracker, or with two of them if there are many (choose.go). It tells them what the node holds,
// passes newer catalogues in both directions, and sends each query to one tracker, and to another if that one is late.
// Trackers are not trusted: what they send is checked against the operator's signature, or is only a peer to try.
// When no tracker answers, the peers that trackers named earlier are offered instead.
package trackerclient

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Config is what a Client works with.
type Config struct {
	// Build names this program's release, which the trackers count.
	Build string

	Host     *network.Host
	Metadata *metadata.Store
	Holdings store.Reader
	// Imported, which only a donor sets, reports whether a slice is read from one of its owner's imported files.
	Imported func(manifest.Hash) bool
	// PeersPath is the file in which the peers that trackers name are remembered. If it is empty, they are not saved.
	PeersPath string
	// Private keeps the trackers from being told what the node holds or uses.
	Private bool
	// Patience is how long Model tries to get a manifest. Zero means a minute.
	Patience time.Duration
	// ChargeDownload, if it is set, counts bytes against the owner's cap on downloads, and returns how long to wait before asking for them.
	ChargeDownload func(bytes int64) time.Duration
	// Log receives warnings and debugging messages. It may be nil.
	Log *slog.Logger

	// Answered, if it is not nil, is told which tracker has answered as one, and at which address, once in each session.
	Answered func(wire.PeerID, netip.AddrPort)

	// HeardBuild, if it is not nil, is told which build a tracker says that it runs. It must not use the Client.
	HeardBuild func(string)

	// Forgetful keeps the Client from remembering the peers that trackers name. It saves memory in a load test, which has thousands of Clients in one process.
	Forgetful bool

	// VoucherFile is where a donor keeps its wire.Voucher. If it is empty, the voucher is not saved.
	VoucherFile string

	// Served and Upload are for a seed's proofs. See audit.Node.
	Served *store.Served
	Upload *rate.Limiter
}

// Client talks to the trackers for one node. It is safe for concurrent use, and may be used before Run is called.
type Client struct {
	// Pauses holds the pauses between queries that trackers and stand-ins have asked for.
	Pauses Pauses
	// Ration limits the proofs that each network gets, in audits and in the roll call.
	Ration *network.SubnetLimiter

	prepayer  prepayer
	host      *network.Host
	metadata  *metadata.Store
	holdings  store.Reader
	imported  func(manifest.Hash) bool
	log       *slog.Logger
	role      wire.Role
	software  wire.Software
	private   bool
	forgetful bool
	patience  time.Duration
	started   time.Time
	orders    chan *wire.Orders
	rescues   chan rescue
	disputed  chan rescue
	// clearances wait to be checked, and cleared has the evictions of those that have passed.
	clearances chan clearance
	cleared    chan []wire.Eviction
	book       *addressBook
	demand     demandLists

	served      *store.Served
	upload      *rate.Limiter
	activity    activityMeter
	voucherFile string
	// unreported is the set that SetUnreported was last given.
	unreported atomic.Pointer[map[manifest.Hash]bool]
	// holdersAsked counts the calls of Holders.
	holdersAsked atomic.Uint64
	answered     func(wire.PeerID, netip.AddrPort)
	heardBuild   func(string)

	// mu guards the fields that follow it, and also the state of every link and session.
	mu       sync.Mutex
	trackers linkSet
	load     func() (upBytesPerS int64, load float64)
	searches searches
	// transfers holds the manifest or catalogue that is arriving from each tracker or stand-in, if any.
	transfers map[wire.PeerID]transfer
	// waryUntil is the time until which a transfer does not keep other sources from being asked.
	waryUntil time.Time
	// trafficTakenAt is when the host's counts of traffic were last collected for a report.
	trafficTakenAt time.Time
	// gaveUpAt is when a wait for the trackers last ended without an answer.
	gaveUpAt time.Time

	// used lists the slices that this node's engine has used, in the order of their first use. The set isUsed holds the same slices.
	used     []manifest.Ref
	isUsed   refSet
	standing wire.Standing
	// unchecked holds the slices that have been given to Unchecked, and not yet to Checked.
	unchecked map[shortHash]bool
	voucher   wire.Voucher
	space     func() store.Space
	witness   Witness
	// driveAway means that what the donor has now lies in the mount point of a drive that is away.
	driveAway bool
	// spareBytes is the room for repairs that are ordered by trackers which the donor does not follow.
	spareBytes int64
	// obsoleteBytes is the room that the donor offers in place of retired models.
	obsoleteBytes int64
	// doubted counts the rescues that are being checked, or wait for that.
	doubted int
	// deleting counts, for each slice, the attempts to delete it that are under way.
	deleting map[shortHash]int32
	// taken holds the slices that a donor is fetching on a tracker's orders.
	taken refSet
	// dropped lists the slices that the node has deleted lately, the oldest first.
	dropped []drop
}

// New returns a Client, which does nothing until it is Run.
func New(cfg Config) *Client {
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	if cfg.Private {
		cfg.Holdings = store.NewOrigin() // A private node is given an empty set of slices to report, so it tells the trackers of none.
	}
	isSeed := func(id wire.PeerID) bool { return slices.Contains(cfg.Metadata.Catalog().Seeds, id) }
	c := &Client{
		Ration: audit.NewRation(),
		host:   cfg.Host, metadata: cfg.Metadata, holdings: cfg.Holdings, log: cfg.Log,
		imported:   cfg.Imported,
		prepayer:   prepayer{charge: cfg.ChargeDownload},
		role:       cfg.Host.Self().Role,
		software:   wire.Running(cfg.Build),
		private:    cfg.Private,
		forgetful:  cfg.Forgetful,
		patience:   cmp.Or(cfg.Patience, defaultPatience),
		started:    time.Now(),
		orders:     make(chan *wire.Orders, maxWaitingOrders),
		rescues:    make(chan rescue, maxRescues),
		disputed:   make(chan rescue, maxRescues),
		clearances: make(chan clearance, maxWaitingOrders),
		cleared:    make(chan []wire.Eviction),
		book:       openAddressBook(cfg.PeersPath, isSeed),
		deleting:   make(map[shortHash]int32),
		searches:   searches{byRef: make(map[manifest.Ref]search)},
		transfers:  make(map[wire.PeerID]transfer),

		answered:    cfg.Answered,
		heardBuild:  cfg.HeardBuild,
		served:      cfg.Served,
		upload:      cfg.Upload,
		voucherFile: cfg.VoucherFile,
		voucher:     loadVoucher(cfg.VoucherFile),
	}
	c.trackers = newLinkSet(c.role, c.log, &c.mu)
	return c
}

// Run keeps in touch with the trackers until ctx ends.
func (c *Client) Run(ctx context.Context) error {
	var running sync.WaitGroup
	defer running.Wait()
	defer c.holdings.Watch(c.noteEvent)()
	serveProofs(ctx, c)
	serveManifests(ctx, c)
	running.Go(func() {
		c.book.keepSaved(ctx, func(err error) {
			c.log.Warn("cannot save the list of known peers, so the next start will need a tracker to find any", "error", err)
		})
	})
	if c.role == wire.Donor {
		running.Go(func() { c.collectManifests(ctx) })
		for range rescueCheckers {
			running.Go(func() { c.sortRescues(ctx) })
			running.Go(func() { c.checkRescues(ctx) })
		}
		running.Go(func() { c.checkClearances(ctx) })
	}
	for {
		metadataChanged := c.metadata.Changed()
		hostChanged := c.host.Changed()
		c.followTrackers(ctx, &running)
		select {
		case <-ctx.Done():
			return nil
		case <-metadataChanged:
		case <-hostChanged:
		case <-c.trackers.rechoose:
		}
	}
}

// Reconnect dials the trackers at once, without waiting for any backoff. Call it when the Host has been resumed after a pause.
func (c *Client) Reconnect() {
	c.mu.Lock()
	c.gaveUpAt = time.Time{}
	c.mu.Unlock()
	c.redialNow()
}

// followTrackers starts a link to each of the chosen trackers, and ends all other links.
// It also has every session send whatever has changed, such as the catalogue or this node's addresses.
func (c *Client) followTrackers(ctx context.Context, running *sync.WaitGroup) {
	all := preferred(c.host.Self(), c.metadata.Trackers())

	c.mu.Lock()
	defer c.mu.Unlock()
	c.trackers.all = all
	trackers := c.trackers.chosen()
	links := make([]*link, len(trackers))
	for i, tracker := range trackers {
		current := c.metadata.CurrentAddrs(tracker.ID)
		if known := c.trackers.linkTo(tracker.ID); known != nil {
			links[i] = known
			known.network.SetAddrs(tracker.Addrs, current)
			continue
		}
		l := &link{client: c, tracker: tracker.ID, network: c.host.LinkTo(tracker)}
		l.network.SetAddrs(tracker.Addrs, current)
		l.ctx, l.stop = context.WithCancel(ctx)
		links[i] = l
		running.Go(func() { l.network.Run(l.ctx, l) })
	}
	for s := range c.trackers.sessions {
		s.sendWithin(0)
	}
	for _, l := range c.trackers.links {
		if !slices.Contains(links, l) {
			// The link to a tracker that the catalogue no longer lists stays for one more heartbeat, so that the tracker is sent
			// that catalogue. Most peers can learn of the new tracker only from the old one.
			time.AfterFunc(wire.Heartbeat, l.stop)
		}
	}
	c.trackers.links = links
	c.trackers.notifyChanged()
}

// Connected returns how many trackers the node is in touch with.
func (c *Client) Connected() (n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for s := range c.trackers.sessions {
		if !s.silent {
			n++
		}
	}
	return n
}

// Trouble returns nil while some tracker answers. Otherwise its error says why none does, and how many remembered peers the node can still try.
func (c *Client) Trouble() error {
	remembered := len(c.book.sources())
	c.mu.Lock()
	defer c.mu.Unlock()
	for s := range c.trackers.sessions {
		answering := !s.late && !s.silent
		if s.greeted && answering {
			return nil
		}
	}
	if err := c.trackers.shutOut(); err != nil {
		return err
	}
	err := ErrNoTracker
	if len(c.trackers.links) > 0 && c.trackers.links[0].failure != nil {
		err = fmt.Errorf("%w (%w)", err, c.trackers.links[0].failure)
	}
	if remembered == 0 {
		return fmt.Errorf("%w, and this machine knows of no other peer", err)
	}
	return fmt.Errorf("%w, so only the %d peers that this machine remembers could be tried", err, remembered)
}

// SetLoad sets the function that returns the node's measured uplink, and the share of it that is in use. Both go into every heartbeat.
func (c *Client) SetLoad(load func() (upBytesPerS int64, load float64)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.load = load
}
