// Package api is what the chat APIs have in common: the chatter behind them, strict reading of requests, and
// keeping a client waiting through a long download. Packages openai, anthropic and ollama only translate.
//
// The APIs do no access control. Package endpoint does that.
package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// Backend is the volunteer behind the APIs.
type Backend interface {
	// List returns every version of every model that the volunteer knows of.
	List(ctx context.Context) ([]inventory.Model, error)
	// Chatter returns the volunteer's chatter, and starts it if it is not running yet.
	Chatter() (Chatter, error)
	// ChatFailed is told why a chat failed, unless its client had already gone.
	ChatFailed(model string, err error)
}

// Chatter is what the APIs ask of a node.Chatter.
type Chatter interface {
	Show(ctx context.Context, model string) (inventory.Model, error)
	Chat(ctx context.Context, model string, req engine.Request, out chatter.Callbacks) (engine.Result, error)
	Tokenize(ctx context.Context, model string, req engine.Request) ([]int32, error)
	Pull(ctx context.Context, model string, all bool) (inventory.Model, error)
	Remove(ctx context.Context, model string) (freedBytes int64, err error)
	KeepAlive(ctx context.Context, model string, keepAlive time.Duration) (loaded bool, err error)
	Progress(ctx context.Context) (chatter.Progress, error)
}

// Models returns one version of each model, preferring the one in the current catalogue. It leaves out versions that were
// signed with a stolen key, and projectors, which answer no request.
func Models(ctx context.Context, backend Backend) ([]inventory.Model, error) {
	versions, err := backend.List(ctx)
	var models []inventory.Model
	for _, v := range versions {
		isOffered := v.Retired != inventory.Disowned && v.Facts.Purpose != gguf.Projecting
		if isOffered && !slices.ContainsFunc(models, func(m inventory.Model) bool { return m.Name == v.Name }) {
			models = append(models, v)
		}
	}
	return models, err
}

// Find returns the model of that name, from among those that Models returns, or the version that NAME@VERSION or NAME~VERSION names.
func Find(ctx context.Context, backend Backend, name string) (inventory.Model, error) {
	versions, err := backend.List(ctx)
	if err != nil {
		return inventory.Model{}, err
	}
	for _, m := range versions {
		byBareName := m.Name == name && m.Retired != inventory.Disowned
		if byBareName || m.Name+"@"+m.Version == strings.Replace(name, "~", "@", 1) {
			return m, nil
		}
	}
	return inventory.Model{}, fmt.Errorf("%w: %.100q", trackerclient.ErrUnknownModel, name)
}

// Failure is an error together with the HTTP status and the error code that the client is sent.
type Failure struct {
	Status int
	// Code is the error's code in OpenAI's API, such as "model_not_found".
	Code string
	Err  error
}

func (f *Failure) Error() string { return f.Err.Error() }

// Fail returns a Failure whose message is formatted as by fmt.Errorf.
func Fail(status int, code, format string, args ...any) *Failure {
	return &Failure{status, code, fmt.Errorf(format, args...)}
}

// failureOf chooses the HTTP status for an error: 4xx if the request is at fault, and otherwise 503.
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
	return &Failure{http.StatusServiceUnavailable, "unavailable", store.ExplainFull(err)}
}
