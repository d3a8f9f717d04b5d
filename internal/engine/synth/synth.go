// Package synth is a mixture-of-experts model that computes nothing useful, but
// needs its weights just as a real one does. Its replies are not language.
//
// A token's hidden state picks its experts in each layer, by the law in the
// model's metadata, and then absorbs every byte of them. So nobody can tell what
// a layer needs before the one below has been fetched, and one wrong byte
// anywhere changes the reply. All arithmetic is on integers: the reply is the
// same on any machine.
//
// Generate writes a model, an Engine runs one, and a File gives an Engine a full
// local copy to serve as the reference.
package synth

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// Layout says which slices are which. A manifest is one, and so is a File.
type Layout interface {
	// Len counts all the slices.
	Len() int
	// Dense counts the first ones, which end to end are the start of the file.
	Dense() int
	// Expert returns the index of an expert's slice.
	Expert(layer, expert int) (slice int, ok bool)
}

// Options tune an Engine. None of them changes a reply.
type Options struct {
	// TokenTime is how long a forward pass takes, spread evenly over the
	// layers. A turn is one pass for its prompt and one for each reply token.
	TokenTime time.Duration
}

// Script dictates what a turn otherwise draws from its prompt.
type Script struct {
	// Topic selects a ranking of the experts, modulo the model's topics.
	Topic int
	// Trace, if set, replaces the model's law by recorded picks. It is given
	// the prompt's tokens and then the reply's, numbered from zero.
	Trace func(token, layer int) (experts []int)
}

// Engine runs one synthetic model. It is safe for concurrent chats.
type Engine struct {
	layout  Layout
	weights engine.Weights
	opts    Options

	model atomic.Pointer[model] // nil until the dense slices have been read
	// digests holds, by slice, all that the arithmetic takes from it, or zero
	// if it has not been read. Each turn acquires and reads its slices all the same.
	digests []atomic.Uint64
}

// New returns an engine. It asks for no weights before the first chat.
func New(layout Layout, weights engine.Weights, opts Options) *Engine {
	return &Engine{layout: layout, weights: weights, opts: opts, digests: make([]atomic.Uint64, layout.Len())}
}

// Chat implements engine.Engine. One word is one token. A reply has exactly
// req.MaxTokens of them, if that is set and no stop string ends it sooner.
func (e *Engine) Chat(ctx context.Context, req engine.Request, emit func(engine.Piece) error) (engine.Result, error) {
	return e.Play(ctx, req, Script{Topic: TopicOf(conversation(req))}, emit)
}

// Play is like Chat, but follows a script.
func (e *Engine) Play(ctx context.Context, req engine.Request, script Script, emit func(engine.Piece) error) (engine.Result, error) {
	if req.MustCall || req.Schema != nil {
		return engine.Result{}, engine.Refuse("a synthetic model writes only made-up words, so it cannot call a tool or follow a schema")
	}
	t := &turn{Engine: e, script: script, onAcquire: req.OnAcquire, pacer: pacer{due: time.Now()}, studied: make([]bool, e.layout.Len())}
	release, err := t.load(ctx)
	if err != nil {
		return engine.Result{}, err
	}
	defer release()
	return t.reply(ctx, req, emit)
}

// conversation returns what a request asks the model to read.
func conversation(req engine.Request) []engine.Message {
	if len(req.Messages) == 0 && req.Prompt != "" {
		return []engine.Message{{Role: "user", Content: req.Prompt}}
	}
	return req.Messages
}

// Close implements engine.Engine. The weights remain their owner's to close.
func (e *Engine) Close() error { return nil }
