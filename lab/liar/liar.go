// Package liar makes a node misbehave, by rewriting the frames on its
// connections. The node inside is the honest product, and does not know.
//
// A liar wrongs others and looks after itself: what it asks for, and what it is
// sent, pass unchanged, so a chatter that misbehaves still chats.
package liar

import (
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// Wrap returns an Edge that adds a misbehaviour to edge. Only a boaster calls models,
// for the catalogue as its node now knows it, and not before it has a connection.
func Wrap(edge network.Edge, misbehaviour scenario.Misbehaviour, models func() []catalog.Model) network.Edge {
	if misbehaviour == scenario.Honest {
		return edge
	}
	return &liar{Edge: edge, misbehaviour: misbehaviour, models: models}
}

type liar struct {
	network.Edge
	misbehaviour scenario.Misbehaviour
	models       func() []catalog.Model
}

// Wrap implements [network.Edge]. Lies are told inside the link, which charges
// for what is really sent.
func (l *liar) Wrap(socket network.Conn, info network.Info) network.Conn {
	inner := l.Edge.Wrap(socket, info)
	c := newConn(inner, info.Protocol)
	switch l.misbehaviour {
	case scenario.Corrupt:
		c.misbehaviour = corrupter{}
	case scenario.Boast:
		c.misbehaviour = &boaster{models: l.models}
	case scenario.Stall:
		c.misbehaviour = &staller{conn: c}
	default:
		c.misbehaviour = leech{}
	}
	return c
}
