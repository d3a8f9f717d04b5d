// Package trackerclient is a peer's client of the trackers.
//
// It keeps a session with each (or to two of many: choose.go), tells them what the node holds, passes
// the catalogue both ways, and puts each question to one tracker, turning to
// another when that one is late. Trackers are only advisers: what they send is
// checked against the operator's signature, or is merely a place to try. When
// none answers, the peers that they named before are offered instead.
package trackerclient

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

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

	Host      *network.Host
	Metadata  *metadata.Store
	Holdings  store.Reader
	PeersPath string        // where the peers that trackers name are remembered; may be empty
	Private   bool          // the trackers are told nothing of what the node holds or uses
	Patience  time.Duration // for a manifest; 0 is a minute
	Log       *slog.Logger  // may be nil

	// Forgetful is for a load test, which has thousands of Clients in a process. They remember none of the peers that trackers name.
	Forgetful bool

	// VoucherFile is where a donor keeps its wire.Voucher. If it is empty, the voucher is not saved.
	VoucherFile string
}

// Client is safe for concurrent use, and may be used before Run is called.
type Client struct {
	host      *network.Host
	metadata  *metadata.Store
	holdings  store.Reader
	log       *slog.Logger
	role      wire.Role
	software  wire.Software
	private   bool
	forgetful bool
	patience  time.Duration
	started   time.Time
	orders    chan *wire.Orders
	book      *addressBook
	rechoose  chan struct{} // other trackers may be needed

	voucherFile string

	mu       sync.Mutex    // also guards links and sessions
	trackers []wire.Peer   // all of them, in the order that the node prefers
	links    []*link       // to the first few of those
	changed  chan struct{} // closed when a session opens, ends or gets a new State
	leader   *session      // whose orders a donor takes
	load     func() (upBytesPerS int64, load float64)
	searches searches
	tallied  time.Time // when the host's counts of traffic were last taken
	gaveUp   time.Time // when Freshen last waited in vain

	used     []manifest.Ref // by this node's engine, in order
	isUsed   refSet
	standing wire.Standing
	shedding bool
	voucher  wire.Voucher
	space    func() (usedBytes, capBytes int64)
	taken    refSet          // the orders to fetch that a donor is working on
	dropped  []manifest.Hash // the last few slices that the node gave up
}

// New returns a Client, which does nothing until it is Run.
func New(cfg Config) *Client {
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	if cfg.Private {
		cfg.Holdings = store.NewOrigin() // which is empty
	}
	isSeed := func(id wire.PeerID) bool { return slices.Contains(cfg.Metadata.Catalog().Seeds, id) }
	return &Client{
		host: cfg.Host, metadata: cfg.Metadata, holdings: cfg.Holdings, log: cfg.Log,
		role:      cfg.Host.Self().Role,
		software:  wire.Running(cfg.Build),
		private:   cfg.Private,
		forgetful: cfg.Forgetful,
		patience:  cmp.Or(cfg.Patience, defaultPatience),
		started:   time.Now(),
		orders:    make(chan *wire.Orders, maxWaitingOrders),
		book:      openAddressBook(cfg.PeersPath, isSeed),
		changed:   make(chan struct{}),
		rechoose:  make(chan struct{}, 1),
		searches:  searches{byRef: make(map[manifest.Ref]search)},

		voucherFile: cfg.VoucherFile,
		voucher:     loadVoucher(cfg.VoucherFile),
	}
}

// Run keeps in touch with the trackers until ctx ends.
func (c *Client) Run(ctx context.Context) error {
	var running sync.WaitGroup
	defer running.Wait()
	defer c.holdings.Watch(c.noteEvent)()
	audit.Serve(c.host, c.metadata, c.holdings, c.keeper, c.checking, c.droppedLately)
	running.Go(func() {
		c.book.keepSaved(ctx, func(err error) { c.log.Warn("cannot remember peers for the next start", "error", err) })
	})
	if c.role == wire.Donor {
		running.Go(func() { c.collectManifests(ctx) })
	}
	for {
		metadataChanged, hostChanged := c.metadata.Changed(), c.host.Changed()
		c.followTrackers(ctx, &running)
		select {
		case <-ctx.Done():
			return nil
		case <-metadataChanged:
		case <-hostChanged:
		case <-c.rechoose:
		}
	}
}

// Reconnect is for when the Host's pause ends. The trackers are dialled at once.
func (c *Client) Reconnect() {
	c.mu.Lock()
	c.gaveUp = time.Time{}
	c.mu.Unlock()
	c.redialNow()
}

// followTrackers gives each of the chosen trackers a link, ends the other
// links, and has the sessions pass on whatever has changed.
func (c *Client) followTrackers(ctx context.Context, running *sync.WaitGroup) {
	all := preferred(c.host.Self(), c.metadata.Trackers())

	c.mu.Lock()
	defer c.mu.Unlock()
	c.trackers = all
	trackers := c.chosen()
	links := make([]*link, len(trackers))
	for i, tracker := range trackers {
		if known := c.linkTo(tracker.ID); known != nil {
			links[i] = known
			known.network.SetAddrs(tracker.Addrs)
			continue
		}
		l := &link{client: c, tracker: tracker.ID, network: c.host.LinkTo(tracker)}
		l.ctx, l.stop = context.WithCancel(ctx)
		links[i] = l
		running.Go(func() { l.network.Run(l.ctx, l) })
	}
	for s := range c.sessions {
		s.sendWithin(0)
	}
	for _, l := range c.links {
		if !slices.Contains(links, l) {
			// A retired tracker is first sent the catalogue that retires it: most
			// peers can learn of its successor only from there.
			time.AfterFunc(wire.Heartbeat, l.stop)
		}
	}
	c.links = links
	c.linksChanged()
}

// linkTo returns nil if the node does not keep in touch with that tracker.
func (c *Client) linkTo(id wire.PeerID) *link {
	for _, l := range c.links {
		if l.tracker == id {
			return l
		}
	}
	return nil
}

// sessions yields the open sessions, in order of preference.
func (c *Client) sessions(yield func(*session) bool) {
	for _, l := range c.links {
		if l.session != nil && !yield(l.session) {
			return
		}
	}
}

// linksChanged wakes the waiting queries, and chooses the leader: the first
// tracker that is ready. Nearly all donors then follow the same one, and a
// missing copy is ordered once.
func (c *Client) linksChanged() {
	close(c.changed)
	c.changed = make(chan struct{})

	was := c.leader
	c.leader = nil
	for s := range c.sessions {
		if s.state.Ready && !s.silent {
			c.leader = s
			break
		}
	}
	if c.leader != was {
		for s := range c.sessions {
			s.sendWithin(0)
		}
	}
}

// Connected returns how many trackers the node is in touch with.
func (c *Client) Connected() (n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for s := range c.sessions {
		if !s.silent {
			n++
		}
	}
	return n
}

// Trouble returns nil while some tracker answers, and otherwise says what the node is making do with.
func (c *Client) Trouble() error {
	remembered := len(c.book.sources())
	c.mu.Lock()
	defer c.mu.Unlock()
	for s := range c.sessions {
		if s.greeted && !s.late && !s.silent {
			return nil
		}
	}
	if err := c.shutOut(); err != nil {
		return err
	}
	err := ErrNoTracker
	if len(c.links) > 0 && c.links[0].failure != nil {
		err = fmt.Errorf("%w (%w)", err, c.links[0].failure)
	}
	if remembered == 0 {
		return fmt.Errorf("%w, and this machine knows of no other peer", err)
	}
	return fmt.Errorf("%w, so only the %d peers that this machine remembers could be tried", err, remembered)
}

// SetLoad names the source of the node's measured uplink, and of the share of
// that in use. Both go into every heartbeat.
func (c *Client) SetLoad(load func() (upBytesPerS int64, load float64)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.load = load
}
