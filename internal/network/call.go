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
	// callWait is how long a call (a request for a connection) through one tracker may go unanswered before the other
	// trackers are tried too. Most calls, with the dial that answers them, take less.
	callWait = 400 * time.Millisecond

	// punchTimeout bounds a hole punch. It is long enough for QUIC to send its first packet four times.
	punchTimeout = 2 * time.Second
	// repeatPunchAfter is when the called peer sends a second packet to open its
	// NAT. That is before the caller's third QUIC packet.
	repeatPunchAfter = 400 * time.Millisecond
)

var (
	errNoTracker = errors.New("the peer can be asked for a connection only through a tracker, and no tracker is connected")
	errDeclined  = errors.New("the request for a connection was declined: the peer has too many connections, or is not connected to any tracker")
)

// A channel is a connection to a tracker or a stand-in that can forward a call,
// which is a request for a connection, to another peer.
type channel interface {
	// send queues a message for the tracker or stand-in. It does not block, and may drop the message.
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
		// When a tracker wants a connection itself, it sends the request straight to the peer, so it must name itself
		// as the caller.
		m.Peer = cn.host.id
	}
	channels[0].send(m)
	spare := channels[1:]
	late := time.After(cn.withGrace(callWait))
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
			return nil, reply{}, fmt.Errorf("the peer did not answer a request, sent through a tracker, to connect: %w", context.Cause(ctx))
		}
	}
	return nil, reply{}, errDeclined
}

// channelsTo returns the trackers or stand-ins through which a peer can be called, best
// first. A stand-in that has not named the peer is used only while no tracker answers.
func (cn *connector) channelsTo(ctx context.Context, to wire.PeerID) ([]channel, error) {
	h := cn.host
	if h.switchboard != nil {
		return h.switchboard.channelsTo(to)
	}
	named, others := h.introducers.channelsTo(to)
	h.mu.Lock()
	prompt, late := cn.trackerChannels()
	h.mu.Unlock()
	switch {
	case len(named) > 0:
		return append(named, prompt...), nil
	case len(prompt) == 0 && len(others) > 0:
		return append(others, late...), nil
	}
	return cn.channels(ctx)
}

// dialReverse asks a peer, through a tracker, to dial this node, and returns the connection that the peer makes.
func (cn *connector) dialReverse(ctx context.Context, to wire.PeerID) (*transport.Stream, error) {
	h := cn.host
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if changed := h.Changed(); h.Self().Reach == wire.ReachUnknown {
		// Give up early if a tracker's test shows, meanwhile, that nobody can dial this node.
		go func() {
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

// punch connects to a peer by UDP hole punching. The peer sends to us as we dial it, so
// that each NAT takes the other side's packets for replies.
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
		// The peer has just answered through the tracker, so it is alive, and the hole punch must have failed because
		// of the NATs.
		cn.calls.rememberFailure(to)
		err = fmt.Errorf("%w: hole punching failed: %w", ErrNoPath, err)
	}
	return p, err
}

// answer accepts or declines another peer's request for a connection, which came through a tracker. It does not block.
func (cn *connector) answer(tracker wire.Peer, ch channel, m *wire.Call) {
	isNew := true
	room := false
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
	// An incoming request for a connection does not say what the connection is for. Most are for weights, so dial as
	// for those.
	p, err := cn.dialAddrs(ctx, m.Peer, addrs, cn.dialForWeights)
	cancel()
	if err == nil && (opening{Protocol: callBack, Token: m.Token}).send(p) == nil {
		cn.host.serve(p)
	}
}

// answerPunch sends a packet to the caller to open this node's NAT, so that the caller's dial gets in. One
// packet keeps the NAT open for long enough; a second is sent in case the first is lost.
func (cn *connector) answerPunch(m *wire.Call) {
	if cn.host.sockets.Knock(m.Addr) == nil {
		// An error is ignored. If the packet that opens the NAT cannot be sent, the caller's dial times out.
		time.AfterFunc(repeatPunchAfter, func() { _ = cn.host.sockets.Knock(m.Addr) })
	}
}
