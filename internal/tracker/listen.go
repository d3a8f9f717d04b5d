package tracker

import (
	"errors"
	"io"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/tracker/broker"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A session's messages are handled one at a time, in one of two places.
//
// Nearly all are short, come in a datagram and need no waiting. The goroutine that reads the socket answers those
// itself, in respond, so they queue nowhere but in the socket. Anything else gives the session a goroutine of its own, in
// listen, which may wait: for the rest of a message, for its network's allowance, or for the disk. A session over TCP always has one.

// listen handles a session's messages on a goroutine of its own. It returns when the
// session ends, or when the socket's goroutine can take over.
func (s *session) listen() {
	const bufferBytes = 256
	r := wire.NewReaderSize(&meteredReader{ctx: s.ctx, r: s.conn, allowance: s.allowance}, bufferBytes)
	r.Weights = wire.RefuseWeights
	r.Admit = s.admitFrame
	r.Progress = s.noteProgress
	err := s.failure
	for err == nil {
		s.out.flushAnswers()
		s.out.awaitRoom()
		if r.Buffered() == 0 && network.Park(s.conn, s.respond, s.listen) {
			return
		}
		err = s.handleNext(r)
	}
	s.end(err)
}

func (s *session) handleNext(r *wire.Reader) error {
	// If setting the deadline fails, so does the read that follows.
	_ = s.conn.SetReadDeadline(time.Now().Add(wire.Lease))
	defer s.endFrame()
	m, err := r.Read()
	if err != nil {
		return err
	}
	if err := s.allowance.spend(s.ctx, cost(m)); err != nil {
		return err
	}
	return s.handle(m, time.Now(), (*session).handleInTurn)
}

// respond handles the messages at the start of a request that need no waiting, directly on the goroutine that reads the socket. It
// returns the bytes that it used, and false if listen must handle the rest.
func (s *session) respond(request []byte) (used int, ok bool) {
	// maxQuickAhead is how many messages are decoded before the first is handled, to see whether it has been abandoned.
	const maxQuickAhead = 32
	now := time.Now()
	var buffer [maxQuickAhead]quickMessage
	for used < len(request) {
		messages := decodeQuick(buffer[:], request[used:])
		if len(messages) == 0 {
			return used, false
		}
		for _, m := range messages {
			if !s.allowance.work.AllowN(now, cost(m.Message)+m.frameBytes/bytesInPerUnit) {
				return used, false
			}
			used += m.frameBytes
			if m.abandoned {
				s.out.add(emptyAnswer(m.Message))
			} else {
				s.failure = s.handle(m.Message, now, (*session).handleFirst)
			}
			if s.failure != nil || !s.out.flushIfSmall(now) {
				return used, false
			}
		}
	}
	return used, true
}

// isQuick reports whether m can be handled from memory, without checking a signature or going over every peer or slice.
func isQuick(m wire.Message) bool {
	return m.Kind() == wire.KindReport || m.Kind() == wire.KindAbandon || isQuery(m) || broker.Takes(m)
}

// isQuery reports whether m only asks the index where slices are, or which are in demand.
func isQuery(m wire.Message) bool {
	switch m.(type) {
	case *wire.Lookup, *wire.FindNeighbours, *wire.GetDemand:
		return true
	}
	return false
}

// handle acts on one message, and queues the answer. It passes a message for the index to lockAndHandle.
func (s *session) handle(m wire.Message, now time.Time, lockAndHandle func(*session, wire.Message) error) error {
	t := s.tracker
	if s.member == nil && broker.Takes(m) {
		s.member = t.broker.Join(s.conn, s.out.offer)
	}
	if s.member != nil {
		s.member.NoteAlive(now)
	}
	if broker.Takes(m) {
		s.member.Hear(m)
		return nil
	}

	switch m := m.(type) {
	case *wire.Abandon:
		if m.LeavesLine {
			s.out.leaveLine()
		}
		return nil // Its queries have been answered by now.
	case *wire.Catalog:
		return takeCatalogFrom(t, s.conn, m)
	case *wire.Manifest:
		t.takeManifest(s, m)
		return nil
	case *wire.GetPeers:
		return t.answerPeers(s, m)
	case *wire.GetStatus:
		status := t.Status()
		if s.conn.Remote() == wire.PeerID(t.cfg.Metadata.Catalog().Key) {
			status.Gifts = t.Gifts()
		}
		s.out.add(&status)
		return nil
	case *wire.Hello:
		dropForgedVoucher(m)
		s.sharesLink.Store(m.Self.Role == wire.Seed && t.cfg.SharesLink != nil && t.cfg.SharesLink(s.conn.Remote()))
		if s.sharesLink.Load() {
			t.broker.LeaveLinkToSeed()
		}
	}
	return lockAndHandle(s, m)
}

func (s *session) end(err error) {
	if !errors.Is(err, io.EOF) && s.ctx.Err() == nil {
		s.tracker.cfg.Log.Debug("a peer's session has ended with an error", "peer", s.conn.Remote(), "error", err)
	}
	if s.member != nil {
		s.member.Leave()
	}
	s.tracker.removeSession(s)
	_ = s.conn.Close()
	s.cancel()
}
