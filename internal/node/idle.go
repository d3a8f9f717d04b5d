package node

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
	"github.com/kestrel-commons/kestrel/internal/node/swarmdir"
	"github.com/kestrel-commons/kestrel/internal/units"
)

// A chatter uses its link while no chat is waiting. This file keeps the list of what it fetches then, and
// idlefetch.go does the fetching.

// Goal says how much of a model a chatter fetches while its link is idle.
type Goal string

// The goals.
const (
	GoalNone   Goal = ""
	GoalLikely Goal = "likely" // what the next turn is more likely than not to need; only for the model last chosen
	GoalFill   Goal = "fill"   // all of it, because its chats need most of it; GoalLikely turns into this by itself
	GoalWhole  Goal = "whole"  // all of it, because its user has asked
)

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
	node *Node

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

func startIdler(n *Node) *idler {
	i := &idler{node: n, goals: readIdleGoals(n.swarmDir), stop: func() {}, changed: make(chan struct{}, 1)}
	saved := i.snapshot()
	n.tasks.Go(func() { i.run(n.ctx, saved) })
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
func (n *Node) ResumeIdle() {
	n.idle.change(func(i *idler) { i.active, i.chosenAt = true, time.Now() })
}

// FetchWhenIdle sets the goal for a model, and returns at once. Choosing a model with GoalLikely does not
// cancel GoalWhole. The fetching goes behind every chat in the swarm, and evicts nothing.
func (n *Node) FetchWhenIdle(ctx context.Context, model string, goal Goal) (Model, error) {
	m, err := n.choose(ctx, model)
	if err != nil {
		return Model{}, err
	}
	switch goal {
	case GoalNone:
		n.idle.forget(n.versions(model)...)
	case GoalLikely:
		if err := checkRunnable(m); err != nil {
			return Model{}, err
		}
		n.idle.choose(m)
	case GoalWhole:
		if err := n.canFinish(m); err != nil {
			return Model{}, err
		}
		n.idle.change(func(i *idler) { i.goals.Whole[m.ID()] = true })
	default:
		return Model{}, fmt.Errorf("%.40q is not a goal", goal)
	}
	return n.describe(m), nil
}

func (n *Node) canFinish(m *manifest.Manifest) error {
	switch need := bytesOf(m, n.missing(m, allSlices(m))); {
	case need == 0:
		return nil
	case !n.listed(m):
		return fmt.Errorf("no reachable holder of the rest of %s, which the operator has %s", fullName(m), n.fate(m))
	case !n.store.Fits(need):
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
	ctx, cancel := context.WithCancel(i.node.ctx)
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
func (i *idler) run(ctx context.Context, saved idleGoals) {
	for last := false; !last; {
		select {
		case <-i.changed:
		case <-ctx.Done():
			i.change(func(*idler) {})
			last = true
		}
		goals := i.snapshot()
		if goals.equal(saved) {
			continue
		}
		raw, _ := json.Marshal(goals) // it holds only numbers
		if err := durable.WriteFile(filepath.Join(i.node.swarmDir, swarmdir.Idle), raw, 0o600); err != nil {
			i.node.log.Warn("what is being fetched in the background will be forgotten at a restart", "error", err)
			continue
		}
		saved = goals
	}
}

// IdleGoal returns a chatter's goal for a model, and why that is not being worked on, if it is not.
func (n *Node) IdleGoal(m *manifest.Manifest) (goal Goal, halted string) {
	i, id, missingBytes := n.idle, m.ID(), bytesOf(m, n.missing(m, allSlices(m)))
	i.mu.Lock()
	defer i.mu.Unlock()
	halted = cmp.Or(i.halted, *n.paused.Load())
	switch {
	case missingBytes == 0:
	case i.goals.Whole[id] && !i.active:
		return GoalWhole, cmp.Or(halted, notRunning)
	case i.goals.Whole[id] && !n.store.Fits(missingBytes):
		return GoalWhole, cmp.Or(halted, noRoom)
	case i.goals.Whole[id]:
		return GoalWhole, halted
	case i.goals.Likely == id && i.active && halted == "":
		if n.filler.Filling() {
			return GoalFill, ""
		}
		return GoalLikely, ""
	}
	return GoalNone, ""
}
