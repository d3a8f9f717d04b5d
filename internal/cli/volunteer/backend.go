package volunteer

import (
	"context"
	"log/slog"

	"github.com/kestrel-commons/kestrel/internal/httpd/api"
	"github.com/kestrel-commons/kestrel/internal/httpd/monitor"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
)

// Backend returns what the chat APIs need of this process. Listing the models uses a node that is already running.
// Any other request calls chatter, which a donor answers by starting its chatter.
func (p *Process) Backend(running monitor.Nodes, chatter func() (*node.Chatter, error)) api.Backend {
	return backend{running, chatter, p.cfg.Log}
}

type backend struct {
	running monitor.Nodes
	chatter func() (*node.Chatter, error)
	log     *slog.Logger
}

// lister is the part of a donor or a chatter that lists the swarm's models.
type lister interface {
	List(ctx context.Context) ([]inventory.Model, error)
}

func (b backend) List(ctx context.Context) ([]inventory.Model, error) {
	nodes := b.running()
	return nodes[len(nodes)-1].(lister).List(ctx) // The last node is the chatter, if one has started.
}

func (b backend) Chatter() (api.Chatter, error) { return b.chatter() }

// ChatFailed logs why a chat failed, since a client that has waited long may say only that it was cut off.
func (b backend) ChatFailed(model string, err error) {
	b.log.Warn("a chat failed", "model", model, "error", err)
}
