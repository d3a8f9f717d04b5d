//go:build linux

package member

import (
	"context"
	"net/netip"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
	"github.com/kestrel-commons/kestrel/lab/liar"
	"github.com/kestrel-commons/kestrel/lab/link"
	"github.com/kestrel-commons/kestrel/lab/virtual"
)

// connect puts a node's link, and its misbehaviour, into its settings. On kernel links it needs neither.
func connect(cfg *node.Config, spec Spec, models func() []catalog.Model) (closeLink func() error, _ error) {
	switch spec.Links {
	case KernelLinks:
		cfg.Hosting.NoBirthday = !spec.Birthday
		return func() error { return nil }, nil
	case VirtualLinks:
		medium, err := virtual.OpenMedium(spec.LinksDir)
		if err != nil {
			return nil, err
		}
		cfg.Stack = spec.stack
		cfg.Medium = medium
		cfg.Edge = liar.Wrap(bareEdge{}, spec.Misbehaviour, models)
		return medium.Close, nil
	}
	id, err := node.Identity(spec.DataDir)
	if err != nil {
		return nil, err
	}
	edge, err := link.Open(spec.LinksDir, spec.ID, id)
	if err != nil {
		return nil, err
	}
	cfg.Rates = edge.Rates
	cfg.Edge = liar.Wrap(edge, spec.Misbehaviour, models)
	return edge.Close, nil
}

// bareEdge is an Edge that changes nothing, for a liar whose link lies under its sockets.
type bareEdge struct{}

func (bareEdge) Connect(context.Context, network.Attempt) error            { return nil }
func (bareEdge) Observe(_ wire.PeerID, addr netip.AddrPort) netip.AddrPort { return addr }
func (bareEdge) Wrap(c network.Conn, _ network.Info) network.Conn          { return c }
