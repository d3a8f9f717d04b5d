package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
	"github.com/kestrel-commons/kestrel/internal/httpd/control"
	"github.com/kestrel-commons/kestrel/internal/httpd/monitor"
	"github.com/kestrel-commons/kestrel/internal/httpd/web"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func (a *app) serveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "serve",
		Short: "Offer the swarm's models through OpenAI's API, and a chat page",
		Long: `Serve answers /v1/models and /v1/chat/completions for any chat program, and keeps a chatter running
between chats. Other commands on the same data folder use that chatter, and its settings.`,
		Example: "  kestrel serve\n  kestrel serve --http 0.0.0.0:8080 --api-key SECRET",
		Args:    takes(0, 0),
		RunE:    func(cmd *cobra.Command, _ []string) error { return a.serve(cmd.Context()) },
	}
	a.chatterFlags(cmd)
	a.daemonFlags(cmd, volunteerHTTP)
	return cmd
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
	a.tellOfUploads()
	return p.volunteer(ctx, n, func() (*node.Node, error) { return n, nil }, monitor.Always(n))
}

// volunteer keeps n up, and meanwhile offers a chatter through the API and to other commands.
func (p *process) volunteer(ctx context.Context, n *node.Node, chatter func() (*node.Node, error), running monitor.Nodes) error {
	mux := site(web.Volunteer(running, p.enforcer.Status), running)
	mux.Handle("/v1/", api.New(backend{n, chatter}))
	server, err := p.app.listenHTTP(volunteerHTTP, mux)
	if err != nil {
		return err
	}
	defer server.Close()
	defer p.offer(func() (control.Chatter, error) { return chatter() })()
	return p.app.stayUp(ctx, n, server, fmt.Sprintf("Point chat programs at %s/v1. Ctrl-C stops it.", server.URL()))
}

// backend is a volunteer as the API sees it.
type backend struct {
	node    *node.Node
	chatter func() (*node.Node, error)
}

func (b backend) Models(ctx context.Context) ([]string, error) {
	models, err := b.node.List(ctx)
	var names []string
	for _, model := range models {
		if !slices.Contains(names, model.Name) { // as a replaced version's is
			names = append(names, model.Name)
		}
	}
	return names, err
}

func (b backend) Chat(ctx context.Context, model string, req engine.Request, emit func(engine.Piece) error) (engine.Result, error) {
	chatter, err := b.chatter()
	if err != nil {
		return engine.Result{}, err
	}
	result, err := chatter.Chat(ctx, model, req, emit)
	if errors.Is(err, trackerclient.ErrUnknownModel) {
		err = fmt.Errorf("%w %q", api.ErrUnknownModel, model)
	}
	return result, err
}
