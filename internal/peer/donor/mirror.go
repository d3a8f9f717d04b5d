package donor

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/units"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// mirrorBatch is how many of its missing slices a mirror looks up at a time.
	mirrorBatch = 256
	// mirrorSample is how many of them it watches for the loss of their sources.
	mirrorSample = 32
	// mirrorFetches is how many slices a mirror fetches from other donors at once.
	mirrorFetches = 8
	// mirrorOriginFetches is the same for slices that only an origin has. It is small, because it comes on top of the tracker's orders.
	mirrorOriginFetches = 2
	// mirrorRetry is the pause after a round in which a mirror has gained nothing.
	mirrorRetry = 2 * time.Second
	// mirrorLeaderPatience is how long a mirror waits for a tracker that answers to give orders too.
	mirrorLeaderPatience = 40 * time.Second
)

// Mirrored says which models the owner wants a donor to keep whole. The zero value is none.
type Mirrored struct {
	All   bool
	Names []string
	// Within leaves out the models of which the donor is to take no copies at all.
	Within Choice
}

// Any reports whether the donor is a mirror.
func (c Mirrored) Any() bool { return c.All || len(c.Names) > 0 }

// includes reports whether one of the listed models is mirrored.
func (c Mirrored) includes(m *manifest.Manifest, listed []*manifest.Manifest) bool {
	var users []string
	for i := 0; m.Traits().Purpose == gguf.Projecting && i < len(listed); i++ {
		if strings.HasPrefix(listed[i].Traits().Projector, m.Name()+"@") {
			users = append(users, listed[i].Name())
		}
	}
	isChosen := c.All || (len(c.Names) > 0 && Choice{Only: c.Names}.wantsEntry(m.Name(), users))
	return isChosen && c.Within.wantsEntry(m.Name(), users)
}

func (c Mirrored) includesAll(models []*manifest.Manifest) bool {
	return !slices.ContainsFunc(models, func(m *manifest.Manifest) bool { return !c.includes(m, models) })
}

// Has reports whether a slice is in a released or staged version of a mirrored model.
func (c Mirrored) Has(meta *metadata.Store, h manifest.Hash) bool {
	listed := meta.Models()
	return c.Any() && slices.ContainsFunc(listed, func(m *manifest.Manifest) bool { return m.Contains(h) && c.includes(m, listed) })
}

// A Mirror makes a donor fetch all of some models, beside what the trackers order. Its copies are reported and counted like any others.
// It does not announce its fetches, so that no tracker puts off a repair for one of them.
type Mirror struct {
	// AwaitTrial, if it is set, returns once the donor need no longer leave a slice for a tracker to test it with. A newcomer that has
	// every slice can be given no trial, and then does not count for ten minutes. Set it before Run.
	AwaitTrial func(context.Context)

	donor  *Donor
	models Mirrored
	// ledAt is when the mirror began, or last saw a tracker that gives orders.
	ledAt time.Time
	// counted is the latest count of the missing slices, or nil.
	counted atomic.Pointer[missingCount]
	// lostBytes adds up the mirrored slices that have left the store.
	lostBytes atomic.Int64
	// sample holds some of the slices that were last found missing, chosen at random.
	sample atomic.Pointer[[]manifest.Ref]
	// cramped and unknown limit the warnings that the models do not fit, and that a name is not in the catalogue.
	cramped, unknown rate.Sometimes
}

// A missingCount is the size of the slices that a mirror lacked.
type missingCount struct {
	bytes int64
	// models and lostBytes are the donor's manifests, and Mirror.lostBytes, when the count began.
	models    []*manifest.Manifest
	lostBytes int64
}

// NewMirror returns a Mirror, which fetches nothing until it is Run. The donor keeps room for it at once, so call this before the donor runs.
func NewMirror(d *Donor, models Mirrored) *Mirror {
	m := &Mirror{donor: d, models: models, ledAt: time.Now(), cramped: rate.Sometimes{Interval: time.Hour}, unknown: rate.Sometimes{Interval: time.Hour}}
	d.mirror.Store(m)
	return m
}

// mirrorBytes returns the room that the donor's Mirror still needs, if the trackers have other models to fill it with.
// New manifests and lost slices count at once, because the mirror's present batch of fetches can take any time.
func (d *Donor) mirrorBytes() int64 {
	m := d.mirror.Load()
	if m == nil {
		return 0
	}
	models := d.cfg.Metadata.Models()
	if m.models.includesAll(models) {
		return 0
	}
	if last := m.counted.Load(); last != nil && slices.Equal(last.models, models) {
		return last.bytes + m.lostBytes.Load() - last.lostBytes
	}
	_, bytes := m.countMissing()
	return bytes
}

// countMissing returns all the slices that the mirror lacks, and their size, which it records.
func (m *Mirror) countMissing() (all []manifest.Ref, bytes int64) {
	d := m.donor
	count := &missingCount{models: d.cfg.Metadata.Models(), lostBytes: m.lostBytes.Load()}
	seen := make(map[manifest.Hash]bool)
	for _, model := range count.models {
		if !m.models.includes(model, count.models) {
			continue
		}
		for i := range model.Len() {
			if slice := model.Slice(i); !d.cfg.Store.Has(slice.Hash) && !seen[slice.Hash] {
				seen[slice.Hash] = true
				all = append(all, model.Ref(i))
				count.bytes += int64(slice.Bytes)
			}
		}
	}
	m.counted.Store(count)
	return all, count.bytes
}

func (m *Mirror) noteLoss(e store.Event) {
	if e.Kind != store.Dropped {
		return
	}
	listed := m.donor.cfg.Metadata.Models()
	for _, model := range listed {
		if refs := model.Refs(e.Hash); len(refs) > 0 && m.models.includes(model, listed) {
			m.lostBytes.Add(int64(model.Slice(int(refs[0].Index)).Bytes))
			return
		}
	}
}

// Run keeps the mirror complete, as models are published and slices are lost, until ctx ends.
func (m *Mirror) Run(ctx context.Context) error {
	defer m.donor.cfg.Store.Watch(m.noteLoss)()
	var watching sync.WaitGroup
	defer watching.Wait()
	watching.Go(func() { m.watchSources(ctx) })
	for pause := mirrorRetry; ctx.Err() == nil; {
		changed := m.donor.cfg.Metadata.Changed()
		if m.fetchSome(ctx) > 0 {
			pause = mirrorRetry
			continue
		}
		select {
		case <-ctx.Done():
		case <-changed:
			pause = mirrorRetry
		case <-time.After(pause):
			pause = min(pause+mirrorRetry, watchPeriod)
		}
	}
	return nil
}

// watchSources estimates how much of the mirror's room is kept for slices that have no source, until ctx ends.
func (m *Mirror) watchSources(ctx context.Context) {
	d := m.donor
	for ctxtime.Sleep(ctx, sourceCheckEvery) {
		bytes := d.mirrorBytes()
		if sample := m.sample.Load(); bytes > 0 && sample != nil {
			d.sourcelessMirrorBytes.Store(int64(float64(bytes) * d.sourcelessShare(ctx, *sample, d.cfg.Trackers.Holders)))
		} else {
			d.sourcelessMirrorBytes.Store(0)
		}
	}
}

// fetchSome fetches a batch of the missing slices, and returns how many it has gained. It turns to the origin only if no donor has
// any of the batch, since the trackers are already keeping the origin busy with first copies.
func (m *Mirror) fetchSome(ctx context.Context) (gained int) {
	if m.donor.cfg.Trackers.Led() {
		m.ledAt = time.Now()
	}
	batch := m.missing()
	switch trackers := m.donor.cfg.Trackers; {
	case len(batch) == 0 || !m.mayFetch():
		return 0
	case !trackers.InTouch(), time.Since(m.ledAt) > mirrorLeaderPatience: // The roll call plans nothing for a mirror's room, and stand-ins know the holders.
		return m.fetchEach(ctx, batch[:min(len(batch), mirrorSample)], mirrorFetches)
	case !trackers.Led():
		return 0
	}
	if m.AwaitTrial != nil && m.models.includesAll(m.donor.cfg.Metadata.Models()) {
		m.AwaitTrial(ctx)
		m.AwaitTrial = nil
	}
	holders, err := m.donor.cfg.Trackers.Holders(ctx, batch)
	if err != nil {
		return 0
	}
	var onDonors, onOrigin []manifest.Ref
	for i, ref := range batch {
		if slices.ContainsFunc(holders[i], func(s wire.Source) bool { return s.Role == wire.Donor }) {
			onDonors = append(onDonors, ref)
		} else {
			onOrigin = append(onOrigin, ref)
		}
	}
	if gained = m.fetchEach(ctx, onDonors, mirrorFetches); gained > 0 {
		return gained
	}
	return m.fetchEach(ctx, onOrigin[:min(len(onOrigin), mirrorBatch/mirrorFetches)], mirrorOriginFetches)
}

func (m *Mirror) mayFetch() bool {
	d := m.donor
	d.mu.Lock()
	leaving := d.leaving
	d.mu.Unlock()
	keeping := !leaving && d.cfg.Trackers.Standing() == wire.Keeping
	return keeping && !d.halted.Load() && d.hasDrive()
}

// missing returns a random batch of the slices that the mirror lacks, and has room for.
func (m *Mirror) missing() (batch []manifest.Ref) {
	d := m.donor
	m.warnOfUnknownNames()
	before := d.Stats()
	all, missingBytes := m.countMissing()
	space := d.space()
	roomBytes := space.LimitBytes - space.UsedBytes
	noOrders := before.Orders == 0 && d.Stats() == before // An ordered slice may have counted both as missing and as using room.
	if lackingBytes := missingBytes - max(roomBytes, 0); lackingBytes > 0 && m.mayFetch() && noOrders {
		m.cramped.Do(func() {
			d.cfg.Log.Warn("this mirror has no room for all of its models; give it more with `kestrel config disk SIZE`", "lacking", units.Bytes(lackingBytes))
		})
	}
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	m.sample.Store(new(slices.Clone(all[:min(len(all), mirrorSample)])))
	for _, ref := range all[:min(len(all), mirrorBatch)] {
		if slice, listed := d.cfg.Metadata.Slice(ref); listed && int64(slice.Bytes) <= roomBytes {
			roomBytes -= int64(slice.Bytes)
			batch = append(batch, ref)
		}
	}
	return batch
}

func (m *Mirror) warnOfUnknownNames() {
	signed := m.donor.cfg.Metadata.Catalog()
	unknown := Choice{Only: m.models.Names}.unknown(signed)
	if len(unknown) > 0 && signed.Version > 0 {
		m.unknown.Do(func() {
			m.donor.cfg.Log.Warn("the swarm has no model of this name to mirror yet; `kestrel list` shows those that it has", "names", unknown)
		})
	}
}

func (m *Mirror) fetchEach(ctx context.Context, refs []manifest.Ref, atOnce int) int {
	var gained atomic.Int64
	var fetching errgroup.Group
	fetching.SetLimit(atOnce)
	for _, ref := range refs {
		fetching.Go(func() error {
			if m.fetch(ctx, ref) {
				gained.Add(1)
			}
			return nil
		})
	}
	_ = fetching.Wait() // No goroutine of the group returns an error.
	return int(gained.Load())
}

// fetch gets one slice, at the priority that yields to every chat and repair. A retired version makes way for it, as for an order.
func (m *Mirror) fetch(ctx context.Context, ref manifest.Ref) bool {
	d := m.donor
	slice, listed := d.cfg.Metadata.Slice(ref)
	if !listed || ctx.Err() != nil || !m.mayFetch() {
		return false
	}
	d.mu.Lock()
	d.fetching[ref] = slice
	d.mu.Unlock()
	d.makeWay(ctx)
	err := d.cfg.Fetcher.Fetch(ctx, wire.ClassExtra, ref)
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.busy[ref] {
		delete(d.fetching, ref)
	}
	return err == nil && d.cfg.Store.Has(slice.Hash)
}
