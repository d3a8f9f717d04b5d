package node

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/exchange"
	"github.com/kestrel-commons/kestrel/internal/peer/pager"
)

// Chat computes one reply with the named model, fetching whatever weights it needs, and passes it to emit piece by piece.
// It uses the version that choose returns, and reports it (see WithVersionReport and WithNotices).
func (n *Node) Chat(ctx context.Context, model string, req engine.Request, emit func(engine.Piece) error) (engine.Result, error) {
	ctx, cancel := n.within(ctx)
	defer cancel()
	m, continued := n.conversations.version(model, req.Messages)
	if continued && !namesVersion(model) && n.metadata.Disowned(m.Hash()) {
		continued = false // the conversation began with what may be a thief's model
	}
	if !continued {
		var err error
		m, err = n.choose(ctx, model)
		if err != nil {
			return engine.Result{}, err
		}
	}
	for tried := []*manifest.Manifest{m}; ; tried = append(tried, m) {
		var reply engine.Message
		spoke := false
		tellVersion := sync.OnceFunc(func() { n.tellVersion(ctx, m) })
		result, err := n.chat(ctx, m, req, func(piece engine.Piece) error {
			tellVersion()
			spoke = true
			reply.Append(piece)
			return emit(piece)
		})
		switch {
		case err == nil:
			tellVersion()
			n.conversations.remember(model, req.Messages, reply.Content, m)
			return result, nil
		case ctx.Err() != nil || !n.lacksWeights(m, err):
			return result, err
		case continued && !n.listed(m):
			return result, fmt.Errorf("%w; a conversation keeps its version, so start a new one", err)
		case continued || spoke:
			return result, err
		}
		// Nothing has been said yet, so another version may answer instead.
		other, chooseErr := n.choose(ctx, model, tried...)
		if chooseErr != nil {
			return result, n.suggestVersion(m, err)
		}
		m = other
	}
}

// lacksWeights reports whether a chat with m may have failed for want of a slice.
func (n *Node) lacksWeights(m *manifest.Manifest, err error) bool {
	_, noHolder := errors.AsType[*exchange.NoHolderError](err)
	return noHolder || !n.listed(m) || n.Paused() != nil
}

func (n *Node) chat(ctx context.Context, m *manifest.Manifest, req engine.Request, emit func(engine.Piece) error) (engine.Result, error) {
	model, release, err := n.models.acquire(m, n.load)
	if err != nil {
		return engine.Result{}, err
	}
	defer release()
	n.idle.choose(m)
	defer model.pager.Turn()()
	ctx, endWait := n.watchWait(ctx, m, req)
	defer endWait()
	result, err := model.engine.Chat(ctx, req, func(piece engine.Piece) error {
		endWait()
		model.pager.Token()
		return emit(piece)
	})
	if err := n.metadata.RewriteIfDamaged(m); err != nil {
		n.log.Warn("after a restart, this model will need a tracker", "model", m.Name(), "error", err)
	}
	return result, err
}

// Pager returns a new pager of the named model, for a caller that brings its own engine.
func (n *Node) Pager(ctx context.Context, model string) (*pager.Pager, error) {
	m, err := n.choose(ctx, model)
	if err != nil {
		return nil, err
	}
	n.idle.choose(m)
	return n.newPager(m)
}

func (n *Node) newPager(m *manifest.Manifest) (*pager.Pager, error) {
	return pager.New(pager.Config{Manifest: m, Exchange: n.fetcher(), Store: n.store, Trackers: n.trackers, Prefetcher: n.prefetcher, Filler: n.filler})
}

// load prepares a model for chats. It fetches nothing.
func (n *Node) load(m *manifest.Manifest) (*loadedModel, error) {
	if err := checkRunnable(m); err != nil {
		return nil, err
	}
	p, err := n.newPager(m)
	if err != nil {
		return nil, err
	}
	weights := watched{p}
	switch m.Engine() {
	case manifest.EngineSynth:
		return &loadedModel{pager: p, engine: synth.New(m, weights, synth.Options{TokenTime: n.cfg.TokenTime})}, nil
	case manifest.EngineLlama:
		return &loadedModel{pager: p, engine: llama.New(n.cfg.Llama, m, weights)}, nil
	default:
		return nil, fmt.Errorf("model %s needs the %s engine, which this version of kestrel lacks", m.Name(), m.Engine())
	}
}
