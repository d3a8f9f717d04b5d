package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"runtime/debug"
	"sync"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/cli/hosting"
	"github.com/kestrel-commons/kestrel/internal/cli/settings"
	"github.com/kestrel-commons/kestrel/internal/httpd/endpoint"
	"github.com/kestrel-commons/kestrel/internal/httpd/monitor"
	"github.com/kestrel-commons/kestrel/internal/httpd/release"
	"github.com/kestrel-commons/kestrel/internal/httpd/web"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/tracker"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// trackerOptions are the flags that only a tracker has.
type trackerOptions struct {
	newSwarm, unpaced bool
	publicAddr        string
	releases          string
	hosting           network.Hosting
}

func (o *trackerOptions) flags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.BoolVar(&o.newSwarm, "new-swarm", false, "do not wait for donors to report what they hold; use this only at a swarm's very first start")
	flags.BoolVar(&o.unpaced, "unpaced", false, "have donors make extra copies as fast as their connections allow, as suits a LAN")
	flags.StringVar(&o.publicAddr, "public-http", "", "serve a public page at this `host:port`, such as :8080, with the models, the swarm's health and how to join")
	settings.Declare(flags, "unpaced", "public-http")
	releasesFlag(cmd, &o.releases)
}

// start starts the tracker that cfg describes, with these options.
func (o *trackerOptions) start(ctx context.Context, dir datadir.Dir, cfg node.Config) (*node.Tracker, error) {
	cfg.Hosting = o.hosting
	cfg.Hosting.OnThisMachine = dir.HasNode(wire.Seed)
	cfg.NewSwarm = o.newSwarm
	folder, noFolder := dir.OpenOperator()
	// A snapshot leaves no sign, not even one from before the swarm's first start.
	cfg.Restored = !o.newSwarm
	n, err := hosting.StartTracker(ctx, cfg, o.unpaced)
	if err == nil && noFolder == nil {
		n.YieldToSuccessor(folder, dir.HasNode(wire.Seed))
	}
	return n, err
}

func releasesFlag(cmd *cobra.Command, where *string) {
	cmd.Flags().StringVar(where, "releases", "", "offer downloads of Kestrel on the swarm's page, from this `folder` of release archives or this HTTPS address")
	settings.Declare(cmd.Flags(), "releases")
}

// openReleases returns the archives of Kestrel that --releases names. Without that flag it calls fallback, unless that is
// nil. The swarm works without any archives, so a failure is only reported to the operator.
func (o *trackerOptions) openReleases(ctx context.Context, note func(string, ...any), fallback func() (release.Offer, error)) release.Offer {
	var offer release.Offer
	var err error
	if o.releases != "" {
		offer, err = release.Open(ctx, http.DefaultClient, o.releases)
	} else if fallback != nil {
		offer, err = fallback()
	}
	if err != nil {
		note("The swarm's page cannot offer Kestrel for download: %v", err)
	}
	return offer
}

// servePublicPage serves the swarm's public page at addr until stop is called. It does nothing if addr is empty.
func servePublicPage(env *environment, n *node.Tracker, addr string, offer func() release.Offer) (stop func(), err error) {
	if addr == "" {
		return func() {}, nil
	}
	// The offer may come from a web server, which is not asked during a pause.
	page := sync.OnceValue(func() http.Handler { return web.Public(n, offer().WithPublished(buildVersion())) })
	if !n.Host().Paused() {
		page()
	}
	serve := func(w http.ResponseWriter, r *http.Request) { page().ServeHTTP(w, r) }
	server, err := endpoint.ListenPublic(addr, untilPaused(n, http.HandlerFunc(serve)))
	if err != nil {
		return nil, fmt.Errorf("--public-http: %w", err)
	}
	env.note("The public page is at %s.", server.URL())
	return func() { _ = server.Close() }, nil
}

func newTrackerCommand(env *environment) *cobra.Command {
	var opts trackerOptions
	cmd := &cobra.Command{
		Use:   "tracker",
		Short: "Run only a tracker, which tells peers who has what",
		Long: `A tracker knows which peers hold which slices, tells donors what to store, and helps peers behind home routers
connect to each other. It must be reachable from the Internet. The only file of value that it keeps is its own
key.`,
		Example: "  kestrel tracker --join INVITE",
		Args:    takes(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			invite, err := env.dir.TrackerInvite(env.join)
			if err != nil {
				return err
			}
			if os.Getenv("GOGC") == "" {
				debug.SetGCPercent(tracker.GCPercent)
			}
			limiter, err := env.prepareHosting(wire.Tracker, env.daemonLog())
			if err != nil {
				return err
			}
			defer closeInto(&err, limiter)
			n, err := opts.start(cmd.Context(), env.dir, env.nodeConfig(wire.Tracker, invite, env.daemonLog()))
			if err != nil {
				return err
			}
			defer closeInto(&err, n)
			env.limit(cmd.Context(), limiter, n)
			server, err := env.http.listen(trackerHTTP, site(web.Tracker(cmd.Context(), n), monitor.Always(n)))
			if err != nil {
				return err
			}
			defer server.Close()
			stop, err := servePublicPage(env, n, opts.publicAddr, func() release.Offer { return opts.openReleases(cmd.Context(), env.note, nil) })
			if err != nil {
				return err
			}
			defer stop()
			advice := "Ctrl-C stops it."
			if !n.Listed() {
				advice = howToList(n)
			}
			return stayUp(cmd.Context(), env, n, server, advice)
		},
	}
	opts.flags(cmd)
	env.node.declareNetwork(cmd)
	declareDaemonFlags(env, cmd, trackerHTTP)
	return cmd
}

// howToList says how to add a tracker that the catalogue does not list.
func howToList(n *node.Tracker) string {
	id := n.Self().ID
	return fmt.Sprintf("This tracker is not on the swarm's list yet. To add it, the operator must run: kestrel trackers --add %x@HOST:%d", id[:], n.Host().Port())
}
