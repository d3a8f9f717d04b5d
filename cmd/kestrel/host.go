package main

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/hosting"
	"github.com/kestrel-commons/kestrel/internal/cli/outside"
	"github.com/kestrel-commons/kestrel/internal/httpd/endpoint"
	"github.com/kestrel-commons/kestrel/internal/httpd/monitor"
	"github.com/kestrel-commons/kestrel/internal/httpd/release"
	"github.com/kestrel-commons/kestrel/internal/httpd/web"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// hostOptions say how a tracker and a seed run together.
type hostOptions struct {
	trackerOptions
	// advertise is the seed's public address, or empty to keep the one in the catalogue.
	advertise string
	// shared is true for kestrel share. The nodes then yield bandwidth to the home's other users, and the tracker's port
	// also serves the page that the shared link opens.
	shared bool
	// offer returns the archives of Kestrel that the swarm's page offers for download. It is used only if --releases is not
	// given.
	offer func() (release.Offer, error)
}

// hosted is a tracker and a seed that are running, and their owner's page.
type hosted struct {
	tracker *node.Tracker
	seed    *node.Seed
	page    *endpoint.Server
	// offer returns the archives that the swarm's page offers. It waits while one is being packed.
	offer func() release.Offer
}

func newHostCommand(env *environment) *cobra.Command {
	var opts hostOptions
	cmd := &cobra.Command{
		Use:   "host",
		Short: "Run your swarm's tracker and seed together",
		Long: `Host runs the two nodes that a swarm needs from its operator: the tracker, which tells peers who has what, and
the seed, which serves the model files. The tracker listens on the port that you gave to kestrel init (4100 by
default), and the seed on that port plus one. Behind a router, forward both ports to this machine, for TCP and
UDP.`,
		Example: "  kestrel host\n  kestrel host --public-http :8080 --releases dist",
		Args:    takes(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			return runHost(cmd.Context(), env, opts, func(ctx context.Context, h *hosted) error {
				folder, err := env.dir.OpenOperator()
				if err != nil {
					return err
				}
				go h.tellOutlook(ctx, env.note)
				return stayUp(ctx, env, h.tracker, h.page, "The seed listens on port "+strconv.Itoa(int(h.seed.Host().Port()))+". "+howToJoin(folder))
			})
		},
	}
	opts.flags(cmd)
	advertiseFlag(cmd, &opts.advertise)
	env.node.declareNetwork(cmd)
	declareDaemonFlags(env, cmd, trackerHTTP)
	return cmd
}

// runHost starts a tracker and a seed, calls use, and stops them when use returns. The context that use gets ends if either
// node fails.
func runHost(ctx context.Context, env *environment, opts hostOptions, use func(context.Context, *hosted) error) (err error) {
	folder, err := env.dir.OpenOperator()
	if err != nil {
		return err
	}
	invite, err := folder.Invite()
	if err != nil {
		return err
	}
	offer, packed := opts.prepareReleases(ctx, env.stopReason(env.node.limits) != "", env.note)
	witness := outside.NewWitness(ctx, invite.Trackers, env.note)
	handoff := endpoint.NewHandoff()
	log := env.daemonLog()
	opts.hosting = network.Hosting{AtHome: opts.shared, OnCaller: witness.AtTracker}
	if opts.shared {
		opts.hosting.OnHTTP = handoff.Take
	}
	if opts.shared && !env.verbose { // The user of kestrel share reads the terminal, where routine log lines would bury the link.
		log = slog.New(slog.NewTextHandler(env.stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
	}

	limiter, err := env.prepareHosting(wire.Seed, log)
	if err != nil {
		return err
	}
	defer closeInto(&err, limiter)

	h := &hosted{offer: offer}
	trackerCfg := env.nodeConfig(wire.Tracker, invite, log)
	trackerCfg.Listen = hosting.WithDefaultPort(trackerCfg.Listen, hosting.PortIfUnlisted(env.dir, invite))
	h.tracker, err = opts.start(ctx, env.dir, trackerCfg)
	if err != nil {
		return err
	}
	defer closeInto(&err, h.tracker)
	env.limit(ctx, limiter, h.tracker)
	if !h.tracker.Listed() {
		env.note("%s", howToList(h.tracker))
	}
	ip, _, _ := net.SplitHostPort(env.node.listen) // If --listen names no IP address, ip is empty, which means every interface.
	seedCfg := env.nodeConfig(wire.Seed, invite, log)
	seedCfg.Listen = net.JoinHostPort(ip, strconv.Itoa(int(h.tracker.Host().Port())+1))
	seedCfg.BesideTracker = h.tracker.Self().ID
	seedCfg.UplinkOf = h.tracker
	seedCfg.NewSwarm = opts.newSwarm
	seedCfg.Hosting = network.Hosting{AtHome: opts.shared, OnCaller: witness.AtSeed}
	h.seed, err = hosting.StartSeed(ctx, env.dir, seedCfg, opts.advertise)
	if err != nil {
		return err
	}
	defer closeInto(&err, h.seed)
	env.limit(ctx, limiter, hosting.PausedWith(h.seed, h.tracker))

	h.page, err = env.http.listen(trackerHTTP, site(web.Tracker(ctx, h.tracker, h.seed), monitor.Always(h.tracker, h.seed)))
	if err != nil {
		return err
	}
	defer h.page.Close()
	unpacked := web.Linked(h.tracker, release.Offer{Pending: true})
	linked := sync.OnceValue(func() http.Handler { return untilPaused(h.tracker, web.Linked(h.tracker, offer())) })
	defer handoff.Serve(witnessed(witness, func() http.Handler {
		select {
		case <-packed:
			return linked()
		default:
			return unpacked
		}
	})).Close()
	stop, err := servePublicPage(env, h.tracker, opts.publicAddr, offer)
	if err != nil {
		return err
	}
	defer stop()

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, n := range []node.Member{h.tracker, h.seed} {
		go func() { <-n.Done(); cancel() }()
	}
	return use(ctx, h)
}

// prepareReleases returns what gives the archives that the swarm's page offers, and a channel that is closed once that need
// not wait. Packing this program and its engine can take minutes on a slow machine, so after a few seconds that goes on in
// the background. If traffic is paused, what --releases names is not read until a page needs it.
func (o *hostOptions) prepareReleases(ctx context.Context, paused bool, note func(string, ...any)) (offer func() release.Offer, ready <-chan struct{}) {
	const packingWait = 5 * time.Second
	packing := sync.OnceValue(func() release.Offer { return o.openReleases(ctx, note, o.offer) })
	done := make(chan struct{})
	if paused && o.releases != "" {
		close(done)
		return packing, done
	}
	go func() {
		packing()
		close(done)
	}()
	select {
	case <-done:
	case <-ctx.Done():
	case <-time.After(packingWait):
	}
	return func() release.Offer {
		<-done // Nobody may be told of an archive before the page offers it.
		return packing()
	}, done
}

// witnessed wraps the page on the tracker's port, so that each visitor is reported to the witness as proof that the port is
// reachable.
func witnessed(witness *outside.Witness, page func() http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		from, _ := netip.ParseAddrPort(r.RemoteAddr) // A TCP socket's address always parses.
		witness.AtTracker(from.Addr(), network.Direct)
		page().ServeHTTP(w, r)
	})
}

// tellOutlook tells the operator whether people on the Internet can reach this tracker. It says nothing if the catalogue
// does not list the tracker, or during a pause, when no name may be looked up.
func (h *hosted) tellOutlook(ctx context.Context, note func(string, ...any)) {
	for _, t := range h.tracker.Metadata().Trackers() {
		if t.ID == h.tracker.Self().ID && !h.tracker.Host().Paused() {
			note("%s", outside.Locate(ctx, t.Addrs[0], h.tracker.Host().Port(), nil).Outlook)
		}
	}
}

// howToJoin says how volunteers can join. The text ends up in logs, so it gives only the public invite, and never a named
// one, which is a secret.
func howToJoin(folder *publish.Folder) string {
	invite, err := folder.NamedInvite(publish.PublicInvite)
	if err != nil {
		return "Volunteers need an invite from `kestrel invite NAME`."
	}
	return "Volunteers join with:\n\n  kestrel join " + invite.String() + "\n"
}
