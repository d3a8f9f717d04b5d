//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"

	"github.com/kestrel-commons/kestrel/lab/netns"
)

// A secondSwarm is what the README's four commands make: one machine that runs `kestrel host`, and no donor.
// It gives the name of the storm's main model to other weights. Its one user is in both swarms, with one data folder.
type secondSwarm struct {
	swarm        *swarm
	server, user *machine
	invite       string
	// current is the version that the second swarm lists now, and previous is the one that it replaced.
	current, previous *fullCopy
	// answered holds the user's turns with the first swarm's model.
	answered []*turn
}

// secondModel is how the record names the second swarm's model.
const secondModel = "second"

func newSecondSwarm(first *swarm) (*secondSwarm, error) {
	server, err := first.newMachine("second-server", seed, "")
	if err != nil {
		return nil, err
	}
	user, err := first.newMachine("second-user", chatter, netns.Cone)
	if err != nil {
		return nil, err
	}
	server.args = []string{"host", "--http", httpAddr}
	server.joinsByCommand = true
	user.joinsByCommand = true
	return &secondSwarm{swarm: first, server: server, user: user}, user.enlarge()
}

// launch has the user chat in the first swarm, and only then join the second.
func (w *secondSwarm) launch() {
	s := w.swarm
	w.invite = strings.TrimSpace(w.server.order("init", w.server.host.Addr.String()))
	w.publish(3000)
	w.server.start()

	w.user.order("join", s.invite)
	first := s.main.draw(s.rng("first turn", w.user.name))
	w.user.take(first, s.main.full, w.askIn(""))
	w.user.order("join", w.invite)
	w.user.unplug(func() { w.user.take(first.repeated(), s.main.full, w.askIn(s.invite)) }, "deaf", "mute")
}

// commute has the user chat in both swarms, and again with nobody in reach, at least once and until ctx ends.
// Each time, the second swarm's server has just been restarted, and has replaced a model that the user has on disk.
func (w *secondSwarm) commute(ctx context.Context) {
	s := w.swarm
	rng := s.rng("turns", w.user.name)
	for weights := 3001; weights == 3001 || sleep(ctx, s.rest); weights++ {
		w.server.duringFault(kill, func() {
			w.server.stop(syscall.SIGKILL)
			w.server.start()
		})
		w.publish(weights)
		w.awaitCatalog()

		here := s.main.draw(rng)
		there := &turn{Model: secondModel, Prompt: "which swarm is this", Tokens: 2}
		w.user.take(here, s.main.full, w.askIn(s.invite))
		w.answered = append(w.answered, here)
		w.user.take(there, w.current, w.askForNewest)
		w.user.unplug(func() {
			w.user.take(here.repeated(), s.main.full, w.askIn(s.invite))
			w.user.take(there.repeated(), w.current, w.askIn(""))
		}, "deaf", "mute")
	}
}

func (w *secondSwarm) publish(weights int) {
	s := w.swarm
	w.previous = w.current
	w.current = &fullCopy{program: s.kestrel, file: s.generate(fmt.Sprintf("second%d.gguf", weights), weights, 16)}
	w.server.order(publishArgs(mainModel, w.current.file)...)
}

// awaitCatalog waits until the second swarm's tracker has the catalogue that its operator signed last.
func (w *secondSwarm) awaitCatalog() {
	s := w.swarm
	newest, err := w.server.listing()
	s.must(err)
	ctx, cancel := context.WithTimeout(s.life, hang)
	defer cancel()
	heard := until(ctx, func() bool {
		version, _ := w.server.api.metric(ctx, catalogMetric+`{role="tracker"}`)
		return version >= newest.Catalog
	})
	if !heard {
		s.abort(errors.New("the second swarm's tracker does not hear of a new catalogue"))
	}
}

// askIn returns a way to ask for the model that both swarms call by the same name.
// With an empty invite it asks in the swarm that was joined last.
func (w *secondSwarm) askIn(invite string) func(context.Context, *turn) {
	return func(ctx context.Context, t *turn) {
		var flags []string
		if invite != "" {
			flags = []string{"--join", invite}
		}
		w.user.chatByCommand(ctx, t, mainModel, flags...)
	}
}

// askFor returns a way to ask for another of the second swarm's models.
func (w *secondSwarm) askFor(model string) func(context.Context, *turn) {
	return func(ctx context.Context, t *turn) { w.user.chatByCommand(ctx, t, model) }
}

// askForNewest asks in the second swarm. A chat waits only 2 s for a tracker before it uses the version that it has,
// and a machine that is busy with other tests can be slower than that. So a storm that is not thorough may ask three times,
// but only while it gets exactly the previous version's reply. Any other reply is judged.
func (w *secondSwarm) askForNewest(ctx context.Context, t *turn) {
	old := *t
	w.swarm.must(w.previous.answer(ctx, &old))
	for range 3 {
		w.askIn("")(ctx, t)
		stale := t.Error == "" && t.Reply != t.Reference && t.Reply == old.Reference
		if w.swarm.thorough || !stale {
			return
		}
	}
}
