// Package synth is a mixture-of-experts model that computes nothing useful, but needs its weights
// just as a real one does. Its replies are made-up words.
//
// In each layer, a token's hidden state picks some experts, by the distribution in the model's
// metadata. Every byte of those experts is then hashed into the state. So nobody can tell what a
// layer needs before the one below has been fetched, and one wrong byte anywhere changes the reply.
// All arithmetic is on integers, so the reply is the same on any machine.
//
// Generate writes a model, an Engine runs one, and a File gives an Engine a full local copy to
// serve as the reference.
package synth

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

// Layout says which of a model's slices are dense, and which holds each expert. A manifest
// implements it, and so does File.
type Layout interface {
	// Len returns the number of slices in the model.
	Len() int
	// Dense returns the number of dense slices. They come first, and together they are the start of
	// the model's file.
	Dense() int
	// Expert returns the index of an expert's slice.
	Expert(layer, expert int) (slice int, ok bool)
}

// Options tune an Engine. None of them changes a reply.
type Options struct {
	// TokenTime is how long a forward pass takes, spread evenly over the layers. A turn is one pass
	// for its prompt and one for each reply token. Zero means no delay. Set it to give a swarm
	// under test the timing of a real model. See journal/synthetic-engine.md.
	TokenTime time.Duration
}

// Script fixes a turn's topic, and optionally its picks of experts, which are otherwise derived
// from its prompt.
type Script struct {
	// Topic selects one of the model's rankings of its experts. It is taken modulo the number of
	// topics.
	Topic int
	// Trace, if set, returns the experts that a token picks in a layer, in place of the model's own
	// routing. Tokens are numbered from zero, through the prompt and then the reply.
	Trace func(token, layer int) (experts []int)
}

// Engine runs one synthetic model. It is safe for concurrent chats.
type Engine struct {
	layout  Layout
	weights engine.Weights
	opts    Options

	// model is nil until the dense slices have been read.
	model atomic.Pointer[model]
	// digests caches the hash of each slice, which is all that the engine computes with. It is zero
	// for a slice that has not been read. Each turn still acquires and reads its slices, as a real
	// engine would need them.
	digests []atomic.Uint64
}

// New returns an engine. It asks for no weights before the first chat.
func New(layout Layout, weights engine.Weights, opts Options) *Engine {
	return &Engine{layout: layout, weights: weights, opts: opts, digests: make([]atomic.Uint64, layout.Len())}
}

// Chat implements engine.Engine. Each word counts as one token. If req.MaxTokens is set, the reply
// has exactly that many, unless a stop string ends it sooner.
func (e *Engine) Chat(ctx context.Context, req engine.Request, emit func(engine.Piece) error) (engine.Result, error) {
	return e.Play(ctx, req, Script{Topic: TopicOf(conversation(req))}, emit)
}

// Play is like Chat, but follows a script.
func (e *Engine) Play(ctx context.Context, req engine.Request, script Script, emit func(engine.Piece) error) (engine.Result, error) {
	if req.Gap != nil {
		return engine.Result{}, engine.Refuse(engine.CannotFill)
	}
	if err := req.CheckPurpose(gguf.Chat); err != nil {
		return engine.Result{}, err
	}
	req, err := req.WithoutPictures(engine.NoProjector)
	if err != nil {
		return engine.Result{}, err
	}
	if req.Alternatives.Given {
		return engine.Result{}, engine.Refuse("a synthetic model has no vocabulary, so it has no logprobs; leave that out of the request")
	}
	if req.MustCall || req.Schema != nil {
		return engine.Result{}, engine.Refuse("a synthetic model writes only made-up words, so it cannot call a tool or follow a schema")
	}
	if err := checkSampling(req.Sampling); err != nil {
		return engine.Result{}, err
	}
	t := &turn{Engine: e, script: script, onAcquire: req.OnAcquire, pacer: pacer{due: time.Now()}, alreadyRead: make([]bool, e.layout.Len())}
	release, err := t.load(ctx)
	if err != nil {
		return engine.Result{}, err
	}
	defer release()
	return t.reply(ctx, req, emit)
}

// Tokenize implements engine.Tokenizer. A word's token is a hash of it.
func (e *Engine) Tokenize(_ context.Context, req engine.Request) (tokens []int32, _ error) {
	for _, m := range conversation(req) {
		for word := range strings.FieldsSeq(m.Signed()) {
			tokens = append(tokens, int32(digest([]byte(word))>>33))
		}
	}
	return tokens, nil
}

// conversation returns a request's messages. A bare prompt is treated as one message from the user.
func conversation(req engine.Request) []engine.Message {
	if len(req.Messages) == 0 && req.Prompt != "" {
		return []engine.Message{{Role: "user", Content: req.Prompt}}
	}
	return req.Messages
}

// Close implements engine.Engine. It does not close the weights, which belong to the caller.
func (e *Engine) Close() error { return nil }
