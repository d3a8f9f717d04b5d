package tracker

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A frame holds memory until its last byte has come, and a peer need never send that. So only three kinds of frame may
// be longer than wire.MaxPeerFieldBytes, and each subnet may send only one such frame at a time.
const (
	// maxReportBytes allows for four million slices.
	maxReportBytes = 4 << 20
	// maxCatalogFrameBytes leaves room for a catalogue's length, and for fields that a later version may add.
	maxCatalogFrameBytes = wire.MaxCatalogBytes + 1<<10
)

// admitFrame decides whether a frame that the peer has begun is read, and waits for the subnet's turn if it is long.
func (s *session) admitFrame(h wire.Header) error {
	if h.FieldBytes <= wire.MaxPeerFieldBytes {
		return nil
	}
	t := s.tracker
	isSeed := slices.Contains(t.cfg.Metadata.Catalog().Seeds, s.conn.Remote())
	switch {
	case h.Kind == wire.KindManifest:
		if !t.beginManifest(s) {
			return wire.ErrSkip
		}
	case h.Kind == wire.KindReport && (isSeed || h.FieldBytes <= maxReportBytes):
	case h.Kind == wire.KindCatalog && h.FieldBytes <= maxCatalogFrameBytes:
	default:
		return fmt.Errorf("%w: a message of kind %d has %d bytes of fields, which is more than a tracker takes", wire.ErrMalformed, h.Kind, h.FieldBytes)
	}
	deadline := time.Now().Add(wire.Lease)
	if isSeed {
		return s.conn.SetReadDeadline(deadline.Add(wire.TransferTime(h.FieldBytes)))
	}
	ctx, cancel := context.WithDeadline(s.ctx, deadline)
	defer cancel()
	s.hasLongTurn = s.allowance.awaitLongTurn(ctx)
	if !s.hasLongTurn {
		return ctx.Err()
	}
	s.longTurnEnds = deadline
	s.releaseFrame = network.Hold(s.conn, h.FieldBytes)
	return s.extendLongTurn()
}

// extendLongTurn gives a peer that has its subnet's turn time for more bytes. If it stalls, its session ends, so that others get the turn.
func (s *session) extendLongTurn() error {
	return s.conn.SetReadDeadline(time.Now().Add(min(wire.Silence, time.Until(s.longTurnEnds))))
}

// noteProgress lets a peer that is sending a long frame know that the tracker is alive, since its heartbeats wait behind that
// frame, and it would otherwise dial again.
func (s *session) noteProgress(h wire.Header, _ int) error {
	if s.hasLongTurn {
		// If setting the deadline fails, so does the read that follows.
		_ = s.extendLongTurn()
	}
	if h.FieldBytes <= wire.MaxPeerFieldBytes || time.Since(s.progressAt) < wire.Heartbeat/2 {
		return nil
	}
	t := s.tracker
	t.mu.Lock()
	defer t.mu.Unlock()
	s.progressAt = time.Now()
	if s.current {
		s.out.offer(t.state)
	}
	return nil
}

// endFrame releases whatever admitFrame took, once the frame has been handled or the session has failed.
func (s *session) endFrame() {
	if s.hasLongTurn {
		s.hasLongTurn = false
		s.releaseFrame()
		s.allowance.endLongTurn()
	}
}

// awaitLongTurn waits until the subnet may send a long frame, and reports false if ctx ends first.
func (a *allowance) awaitLongTurn(ctx context.Context) bool {
	select {
	case a.longTurn <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

func (a *allowance) endLongTurn() { <-a.longTurn }
