package standin

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// chatterGrace and donorGrace are how long a node goes without a tracker before it turns to
	// stand-ins. A chatter waits less because its user is waiting. Donors wait longer, so that a
	// tracker's restart does not send them all to the seed.
	chatterGrace = time.Second
	donorGrace   = 5 * time.Second

	// chatterIdleAfter is how long a chatter stays connected to stand-ins after its last query.
	chatterIdleAfter = 5 * time.Minute

	// tendEvery is how often a node without a tracker opens and closes its links to stand-ins.
	tendEvery = 250 * time.Millisecond

	// anchorLinks is how many donors a node stays connected to as stand-ins while no tracker answers, so that others
	// can find and call it. While it searches for a slice's holder, it connects to up to searchLinks.
	anchorLinks = 2
	searchLinks = 6
	// searchFor is how long a node goes on asking one stand-in after another for a slice's holder, after the last
	// lookup that found none. A connection to a stand-in that has named a holder is kept for as long. Both outlast the
	// pause between two lookups of a slice.
	searchFor = 12 * time.Second
	// newLinkTime is how long a newly connected stand-in has to name a holder before the search moves on.
	newLinkTime = time.Second

	// These constants set the backoff: the wait before a stand-in is dialled again starts at one of these minimums,
	// and doubles up to maxRedialWait, or for a seed up to maxSeedRedialWait.
	minSeedRedialWait  = time.Second
	minDonorRedialWait = 20 * time.Second
	maxRedialWait      = 2 * time.Minute
	maxSeedRedialWait  = 30 * time.Second
	// While a query is waiting, a seed is dialled again after hurriedSeedWait at most, and a donor that could not be
	// reached after minDonorRedialWait. No backoff must outlast a chat's patience.
	hurriedSeedWait = 8 * time.Second
)

// A Client wraps a volunteer's client of the trackers, and sends its queries to stand-ins while no tracker answers, or
// while their answers lead nowhere. It is safe for concurrent use.
type Client struct {
	cfg  Config
	role wire.Role
	wake chan struct{}
	// isUnnamedOnLAN is the Host's MayBeUnnamedOnLAN, except in tests.
	isUnnamedOnLAN func(wire.Peer) bool

	mu sync.Mutex
	// lostAt is when the node lost touch with its last tracker. It is zero while a tracker answers.
	lostAt time.Time
	// askedAt is when the node last made a query.
	askedAt time.Time
	// doubtedAt is when the node last found that the trackers answer, but do not lead it to what a chat waits for.
	doubtedAt time.Time
	// vain records the slices that trackers have lately been asked about without naming a seed.
	vain map[manifest.Ref]vainSearch
	// links lists the connections to stand-ins, oldest first, including those still being dialled.
	links []*link
	// backoffs says when each stand-in whose link has ended may be dialled again.
	backoffs map[wire.PeerID]backoff
	// sought holds the slices for which no stand-in knew a holder, with the times of the first and last such lookup.
	sought map[manifest.Ref]vainSearch

	// extraSearchLinks widens a search. It grows with each donor that knew no holder, and is given up when one has no room.
	extraSearchLinks int

	// seenByDonor means that a donor has told the node its public address since the node was found to be behind a NAT.
	seenByDonor    bool
	endedSeedLinks int
}

type backoff struct {
	wait  time.Duration
	until time.Time
	// hurriedUntil takes the place of until while a query is waiting.
	hurriedUntil time.Time
}

// over reports whether a stand-in may be dialled again.
func (b backoff) over(now time.Time, hurried bool) bool {
	return now.After(b.until) || (hurried && now.After(b.hurriedUntil))
}

// NewClient returns a Client. It leaves running cfg.Trackers to the caller.
func NewClient(cfg Config) *Client {
	return &Client{
		cfg:            cfg,
		role:           cfg.Host.Self().Role,
		wake:           make(chan struct{}, 1),
		isUnnamedOnLAN: cfg.Host.MayBeUnnamedOnLAN,
		lostAt:         time.Now(),
		backoffs:       make(map[wire.PeerID]backoff),
		vain:           make(map[manifest.Ref]vainSearch),
		sought:         make(map[manifest.Ref]vainSearch),
	}
}

// Run attaches to stand-ins whenever the node needs them, until ctx ends.
func (c *Client) Run(ctx context.Context) error {
	var running sync.WaitGroup
	defer running.Wait()
	defer c.cfg.Holdings.Watch(c.noteChange)()
	if c.role == wire.Donor {
		running.Go(func() { c.collectManifests(ctx) })
		running.Go(func() { c.keepMeetingDonors(ctx) })
	}
	for {
		var next <-chan time.Time
		if pause := c.tend(ctx, &running); pause > 0 {
			next = time.After(pause)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-c.wake:
		case <-next:
		}
	}
}

// tend opens and closes links to stand-ins. It returns the time until it should
// run again, or zero if it need not until the next query.
func (c *Client) tend(ctx context.Context, running *sync.WaitGroup) time.Duration {
	inTouch := c.cfg.Trackers.InTouch()
	now := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	idle := c.role == wire.Chatter && now.Sub(c.askedAt) >= chatterIdleAfter
	outage := c.noteContact(inTouch, now)
	needsStandIns := (outage || now.Sub(c.doubtedAt) < searchFor) && !idle && !c.cfg.Host.Paused()
	if needsStandIns {
		for _, p := range c.chooseLinks(now) {
			l := c.newLink(ctx, p, now)
			running.Go(l.run)
		}
		return tendEvery
	}

	for _, l := range c.links {
		if !c.cfg.Trackers.Delivers(l.peer.ID) {
			l.stop()
		}
	}
	if inTouch {
		clear(c.backoffs)
	}
	switch {
	case idle && len(c.links) == 0:
		return 0
	case inTouch || c.cfg.Host.Paused():
		return wire.Heartbeat
	}
	return tendEvery
}

// noteContact records whether a tracker is in touch, and reports whether the node should be using stand-ins.
func (c *Client) noteContact(inTouch bool, now time.Time) (outage bool) {
	switch {
	case inTouch:
		c.lostAt = time.Time{}
		return false
	case c.lostAt.IsZero():
		c.lostAt = now
	}
	if c.role == wire.Donor && c.cfg.Metadata.Catalog().Version > 0 {
		return now.Sub(c.lostAt) >= donorGrace
	}
	return now.Sub(c.lostAt) >= chatterGrace
}

// noteQuestion records that the node is making a query, and reports whether
// that must go to stand-ins because no tracker answers.
func (c *Client) noteQuestion() (outage bool) {
	inTouch := c.cfg.Trackers.InTouch()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.askedAt = time.Now()
	// The node is connected to stand-ins although a tracker answers, or to none although no tracker does. Wake the
	// loop that opens and closes those connections.
	if inTouch == (len(c.links) > 0) {
		c.tendSoon()
	}
	return c.noteContact(inTouch, c.askedAt)
}

// endGrace has a chatter turn to stand-ins at once, if it has no tracker. It is for when the trackers have just had their chance.
func (c *Client) endGrace() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if latest := time.Now().Add(-chatterGrace); c.lostAt.After(latest) {
		c.lostAt = latest
		c.tendSoon()
	}
}

func (c *Client) tendSoon() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// chooseLinks closes the connections to stand-in donors that are no longer needed, and returns the stand-ins to dial
// now.
func (c *Client) chooseLinks(now time.Time) (chosen []wire.Peer) {
	maps.DeleteFunc(c.backoffs, func(_ wire.PeerID, b backoff) bool { return now.Sub(b.until) > maxRedialWait })
	maps.DeleteFunc(c.sought, func(_ manifest.Ref, s vainSearch) bool { return now.Sub(s.last) > searchFor })
	hurried := now.Sub(c.askedAt) < searchFor
	available := func(p wire.Peer) bool {
		isLinked := slices.ContainsFunc(c.links, func(l *link) bool { return l.peer.ID == p.ID })
		isChosen := slices.ContainsFunc(chosen, func(other wire.Peer) bool { return other.ID == p.ID })
		return !isLinked && !isChosen && p.ID != c.cfg.Host.Self().ID && c.backoffs[p.ID].over(now, hurried)
	}
	for _, seed := range c.seeds() {
		if available(seed) {
			chosen = append(chosen, seed)
		}
	}

	wanted := c.wantedDonorLinks()
	kept := 0
	for _, l := range c.links {
		switch {
		case l.seed:
		case kept >= min(wanted, anchorLinks) && l.isSpent(now) && !c.cfg.Trackers.Delivers(l.peer.ID):
			l.stop()
		default:
			kept++
		}
	}
	// Each stand-in has suggested a list of other stand-ins. Each list has the same chance of being drawn from, so
	// that one liar's long list does not crowd the others out.
	var lists [][]wire.Source
	if kept < wanted {
		lists = append(lists, c.cfg.Trackers.Remembered(), c.cfg.countedDonors())
		for _, l := range c.links {
			lists = append(lists, l.candidates)
		}
	}
	for len(lists) > 0 && kept < wanted {
		i := rand.IntN(len(lists))
		j := slices.IndexFunc(lists[i], func(s wire.Source) bool { return canStandIn(s.Peer) && available(s.Peer) })
		if j < 0 {
			lists = slices.Delete(lists, i, i+1)
			continue
		}
		chosen = append(chosen, lists[i][j].Peer)
		kept++
	}
	return chosen
}

// wantedDonorLinks returns how many donors the node should use as stand-ins. A donor
// accepts few members, so a chatter that a seed is serving uses none.
func (c *Client) wantedDonorLinks() int {
	// Check that the seed that is standing in has every model. One that was restored from a backup may lack some.
	hasSeed := slices.ContainsFunc(c.links, func(l *link) bool {
		lacks := func(m catalog.Model) bool { return !slices.Contains(l.state.Models, m.ID()) }
		return l.seed && l.attached && !slices.ContainsFunc(c.cfg.Metadata.Catalog().Models, lacks)
	})
	switch {
	case len(c.sought) > 0:
		return searchLinks + c.extraSearchLinks
	case c.role == wire.Donor || !hasSeed:
		return anchorLinks
	case !c.seenByDonor && c.cfg.Host.Self().Reach == wire.ReachCone:
		// The node needs one donor as a stand-in beside the seed, because it takes a second observer of its public
		// address to detect a symmetric NAT.
		return 1
	}
	return 0
}

// seeds returns the seeds with the addresses that the operator gave, and with those that trackers gave. Either may
// be out of date, so the order alternates after each failed link. The lock must be held.
func (c *Client) seeds() []wire.Peer {
	seeds := slices.Clone(c.cfg.Metadata.Seeds())
	for _, source := range c.cfg.Trackers.Remembered() {
		if c.isSeed(source.ID) {
			seeds = append(seeds, source.Peer)
		}
	}
	if c.endedSeedLinks%2 == 1 {
		slices.Reverse(seeds)
	}
	return slices.DeleteFunc(seeds, func(p wire.Peer) bool { return !c.isSeed(p.ID) })
}

// isSeed reports whether the catalogue lists a peer as a seed. Until the node has a catalogue, it goes by the invite.
func (c *Client) isSeed(id wire.PeerID) bool {
	if signed := c.cfg.Metadata.Catalog(); signed.Version > 0 {
		return slices.Contains(signed.Seeds, id)
	}
	return slices.ContainsFunc(c.cfg.Metadata.Seeds(), func(p wire.Peer) bool { return p.ID == id })
}

// forget removes a link that has ended, and sets the backoff before its stand-in is dialled again.
func (c *Client) forget(l *link) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.links = slices.DeleteFunc(c.links, func(other *link) bool { return other == l })

	c.resizeSearch(l)

	now := time.Now()
	wait := minDonorRedialWait
	if l.seed {
		wait = minSeedRedialWait
		c.endedSeedLinks++
	}
	if now.Sub(l.began) < maxRedialWait {
		wait = min(max(wait, 2*c.backoffs[l.peer.ID].wait), maxRedialWait)
	}
	hurriedWait := wait
	switch {
	case l.seed:
		wait = min(wait, maxSeedRedialWait)
		hurriedWait = min(wait, hurriedSeedWait)
	case !l.attached:
		hurriedWait = minDonorRedialWait
	}
	after := func(wait time.Duration) time.Time { return now.Add(wait/2 + rand.N(wait/2)) }
	c.backoffs[l.peer.ID] = backoff{wait: wait, until: after(wait), hurriedUntil: after(hurriedWait)}
}

// resizeSearch adjusts extraSearchLinks after a link has ended. The lock must be held.
func (c *Client) resizeSearch(l *link) {
	turnedAway := l.stream != nil && !l.attached
	switch {
	case turnedAway || len(c.sought) == 0:
		c.extraSearchLinks = 0
	case l.explored && searchLinks+c.extraSearchLinks < c.cfg.Host.MaxConns()/4:
		c.extraSearchLinks++
	}
}

// StandIns returns how many stand-ins the node is attached to.
func (c *Client) StandIns() (n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, l := range c.links {
		if l.attached {
			n++
		}
	}
	return n
}

// advisers returns the stand-ins to ask about a model. A seed that has the model knows far more than any
// donor, so it is asked alone, except for donors that have recently named a holder.
func (c *Client) advisers(model manifest.ModelID) (links []*link) {
	c.mu.Lock()
	defer c.mu.Unlock()
	answering := slices.DeleteFunc(slices.Clone(c.links), func(l *link) bool {
		return !l.answers() || !slices.Contains(l.state.Models, model)
	})
	seed := slices.IndexFunc(answering, func(l *link) bool { return l.seed })
	if seed < 0 {
		return answering
	}
	links = append(links, answering[seed])
	for _, l := range answering {
		if !l.seed && time.Since(l.usefulAt) < searchFor {
			links = append(links, l)
		}
	}
	return links
}

// seedLink returns a link to a seed that is answering, or nil.
func (c *Client) seedLink() *link {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, l := range c.links {
		if l.seed && l.answers() {
			return l
		}
	}
	return nil
}
