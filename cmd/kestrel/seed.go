package main

import (
	"net/http"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/hosting"
	"github.com/kestrel-commons/kestrel/internal/httpd/monitor"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func newSeedCommand(env *environment) *cobra.Command {
	var advertise string
	cmd := &cobra.Command{
		Use:   "seed",
		Short: "Run only the seed, which serves the model files",
		Long: `The seed serves the published GGUF files to volunteers, and sends each new catalogue to the trackers. It
listens on the port that the invite gives for it, which is usually 4101. Once donors hold every slice, the
swarm works without the seed. While no tracker answers, the seed introduces peers to each other, so that
newcomers can still join.`,
		Example: "  kestrel seed --max-upload 500Mbit",
		Args:    takes(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if _, err := env.dir.OpenOperator(); err != nil {
				return err
			}
			limiter, err := env.prepareHosting(wire.Seed, env.daemonLog())
			if err != nil {
				return err
			}
			defer closeInto(&err, limiter)
			cfg := env.nodeConfig(wire.Seed, catalog.Invite{}, env.daemonLog())
			n, err := hosting.StartSeed(cmd.Context(), env.dir, cfg, advertise)
			if err != nil {
				return err
			}
			defer closeInto(&err, n)
			env.limit(cmd.Context(), limiter, n)
			// A seed has no page of its own; the tracker's page shows the swarm.
			page := http.RedirectHandler("/healthz", http.StatusFound)
			server, err := env.http.listen(seedHTTP, site(page, monitor.Always(n)))
			if err != nil {
				return err
			}
			defer server.Close()
			return stayUp(cmd.Context(), env, n, server, "Ctrl-C stops it.")
		},
	}
	advertiseFlag(cmd, &advertise)
	env.node.declareNetwork(cmd)
	declareDaemonFlags(env, cmd, seedHTTP)
	return cmd
}

func advertiseFlag(cmd *cobra.Command, addr *string) {
	cmd.Flags().StringVar(addr, "advertise", "", "the `host:port` at which volunteers reach the seed; it is saved in the catalogue and in new invites")
}
