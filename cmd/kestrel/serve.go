package main

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/settings"
	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/httpd"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
	"github.com/kestrel-commons/kestrel/internal/httpd/control"
	"github.com/kestrel-commons/kestrel/internal/httpd/monitor"
	"github.com/kestrel-commons/kestrel/internal/httpd/web"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func (a *app) serveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "serve",
		Short: "Offer the swarm's models to chat programs, and on a chat page",
		Long: `Serve answers programs that are made for OpenAI's, Anthropic's or Ollama's API, and keeps a chatter running
between chats. Other commands on the same data folder use that chatter, and its settings.`,
		Example: "  kestrel serve\n  kestrel serve --http 0.0.0.0:8080 --api-key SECRET\n  kestrel serve --http localhost:11434   # in Ollama's place",
		Args:    takes(0, 0),
		RunE:    func(cmd *cobra.Command, _ []string) error { return a.serve(cmd.Context()) },
	}
	a.chatterFlags(cmd)
	a.volunteerHTTPFlags(cmd)
	return cmd
}

// volunteerHTTPFlags are those of the commands that serve the chat APIs.
func (a *app) volunteerHTTPFlags(cmd *cobra.Command) {
	a.daemonFlags(cmd, volunteerHTTP)
	cmd.Flags().StringVar(&a.origins, "allow-origin", "", "let pages of these `sites` chat, such as https://chat.example,chrome-extension://*")
	settings.Declare(cmd.Flags(), "allow-origin")
}

func (a *app) serve(ctx context.Context) (err error) {
	p, ctx, err := a.newProcess(ctx, a.daemonLog())
	if err != nil {
		return err
	}
	defer closeInto(&err, p)
	n, err := p.start(ctx, wire.Chatter)
	if err != nil {
		return err
	}
	defer closeInto(&err, n)
	n.ResumeIdle()
	a.tellOfUploads()
	return p.volunteer(ctx, n, func() (*node.Node, error) { return n, nil }, monitor.Always(n))
}

// volunteer keeps n up, and meanwhile offers a chatter through the API and to other commands.
func (p *process) volunteer(ctx context.Context, n *node.Node, chatter func() (*node.Node, error), running monitor.Nodes) error {
	mux := site(web.Volunteer(running, p.enforcer.Status), running)
	web.Controls{
		API: mux, Chatter: chatter,
		Settings: func(ctx context.Context) (map[string]string, error) {
			status, err := p.Status(ctx)
			return status.Settings, err
		},
		Change: func(ctx context.Context, name, value string) error {
			return p.app.changeSetting(ctx, name, value, false)
		},
	}.Mount(mux)
	httpd.MountAPIs(mux, backend{running, chatter, p.log})
	// This comes first, since the page changes a setting as any other command would.
	defer p.offer(func() (control.Chatter, error) { return chatter() }).Close()
	server, err := p.app.listenHTTP(volunteerHTTP, mux)
	if err != nil {
		return err
	}
	defer server.Close()
	return p.app.stayUp(ctx, n, server, fmt.Sprintf("Point chat programs at %s/v1. Ctrl-C stops it.", server.URL()))
}

// backend is a volunteer as the APIs see it. A donor starts its chatter for anything but a list.
type backend struct {
	running monitor.Nodes
	chatter func() (*node.Node, error)
	log     *slog.Logger
}

func (b backend) List(ctx context.Context) ([]node.Model, error) {
	nodes := b.running()
	return nodes[len(nodes)-1].List(ctx) // the chatter, if it has started
}

func (b backend) Chatter() (api.Chatter, error) {
	n, err := b.chatter()
	return loggingChatter{n, b.log}, err
}

// loggingChatter logs why a chat failed, since a client that has waited long may say only that it was cut off.
type loggingChatter struct {
	*node.Node
	log *slog.Logger
}

func (c loggingChatter) Chat(ctx context.Context, model string, req engine.Request, emit func(engine.Piece) error) (engine.Result, error) {
	result, err := c.Node.Chat(ctx, model, req, emit)
	if err != nil && ctx.Err() == nil {
		c.log.Warn("a chat failed", "model", model, "error", err)
	}
	return result, err
}
