package tracker

import (
	"context"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// serveDenied tells a peer why it may not be in the swarm, and accepts nothing from it but a catalogue. If a
// stolen signing key was used to ban the operator's seed, that is how the corrected catalogue arrives. It is also how a
// restored tracker hears from members whose invites it does not know.
func (t *Tracker) serveDenied(ctx context.Context, conn network.Conn, why wire.Denial) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	allowance := t.admit(conn.Subnet())
	if allowance == nil {
		return
	}
	defer func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.release(conn.Subnet())
	}()

	c := t.cfg.Metadata.Catalog()
	denial := &wire.Denied{Why: why, CatalogVersion: c.Version, CatalogDigest: c.Stamp().Digest}
	if notice := c.ShortTheftNotice(); len(notice) <= wire.MaxTheftNoticeBytes && allowance.sent.AllowN(time.Now(), len(notice)) {
		denial.TheftNotice = notice
	}
	// If setting the deadline fails, so does the write that follows.
	_ = conn.SetDeadline(time.Now().Add(wire.Heartbeat))
	if wire.Write(conn, denial) != nil {
		return
	}
	r := wire.NewReader(&meteredReader{ctx: ctx, r: conn, allowance: allowance})
	r.FieldLimit = maxCatalogFrameBytes
	hasLongTurn := false
	releaseFrame := func() {}
	defer func() {
		releaseFrame()
		if hasLongTurn {
			allowance.endLongTurn()
		}
	}()
	r.Admit = func(h wire.Header) error {
		if h.FieldBytes <= wire.MaxPeerFieldBytes || hasLongTurn {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, wire.Heartbeat)
		defer cancel()
		hasLongTurn = allowance.awaitLongTurn(ctx)
		if hasLongTurn {
			releaseFrame = network.Hold(conn, maxCatalogFrameBytes)
		}
		return ctx.Err()
	}
	// A catalogue may take as long to arrive as a member's may.
	givesUpAt := time.Now().Add(wire.Lease)
	r.Progress = func(h wire.Header, _ int) error {
		if h.Kind == wire.KindCatalog {
			// If setting the deadline fails, so does the read that follows.
			_ = conn.SetDeadline(time.Now().Add(min(wire.Silence, time.Until(givesUpAt))))
		}
		return nil
	}
	r.Weights = wire.RefuseWeights
	for awaited := false; ; {
		m, err := r.Read()
		if err != nil || allowance.spend(ctx, cost(m)) != nil {
			return
		}
		switch m := m.(type) {
		case *wire.Catalog:
			// The session ends whether or not the catalogue is valid.
			_ = takeCatalogFrom(t, conn, m)
			return
		// A peer asks to be dialled back (Register) before it sends its Hello, so keep reading.
		case *wire.Register:
			continue
		case *wire.Hello:
			awaited = m.CatalogVersion > 0
			noteStrangersClaim(t, conn, m.CatalogVersion)
		}
		if !awaited {
			return
		}
	}
}
