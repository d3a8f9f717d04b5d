package doctor

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	trackerTimeout = 10 * time.Second
	reachTimeout   = 15 * time.Second

	forwardAdvice = "To let more peers connect to you, turn on UPnP in your router, or forward a port (TCP and UDP) and name it with --listen :PORT."
)

func checkSwarm(ctx context.Context, cfg Config) []Finding {
	invite, err := cfg.Invite()
	if err != nil {
		return []Finding{found("invite", Failed, "%v", err)}
	}
	if cfg.Stopped != "" {
		return []Finding{found("swarm", Warning, "the connection to the swarm was not tested, because %s", cfg.Stopped)}
	}
	findings := make([]Finding, len(invite.Trackers))
	refusals := make([]error, len(invite.Trackers))
	var checks sync.WaitGroup
	for i, tracker := range invite.Trackers {
		checks.Go(func() { findings[i], refusals[i] = checkTracker(ctx, datadir.Dir(cfg.DataDir), invite, tracker) })
	}
	checks.Wait()
	if slices.ContainsFunc(findings, func(f Finding) bool { return f.Verdict == OK }) {
		return append(findings, checkReach(ctx, cfg.Listen, invite))
	}
	if refusal := cmp.Or(refusals...); refusal != nil {
		return append(findings, found("swarm", Failed, "the swarm refuses this machine: %v", refusal).advise("The weights that this machine has already downloaded are kept."))
	}
	return append(findings, found("swarm", Failed, "no tracker answers, so only weights that are already here can be used").
		advise("Check this machine's connection and firewall, and ask the operator for a current invite."))
}

// checkTracker checks that one tracker answers. If the tracker answers but rejects this machine, checkTracker also returns
// the reason.
func checkTracker(ctx context.Context, dir datadir.Dir, invite catalog.Invite, tracker wire.Peer) (_ Finding, refusal error) {
	ctx, cancel := context.WithTimeout(ctx, trackerTimeout)
	defer cancel()
	where := strings.Join(tracker.Addrs, ", ")
	invite.Trackers = []wire.Peer{tracker}
	status, err := dir.Status(ctx, invite)
	if denied, ok := errors.AsType[*wire.Denied](err); ok {
		return found("tracker", Warning, "%s: %v", where, denied), denied
	}
	if mismatch, ok := errors.AsType[*network.VersionError](err); ok {
		return found("tracker", Warning, "%s: %v", where, mismatch), mismatch
	}
	if err != nil {
		return found("tracker", Warning, "%s does not answer", where), nil
	}
	return found("tracker", OK, "%s answers; models: %d, donors: %d", where, len(status.Models), status.Donors), nil
}

func checkReach(ctx context.Context, listen string, invite catalog.Invite) Finding {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	reach, err := node.Reach(ctx, listen, invite)
	switch {
	case err != nil:
		return found("router", Warning, "could not test whether peers can connect to this machine: %v", err).advise("If kestrel is running on that port, stop it and try again.")
	case reach == wire.ReachDialable:
		return found("router", OK, "peers can connect to this machine directly")
	case reach == wire.ReachCone:
		return found("router", OK, "this machine is behind NAT, but most peers can still connect by hole punching").advise(forwardAdvice)
	case reach == wire.ReachSymmetric:
		return found("router", Warning, "this machine is behind a strict NAT, so most peers behind NAT can connect to it only through a relay").advise(forwardAdvice)
	default:
		return found("router", Warning, "no tracker said within %v whether peers can connect to this machine", reachTimeout).advise("Try again in a minute.")
	}
}
