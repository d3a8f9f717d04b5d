package donor

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// minWithholding and maxWithholding bound how long retired room is withheld. That doubles for as long as no slice can be deleted.
	minWithholding = 5 * time.Second
	maxWithholding = 10 * time.Minute
	// anchorWatchEvery is how often a donor that withholds room asks a tracker whether an anchor has come back.
	anchorWatchEvery = 2 * time.Second
	// askSeedEvery is how often it asks a web origin, or a seed that has refused the slices, for one of them again.
	askSeedEvery = 10 * time.Second
)

// A withholding keeps the room of obsolete slices from the trackers, after a search has found no anchor for them. It ends early if the
// catalogue changes, or an anchor turns up that the search could not ask. It is safe for concurrent use.
type withholding struct {
	mu      sync.Mutex
	until   time.Time
	version uint64
	pause   time.Duration
	// heard holds the peers that have had their say on the slices.
	heard map[wire.PeerID]bool
	// refusedAt holds when each peer that has answered the whole search was last asked.
	refusedAt map[wire.PeerID]time.Time
	// endedBy holds the peers that have ended a withholding, since one last ran its course. Each does so only once, or a seed that
	// fails only on retired slices would keep listed ones from ever being shed in their place.
	endedBy map[wire.PeerID]bool
}

func (w *withholding) begin(version uint64, answered map[wire.PeerID]bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if ranItsCourse := !w.until.IsZero(); ranItsCourse || w.endedBy == nil {
		w.endedBy = make(map[wire.PeerID]bool)
	}
	w.pause = min(max(2*w.pause, minWithholding), maxWithholding)
	w.until = time.Now().Add(w.pause)
	w.version = version
	w.heard = maps.Clone(answered)
	maps.Copy(w.heard, w.endedBy)
	w.refusedAt = make(map[wire.PeerID]time.Time)
	for id, whole := range answered {
		if whole {
			w.refusedAt[id] = time.Now()
		}
	}
}

// shorten makes the next withholding a first one, since an anchor has proved a slice.
func (w *withholding) shorten() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.pause = 0
	clear(w.endedBy)
}

func (w *withholding) lasts(version uint64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return time.Now().Before(w.until) && w.version == version
}

func (w *withholding) hasHeard(id wire.PeerID) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.heard[id]
}

// hear notes a peer's answer. It ends the withholding if the peer is new to it, and may prove some of the slices.
func (w *withholding) hear(id wire.PeerID, mayProve bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.heard[id] || !time.Now().Before(w.until) {
		return
	}
	w.heard[id] = true
	if mayProve {
		w.endedBy[id] = true
		w.until = time.Time{}
	}
}

// mayAskAgain reports whether it is time to ask a seed that has refused the slices, and if so starts the next wait.
func (w *withholding) mayAskAgain(seed wire.PeerID) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	at, refused := w.refusedAt[seed]
	due := refused && time.Since(at) >= askSeedEvery
	if due {
		w.refusedAt[seed] = time.Now()
	}
	return due
}

// relent ends the withholding if a peer that had refused all the slices has now proved one.
func (w *withholding) relent(id wire.PeerID) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if _, refused := w.refusedAt[id]; refused {
		w.until = time.Time{}
	}
}

func (w *withholding) end() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.until = time.Time{}
}

func (d *Donor) withholdsRetired() bool {
	return d.way.withheld.lasts(d.cfg.Metadata.Catalog().Version)
}

// watchAnchors calls try with a slice of each retired version once in each period, whenever room is withheld, until ctx ends.
func (d *Donor) watchAnchors(ctx context.Context, period time.Duration, try func(context.Context, ...manifest.Hash)) {
	for ctxtime.Sleep(ctx, period) {
		if !d.withholdsRetired() {
			continue
		}
		retired := d.cfg.Metadata.Retired()
		ofVersion := make(map[int]manifest.Hash)
		for _, hash := range shuffled(d.cfg.Store.Room.Obsolete()) {
			ofVersion[slices.IndexFunc(retired, func(r metadata.Retired) bool { return r.Contains(hash) })] = hash
		}
		hashes := slices.DeleteFunc(slices.Collect(maps.Values(ofVersion)), func(hash manifest.Hash) bool {
			return !d.judge(hash, retain.MakeWay).NeedsProof() || !d.freesRoom(hash)
		})
		if len(hashes) > 0 {
			try(ctx, hashes...)
		}
	}
}

// tryNewAnchor asks a holder that the withholding has not heard for one of some slices. That is a seed if possible, since those come last.
// A seed that has been heard is asked again now and then, since its file may have been away.
func (d *Donor) tryNewAnchor(ctx context.Context, hashes ...manifest.Hash) {
	hash := shuffled(hashes)[0]
	var anchor retain.Anchor
	var sample *audit.Sample
	for _, h := range lookUp(ctx, d.samplesOf(hash), d.cfg.Trackers.Holders) {
		for _, a := range d.anchorsOf(hash, h.holders) {
			due := !d.way.withheld.hasHeard(a.Peer.ID) || (d.isSeed(a.Peer.ID) && d.way.withheld.mayAskAgain(a.Peer.ID))
			if due && !a.OnWeb() {
				anchor = a
				sample = &h.Sample
			}
		}
	}
	if sample == nil {
		return
	}
	if proofs, err := d.askForOne(ctx, anchor, *sample); err == nil {
		d.way.withheld.hear(anchor.Peer.ID, len(proofs) > 0)
		if len(proofs) > 0 {
			d.way.withheld.relent(anchor.Peer.ID)
		}
	}
}

// tryWebOrigins asks some slices' web origins for them, since no tracker says when one is back.
func (d *Donor) tryWebOrigins(ctx context.Context, hashes ...manifest.Hash) {
	for _, hash := range hashes {
		if slices.ContainsFunc(d.webOriginsOf(hash), func(origin retain.Anchor) bool { return d.probeWeb(ctx, origin, hash) }) {
			d.way.withheld.end()
			return
		}
	}
}
