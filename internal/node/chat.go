package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/pager"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

var errNotChatter = errors.New("only a chatter runs models")

// Chat computes one reply with the named model, fetching whatever weights it needs, and passes it to emit piece by piece.
func (n *Node) Chat(ctx context.Context, model string, req engine.Request, emit func(engine.Piece) error) (engine.Result, error) {
	ctx, cancel := n.within(ctx)
	defer cancel()
	for {
		m, err := n.manifest(ctx, model)
		if err != nil {
			return engine.Result{}, err
		}
		spoke := false
		result, err := n.chat(ctx, m, req, func(piece engine.Piece) error { spoke = true; return emit(piece) })
		// A node that was away starts on the model that it knew, and may hear only now that it has been replaced.
		// If that is why the chat failed, and nothing has been said yet, it starts again on the new one.
		if _, listed := n.library.Model(m.ID()); err == nil || listed || spoke || ctx.Err() != nil {
			return result, err
		}
	}
}

func (n *Node) chat(ctx context.Context, m *manifest.Manifest, req engine.Request, emit func(engine.Piece) error) (engine.Result, error) {
	model, release, err := n.models.acquire(m, n.load)
	if err != nil {
		return engine.Result{}, err
	}
	defer release()
	defer model.pager.Turn()()
	result, err := model.engine.Chat(ctx, req, emit)
	if err := n.library.Mend(m); err != nil {
		n.log.Warn("after a restart, this model will need a tracker", "model", m.Name(), "error", err)
	}
	return result, err
}

// Pager returns a new pager of the named model, for a caller that brings its own engine.
func (n *Node) Pager(ctx context.Context, model string) (*pager.Pager, error) {
	m, err := n.manifest(ctx, model)
	if err != nil {
		return nil, err
	}
	return n.newPager(m)
}

func (n *Node) newPager(m *manifest.Manifest) (*pager.Pager, error) {
	return pager.New(pager.Config{Manifest: m, Exchange: n.exchange, Store: n.store, Directory: n.directory})
}

// load prepares a model for chats. It fetches nothing.
func (n *Node) load(m *manifest.Manifest) (*loadedModel, error) {
	p, err := n.newPager(m)
	if err != nil {
		return nil, err
	}
	var weights engine.Weights = p
	if n.cfg.Sibling != nil {
		weights = borrowing{Weights: p, manifest: m, from: n.cfg.Sibling.store, to: n.store}
	}
	switch m.Engine() {
	case manifest.EngineSynth:
		return &loadedModel{pager: p, engine: synth.New(m, weights, synth.Options{TokenTime: n.cfg.TokenTime})}, nil
	case manifest.EngineLlama:
		return &loadedModel{pager: p, engine: llama.New(n.cfg.Llama, m, weights)}, nil
	default:
		return nil, fmt.Errorf("model %s needs the %s engine, which this version of kestrel lacks", m.Name(), m.Engine())
	}
}

// currentManifest is like manifest, for callers that would rather wait a moment than work on a replaced model.
func (n *Node) currentManifest(ctx context.Context, model string) (*manifest.Manifest, error) {
	n.directory.Freshen(ctx)
	return n.manifest(ctx, model)
}

// manifest returns a model's manifest: at once if it is on this machine, and otherwise from the swarm.
func (n *Node) manifest(ctx context.Context, model string) (*manifest.Manifest, error) {
	if n.cfg.Role != wire.Chatter {
		return nil, errNotChatter
	}
	if sibling := n.cfg.Sibling; sibling != nil {
		if m, ok := sibling.library.Named(model); ok {
			// If either is refused, the swarm is asked instead.
			_, _ = n.library.Offer(sibling.library.Envelope())
			_, _ = n.library.Add(m.Raw())
		}
	}
	return n.directory.Model(ctx, model)
}
