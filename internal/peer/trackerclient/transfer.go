package trackerclient

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A manifest or a catalogue can take minutes to arrive, over a slow link or from a tracker that is sending it to a crowd.
// Asking for it again would only make it later. So the node follows such transfers, from trackers and stand-ins alike.
const (
	// stalledAfter is how long a transfer may go without a byte, and still count as being on its way.
	stalledAfter = 10 * time.Second
	// soleSourceFor is how long a transfer keeps other sources from being asked. Its source may be trickling it on purpose.
	soleSourceFor = time.Minute
	// waryFor is how long no transfer keeps other sources from being asked, after one has brought no new manifest.
	waryFor = 5 * time.Minute

	// patienceTicks is how many timer ticks make up the wait for a manifest. A process that was stopped sees only one
	// tick for all that time, so it does not give up the moment that it wakes.
	patienceTicks = 30
)

var errOutOfPatience = errors.New("the wait for the manifest is over")

// A transfer is a manifest or a catalogue of which only a part has arrived.
type transfer struct {
	kind         wire.Kind
	began, heard time.Time
	arrivedBytes int
	// inLine means that the tracker is sending the manifest to others first. The transfer counts as going on.
	inLine bool
	// timedFrom is when the transfer began, or was last said to be in line.
	timedFrom time.Time
}

// moving reports whether the transfer is going on, at no less than the least rate.
func (t transfer) moving(now time.Time) bool {
	return now.Sub(t.heard) < stalledAfter && now.Sub(t.timedFrom) < stalledAfter+wire.TransferTime(t.arrivedBytes)
}

// NoteProgress records that a part of a frame has arrived from a tracker or a stand-in.
func (c *Client) NoteProgress(source wire.PeerID, h wire.Header, arrivedBytes int) {
	if h.Kind != wire.KindManifest && h.Kind != wire.KindCatalog {
		return
	}
	now := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	t, known := c.transfers[source]
	if !known {
		t = transfer{kind: h.Kind, began: now, timedFrom: now}
	}
	t.heard = now
	t.arrivedBytes = arrivedBytes
	c.transfers[source] = t
}

// noteInLine records whether the part of a manifest that has just come from the tracker says that the node must wait its turn.
func (s *session) noteInLine(inLine bool) {
	c := s.client
	tracker := s.link.tracker
	c.mu.Lock()
	defer c.mu.Unlock()
	t := c.transfers[tracker]
	if inLine || t.inLine {
		t.timedFrom = time.Now()
	}
	t.inLine = inLine
	c.transfers[tracker] = t
}

// NoteEnd records that a frame from a tracker or a stand-in is complete, or that its connection has ended.
func (c *Client) NoteEnd(source wire.PeerID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.transfers[source].kind == wire.KindManifest {
		c.waryUntil = time.Now().Add(waryFor)
	}
	delete(c.transfers, source)
}

// TakeManifest adds a manifest that a tracker or a stand-in has sent to the metadata, if the catalogue lists it.
func (c *Client) TakeManifest(source wire.PeerID, m *wire.Manifest) {
	if len(m.Raw) == 0 {
		return
	}
	_, had := c.metadata.Model(manifest.Sum(m.Raw).ModelID())
	switch added, err := c.metadata.Profiles.Take(m); {
	case errors.Is(err, metadata.ErrNotSaved):
		c.log.Warn("a manifest will have to be fetched again after a restart", "model", added.Name(), "error", err)
	case err != nil:
		c.log.Debug("a manifest that has arrived cannot be used", "source", source, "error", err)
		return
	}
	if !had {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.transfers, source)
	}
}

// Delivers reports whether a manifest or a catalogue is on its way from a tracker or a stand-in.
func (c *Client) Delivers(source wire.PeerID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.transfers[source].moving(time.Now())
}

// AwaitsTransfer reports whether no source should be asked for a manifest just now, because one is on its way.
func (c *Client) AwaitsTransfer() bool {
	now := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.awaitsTransfer(now)
}

func (c *Client) awaitsTransfer(now time.Time) (awaits bool) {
	for _, t := range c.transfers {
		if t.kind != wire.KindManifest {
			continue
		}
		if !t.moving(now) || now.Sub(t.began) >= soleSourceFor {
			return false
		}
		awaits = true
	}
	return awaits && now.After(c.waryUntil)
}

// awaitCatalog waits for the catalogues that are on their way from trackers or seeds, since those send one only if it differs from
// the node's. It reports whether a newer one has come. The wait is bounded, and so is how often it is made in vain, because
// a tracker may be trickling rubbish.
func (c *Client) awaitCatalog(ctx context.Context) (changed bool) {
	const poll = 20 * time.Millisecond
	had := c.metadata.Catalog().Stamp()
	sources := c.catalogSources()
	deadline := time.Now().Add(max(c.patience, defaultPatience))
	for awaited := sources; len(awaited) > 0 && time.Now().Before(deadline); {
		if !ctxtime.Sleep(ctx, poll) {
			return false
		}
		if c.metadata.Catalog().Stamp() != had {
			return true
		}
		still := c.catalogSources()
		awaited = slices.DeleteFunc(slices.Clone(awaited), func(id wire.PeerID) bool { return !slices.Contains(still, id) })
	}
	changed = c.metadata.Catalog().Stamp() != had
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, id := range sources {
		if l := c.trackers.linkTo(id); l != nil && !changed {
			l.waitedInVainAt = time.Now()
		}
	}
	return changed
}

// catalogSources returns the trackers and seeds whose catalogues are on their way, and are worth waiting for.
func (c *Client) catalogSources() (sources []wire.PeerID) {
	seeds := c.metadata.Catalog().Seeds
	now := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	for id, t := range c.transfers {
		l := c.trackers.linkTo(id)
		believed := slices.Contains(seeds, id) || (l != nil && now.Sub(l.waitedInVainAt) > freshenGap)
		if believed && t.kind == wire.KindCatalog && t.moving(now) {
			sources = append(sources, id)
		}
	}
	return sources
}

// withPatience returns a context that ends when the wait for a model's manifest is over. Time in which a transfer is
// moving or in line does not count, up to what that manifest takes at the least rate. All sources share that extension, so that
// many liars cannot keep a chat waiting for longer than one can.
func (c *Client) withPatience(ctx context.Context, name string) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	tick := c.patience / patienceTicks
	go func() {
		var waited, extended, inLineFor time.Duration
		for range ctxtime.Tick(ctx, tick) {
			arrivedBytes, inLine := c.arriving()
			if inLine {
				inLineFor += tick
			}
			if extended < min(inLineFor+wire.TransferTime(arrivedBytes), wire.TransferTime(c.maxManifestBytes(name))) {
				extended += tick
				continue
			}
			waited += tick
			if waited >= patienceTicks*tick {
				cancel(errOutOfPatience)
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

// arriving returns how much has arrived of the furthest transfer that is moving, and whether any is in line.
func (c *Client) arriving() (bytes int, inLine bool) {
	now := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, t := range c.transfers {
		if t.moving(now) {
			bytes = max(bytes, t.arrivedBytes)
			inLine = inLine || t.inLine
		}
	}
	return bytes, inLine
}

// maxManifestBytes returns a generous bound on the size of a model's manifest, which has about 33 bytes for each slice.
// If the model is not listed, it returns the bound on the catalogue that must come first.
func (c *Client) maxManifestBytes(name string) int {
	const bytesPerSlice = 64
	const otherBytes = 128 << 10
	const packedCatalogBytes = 1 << 20
	if entry, listed := c.metadata.Catalog().Named(name); listed {
		return otherBytes + bytesPerSlice*entry.Slices
	}
	return packedCatalogBytes
}
