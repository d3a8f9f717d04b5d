package trackerclient

import (
	"context"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A prepayer holds manifests to the owner's cap on downloads. A manifest comes at the line's speed once it has been asked for, so it
// is paid for first. It is safe for concurrent use.
type prepayer struct {
	// charge is Config.ChargeDownload.
	charge func(bytes int64) time.Duration

	mu sync.Mutex
	// paidAt says when each manifest has been paid for, so that asking again costs nothing.
	paidAt map[manifest.Hash]time.Time
}

// await returns when a version's manifest may be asked for, or ctx has ended.
func (p *prepayer) await(ctx context.Context, entry catalog.Model) {
	if p.charge == nil {
		return
	}
	p.mu.Lock()
	paidAt, charged := p.paidAt[entry.Manifest]
	if !charged {
		paidAt = time.Now().Add(p.charge(int64(entry.Slices) * manifest.HashBytes))
		if p.paidAt == nil {
			p.paidAt = make(map[manifest.Hash]time.Time)
		}
		p.paidAt[entry.Manifest] = paidAt
	}
	p.mu.Unlock()
	if wait := time.Until(paidAt); wait > 0 {
		ctxtime.Sleep(ctx, wait)
	}
}
