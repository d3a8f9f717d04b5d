package test

import (
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/node/inventory"
)

var (
	sightSeed   = flag.Uint64("sight.seed", 1, "the seed of the walk over models that see")
	sightRounds = flag.Int("sight.rounds", 1, "how many times that walk takes each kind of step")
)

// A sightWalk is an operator and a volunteer who give commands at random, about the model seer and its projector.
type sightWalk struct {
	*swarm
	random    *rand.Rand
	volunteer *machine
	// newest is the version that the operator has last tried to publish, and made counts those.
	newest seer
	made   uint64
	// replies has what the files of each version that the catalogue has had say about a picture.
	replies map[string]string
}

// maybeKilled runs a command, and kills it in one case of three. The command may fail, since a refusal blinds nobody.
func (w *sightWalk) maybeKilled(m *machine, args ...string) {
	p := m.begin(args...)
	if delay := time.Duration(w.random.IntN(200)) * time.Millisecond; w.random.IntN(3) == 0 {
		w.t.Logf("killing it after %v", delay)
		time.Sleep(delay)
		_ = p.cmd.Process.Kill()
	}
	p.wait()
}

func (w *sightWalk) publish(t *testing.T, flags ...string) {
	w.made++
	earlier := w.newest
	w.newest = newSeer(t, w.made)
	if w.random.IntN(3) == 0 {
		w.newest.projector = earlier.projector
	}
	w.maybeKilled(w.operator, append([]string{"publish", "--no-profile", "--name", "seer", w.newest.model, "--mmproj", w.newest.projector}, flags...)...)
}

// check shows a picture to the listed version, and then offline to each kept one.
func (w *sightWalk) check() {
	w.awaitCatalog()
	signed := w.catalog()
	for _, m := range signed.All() {
		if version := inventory.VersionOf(m.Manifest); m.Name == "seer" && w.replies[version] == "" {
			w.replies[version] = w.volunteer.look("--file", w.newest.model, "--mmproj", w.newest.projector)
		}
	}
	expect := func(version string, flags ...string) {
		if got := w.volunteer.look(append(flags, "seer@"+version)...); got != w.replies[version] {
			w.t.Fatalf("version %s says %q, and its files %q", version, got, w.replies[version])
		}
	}
	var list struct{ Models, Retired []inventory.Model }
	w.volunteer.query(&list, "list")
	for _, m := range slices.Concat(list.Models, list.Retired) {
		if m.Name == "seer" && m.Kept && m.LocalBytes == m.Bytes && m.IdleGoal == inventory.GoalNone {
			expect(m.Version, "--offline")
		}
	}
	if listed, ok := signed.Named("seer"); ok {
		// A newcomer has nothing that an earlier check has fetched, and leaves the volunteer's disk as the steps made it.
		newcomer := w.join(newMachine(w.t))
		newcomer.env = w.volunteer.env
		version := inventory.VersionOf(listed.Manifest)
		if got := newcomer.look("seer@" + version); got != w.replies[version] {
			w.t.Fatalf("to a newcomer, version %s says %q, and its files %q", version, got, w.replies[version])
		}
	}
}

func TestEveryListedOrKeptVersionSeesAfterAnyCommands(t *testing.T) {
	t.Parallel()
	w := &sightWalk{random: rand.New(rand.NewPCG(*sightSeed, 0)), newest: newSeer(t, 0), replies: make(map[string]string)}
	w.swarm, w.volunteer = newSeerSwarm(t, w.newest)
	w.volunteer.run("pull", "--all", "seer")
	steps := []struct {
		name string
		take func()
	}{
		{"publish", func() { w.publish(t) }},
		{"stage", func() { w.publish(t, "--staged") }},
		{"release", func() { w.maybeKilled(w.operator, "release", "seer") }},
		{"withdraw", func() { w.maybeKilled(w.operator, "withdraw", "seer") }},
		{"publish another", func() {
			w.maybeKilled(w.operator, "publish", "--no-profile", "--name", "other", generate(t, w.random.IntN(1000)))
		}},
		{"pull", func() { w.maybeKilled(w.volunteer, "pull", "--all", "seer") }},
		{"chat", func() { w.maybeKilled(w.volunteer, "run", "seer", "--max-tokens", "1", "Hello") }},
		{"remove one version", func() {
			versions := slices.Sorted(maps.Keys(w.replies))
			w.maybeKilled(w.volunteer, "rm", "seer@"+versions[w.random.IntN(len(versions))])
		}},
	}
	w.check()
	for range *sightRounds {
		for _, i := range w.random.Perm(len(steps)) {
			t.Log(steps[i].name)
			steps[i].take()
			w.check()
		}
	}
}
