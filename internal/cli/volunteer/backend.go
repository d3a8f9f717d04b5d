package volunteer

import (
	"context"
	"log/slog"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
	"github.com/kestrel-commons/kestrel/internal/httpd/monitor"
	"github.com/kestrel-commons/kestrel/internal/node"
)

// Backend returns what the chat APIs need of this process. Listing the models uses a node that is already running.
// Any other request calls chatter, which a donor answers by starting its chatter.
func (p *Process) Backend(running monitor.Nodes, chatter func() (*node.Node, error)) api.Backend {
	return backend{running, chatter, p.cfg.Log}
}

type backend struct {
	running monitor.Nodes
	chatter func() (*node.Node, error)
	log     *slog.Logger
}

func (b backend) List(ctx context.Context) ([]node.Model, error) {
	nodes := b.running()
	return nodes[len(nodes)-1].List(ctx) // The last node is the chatter, if one has started.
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
