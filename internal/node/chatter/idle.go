package chatter

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/node/swarmdir"
	"github.com/kestrel-commons/kestrel/internal/units"
)

// A chatter fetches in the background while no chat is waiting. This file keeps the goals, which say what it fetches
// then, and idlefetch.go does the fetching.

// These texts tell the user why a model is not being fetched in the background. A pause and the owner's limits give
// reasons of their own.
const (
	notRunning = "the download continues only while `kestrel serve` or `kestrel donate` runs"
	noRoom     = "the disk or the --cache limit has no room for the download"
)

// idleGoals says which models to fetch in the background. It is saved on the disk, so that the goals survive a
// restart.
type idleGoals struct {
	// Likely is the model whose probably needed slices are being fetched (inventory.GoalLikely), or zero if there is
	// none.
	Likely manifest.ModelID `json:"likely,omitzero"`
	// UsedAt is when the user last selected that model, or chatted with it.
	UsedAt time.Time `json:"used_at,omitzero"`
	// Whole is the set of models that the user has asked to download in full (inventory.GoalWhole).
	Whole map[manifest.ModelID]bool `json:"whole"`
}

func (g idleGoals) equal(other idleGoals) bool {
	// The time need not be exact, so it is not saved again after every chat.
	return g.Likely == other.Likely && g.UsedAt.Sub(other.UsedAt).Abs() < time.Minute && maps.Equal(g.Whole, other.Whole)
}

// follow moves the goal of fetching all of a version, if there is one, to the version that has replaced it.
func (g idleGoals) follow(old, next manifest.ModelID) {
	if g.Whole[old] {
		delete(g.Whole, old)
		g.Whole[next] = true
	}
}

// idler holds a chatter's goals for fetching in the background, and runs a worker goroutine for each goal.
type idler struct {
	chatter *Chatter
	// saving is locked while the goals are written to the disk, and guards saved, which is what was last written.
	saving sync.Mutex
	saved  idleGoals

	// changing is locked while the workers are stopped and started again. The workers themselves never lock it.
	changing sync.Mutex
	// stop cancels the workers, and returns when they have all ended.
	stop func()

	mu    sync.Mutex
	goals idleGoals
	// preloading has the version that is being preloaded for each name in Config.Preload.
	preloading map[string]manifest.ModelID
	// turns counts the replies that are being written.
	turns int
	// active is false until a model is chosen or ResumeIdle is called, so that a short command starts no workers.
	active bool
	// halted, unless it is empty, is the reason why the owner's limits forbid fetching in the background.
	halted string
	// changed tells run that the goals may need to be saved.
	changed chan struct{}
}

func newIdler(c *Chatter) *idler {
	i := &idler{chatter: c, goals: readIdleGoals(c.cfg.SwarmDir), stop: func() {}, changed: make(chan struct{}, 1)}
	i.preloading = make(map[string]manifest.ModelID)
	i.saved = i.snapshot()
	return i
}

func readIdleGoals(dir string) (goals idleGoals) {
	if raw, err := os.ReadFile(filepath.Join(dir, swarmdir.Idle)); err == nil {
		// If the file of saved goals is damaged, it is ignored. The chatter then merely forgets what it was fetching
		// in the background.
		_ = json.Unmarshal(raw, &goals)
	}
	if time.Since(goals.UsedAt).Abs() > idleTimeout {
		goals.Likely = 0
		goals.UsedAt = time.Time{}
	}
	if goals.Whole == nil {
		goals.Whole = map[manifest.ModelID]bool{}
	}
	return goals
}

// HasIdleGoals reports whether the chatter in dir has saved goals for fetching in the background from a swarm. The
// chatter need not be running.
func HasIdleGoals(dir string, swarm catalog.Key) bool {
	goals := readIdleGoals(swarmdir.Find(dir, swarm))
	return goals.Likely != 0 || len(goals.Whole) > 0
}

// ResumeIdle resumes the fetching in the background that the chatter was doing when it last ran. Only a long-running
// process should call it.
func (c *Chatter) ResumeIdle() {
	c.idle.change(func(i *idler) { i.active = true })
}

// LimitIdleFetching stops all fetching in idle time if haltReason is not empty, and otherwise lets it go on.
// If noFill is true, the chatter never fetches the rest of a model unless its user asks for that.
func (c *Chatter) LimitIdleFetching(haltReason string, noFill bool) {
	c.idle.halt(haltReason)
	c.filler.SetDisabled(noFill)
}

// FetchWhenIdle sets how much of a model to fetch in the background, and returns at once. GoalLikely does not cancel
// an earlier GoalWhole. The fetching has a lower priority than every chat in the swarm, and evicts nothing.
func (c *Chatter) FetchWhenIdle(ctx context.Context, model string, goal inventory.Goal) (inventory.Model, error) {
	find := func(ctx context.Context, model string) (*manifest.Manifest, error) {
		return c.resolver.choose(ctx, model)
	}
	if goal != inventory.GoalLikely {
		find = c.resolver.orStaged(find)
	}
	m, err := find(ctx, model)
	if known := c.resolver.stored(model); err != nil && goal == inventory.GoalNone && len(known) > 0 {
		m = known[0] // A download can be cancelled although no chat could use the model.
	} else if err != nil {
		return inventory.Model{}, err
	}
	switch goal {
	case inventory.GoalNone:
		c.idle.forget(c.resolver.stored(model)...)
		if err := c.idle.save(); err != nil {
			return inventory.Model{}, fmt.Errorf("the download has stopped, but will resume after a restart, because that cannot be saved: %w", err)
		}
	case inventory.GoalLikely:
		if err := c.checkRunnable(m); err != nil {
			return inventory.Model{}, err
		}
		c.idle.choose(m)
	case inventory.GoalWhole:
		if err := c.idle.addWhole(m); err != nil {
			return inventory.Model{}, err
		}
	default:
		return inventory.Model{}, fmt.Errorf("cannot fetch in the background with the unknown goal %.40q; use %q or %q", goal, inventory.GoalLikely, inventory.GoalWhole)
	}
	return c.describe(m), nil
}

// addWhole makes it a goal to fetch all of a model, and keeps the version. When it returns nil, that goal will survive a kill.
func (i *idler) addWhole(m *manifest.Manifest) error {
	c := i.chatter
	goals := i.snapshot()
	var promisedBytes int64
	for id := range goals.Whole {
		if other, listed := c.cfg.Metadata.Model(id); listed && id != m.ID() {
			promisedBytes += bytesOf(other, slices.DeleteFunc(c.disk.missing(other, allSlices(other)), func(n int) bool { return m.Contains(other.Slice(n).Hash) }))
		}
	}
	if err := c.fetcher.canFinish(m, promisedBytes); err != nil {
		return err
	}
	if err := c.saveManifest(m); err != nil {
		return err
	}
	c.markOwned(m)
	if err := i.keepIdly(m); err != nil {
		return err
	}
	i.change(func(i *idler) {
		// The released version and the staged one may be fetched side by side.
		for _, version := range c.resolver.stored(m.Name()) {
			if !c.cfg.Inventory.Obtainable(version) || !c.cfg.Inventory.Obtainable(m) {
				delete(i.goals.Whole, version.ID())
			}
		}
		i.goals.Whole[m.ID()] = true
	})
	err := i.save()
	if err != nil && !goals.Whole[m.ID()] {
		i.change(func(i *idler) { delete(i.goals.Whole, m.ID()) })
		return fmt.Errorf("cannot save the list of models to fetch in the background: %w", err)
	}
	return nil
}

// canFinish returns an error if the rest of a model cannot be fetched, because it is no longer listed, or does not fit
// on the disk beside what other background downloads have yet to fetch.
func (f *fetcher) canFinish(m *manifest.Manifest, promisedBytes int64) error {
	switch need := bytesOf(m, f.disk.lost(m, allSlices(m))); {
	case need == 0:
		return nil
	case f.cfg.Metadata.Reinstated(m.Hash()):
		return fmt.Errorf("no reachable holder of the rest of %s: %s", inventory.FullName(m), lacksCatalog)
	case !f.cfg.Inventory.Obtainable(m):
		return fmt.Errorf("no reachable holder of the rest of %s, which the operator has %s", inventory.FullName(m), f.cfg.Inventory.Fate(m))
	case !f.cfg.Store.Room.Fits(need):
		return fmt.Errorf("the rest of %s takes %s, but the disk or the --cache limit has no room for that; delete another model's weights with `kestrel rm`",
			m.Name(), units.Bytes(need))
	case !f.cfg.Store.Room.Fits(need + promisedBytes):
		return fmt.Errorf("the rest of %s takes %s, but the disk or the --cache limit has no room for that beside the %s that other background downloads need; "+
			"stop one with `kestrel pull --cancel`", m.Name(), units.Bytes(need), units.Bytes(promisedBytes))
	}
	return nil
}

// choose records that the user has chosen m, and starts fetching what its next turn will probably need.
func (i *idler) choose(m *manifest.Manifest) {
	var already bool
	i.edit(func(i *idler) {
		i.goals.UsedAt = time.Now()
		already = i.active && i.goals.Likely == m.ID()
	})
	if !already {
		i.change(func(i *idler) {
			i.active = true
			i.goals.Likely = m.ID()
		})
	}
}

// use is like choose, for a turn. The model counts as being in use until end is called.
func (i *idler) use(m *manifest.Manifest) (end func()) {
	i.edit(func(i *idler) { i.turns++ })
	i.choose(m)
	return func() {
		i.edit(func(i *idler) {
			i.turns--
			i.goals.UsedAt = time.Now()
		})
	}
}

// forget drops the goals for the given models, and returns when their workers have stopped.
func (i *idler) forget(models ...*manifest.Manifest) {
	_ = i.forgetAfter(func() error { return nil }, models)
}

// forgetAfter calls f while the workers are stopped, and drops the goals for the given models if that succeeds.
func (i *idler) forgetAfter(f func() error, models []*manifest.Manifest) error {
	i.changing.Lock()
	defer i.changing.Unlock()
	i.stop()
	defer i.startWorkers()
	if err := f(); err != nil {
		return err
	}
	i.edit(func(i *idler) {
		for _, m := range models {
			delete(i.goals.Whole, m.ID())
			maps.DeleteFunc(i.preloading, func(_ string, id manifest.ModelID) bool { return id == m.ID() })
			if i.goals.Likely == m.ID() {
				i.goals.Likely = 0
			}
		}
	})
	return nil
}

// halt stops all fetching in the background and records the reason. An empty reason lets the fetching go on.
func (i *idler) halt(reason string) {
	i.mu.Lock()
	already := i.halted == reason
	i.mu.Unlock()
	if !already {
		i.change(func(i *idler) { i.halted = reason })
	}
}

// change stops the workers, applies an edit, and starts a worker for each goal that then remains.
func (i *idler) change(edit func(*idler)) {
	i.changing.Lock()
	defer i.changing.Unlock()
	i.stop()
	i.edit(edit)
	i.startWorkers()
}

// startWorkers starts a worker for each goal. The caller must hold i.changing, and have stopped the earlier ones.
func (i *idler) startWorkers() {
	i.mu.Lock()
	defer i.mu.Unlock()
	ctx, cancel := context.WithCancel(i.chatter.ctx)
	var workers sync.WaitGroup
	i.stop = func() { cancel(); workers.Wait() }
	mayFetch := i.active && i.halted == "" && ctx.Err() == nil
	if !mayFetch {
		return
	}
	if id := i.goals.Likely; id != 0 {
		workers.Go(func() { i.fetchLikely(ctx, id) })
	}
	for id := range i.goals.Whole {
		workers.Go(func() { i.fetchWhole(ctx, id) })
	}
	for _, name := range i.chatter.cfg.Preload {
		workers.Go(func() { i.preload(ctx, name) })
	}
}

// edit changes the idler's state under its lock, and asks run to save the goals.
func (i *idler) edit(edit func(*idler)) {
	i.mu.Lock()
	defer i.mu.Unlock()
	edit(i)
	select {
	case i.changed <- struct{}{}:
	default:
	}
}

func (i *idler) snapshot() idleGoals {
	i.mu.Lock()
	defer i.mu.Unlock()
	return idleGoals{i.goals.Likely, i.goals.UsedAt, maps.Clone(i.goals.Whole)}
}

// run saves the goals whenever they change, so that no chat has to wait for that write. When ctx ends, it stops the
// workers.
func (i *idler) run(ctx context.Context) {
	for last := false; !last; {
		select {
		case <-i.changed:
		case <-ctx.Done():
			i.change(func(*idler) {})
			last = true
		}
		if err := i.save(); err != nil {
			i.chatter.cfg.Log.Warn("cannot save the list of models that are being fetched in the background, so that fetching will not resume after a restart", "error", err)
		}
	}
}

// save writes the goals to the disk, unless they are there already.
func (i *idler) save() error {
	i.saving.Lock()
	defer i.saving.Unlock()
	goals := i.snapshot()
	if goals.equal(i.saved) {
		return nil
	}
	raw, _ := json.Marshal(goals) // Marshalling the goals can fail only for a time after the year 9999.
	if err := durable.WriteFile(filepath.Join(i.chatter.cfg.SwarmDir, swarmdir.Idle), raw, 0o600); err != nil {
		return err
	}
	i.saved = goals
	return nil
}

// IdleGoal returns how much of a model the chatter fetches in the background. If that fetching is held up, halted says
// why.
func (c *Chatter) IdleGoal(m *manifest.Manifest) (goal inventory.Goal, halted string) {
	i := c.idle
	id := m.ID()
	missingBytes := bytesOf(m, c.disk.missing(m, allSlices(m)))
	awaitsCopy := len(c.disk.toOwnIdly(m)) > 0
	i.mu.Lock()
	defer i.mu.Unlock()
	halted = i.halted
	if paused := c.cfg.Paused(); halted == "" && paused != nil {
		halted = paused.Error()
	}
	fetchingLikely := i.goals.Likely == id && i.active && halted == ""
	switch {
	case missingBytes == 0 && !(i.goals.Whole[id] && awaitsCopy):
	case i.goals.Whole[id] && !c.cfg.Inventory.Obtainable(m):
		return inventory.GoalWhole, c.retiredReason(m)
	case i.goals.Whole[id] && !i.active:
		return inventory.GoalWhole, cmp.Or(halted, notRunning)
	case i.goals.Whole[id] && !c.cfg.Store.Room.Fits(missingBytes):
		return inventory.GoalWhole, cmp.Or(halted, noRoom)
	case i.goals.Whole[id]:
		return inventory.GoalWhole, halted
	case i.preloading[m.Name()] == id && c.cfg.Inventory.Obtainable(m):
		if !c.cfg.Store.Room.Fits(missingBytes) {
			halted = cmp.Or(halted, noRoom)
		}
		return inventory.GoalWhole, halted
	case fetchingLikely:
		if c.filler.Filling() {
			return inventory.GoalFill, ""
		}
		return inventory.GoalLikely, ""
	}
	return inventory.GoalNone, ""
}
