package trackerclient

import (
	"context"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A prepayer holds manifests to the owner's cap on downloads. A manifest comes at the line's speed once it has been asked for, so one
// that nobody waits for is paid for first. It is safe for concurrent use.
type prepayer struct {
	// charge is Config.ChargeDownload.
	charge func(bytes int64) time.Duration

	mu sync.Mutex
	// paidAt says when each manifest has been paid for, so that asking again costs nothing.
	paidAt map[manifest.Hash]time.Time
}

// pay charges for a manifest of so many slices, unless that has been done, and returns when the cap will have allowed it.
func (p *prepayer) pay(version manifest.Hash, slices int) (paidAt time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	paidAt, charged := p.paidAt[version]
	if !charged && p.charge != nil {
		paidAt = time.Now().Add(p.charge(int64(slices) * manifest.HashBytes))
		if p.paidAt == nil {
			p.paidAt = make(map[manifest.Hash]time.Time)
		}
		p.paidAt[version] = paidAt
	}
	return paidAt
}

// await returns when a version's manifest may be asked for, or ctx has ended. The owner may raise the cap meanwhile.
func (p *prepayer) await(ctx context.Context, entry catalog.Model) {
	paidAt := p.pay(entry.Manifest, entry.Slices)
	for time.Now().Before(paidAt) && p.charge(0) > 0 {
		if !ctxtime.Sleep(ctx, min(time.Until(paidAt), time.Second)) {
			return
		}
	}
}
