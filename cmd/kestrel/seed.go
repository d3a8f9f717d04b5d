package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/httpd/monitor"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func (a *app) seedCommand() *cobra.Command {
	var advertise string
	cmd := &cobra.Command{
		Use:   "seed",
		Short: "Run the seed alone",
		Long: `The seed serves the published GGUF files, and passes each new catalogue on. It listens on the port that
the invite names, which is usually 4101. Once donors hold every slice, the swarm works without it.
While no tracker answers, the seed stands in for them, and newcomers start from it.`,
		Example: "  kestrel seed --max-upload 500Mbit",
		Args:    takes(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			folder, err := a.operatorFolder()
			if err != nil {
				return err
			}
			n, err := a.startSeed(cmd.Context(), folder, seedOptions{listen: a.listen, advertise: advertise, log: a.daemonLog()})
			if err != nil {
				return err
			}
			defer closeInto(&err, n)
			page := http.RedirectHandler("/healthz", http.StatusFound) // the tracker's page shows the rest
			server, err := a.listenHTTP(seedHTTP, site(page, monitor.Always(n)))
			if err != nil {
				return err
			}
			defer server.Close()
			return a.stayUp(cmd.Context(), n, server, "Ctrl-C stops it.")
		},
	}
	advertiseFlag(cmd, &advertise)
	a.networkFlags(cmd)
	a.daemonFlags(cmd, seedHTTP)
	return cmd
}

func advertiseFlag(cmd *cobra.Command, addr *string) {
	cmd.Flags().StringVar(addr, "advertise", "", "sign into the catalogue, and so into new invites, that volunteers reach this seed at `host:port`")
}

type seedOptions struct {
	// listen may lack a port. The seed then takes the one that the catalogue gives for it.
	listen    string
	advertise string
	hosting   network.Hosting
	log       *slog.Logger
}

func (a *app) startSeed(ctx context.Context, folder *publish.Folder, opts seedOptions) (*node.Node, error) {
	c, err := folder.Catalog()
	if err != nil {
		return nil, err
	}
	cfg := a.nodeConfig(wire.Seed, c.Invite(), opts.log)
	id, err := node.Identity(cfg.DataDir)
	if err != nil {
		return nil, err
	}
	if !slices.Contains(c.Seeds, id) {
		// The operator's folder has been copied to another machine, or the seed has lost its key.
		if err := folder.SetSeeds(append(c.Seeds, id)); err != nil {
			return nil, fmt.Errorf("naming this seed in the catalogue: %w", err)
		}
	}
	if opts.advertise != "" && opts.advertise != c.SeedAddrs[id] {
		if err := a.advertiseSeed(id, opts.advertise); err != nil {
			return nil, err
		}
	}
	cfg.Hosting = opts.hosting
	cfg.Hosting.TrackerMayBeLocal = true
	cfg.Hosting.Advertised = cmp.Or(opts.advertise, c.SeedAddrs[id])
	cfg.Listen = withSeedPort(opts.listen, cfg.Hosting.Advertised)
	return node.Start(ctx, cfg)
}

func (a *app) advertiseSeed(id wire.PeerID, addr string) error {
	if checked, err := withPort(addr); err != nil || checked != addr {
		return fmt.Errorf("--advertise needs a host and a port, such as swarm.example.org:4101, and not %q", addr)
	}
	folder, err := a.currentOperatorFolder()
	if err != nil {
		return err
	}
	return folder.SetSeedAddress(id, addr)
}

// withSeedPort gives listen the port of the seed's advertised address, or the usual one, unless it has a port.
func withSeedPort(listen, advertised string) string {
	ip, port, err := net.SplitHostPort(listen)
	if port != "" || (err != nil && listen != "") {
		return listen
	}
	_, port, _ = net.SplitHostPort(advertised) // it is empty if there is none
	return net.JoinHostPort(ip, cmp.Or(port, strconv.Itoa(defaultTrackerPort+1)))
}
