package network

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// While a session with a tracker lasts, its link looks for a better stream to replace it.

// watch returns a stream to replace the session's: over UDP if the session is on TCP, over TCP if the session has gone
// silent, or to a current address if the tracker has moved. It returns nil when ctx ends. A session is kept until its
// replacement is seen to work, because ending it makes the tracker forget this node's reports.
func (l *TrackerLink) watch(ctx context.Context, s *TrackerSession) *trackerStream {
	var searches []try
	var found [3]*trackerStream
	seek := func(find func(context.Context) *trackerStream) {
		result := &found[len(searches)]
		searches = append(searches, try{0, func(ctx context.Context) (*transport.Stream, error) {
			if *result = find(ctx); *result != nil {
				return (*result).Stream, nil
			}
			return nil, ctx.Err()
		}})
	}
	silent := silentOverUDP
	if !s.overUDP {
		silent = silentOverTCP
		seek(func(ctx context.Context) *trackerStream {
			return l.seekStream(ctx, s, overTCP, func() bool { return true })
		})
	} else if s.From().Addr().Unmap().Is6() {
		seek(s.seekIPv4)
	}
	seek(func(ctx context.Context) *trackerStream { return l.seekWhenSilent(ctx, s, silent) })
	seek(func(ctx context.Context) *trackerStream { return l.seekWhenMoved(ctx, s) })
	_, winner, err := race(ctx, searches...)
	if err != nil {
		return nil // The searches fail only when ctx has ended.
	}
	return found[winner]
}

// seekWhenMoved returns a stream to a current address of the tracker, once the session is with another. It returns nil
// when ctx ends.
func (l *TrackerLink) seekWhenMoved(ctx context.Context, s *TrackerSession) (better *trackerStream) {
	moved := func() bool {
		current, _ := l.addrs()
		return !s.IsAt(current) || l.nameLeadsElsewhere(ctx, s)
	}
	lookUp := time.NewTicker(lookUpEvery/2 + rand.N(lookUpEvery/2))
	defer lookUp.Stop()
	// A session that has only just been dialled is not looked up again, or a name with changing answers would end each at once.
	current, _ := l.addrs()
	for due := !s.IsAt(current); better == nil && ctx.Err() == nil; {
		if due {
			better = l.seekStream(ctx, s, atFormerAddr, moved)
			due = false
			continue
		}
		select {
		case <-l.relisted:
			current, _ = l.addrs()
			due = !s.IsAt(current)
		case <-lookUp.C:
			due = l.nameLeadsElsewhere(ctx, s)
		case <-ctx.Done():
		}
	}
	return better
}

// nameLeadsElsewhere reports whether the tracker was dialled by a name which no longer has the session's IP address.
func (l *TrackerLink) nameLeadsElsewhere(ctx context.Context, s *TrackerSession) (elsewhere bool) {
	if l.host.hosting.TrackerMayBeLocal {
		return false // The session may be with this machine, under none of the tracker's addresses.
	}
	isSessions := func(addr netip.AddrPort) bool { return addr.Addr() == s.From().Addr().Unmap() }
	for _, addr := range s.via {
		found, err := l.host.resolver.resolve(ctx, addr)
		if err != nil || slices.ContainsFunc(found, isSessions) {
			return false
		}
		elsewhere = elsewhere || !ipOf(addr).IsValid()
	}
	return elsewhere
}

// seekWhenSilent returns a new stream over TCP, once the session has gone silent and stayed so. It returns nil when ctx ends.
func (l *TrackerLink) seekWhenSilent(ctx context.Context, s *TrackerSession, silent linkState) (better *trackerStream) {
	for better == nil && ctx.Err() == nil {
		s.awaitSilence(ctx)
		better = l.seekStream(ctx, s, silent, func() bool { return s.silentFor() >= wire.Silence })
	}
	return better
}

// seekStream keeps dialling the tracker, while the present session goes on, until it connects or wanted returns false.
func (l *TrackerLink) seekStream(ctx context.Context, s *TrackerSession, now linkState, wanted func() bool) *trackerStream {
	wantedAfter := func(wait time.Duration) bool {
		ctxtime.Sleep(ctx, wait)
		return ctx.Err() == nil && wanted()
	}
	// This search for another transport to the tracker has its own backoff, so that it does not reset the waits
	// between sessions.
	policy := newRedialPolicy()
	for wait, use := policy.next(now); wantedAfter(wait); wait, use = policy.next(now) {
		choice := anyAddr
		if current, _ := l.addrs(); now == atFormerAddr || s.IsAt(current) {
			choice = currentOnly
		}
		p, err := l.dial(ctx, use, choice)
		if err == nil && now == silentOverTCP && !wantedAfter(tcpGrace) {
			p.Abort()
			return nil
		}
		if err == nil && now == silentOverUDP {
			// This TCP stream to the tracker was opened only to show that TCP works, so close it. The tracker would
			// close it anyway, while it lay unused for udpGrace.
			p.Abort()
			if !wantedAfter(udpGrace) {
				return nil
			}
			p, err = l.dial(ctx, use, choice)
		}
		if err == nil {
			return p
		}
	}
	return nil
}
