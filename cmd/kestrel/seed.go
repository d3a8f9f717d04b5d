package main

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/httpd/monitor"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func (a *app) seedCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "seed",
		Short: "Run the seed alone",
		Long: `The seed serves the published GGUF files, and passes each new catalogue on. It listens on port 4101.
Once donors hold every slice, the swarm works without it.`,
		Example: "  kestrel seed --max-upload 500Mbit",
		Args:    takes(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			folder, err := a.operatorFolder()
			if err != nil {
				return err
			}
			n, err := a.startSeed(cmd.Context(), folder, cmp.Or(a.listen, fmt.Sprint(":", defaultTrackerPort+1)))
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
	a.networkFlags(cmd)
	a.daemonFlags(cmd, seedHTTP)
	return cmd
}

func (a *app) startSeed(ctx context.Context, folder *publish.Folder, listen string) (*node.Node, error) {
	c, err := folder.Catalog()
	if err != nil {
		return nil, err
	}
	cfg := a.nodeConfig(wire.Seed, c.Invite(), a.daemonLog())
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
	cfg.Listen = listen
	return node.Start(ctx, cfg)
}
