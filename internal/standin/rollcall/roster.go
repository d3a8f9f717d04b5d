package rollcall

import (
	"cmp"
	"errors"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// donorsPerRound and slicesPerRound bound the traffic of a roll call. With more donors or more copies than these, a round takes longer.
	donorsPerRound = 40
	slicesPerRound = 100_000
	// maxNetworkRounds is the most that one network adds to that, however many names and slices it has.
	maxNetworkRounds = 2
	// dialsPerTick is how many dials to one network may begin at a time.
	dialsPerTick = 2
	// maxCalm is how many times as long the pause between visits grows while nothing changes.
	maxCalm = 8
	// redialEvery is how many pauses may pass before a donor that comes visiting is dialled too, to see that it still can be.
	redialEvery = 4

	// maxVisits bounds the visits that a donor pays at once, and maxVisitsPerNetwork those that one network can hold up.
	maxVisits           = 64
	maxVisitsPerNetwork = 4
	// goneAfter is how many dials in a row must fail before a donor's copies cease to count, and forgetAfter before it is forgotten.
	goneAfter   = 2
	forgetAfter = 10

	// maxRosterBytes bounds a roster's memory. Each member takes memberBytes, beside its account's lists.
	maxRosterBytes = 32 << 20
	memberBytes    = 4 << 10
)

// A contact says where a donor may be dialled.
type contact struct {
	wire.Peer
	// namedBy is the volunteer on whose word alone the address rests. It is zero for an address that is known to be right.
	namedBy netip.AddrPort
}

func hearsay(id wire.PeerID, addr, namedBy netip.AddrPort) contact {
	return contact{wire.Peer{ID: id, Role: wire.Donor, Reach: wire.ReachDialable, Addrs: []string{addr.String()}}, namedBy}
}

// A member is a donor that this one has met or heard of.
type member struct {
	// contact has a zero ID if there is nowhere to dial.
	contact contact
	// network is where the member is, or else where the volunteer that named it is.
	network netip.Prefix
	// account is nil unless the member's copies count.
	account *account
	// answers means that the member answers dials.
	answers           bool
	heardAt, dialedAt time.Time
	// haste shortens the pause before the next visit by a random share, so that two donors do not dial each other at once.
	haste    float64
	dialing  bool
	failures int
	// unproved counts the challenges in a row that the member has left unanswered.
	unproved int
	// liedAt is when the member last failed a proof.
	liedAt time.Time
}

// A roster is what one donor knows of the others. It is safe for concurrent use.
type roster struct {
	self  wire.PeerID
	round time.Duration
	// newcomer means that the donor may begin on the first half of its disk before the count has settled.
	newcomer bool

	mu      sync.Mutex
	members map[wire.PeerID]*member
	// began is when the count began, or began again for other models.
	began time.Time
	// settled means that since then every donor, however calm, has had time to hear of this one and pay a visit.
	settled bool
	// changedAt is when a donor last came or went, or a copy was last wanted.
	changedAt time.Time
	// visitedAt is when another donor last dialled this one.
	visitedAt time.Time
	// shares holds each donor's copies in the last plan. It is nil if there is no plan.
	shares map[wire.PeerID][]wire.Assignment
}

func newRoster(self wire.PeerID, round time.Duration, newcomer bool, now time.Time) *roster {
	return &roster{self: self, round: round, newcomer: newcomer, members: make(map[wire.PeerID]*member), began: now, changedAt: now}
}

// period returns the pause between two visits to one donor while the swarm is changing.
func (r *roster) period() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.periodLocked()
}

func (r *roster) periodLocked() time.Duration {
	byNetwork := make(map[netip.Prefix]float64)
	for _, m := range r.members {
		if m.account != nil {
			byNetwork[m.network] += 1.0/donorsPerRound + float64(m.account.held.count())/slicesPerRound
		}
	}
	var rounds float64
	for _, share := range byNetwork {
		rounds += min(share, maxNetworkRounds)
	}
	return time.Duration(max(rounds, 1) * float64(r.round))
}

// pause is like period, but grows with the time for which nothing has changed. The lock must be held.
func (r *roster) pause(now time.Time) time.Duration {
	period := r.periodLocked()
	return min(max(now.Sub(r.changedAt)/4, period), maxCalm*period)
}

// recount begins the count again, because the accounts leave out the models that this donor did not know.
func (r *roster) recount(now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.began = now
	r.settled = false
	r.changedAt = now
	for _, m := range r.members {
		m.dialedAt = time.Time{}
	}
}

// addContacts adds donors whose addresses a tracker has given, or this node has dialled before.
func (r *roster) addContacts(peers []wire.Peer) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range peers {
		if p.ID != r.self && r.members[p.ID] == nil {
			r.members[p.ID] = &member{contact: contact{Peer: p}, network: network.SubnetOfPeer(p)}
		}
	}
}

// due returns the donors to dial now. The caller must call noteDial for each. It also stops counting the visitors that are overdue.
func (r *roster) due(now time.Time) (contacts []contact) {
	r.mu.Lock()
	defer r.mu.Unlock()
	pause := r.pause(now)
	period := r.periodLocked()
	dialing := make(map[netip.Prefix]int)
	all := 0
	var waiting []*member
	for id, m := range r.members {
		if m.account != nil && !m.answers && now.Sub(m.heardAt) > m.account.patience(period) {
			r.uncount(m, now)
		}
		nowhereToDial := m.contact.ID != id || m.failures >= forgetAfter
		switch {
		case m.dialing:
			dialing[m.network]++
			all++
		case r.distrusts(m, now):
		case nowhereToDial && m.account == nil:
			delete(r.members, id)
		case !nowhereToDial && m.isDue(now, pause, r.round):
			waiting = append(waiting, m)
		}
	}
	// Donors that have answered go first, so that made-up ones cannot hold them up.
	slices.SortFunc(waiting, func(a, b *member) int { return b.heardAt.Compare(a.heardAt) })
	begun := make(map[netip.Prefix]int)
	for _, m := range waiting {
		networkMay := dialing[m.network] < maxVisitsPerNetwork && begun[m.network] < dialsPerTick
		if all < maxVisits && networkMay {
			all++
			begun[m.network]++
			dialing[m.network]++
			m.dialing = true
			contacts = append(contacts, m.contact)
		}
	}
	return contacts
}

// patience returns how long an account counts, if its donor cannot be dialled.
func (a *account) patience(period time.Duration) time.Duration {
	nextMs := min(a.NextMs, (2 * maxCalm * period).Milliseconds())
	return 2*time.Duration(nextMs)*time.Millisecond + period
}

func (m *member) isDue(now time.Time, pause, round time.Duration) bool {
	sinceDial := now.Sub(m.dialedAt)
	switch {
	case m.answers && m.failures == 0:
		return now.Sub(m.heardAt) >= time.Duration((1-m.haste)*float64(pause)) || sinceDial >= redialEvery*pause
	case m.failures < goneAfter:
		return true
	}
	return sinceDial >= round<<(m.failures-goneAfter)
}

func (r *roster) distrusts(m *member, now time.Time) bool {
	return now.Sub(m.liedAt) < distrustRounds*r.round
}

func (r *roster) uncount(m *member, now time.Time) {
	if m.account != nil {
		r.changedAt = now
	}
	m.account = nil
	m.answers = false
}

// noteDial records the outcome of a visit that this donor has paid.
func (r *roster) noteDial(to contact, a *account, err error, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	m := r.members[to.ID]
	if m == nil {
		return
	}
	m.dialing = false
	m.dialedAt = now
	if r.hear(m, a, err, now) {
		// The address is the one that has answered, whatever others came with it.
		m.contact = hearsay(to.ID, a.from, netip.AddrPort{})
		m.answers = true
		m.failures = 0
		return
	}
	m.failures++
	switch {
	case m.answers && m.failures >= goneAfter:
		r.uncount(m, now)
	case m.contact.namedBy.IsValid() && m.account == nil:
		m.contact = contact{} // If the donor exists, it will be named again.
	}
}

// noteVisitor records the outcome of a visit that this donor has received.
func (r *roster) noteVisitor(id wire.PeerID, a *account, err error, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	m := r.members[id]
	if m == nil {
		m = new(member)
	}
	isNew := m.account == nil
	r.members[id] = m
	if !r.hear(m, a, err, now) {
		r.trim(now)
		return
	}
	r.visitedAt = now
	if isNew && a.Port != 0 {
		m.contact = hearsay(id, netip.AddrPortFrom(a.from.Addr(), a.Port), a.from)
		m.failures = 0
	}
}

// hear takes a member's account, and reports whether it counts. The lock must be held.
func (r *roster) hear(m *member, a *account, err error, now time.Time) bool {
	if errors.Is(err, errUnproved) {
		m.unproved++
	}
	if errors.Is(err, audit.ErrDisproved) || m.unproved >= goneAfter {
		m.unproved = 0
		m.liedAt = now
		r.uncount(m, now)
	}
	if err != nil || r.distrusts(m, now) {
		return false
	}
	if m.account == nil {
		r.changedAt = now
	}
	m.account = a
	m.unproved = 0
	m.network = network.SubnetOf(a.from.Addr())
	m.heardAt = now
	m.haste = rand.Float64() / 4
	for _, p := range a.Donors {
		r.addHearsay(p, a.from)
	}
	a.Donors = nil
	r.trim(now)
	return true
}

// addHearsay adds a donor that a volunteer has named, unless this one knows better. The lock must be held.
func (r *roster) addHearsay(p wire.Peer, namedBy netip.AddrPort) {
	if p.ID == r.self || len(p.Addrs) == 0 {
		return
	}
	addr, err := netip.ParseAddrPort(p.Addrs[0])
	m := r.members[p.ID]
	hasMoved := m != nil && m.account == nil && m.liedAt.IsZero() && !m.dialing && m.failures > 0 && !slices.Contains(m.contact.Addrs, p.Addrs[0])
	if err == nil && (m == nil || hasMoved) {
		r.members[p.ID] = &member{contact: hearsay(p.ID, addr, namedBy), network: network.SubnetOf(namedBy.Addr())}
	}
}

// trim keeps the roster within its memory, at the cost of the network that takes the most. The lock must be held.
func (r *roster) trim(now time.Time) {
	for {
		sizes := make(map[netip.Prefix]int)
		total := 0
		for _, m := range r.members {
			size := memberBytes
			if m.account != nil {
				size += m.account.bytes()
			}
			sizes[m.network] += size
			total += size
		}
		if total <= maxRosterBytes {
			return
		}
		largest := slices.MaxFunc(slices.Collect(maps.Keys(sizes)), func(a, b netip.Prefix) int { return cmp.Compare(sizes[a], sizes[b]) })
		maps.DeleteFunc(r.members, func(_ wire.PeerID, m *member) bool { return m.network == largest })
		r.changedAt = now
	}
}

// proved returns the slices that a donor has claimed before, unless it has left a challenge unanswered since.
func (r *roster) proved(id wire.PeerID) holdings {
	r.mu.Lock()
	defer r.mu.Unlock()
	if m := r.members[id]; m != nil && m.account != nil && m.unproved == 0 {
		return m.account.held
	}
	return nil
}

// dialable returns, in random order, the donors that answer dials, and whose accounts match if matches is not nil. A nil roster has none.
func (r *roster) dialable(matches func(*account) bool) (found []wire.Source) {
	if r == nil {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, m := range r.members {
		if m.answers && m.failures == 0 && (matches == nil || matches(m.account)) {
			found = append(found, wire.Source{Peer: m.contact.Peer})
		}
	}
	rand.Shuffle(len(found), func(i, j int) { found[i], found[j] = found[j], found[i] })
	return found
}

// describe fills in what a donor is told about the roll call.
func (r *roster) describe(m *wire.RollCall, to wire.PeerID, now time.Time) {
	for _, source := range r.dialable(nil) {
		m.Donors = append(m.Donors, source.Peer)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	m.NextMs = r.pause(now).Milliseconds()
	m.Plans = r.shares != nil
	if other := r.members[to]; other != nil && !other.answers {
		m.Share = r.shares[to]
	}
}

// A view is the state of a roster at one moment.
type view struct {
	donors []counted
	// ripe means that the donor may make copies, and settled is as in roster.
	ripe, settled bool
	// visited means that this donor can be dialled.
	visited bool
}

// counted is a donor whose copies count.
type counted struct {
	*account
	id       wire.PeerID
	network  netip.Prefix
	dialable bool
}

func (r *roster) view(now time.Time) (v view) {
	r.mu.Lock()
	defer r.mu.Unlock()
	period := r.periodLocked()
	patiences := []time.Duration{period}
	for id, m := range r.members {
		if m.account != nil {
			v.donors = append(v.donors, counted{m.account, id, m.network, m.answers})
			patiences = append(patiences, m.account.patience(period))
		}
	}
	slices.Sort(patiences)
	r.settled = r.settled || now.Sub(r.began) >= max(settleRounds*r.round, patiences[len(patiences)/2])
	v.settled = r.settled
	v.ripe = r.settled || (r.newcomer && now.Sub(r.began) >= period/2)
	v.visited = now.Sub(r.visitedAt) < 2*redialEvery*maxCalm*period
	return v
}

// notePlan keeps the donors' shares, and whether any donor has copies to make.
func (r *roster) notePlan(shares map[wire.PeerID][]wire.Assignment, busy bool, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.shares = shares
	if busy {
		r.changedAt = now
	}
}
