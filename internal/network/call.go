package network

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// callWait is longer than most calls take, with the dial that answers them.
	callWait = 400 * time.Millisecond

	// punchTimeout allows QUIC four tries at its first packet.
	punchTimeout = 2 * time.Second
	// repeatPunchAfter comes before the third of those.
	repeatPunchAfter = 400 * time.Millisecond
)

var (
	errNoTracker = errors.New("no tracker is there to put a call through")
	errDeclined  = errors.New("the peer is full, or the trackers do not know it")
)

// A channel is a way to somebody who passes calls on.
type channel interface {
	// send does not block, and may drop the message.
	send(wire.Message)
}

// call asks a peer for a connection, and returns either the stream that it dials back
// or its acceptance. The call goes through one tracker, and through the others too
// if that one declines or is late.
func (cn *connector) call(ctx context.Context, to wire.PeerID, way wire.Way) (*transport.Stream, reply, error) {
	channels, err := cn.channelsTo(ctx, to)
	if err != nil {
		return nil, reply{}, err
	}
	c := cn.calls.place(to, len(channels))
	defer cn.calls.hangUp(c)
	m := &wire.Call{Token: c.token, Peer: to, Way: way}
	if cn.host.switchboard != nil {
		m.Peer = cn.host.id // as if it had passed the call on
	}
	channels[0].send(m)
	spare, late := channels[1:], time.After(cn.withGrace(callWait))
	widen := func() {
		for ; len(spare) > 0; spare = spare[1:] {
			spare[0].send(m)
		}
	}
	for answers := 0; answers < len(channels); {
		select {
		case p := <-c.streams:
			if way == wire.WayReverse {
				return p, reply{}, nil
			}
			p.Abort()
			answers++
		case r := <-c.replies:
			if r.Accepted && way == wire.WayPunch {
				return nil, r, nil
			}
			answers++
			widen()
		case <-late:
			widen()
		case <-ctx.Done():
			return nil, reply{}, fmt.Errorf("no answer to a call: %w", context.Cause(ctx))
		}
	}
	return nil, reply{}, errDeclined
}

// channelsTo returns the ways to call a peer, best first. There are introducers only while no tracker answers.
func (cn *connector) channelsTo(ctx context.Context, to wire.PeerID) ([]channel, error) {
	h := cn.host
	if h.switchboard != nil {
		return h.switchboard.channelsTo(to)
	}
	if channels := h.introducers.channelsTo(to); len(channels) > 0 {
		return channels, nil
	}
	return cn.channels(ctx)
}

// dialReverse has a peer dial us.
func (cn *connector) dialReverse(ctx context.Context, to wire.PeerID) (*transport.Stream, error) {
	h := cn.host
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if changed := h.Changed(); h.Self().Reach == wire.ReachUnknown {
		go func() { // the verdict may yet show that nobody can dial us
			select {
			case <-changed:
				if h.Self().Reach != wire.ReachDialable {
					cancel(ErrNoPath)
				}
			case <-ctx.Done():
			}
		}()
	}
	p, _, err := cn.call(ctx, to, wire.WayReverse)
	return p, err
}

// punch dials a peer that has begun sending to us, so that each NAT takes the other
// side's packets for replies.
func (cn *connector) punch(ctx context.Context, to wire.PeerID) (*transport.Stream, error) {
	_, r, err := cn.call(ctx, to, wire.WayPunch)
	if err != nil {
		return nil, err
	}
	limited, cancel := context.WithTimeout(ctx, cn.withGrace(punchTimeout))
	defer cancel()
	var p *transport.Stream
	err = cn.host.edge.Connect(limited, Attempt{Remote: to, Path: Punched, Via: r.via, RoundTrips: 1})
	if err == nil {
		p, err = cn.host.sockets.DialQUIC(limited, to, r.Addr)
	}
	if err != nil && ctx.Err() == nil {
		// The peer has just answered, so it is the NATs that are at fault.
		cn.calls.rememberFailure(to)
		err = fmt.Errorf("%w: the punch failed: %w", ErrNoPath, err)
	}
	return p, err
}

// answer takes up a call that came through a tracker. It does not block.
func (cn *connector) answer(tracker wire.Peer, ch channel, m *wire.Call) {
	isNew, room := true, false
	if !cn.host.isFull(m.Peer, m.Addr.Addr()) {
		isNew, room = cn.calls.takeUp(m.Token, m.Addr.Addr())
	}
	switch {
	case !isNew:
	case !room:
		ch.send(&wire.Reply{Token: m.Token, Peer: m.Peer})
	case m.Way == wire.WayPunch:
		cn.answerPunch(m)
		ch.send(&wire.Reply{Token: m.Token, Peer: m.Peer, Accepted: true})
	case m.Peer == tracker.ID:
		go cn.answerReverse(m, tracker.Addrs)
	default:
		go cn.answerReverse(m, []string{m.Addr.String()})
	}
}

func (cn *connector) answerReverse(m *wire.Call, addrs []string) {
	ctx, cancel := context.WithTimeout(cn.host.ctx, cn.withGrace(dialTimeout))
	p, err := cn.dialAddrs(ctx, m.Peer, addrs, cn.dialForWeights) // most calls are for weights
	cancel()
	if err == nil && (opening{Protocol: callBack, Token: m.Token}).send(p) == nil {
		cn.host.serve(p)
	}
}

// answerPunch opens our NAT to the caller, whose dial then comes in like any other.
// A NAT remembers one knock for longer than that takes; the second is in case it is lost.
func (cn *connector) answerPunch(m *wire.Call) {
	if cn.host.sockets.Knock(m.Addr) == nil {
		time.AfterFunc(repeatPunchAfter, func() { _ = cn.host.sockets.Knock(m.Addr) }) // the caller will time out
	}
}
