//go:build linux

package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A call ends when the trackers' part is done, which is when one of its ends is about to dial the other. The handshake would
// be no load for a tracker, and would cost the crowd, which has both ends, several times what all else does.

var errIntroduced = errors.New("the call has been put through")

// pairOf names the two ends of a call, whichever of them dials.
func pairOf(a, b wire.PeerID) [2]wire.PeerID {
	if slices.Compare(a[:], b[:]) > 0 {
		a, b = b, a
	}
	return [2]wire.PeerID{a, b}
}

// call has the trackers put m through to a peer of the same crowd that is behind NAT, for a reverse dial or a punch.
func (m *member) call(due time.Time) {
	slot := rand.IntN(m.crowd.count)
	for !behindNAT(m.crowd.first + slot) {
		slot = rand.IntN(m.crowd.count)
	}
	callee := m.crowd.members[slot].Load()
	if callee == nil || callee == m || m.cutOff() {
		return
	}
	to := callee.host.Self()
	to.Addrs = nil // On loopback these would work, but from outside a real NAT they would not.
	if to.Reach == wire.ReachUnknown || !m.host.Reaches(to) {
		return
	}
	ctx, end := context.WithCancelCause(m.ctx)
	defer end(nil)
	pair := pairOf(m.host.Self().ID, to.ID)
	if _, busy := m.crowd.ringing.LoadOrStore(pair, end); busy {
		return
	}
	defer m.crowd.ringing.Delete(pair)
	_, _ = m.host.Dial(ctx, to, network.Exchange, network.DialOptions{}) // No dial succeeds, and ctx says how far this one got.
	m.crowd.tally.note(func(f *figures) {
		if errors.Is(context.Cause(ctx), errIntroduced) {
			f.Calls.add(time.Since(due))
		} else {
			f.LostCalls++
		}
	})
}

// introductionsOnly is a member's network.Edge. It lets the member dial only trackers, and ends the call that any other dial is for.
type introductionsOnly struct {
	crowd *crowd
	self  wire.PeerID
}

func (e introductionsOnly) Connect(_ context.Context, a network.Attempt) error {
	if slices.ContainsFunc(e.crowd.metadata.Trackers(), func(p wire.Peer) bool { return p.ID == a.Remote }) {
		return nil
	}
	if end, ok := e.crowd.ringing.Load(pairOf(e.self, a.Remote)); ok {
		end.(context.CancelCauseFunc)(errIntroduced)
	}
	return errIntroduced
}

func (introductionsOnly) Observe(_ wire.PeerID, addr netip.AddrPort) netip.AddrPort { return addr }
func (introductionsOnly) Wrap(c network.Conn, _ network.Info) network.Conn          { return c }
