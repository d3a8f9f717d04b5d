package standin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// seedQueryTimeout is longer than the wait for a donor, since a seed is asked alone and knows much more.
	seedQueryTimeout  = 2500 * time.Millisecond
	donorQueryTimeout = time.Second
	manifestTimeout   = wire.Silence
	// unlistedGrace is how long a node waits before it believes that a model does not exist. A model that was published
	// a moment ago may take that long to reach the seed, and then this node.
	unlistedGrace = wire.Heartbeat + 2*time.Second
	// seedPatience is how long a chat that could start without a newer catalogue waits for the seed's.
	seedPatience = 2 * time.Second
)

// Lookup returns the sources of each slice, from the trackers or else from stand-ins. If the stand-ins know no holder
// of a slice, it adds peers that the node remembers, and starts a search among other donors.
func (c *Client) Lookup(ctx context.Context, refs []manifest.Ref, class wire.Class) ([][]wire.Source, error) {
	if c.noteQuestion() {
		return c.lookupWithoutTrackers(ctx, refs, class), nil
	}
	lists, err := c.cfg.Trackers.Lookup(ctx, refs, class)
	if errors.Is(err, trackerclient.ErrPaused) {
		return nil, err
	}
	positions := c.unhelped(refs, lists, class)
	if len(positions) == 0 {
		return lists, err
	}
	c.doubtTrackers()
	if err != nil {
		lists = make([][]wire.Source, len(refs))
	}
	var unhelped []manifest.Ref
	for _, i := range positions {
		unhelped = append(unhelped, refs[i])
	}
	for k, more := range c.lookupWithoutTrackers(ctx, unhelped, class) {
		lists[positions[k]] = merge(lists[positions[k]], more)
	}
	return lists, nil
}

func (c *Client) lookupWithoutTrackers(ctx context.Context, refs []manifest.Ref, class wire.Class) [][]wire.Source {
	var all [][]wire.Source
	for batch := range slices.Chunk(refs, wire.MaxStandInRefs) {
		query := &wire.Lookup{Class: class, Refs: batch, Unlisted: c.cfg.Private}
		all = append(all, c.askAdvisers(ctx, batch[0].Model, len(batch), func(ctx context.Context, l *link) [][]wire.Source { return l.lookup(ctx, query) })...)
	}
	var lastResorts []wire.Source
	for i, list := range all {
		list = merge(c.cfg.countedHolders(refs[i]), list)
		all[i] = list
		if c.hasHolder(list) {
			continue
		}
		if c.asksDonors() {
			c.seek(refs[i])
		}
		if lastResorts == nil {
			lastResorts = c.lastResorts()
		}
		all[i] = merge(list, lastResorts)
	}
	return all
}

// hasHolder reports whether some source that this node can reach has the whole slice.
func (c *Client) hasHolder(sources []wire.Source) bool {
	return slices.ContainsFunc(sources, func(s wire.Source) bool { return s.Whole && c.cfg.Host.Reaches(s.Peer) })
}

// lastResorts returns the peers to try when no holder is known: those that the node remembers, and then the seeds.
func (c *Client) lastResorts() []wire.Source {
	var seeds []wire.Source
	for _, seed := range c.cfg.Metadata.Seeds() {
		seeds = append(seeds, wire.Source{Peer: seed, Whole: true})
	}
	return merge(c.cfg.Trackers.Remembered(), seeds)
}

// seek starts asking one stand-in after another for a holder of a slice, or prolongs that search if it has begun.
func (c *Client) seek(ref manifest.Ref) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if search, known := c.sought[ref]; known || len(c.sought) < wire.MaxStandInRefs {
		c.sought[ref] = vainSearch{began: cmp.Or(search.began, time.Now()), last: time.Now()}
	}
}

func (c *Client) soughtRefs() []manifest.Ref {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Collect(maps.Keys(c.sought))
}

// Neighbours returns up to n peers that can serve a chat with a model, as the trackers' client does.
func (c *Client) Neighbours(ctx context.Context, model manifest.ModelID, n int) ([]wire.Source, error) {
	if !c.noteQuestion() {
		return c.cfg.Trackers.Neighbours(ctx, model, n)
	}
	query := &wire.FindNeighbours{Model: model, Count: min(n, wire.MaxNeighbours)}
	found := c.askAdvisers(ctx, model, 1, func(ctx context.Context, l *link) [][]wire.Source {
		// An error is ignored, because other stand-ins or remembered peers can supply neighbours.
		lists, _ := l.sources(ctx, query, 1)
		return lists
	})[0]
	if c.seedLink() == nil {
		found = merge(found, c.cfg.Trackers.Remembered())
	}
	return found[:min(len(found), n)], nil
}

// askAdvisers sends a query to all the stand-ins for a model at once, and
// merges their answers into the given number of lists.
func (c *Client) askAdvisers(ctx context.Context, model manifest.ModelID, lists int, question func(context.Context, *link) [][]wire.Source) [][]wire.Source {
	var (
		asking sync.WaitGroup
		mu     sync.Mutex
		merged = make([][]wire.Source, lists)
	)
	for _, l := range c.advisers(model) {
		asking.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, l.queryTimeout())
			defer cancel()
			answer := question(ctx, l)
			mu.Lock()
			defer mu.Unlock()
			for i, list := range answer {
				merged[i] = merge(merged[i], list)
			}
		})
	}
	asking.Wait()
	return merged
}

func (l *link) queryTimeout() time.Duration {
	if l.seed {
		return seedQueryTimeout
	}
	return donorQueryTimeout
}

// merge returns list followed by the sources in more that are not already in it.
func merge(list, more []wire.Source) []wire.Source {
	merged := slices.Clone(list)
	for _, source := range more {
		if !slices.ContainsFunc(list, func(s wire.Source) bool { return s.ID == source.ID }) {
			merged = append(merged, source)
		}
	}
	return merged
}

// Demand returns the slices of a model that chats often use, as the trackers' client does.
// Among stand-ins only a seed is asked, since a donor knows too few chats and might lie.
func (c *Client) Demand(ctx context.Context, model manifest.ModelID) ([]wire.Demand, error) {
	if !c.noteQuestion() {
		return c.cfg.Trackers.Demand(ctx, model)
	}
	seed := c.seedLink()
	m, known := c.cfg.Metadata.Model(model)
	if seed == nil || !known {
		return nil, trackerclient.ErrNoTracker
	}
	ctx, cancel := context.WithTimeout(ctx, seedQueryTimeout)
	defer cancel()
	answer, err := ask[*wire.Demands](ctx, seed, &wire.GetDemand{Model: model})
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(answer.Slices, func(d wire.Demand) bool {
		return int64(d.Index) >= int64(m.Len()) || d.Asked == 0 || d.Asked > d.Of
	}), nil
}

// Model returns the manifest of a model, from the metadata or from whichever tracker or stand-in sends it first.
func (c *Client) Model(ctx context.Context, name string) (*manifest.Manifest, error) {
	if _, here := c.cfg.Metadata.WithKey(name); !here {
		if _, err := c.raceForManifest(ctx, name); err != nil {
			return nil, err
		}
		// A slower tracker may know of a newer version.
		c.cfg.Trackers.HearOthers(ctx)
	}
	return c.raceForManifest(ctx, name)
}

func (c *Client) raceForManifest(ctx context.Context, name string) (*manifest.Manifest, error) {
	var fetching sync.WaitGroup
	defer fetching.Wait()
	race, finish := context.WithCancelCause(ctx)
	defer finish(nil)
	fetching.Go(func() { finish(c.fetchManifest(race, name)) })

	m, err := c.cfg.Trackers.Model(race, name)
	if err == nil {
		return m, nil
	}
	if _, denied := errors.AsType[*wire.Denied](err); denied {
		c.awaitSeedsVerdict(race)
	}
	if m, ok := c.cfg.Metadata.WithKey(name); ok {
		return m, nil
	}
	if cause := context.Cause(race); errors.Is(cause, trackerclient.ErrUnknownModel) {
		return nil, cause
	}
	return nil, err
}

// awaitSeedsVerdict waits while a seed may still admit a node that the trackers deny, or is sending it a manifest. Those
// trackers may be lying, but a seed has the operator's own catalogue.
func (c *Client) awaitSeedsVerdict(ctx context.Context) {
	const poll = 50 * time.Millisecond
	for began := time.Now(); ; {
		seed := c.seedLink()
		mayAdmit := (seed != nil || c.hasUntriedSeed()) && time.Since(began) < manifestTimeout
		delivers := seed != nil && c.cfg.Trackers.Delivers(seed.peer.ID)
		if worthWaiting := mayAdmit || delivers; !worthWaiting || !ctxtime.Sleep(ctx, poll) {
			return
		}
	}
}

// fetchManifest returns once the metadata has a model's manifest, the seed has denied that there is one, or ctx ends.
func (c *Client) fetchManifest(ctx context.Context, name string) error {
	const retry = 50 * time.Millisecond
	var unlistedSince time.Time
	waitingSince := time.Now()
	for {
		if _, ok := c.cfg.Metadata.WithKey(name); ok {
			return nil
		}
		pause := retry
		outage := c.noteQuestion()
		if c.cfg.Trackers.TrackerDelivers() {
			waitingSince = time.Now()
		}
		overdue := time.Since(waitingSince) > noManifestAfter
		if overdue {
			c.doubtTrackers()
		}
		entry, listed := c.cfg.Metadata.Catalog().WithManifestKey(name)
		advisers := c.advisers(entry.ID())
		canAskStandIn := (outage || overdue) && listed && len(advisers) > 0
		unknownToSeed := outage && !listed && c.seedLink() != nil
		switch {
		case c.cfg.Trackers.AwaitsTransfer():
			unlistedSince = time.Time{}
		case canAskStandIn:
			advisers[rand.IntN(len(advisers))].fetchManifest(ctx, name)
			if _, ok := c.cfg.Metadata.WithKey(name); ok {
				return nil
			}
			pause = tendEvery
		case !unknownToSeed:
			unlistedSince = time.Time{}
		case unlistedSince.IsZero():
			unlistedSince = time.Now()
		case time.Since(unlistedSince) > unlistedGrace:
			return fmt.Errorf("%w %.100q", trackerclient.ErrUnknownModel, name)
		}
		if !ctxtime.Sleep(ctx, pause) {
			return ctx.Err()
		}
	}
}

// collectManifests asks stand-ins for the manifests that a donor lacks, whenever it is attached to any, until ctx ends.
// Without a model's manifest it could neither serve that model nor stand in for the trackers about it.
func (c *Client) collectManifests(ctx context.Context) {
	for ctx.Err() == nil {
		changed := c.cfg.Metadata.Changed()
		missing := c.cfg.Metadata.Missing()
		for _, entry := range missing {
			if advisers := c.advisers(entry.ID()); len(advisers) > 0 && !c.cfg.Trackers.AwaitsTransfer() {
				advisers[rand.IntN(len(advisers))].fetchManifest(ctx, c.cfg.Metadata.Catalog().ManifestKey(entry))
			}
		}
		if len(missing) > 0 {
			ctxtime.Sleep(ctx, tendEvery)
			continue
		}
		select {
		case <-ctx.Done():
		case <-changed:
		}
	}
}

// fetchManifest asks the stand-in for a manifest, and waits a while for the answer, which the link's reader stores.
func (l *link) fetchManifest(ctx context.Context, name string) {
	ctx, cancel := context.WithTimeout(ctx, manifestTimeout)
	defer cancel()
	// An error is ignored, because the caller looks in the metadata, and asks again.
	_, _ = ask[*wire.Manifest](ctx, l, &wire.GetManifest{Name: name})
}

// Freshen waits briefly for the trackers, or else a seed, to send a newer catalogue. It
// reports whether a tracker has confirmed that the node's is the newest.
func (c *Client) Freshen(ctx context.Context) bool {
	c.noteQuestion()
	fresh := c.cfg.Trackers.Freshen(ctx)
	if !fresh {
		c.awaitSeed(ctx)
		c.cfg.Trackers.HearOthers(ctx)
	}
	return fresh
}

// GetInTouch reports whether a tracker, or else a seed, answers within a moment.
func (c *Client) GetInTouch(ctx context.Context) bool {
	c.noteQuestion()
	return c.cfg.Trackers.GetInTouch(ctx) || c.awaitSeed(ctx)
}

// awaitSeed waits briefly for a seed to stand in for the trackers, and reports whether one
// does. It gives up at once if every seed has recently failed.
func (c *Client) awaitSeed(ctx context.Context) bool {
	const poll = 10 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, seedPatience)
	defer cancel()
	c.endGrace()
	for c.seedLink() == nil {
		worthWaiting := !c.cfg.Trackers.InTouch() && c.hasUntriedSeed()
		if !worthWaiting || !ctxtime.Sleep(ctx, poll) {
			return false
		}
	}
	return true
}

// hasUntriedSeed reports whether there is a seed that has not failed this node lately.
func (c *Client) hasUntriedSeed() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.ContainsFunc(c.seeds(), func(seed wire.Peer) bool { return c.backoffs[seed.ID].wait == 0 })
}

// Fresh reports whether a tracker has confirmed that the node's catalogue is the newest. No stand-in can confirm that.
func (c *Client) Fresh() bool { return c.cfg.Trackers.Fresh() }

// Trouble returns nil while some tracker answers, and otherwise the reason why none does.
func (c *Client) Trouble() error { return c.cfg.Trackers.Trouble() }

// ShutOut returns an error if the trackers refuse this node.
func (c *Client) ShutOut() error { return c.cfg.Trackers.ShutOut() }
