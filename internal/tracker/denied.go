package tracker

import (
	"context"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// serveDenied tells a peer why it may not be in the swarm, and takes nothing from it but
// a catalogue. If a thief of the signing key has banned the operator's seed, that is how the remedy arrives.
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

	version := t.cfg.Metadata.Catalog().Version
	_ = conn.SetDeadline(time.Now().Add(wire.Heartbeat)) // if this fails, so does the write
	if wire.Write(conn, &wire.Denied{Why: why, CatalogVersion: version}) != nil {
		return
	}
	r := wire.NewReader(&meteredReader{ctx: ctx, r: conn, allowance: allowance})
	r.FieldLimit, r.Weights = 2*wire.MaxCatalogBytes, wire.RefuseWeights
	for awaited := false; ; {
		m, err := r.Read()
		if err != nil || allowance.spend(ctx, cost(m)) != nil {
			return
		}
		switch m := m.(type) {
		case *wire.Catalog:
			_ = t.takeCatalog(m) // the stream ends either way
			return
		case *wire.Register: // it comes before the Hello
			continue
		case *wire.Hello:
			awaited = m.CatalogVersion > version
		}
		if !awaited {
			return
		}
	}
}
