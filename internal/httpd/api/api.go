// Package api is what the chat APIs have in common: the chatter behind them, strict reading of requests, and
// keeping a client waiting through a long download. Packages openai, anthropic and ollama only translate.
//
// They answer whoever asks: package endpoint decides who may.
package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
)

// Backend is the volunteer behind the APIs.
type Backend interface {
	// List is node.Node's.
	List(ctx context.Context) ([]node.Model, error)
	// Chatter may have to start one.
	Chatter() (Chatter, error)
}

// Chatter is what the APIs ask of a node.Node.
type Chatter interface {
	Show(ctx context.Context, model string) (node.Model, error)
	Chat(ctx context.Context, model string, req engine.Request, emit func(engine.Piece) error) (engine.Result, error)
	Pull(ctx context.Context, model string, all bool) (node.Model, error)
	Remove(ctx context.Context, model string) (freedBytes int64, err error)
	Progress(ctx context.Context) (node.Progress, error)
}

// Models returns one version of each model: the listed one, if there is one, and never one that is disowned.
func Models(ctx context.Context, backend Backend) ([]node.Model, error) {
	versions, err := backend.List(ctx)
	var models []node.Model
	for _, v := range versions {
		if v.Retired != node.Disowned && !slices.ContainsFunc(models, func(m node.Model) bool { return m.Name == v.Name }) {
			models = append(models, v)
		}
	}
	return models, err
}

// Find returns one of the Models by name.
func Find(ctx context.Context, backend Backend, name string) (node.Model, error) {
	models, err := Models(ctx, backend)
	if err != nil {
		return node.Model{}, err
	}
	for _, m := range models {
		if m.Name == name {
			return m, nil
		}
	}
	return node.Model{}, fmt.Errorf("%w: %.100q", trackerclient.ErrUnknownModel, name)
}

// Failure is an error, with the status and the code that a client is told.
type Failure struct {
	Status int
	Code   string // as OpenAI names it
	Err    error
}

func (f *Failure) Error() string { return f.Err.Error() }

// Fail returns a Failure with a message.
func Fail(status int, code, format string, args ...any) *Failure {
	return &Failure{status, code, fmt.Errorf(format, args...)}
}

// failureOf blames the request where that is at fault, and otherwise the swarm.
func failureOf(err error) *Failure {
	if f, ok := errors.AsType[*Failure](err); ok {
		return f
	}
	if _, ok := errors.AsType[*engine.TooLongError](err); ok {
		return &Failure{http.StatusBadRequest, "context_length_exceeded", err}
	}
	if _, ok := errors.AsType[*engine.RequestError](err); ok {
		return &Failure{http.StatusBadRequest, "invalid_request", err}
	}
	if errors.Is(err, trackerclient.ErrUnknownModel) {
		return &Failure{http.StatusNotFound, "model_not_found", err}
	}
	return &Failure{http.StatusServiceUnavailable, "unavailable", err}
}
