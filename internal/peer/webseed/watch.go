package webseed

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network/httprange"
)

const (
	// watchInterval is the time between two checks of a server that is known to work, or to have lost the model.
	watchInterval = 5 * time.Minute
	// watchRetry is the time between checks while that is in doubt.
	watchRetry = time.Minute
	// patientChecks is how many checks in a row must fail before a server that is busy or silent is reported. Together
	// they outlast the five minutes for which Hugging Face counts requests.
	patientChecks = 7
	// checkTimeout bounds one check, so that a server that trickles cannot hide the others.
	checkTimeout = 5 * time.Minute
)

// An Origin is a model and the address at which it was published.
type Origin struct {
	Name    string
	Model   *manifest.Manifest
	Address string
}

// Probe returns an error unless the server has each of the model's files, with its published size. A model that is quantised
// again keeps its size, so one slice is checked too, if that comes before ctx ends.
func (o Origin) Probe(ctx context.Context, client *httprange.Client) error {
	server, err := NewServer(client, o.Model, o.Address)
	if err == nil {
		_, err = server.versions(ctx)
	}
	if err != nil {
		return err
	}
	if err := server.checkSlice(ctx, o.Model, o.Model.Len()-1); ctx.Err() == nil {
		return err
	}
	return nil
}

// A Watch finds out when a web server no longer has a model that was published at it, so that the operator can be told.
// It is safe for concurrent use.
type Watch struct {
	client  *httprange.Client
	origins func() []Origin
	log     *slog.Logger

	mu sync.Mutex
	// problems says, by the origin's key, what is wrong with it.
	problems map[originKey]string
}

type originKey struct {
	model   manifest.ModelID
	address string
}

func (o Origin) key() originKey { return originKey{o.Model.ID(), o.Address} }

// watched is what a Watch remembers of one origin from one check to the next.
type watched struct {
	nextAt time.Time
	// sampled has the versions that the files had when a slice of them last matched the manifest.
	sampled []httprange.Version
	// failures counts the checks in a row that have failed.
	failures int
}

// NewWatch returns a Watch of whichever models origins returns at the time.
func NewWatch(client *httprange.Client, origins func() []Origin, log *slog.Logger) *Watch {
	return &Watch{client: client, origins: origins, log: log, problems: make(map[originKey]string)}
}

// Problems returns a sentence for each model whose server has lost it.
func (w *Watch) Problems() (problems []string) {
	origins := w.origins()
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, o := range origins {
		if problem := w.problems[o.key()]; problem != "" {
			problems = append(problems, problem)
		}
	}
	return problems
}

// Run checks the servers until ctx ends.
func (w *Watch) Run(ctx context.Context) {
	known := make(map[originKey]*watched)
	for ctxtime.Sleep(ctx, watchRetry) {
		listed := make(map[originKey]*watched)
		for _, o := range w.origins() {
			state := known[o.key()]
			if state == nil {
				// A model that has just been published has just been read.
				state = &watched{nextAt: time.Now().Add(watchInterval - watchRetry)}
			}
			listed[o.key()] = state
			if !time.Now().Before(state.nextAt) {
				w.visit(ctx, o, state)
			}
		}
		known = listed
		w.mu.Lock()
		maps.DeleteFunc(w.problems, func(key originKey, _ string) bool { return listed[key] == nil })
		w.mu.Unlock()
	}
}

// visit checks one origin. An answer that the file has gone or changed is believed at once, and any other failure only
// when it has lasted for longer than a limit on requests would.
func (w *Watch) visit(ctx context.Context, o Origin, state *watched) {
	err := w.check(ctx, o, state)
	if ctx.Err() != nil || w.client.Halted() {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	hadProblem := w.problems[o.key()] != ""
	if err == nil {
		state.failures = 0
		state.nextAt = time.Now().Add(watchInterval)
		delete(w.problems, o.key())
		if hadProblem {
			w.log.Info("a model's web server has it again", "model", o.Name)
		}
		return
	}
	state.failures++
	isFinal := errors.Is(err, httprange.ErrRefused) || errors.Is(err, errOtherFile)
	if !isFinal && state.failures < patientChecks {
		return
	}
	state.nextAt = time.Now().Add(watchInterval)
	w.problems[o.key()] = fmt.Sprintf("The web server of %s no longer gives it: %v. Volunteers can get only the slices that other "+
		"volunteers hold, until that server is fixed or you publish the model from another address or a file.", o.Name, err)
	if !hadProblem {
		w.log.Error("a model's web server no longer gives it; publish it from another address or a file", "model", o.Name, "error", err)
	}
}

// check asks for one byte of each file. A model that is quantised again keeps its size, so one slice is checked too,
// whenever the server names a version of the files that has not been checked.
func (w *Watch) check(ctx context.Context, o Origin, state *watched) error {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	server, err := NewServer(w.client, o.Model, o.Address)
	if err != nil {
		return err
	}
	versions, err := server.versions(ctx)
	if err != nil || slices.Equal(versions, state.sampled) {
		return err
	}
	if err := server.checkSlice(ctx, o.Model, o.Model.Len()-1); err != nil {
		return err
	}
	state.sampled = versions
	return nil
}
