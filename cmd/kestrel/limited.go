package main

import (
	"context"
	"errors"
	"log/slog"

	"github.com/kestrel-commons/kestrel/internal/cli/hosting"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// prepareHosting readies the data folder for a tracker or a seed, and returns what keeps them within this machine's limits.
// The role is that of the node in whose folder the traffic is counted.
func (env *environment) prepareHosting(role wire.Role, log *slog.Logger) (*hosting.Limiter, error) {
	if _, err := hosting.FinishReplacingKeys(env.dir); err != nil {
		return nil, err
	}
	limiter, err := hosting.NewLimiter(env.dir, role, env.cmd.Flags(), &env.node.limits, log)
	if err != nil {
		return nil, err
	}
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
