package chatter

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/node/swarmdir"
	"github.com/kestrel-commons/kestrel/internal/units"
)

// A chatter uses its link while no chat is waiting. This file keeps the list of what it fetches then, and
// idlefetch.go does the fetching.

// Why a goal is not being worked on, besides a pause or Limits.IdleHalted.
const (
	notRunning = "it goes on while `kestrel serve` or `kestrel donate` runs"
	noRoom     = "the disk and its cap have no room for it"
)

// idleGoals is what is saved of the goals, so that they outlive the process.
type idleGoals struct {
	Likely manifest.ModelID          `json:"likely,omitzero"`
	Whole  map[manifest.ModelID]bool `json:"whole"`
}

func (g idleGoals) equal(other idleGoals) bool {
	return g.Likely == other.Likely && maps.Equal(g.Whole, other.Whole)
}

// idler holds a chatter's goals, and runs a goroutine for each.
type idler struct {
	chatter *Chatter
	// saved is what the file of goals holds. Only run uses it.
	saved idleGoals

	// changing is held while workers are stopped and started. They never take it.
	changing sync.Mutex
	stop     func() // returns when the workers have

	mu       sync.Mutex
	goals    idleGoals
	chosenAt time.Time // when the model in goals.Likely was last chosen
	active   bool      // a command that is about to exit starts nothing
	halted   string    // as in Limits
	changed  chan struct{}
}

func newIdler(c *Chatter) *idler {
	i := &idler{chatter: c, goals: readIdleGoals(c.cfg.SwarmDir), stop: func() {}, changed: make(chan struct{}, 1)}
	i.saved = i.snapshot()
	return i
}

func readIdleGoals(dir string) (goals idleGoals) {
	if raw, err := os.ReadFile(filepath.Join(dir, swarmdir.Idle)); err == nil {
		_ = json.Unmarshal(raw, &goals) // a damaged file only means that nothing is fetched unasked
	}
	if goals.Whole == nil {
		goals.Whole = map[manifest.ModelID]bool{}
	}
	return goals
}

// HasIdleGoals reports whether the chatter in dir has something to go on with in a swarm. It need not be running.
func HasIdleGoals(dir string, swarm catalog.Key) bool {
	return !readIdleGoals(swarmdir.Find(dir, swarm)).equal(idleGoals{})
}

// ResumeIdle has a chatter go on with the goals that it had when it last ran. It is for a process that stays up.
func (c *Chatter) ResumeIdle() {
	c.idle.change(func(i *idler) { i.active, i.chosenAt = true, time.Now() })
}

// LimitIdleFetching stops all fetching in idle time if haltReason is not empty, and otherwise lets it go on.
// If noFill is true, the chatter never fetches the rest of a model unless its user asks for that.
func (c *Chatter) LimitIdleFetching(haltReason string, noFill bool) {
	c.idle.halt(haltReason)
	c.filler.SetDisabled(noFill)
}

// FetchWhenIdle sets the goal for a model, and returns at once. Choosing a model with GoalLikely does not
// cancel GoalWhole. The fetching goes behind every chat in the swarm, and evicts nothing.
func (c *Chatter) FetchWhenIdle(ctx context.Context, model string, goal inventory.Goal) (inventory.Model, error) {
	m, err := c.resolver.choose(ctx, model)
	if err != nil {
		return inventory.Model{}, err
	}
	switch goal {
	case inventory.GoalNone:
		c.idle.forget(c.resolver.versions(model)...)
	case inventory.GoalLikely:
		if err := checkRunnable(m); err != nil {
			return inventory.Model{}, err
		}
		c.idle.choose(m)
	case inventory.GoalWhole:
		if err := c.canFinish(m); err != nil {
			return inventory.Model{}, err
		}
		c.idle.change(func(i *idler) { i.goals.Whole[m.ID()] = true })
	default:
		return inventory.Model{}, fmt.Errorf("%.40q is not a goal", goal)
	}
	return c.describe(m), nil
}

func (c *Chatter) canFinish(m *manifest.Manifest) error {
	switch need := bytesOf(m, c.disk.missing(m, allSlices(m))); {
	case need == 0:
		return nil
	case !c.cfg.Inventory.Listed(m):
		return fmt.Errorf("no reachable holder of the rest of %s, which the operator has %s", inventory.FullName(m), c.cfg.Inventory.Fate(m))
	case !c.cfg.Store.Fits(need):
		return fmt.Errorf("the rest of %s takes %s, which the disk and its cap have no free room for; `kestrel rm` makes some",
			m.Name(), units.Bytes(need))
	}
	return nil
}

// choose makes m the model that the next turn is expected with.
func (i *idler) choose(m *manifest.Manifest) {
	i.mu.Lock()
	i.chosenAt = time.Now()
	already := i.active && i.goals.Likely == m.ID()
	i.mu.Unlock()
	if !already {
		i.change(func(i *idler) { i.active, i.goals.Likely = true, m.ID() })
	}
}

// forget returns when nothing more is being fetched for these models' goals.
func (i *idler) forget(models ...*manifest.Manifest) {
	i.change(func(i *idler) {
		for _, m := range models {
			delete(i.goals.Whole, m.ID())
			if i.goals.Likely == m.ID() {
				i.goals.Likely = 0
			}
		}
	})
}

// halt stops all fetching for a reason, or with none lets it go on.
func (i *idler) halt(reason string) {
	i.mu.Lock()
	already := i.halted == reason
	i.mu.Unlock()
	if !already {
		i.change(func(i *idler) { i.halted = reason })
	}
}

// change stops the workers, makes an edit, and starts those that are then called for.
func (i *idler) change(edit func(*idler)) {
	i.changing.Lock()
	defer i.changing.Unlock()
	i.stop()
	i.edit(edit)

	i.mu.Lock()
	defer i.mu.Unlock()
	ctx, cancel := context.WithCancel(i.chatter.ctx)
	var workers sync.WaitGroup
	i.stop = func() { cancel(); workers.Wait() }
	if !i.active || i.halted != "" || ctx.Err() != nil {
		return
	}
	if id := i.goals.Likely; id != 0 {
		workers.Go(func() { i.fetchLikely(ctx, id) })
	}
	for id := range i.goals.Whole {
		workers.Go(func() { i.fetchWhole(ctx, id) })
	}
}

// edit changes the goals, and has them saved.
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
	return idleGoals{i.goals.Likely, maps.Clone(i.goals.Whole)}
}

// run saves the goals whenever they change, so that no chat waits for the disk. When ctx ends it stops the workers.
func (i *idler) run(ctx context.Context) {
	for last := false; !last; {
		select {
		case <-i.changed:
		case <-ctx.Done():
			i.change(func(*idler) {})
			last = true
		}
		goals := i.snapshot()
		if goals.equal(i.saved) {
			continue
		}
		raw, _ := json.Marshal(goals) // it holds only numbers
		if err := durable.WriteFile(filepath.Join(i.chatter.cfg.SwarmDir, swarmdir.Idle), raw, 0o600); err != nil {
			i.chatter.cfg.Log.Warn("what is being fetched in the background will be forgotten at a restart", "error", err)
			continue
		}
		i.saved = goals
	}
}

// IdleGoal returns a chatter's goal for a model, and why that is not being worked on, if it is not.
func (c *Chatter) IdleGoal(m *manifest.Manifest) (goal inventory.Goal, halted string) {
	i, id, missingBytes := c.idle, m.ID(), bytesOf(m, c.disk.missing(m, allSlices(m)))
	i.mu.Lock()
	defer i.mu.Unlock()
	halted = i.halted
	if paused := c.cfg.Paused(); halted == "" && paused != nil {
		halted = paused.Error()
	}
	switch {
	case missingBytes == 0:
	case i.goals.Whole[id] && !i.active:
		return inventory.GoalWhole, cmp.Or(halted, notRunning)
	case i.goals.Whole[id] && !c.cfg.Store.Fits(missingBytes):
		return inventory.GoalWhole, cmp.Or(halted, noRoom)
	case i.goals.Whole[id]:
		return inventory.GoalWhole, halted
	case i.goals.Likely == id && i.active && halted == "":
		if c.filler.Filling() {
			return inventory.GoalFill, ""
		}
		return inventory.GoalLikely, ""
	}
	return inventory.GoalNone, ""
}
