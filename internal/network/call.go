package network

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// callWait is how long a call (a request for a connection) through one tracker may go unanswered before the other
	// trackers are tried too. Most calls, with the dial that answers them, take less.
	callWait = 400 * time.Millisecond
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
func (cn *connector) call(ctx context.Context, m *wire.Call) (*transport.Stream, reply, error) {
	channels, err := cn.channelsTo(ctx, m.Peer)
	if err != nil {
		return nil, reply{}, err
	}
	c := cn.calls.place(m.Peer, len(channels))
	defer cn.calls.hangUp(c)
	return cn.ring(ctx, c, channels, m)
}

// ring is call for a call that has been placed, through the given channels.
func (cn *connector) ring(ctx context.Context, c *call, channels []channel, m *wire.Call) (*transport.Stream, reply, error) {
	m.Token = c.token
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
			if m.Way == wire.WayReverse {
				return p, reply{}, nil
			}
			p.Abort()
			answers++
		case r := <-c.replies:
			if r.Accepted && m.Way == wire.WayPunch {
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
	p, _, err := cn.call(ctx, &wire.Call{Peer: to, Way: wire.WayReverse})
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
	case m.Way == wire.WayPunch && m.BirthdayReach != 0:
		ch.send(cn.answerBirthday(m))
	case m.Way == wire.WayPunch:
		ch.send(cn.answerPunch(m))
	case m.Peer == tracker.ID:
		go cn.answerReverse(m, tracker.Addrs, cn.dialerForRelay())
	default:
		// A request for a connection does not say what the connection is for. Most are for weights, so dial as for those.
		go cn.answerReverse(m, []string{m.Addr.String()}, cn.dialForWeights)
	}
}

// dialerForRelay returns the way to dial a tracker that wants to relay a connection to this node. The caller may be trying to escape
// a firewall that throttles UDP, and that firewall may be at this end.
func (cn *connector) dialerForRelay() dialer {
	if slices.ContainsFunc(cn.host.sockets.Streams(), (*transport.Stream).Crawls) {
		return cn.tcpFirst
	}
	return cn.dialForWeights
}

func (cn *connector) answerReverse(m *wire.Call, addrs []string, dial dialer) {
	ctx, cancel := context.WithTimeout(cn.host.ctx, cn.withGrace(dialTimeout))
	p, err := cn.dialAddrs(ctx, m.Peer, addrs, dial)
	cancel()
	if err == nil {
		cn.serveCaller(p, m.Token)
	}
}

// serveCaller tells a peer which of its calls a stream that this node has dialled is for, and lets that peer open it.
func (cn *connector) serveCaller(p *transport.Stream, token uint64) {
	if (opening{Protocol: callBack, Token: token}).send(p) == nil {
		cn.host.serve(p)
	}
}
