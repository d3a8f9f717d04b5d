package main

import (
	"context"
	"errors"
	"log/slog"
	"net/http"

	"github.com/kestrel-commons/kestrel/internal/cli/hosting"
	"github.com/kestrel-commons/kestrel/internal/cli/settings"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// prepareHosting readies the data folder for a tracker or a seed, and returns what keeps them within this machine's limits.
// The role is that of the node in whose folder the traffic is counted.
func (env *environment) prepareHosting(role wire.Role, log *slog.Logger) (*hosting.Limiter, error) {
	if _, err := hosting.FinishReplacingKeys(env.dir); err != nil {
		return nil, err
	}
	replaced, err := hosting.ReplaceBannedKeys(env.dir)
	for _, whose := range replaced {
		env.note("The catalogue bans the key that this machine's %s had, which may have been stolen, so it gets a new one.", whose)
	}
	if err != nil {
		return nil, err
	}
	limiter, err := hosting.NewLimiter(env.dir, role, env.cmd.Flags(), &env.node.limits, log)
	if err != nil {
		return nil, err
	}
	limiter.Build = buildVersion()
	env.dir.NoteOwnSwarm()
	env.limiter = limiter
	env.node.pausedFor = limiter.Paused()
	if env.node.pausedFor != "" {
		env.note("Nobody can reach this swarm for now: %s.", env.node.pausedFor)
	}
	return limiter, nil
}

// changeHosting applies a setting to the tracker and the seed that are running on the data folder. It reports whether
// that has taken effect without a restart, as it has if neither is running.
func changeHosting(ctx context.Context, env *environment, name, value string) (applied bool, err error) {
	applied = true
	// They are not told of a setting that only volunteers have, so that changing it does not wait for their answer.
	if host, _, _ := env.cmd.Root().Find([]string{"host"}); host.Flags().Lookup(name) == nil {
		return true, nil
	}
	for _, role := range []wire.Role{wire.Tracker, wire.Seed} {
		running, unheard := reachRunningIn(ctx, env.dir.Node(role))
		if running != nil {
			var atOnce bool
			atOnce, unheard = running.Change(ctx, name, value, false)
			applied = applied && atOnce
		}
		if err == nil && unheard != nil {
			err = errors.New("the " + role.String() + " that is running on this data folder does not answer")
		}
	}
	return applied, err
}

// savedSettings returns the volunteer's settings that the settings file holds now.
func (env *environment) savedSettings() map[string]string {
	flags, _ := blankSettings()
	_ = env.readSaved(flags, anyKey) // A bad file is reported when a command starts.
	return settings.Given(flags)
}

// limit puts a node that has just started under the limits. It also applies those that were saved while the command was
// starting, and could not be told.
func (env *environment) limit(ctx context.Context, limiter *hosting.Limiter, n hosting.Limited) {
	limiter.Add(n)
	saved := env.savedSettings()
	for _, name := range hosting.LiveSettings() {
		if saved[name] != env.savedAtStart[name] {
			_, _ = limiter.Change(ctx, name, saved[name], false) // The value has just been parsed.
		}
	}
}

// A pausableWriter fails once its node is paused, so that a download which has begun stops too.
type pausableWriter struct {
	http.ResponseWriter
	paused func() bool
}

func (w pausableWriter) Write(p []byte) (int, error) {
	if w.paused() {
		return 0, errors.New("this node is paused")
	}
	return w.ResponseWriter.Write(p)
}

// Unwrap lets an http.ResponseController set the deadlines of the underlying writer.
func (w pausableWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// untilPaused wraps a page so that it sends nothing while the tracker is paused.
func untilPaused(tracker *node.Tracker, page http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if tracker.Host().Paused() {
			http.Error(w, "This swarm is paused by its owner.", http.StatusServiceUnavailable)
			return
		}
		page.ServeHTTP(pausableWriter{w, tracker.Host().Paused}, r)
	})
}
