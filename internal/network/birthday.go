package network

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A birthday punch (transport/birthday.go) joins a cone NAT to a symmetric one. It takes hundreds of entries in both routers'
// tables, so it is rationed, and is made only for weights. It sends more packets than any other dial, so it is arranged
// only by trackers, at addresses that they have observed, and never by a stand-in. See journal/punching-symmetric-nat.md.
const (
	// smallNATEntries is the size of a small router's table. Such a router may refuse the whole home's new connections while it is full.
	smallNATEntries = 1024
	// natEntryLife is how long a router may keep the entry of a packet that gets no answer. Linux keeps it for 30 s.
	natEntryLife = 2 * time.Minute
	// maxBirthdayRounds is how many rounds a machine may make in natEntryLife. They leave half of a small table free.
	maxBirthdayRounds = smallNATEntries / 2 / transport.EntriesPerRound
)

var errNoRation = fmt.Errorf("%w: this node has made as many hole punches as its router can be expected to bear", ErrNoPath)

// A birthdayRation lets a machine make one birthday punch at a time, whichever end calls, and bounds their rounds. It is safe for concurrent use.
type birthdayRation struct {
	mu     sync.Mutex
	busy   bool
	rounds []time.Time
}

// newBirthdayRation returns the ration of a Host, or nil if it is to make no birthday punches.
func newBirthdayRation(cfg Config) *birthdayRation {
	onTestBench := cfg.Edge != nil || cfg.Stack != nil
	switch {
	case onTestBench, cfg.sparesRouter(), cfg.Hosting.NoBirthday:
		return nil
	case cfg.Sibling != nil:
		return cfg.Sibling.connector.birthdays
	}
	return new(birthdayRation)
}

// roundsLeft returns how many more rounds may be made now. The lock must be held.
func (r *birthdayRation) roundsLeft() int {
	r.rounds = slices.DeleteFunc(r.rounds, func(at time.Time) bool { return time.Since(at) >= natEntryLife })
	return maxBirthdayRounds - len(r.rounds)
}

// ready reports whether a punch may begin. It needs rounds enough to be likely to work, since the other end spends its own meanwhile.
// The lock must be held.
func (r *birthdayRation) ready() bool {
	const usualRounds = 5
	return !r.busy && r.roundsLeft() >= usualRounds
}

func (r *birthdayRation) isReady() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.ready()
}

// begin reports whether a punch may begin. If so, the caller must call end.
func (r *birthdayRation) begin() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	ready := r.ready()
	r.busy = r.busy || ready
	return ready
}

func (r *birthdayRation) end() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.busy = false
}

// allowRound reports whether one more round may be made, and counts it if so.
func (r *birthdayRation) allowRound() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	allowed := r.roundsLeft() > 0
	if allowed {
		r.rounds = append(r.rounds, time.Now())
	}
	return allowed
}

// BirthdayReach returns the reach of the peers with which the Host could make a birthday punch now, or zero if there are none.
func (h *Host) BirthdayReach() wire.Reach {
	ration := h.connector.birthdays
	if ration == nil || !ration.isReady() || h.connector.trackerOverUDP() == nil {
		return 0
	}
	switch own := h.Self().Families().IPv4; {
	case own == wire.ReachSymmetric:
		return wire.ReachCone
	case own == wire.ReachCone && transport.CanLimitHops:
		return wire.ReachSymmetric
	}
	return 0
}

// trackerOverUDP returns a tracker that is in touch and sees this node's UDP address, or nil.
func (cn *connector) trackerOverUDP() channel {
	cn.host.mu.Lock()
	defer cn.host.mu.Unlock()
	for _, session := range slices.Concat(cn.trackerChannels()) {
		if session.(*TrackerSession).overUDP {
			return session
		}
	}
	return nil
}

// mayMeetByBirthday reports whether a birthday punch could be made now with a peer that has a reach over IPv4.
func (cn *connector) mayMeetByBirthday(theirs wire.Reach) bool {
	return theirs != 0 && theirs == cn.host.BirthdayReach()
}

// isBeyondRouter reports whether ip is an IPv4 address other than that of this node's own router.
func (cn *connector) isBeyondRouter(ip netip.Addr) bool {
	h := cn.host
	h.mu.Lock()
	defer h.mu.Unlock()
	return ip.Is4() && ip != h.reach.public
}

// dialBirthday connects to a peer by a birthday punch.
func (cn *connector) dialBirthday(ctx context.Context, to wire.Peer) (*transport.Stream, error) {
	theirs := to.Families().IPv4
	tracker := cn.trackerOverUDP()
	if tracker == nil || !cn.mayMeetByBirthday(theirs) || !cn.birthdays.begin() {
		return nil, errNoRation
	}
	defer cn.birthdays.end()
	// Only one tracker is asked. Most refusals are the peer's own, and asking the others would keep the ration busy for nothing.
	c := cn.calls.place(to.ID, 1)
	defer cn.calls.hangUp(c)
	_, r, err := cn.ring(ctx, c, []channel{tracker}, &wire.Call{Peer: to.ID, Way: wire.WayPunch, BirthdayReach: theirs})
	if err != nil {
		return nil, err
	}

	var p *transport.Stream
	punch := transport.Birthday{Token: c.token, Addr: r.Addr, AllowRound: cn.birthdays.allowRound}
	switch {
	case !r.Birthday || !cn.isBeyondRouter(r.Addr.Addr()):
		err = errors.New("the peer or the tracker is too old for it, or the peer is behind this node's own router")
	case theirs == wire.ReachCone:
		p, err = cn.host.sockets.DialBirthday(ctx, to.ID, punch)
	default:
		if err = cn.host.sockets.GuessPorts(ctx, punch); err == nil {
			p, err = c.awaitStream(ctx)
		}
	}
	return p, cn.noteBirthday(ctx, to.ID, err)
}

// noteBirthday records how a birthday punch has ended, and returns its error for the caller. Both ends
// remember a failure, since one that is repeated from the other end would cost as much again.
func (cn *connector) noteBirthday(ctx context.Context, peer wire.PeerID, err error) error {
	cn.host.log.Debug("a hole punch between a cone NAT and a symmetric one has ended", "peer", peer, "err", err)
	if err == nil || ctx.Err() != nil {
		return err
	}
	cn.calls.rememberFailure(peer)
	return fmt.Errorf("%w: hole punching failed: %w", ErrNoPath, err)
}

// answerBirthday begins this node's end of the birthday punch that a caller has asked for, if it may, and returns the answer.
func (cn *connector) answerBirthday(m *wire.Call) *wire.Reply {
	h := cn.host
	isAsExpected := m.BirthdayReach == h.Self().Families().IPv4 && cn.isBeyondRouter(m.Addr.Addr())
	if !isAsExpected || h.BirthdayReach() == 0 || !cn.birthdays.begin() {
		return &wire.Reply{Token: m.Token, Peer: m.Peer}
	}
	punch := transport.Birthday{Token: m.Token, Addr: m.Addr, AllowRound: cn.birthdays.allowRound}
	go func() {
		ctx, cancel := context.WithTimeout(h.ctx, cn.withGrace(dialTimeout))
		defer cancel()
		if m.BirthdayReach == wire.ReachCone {
			defer cn.birthdays.end()
			// The caller dials if a guess was right, and finds out for itself if none was.
			_ = cn.noteBirthday(ctx, m.Peer, h.sockets.GuessPorts(ctx, punch))
			return
		}
		p, err := h.sockets.DialBirthday(ctx, m.Peer, punch)
		cn.birthdays.end()
		if cn.noteBirthday(ctx, m.Peer, err) == nil {
			cn.serveCaller(p, m.Token)
		}
	}()
	return &wire.Reply{Token: m.Token, Peer: m.Peer, Accepted: true, Birthday: true}
}
