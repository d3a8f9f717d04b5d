// Package api serves the part of OpenAI's HTTP API that chat programs use.
// It answers whoever asks: package endpoint decides who may.
package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// ErrUnknownModel is for a Backend to wrap, so that a client is told 404.
var ErrUnknownModel = errors.New("unknown model")

// Backend is the chatter behind the API.
type Backend interface {
	// Models returns the names of the models that Chat takes.
	Models(ctx context.Context) ([]string, error)
	// Chat is engine.Engine's, for a model by name.
	Chat(ctx context.Context, model string, req engine.Request, emit func(engine.Piece) error) (engine.Result, error)
}

// New returns the handler of the paths under /v1/.
func New(backend Backend) http.Handler {
	h := handler{backend}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /v1/models", h.models)
	mux.HandleFunc("GET /v1/models/{name...}", h.model)
	mux.HandleFunc("POST /v1/chat/completions", h.chat)
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		Refuse(w, http.StatusNotFound, "unknown_url",
			"there is no %s %.100s; try GET /v1/models or POST /v1/chat/completions", r.Method, r.URL.Path)
	})
	return mux
}

type handler struct{ backend Backend }

type model struct {
	ID      string `json:"id"`
	Object  string `json:"object"`
	Created int64  `json:"created"` // clients require it, but a catalogue has no dates
	OwnedBy string `json:"owned_by"`
}

func newModel(name string) model { return model{ID: name, Object: "model", OwnedBy: "kestrel"} }

func (h handler) models(w http.ResponseWriter, r *http.Request) {
	names, err := h.backend.Models(r.Context())
	if err != nil {
		failureOf(err).write(w)
		return
	}
	models := make([]model, len(names))
	for i, name := range names {
		models[i] = newModel(name)
	}
	writeJSON(w, http.StatusOK, map[string]any{"object": "list", "data": models})
}

func (h handler) model(w http.ResponseWriter, r *http.Request) {
	name := r.PathValue("name")
	names, err := h.backend.Models(r.Context())
	if err == nil && !slices.Contains(names, name) {
		err = fmt.Errorf("%w %.100q", ErrUnknownModel, name)
	}
	if err != nil {
		failureOf(err).write(w)
		return
	}
	writeJSON(w, http.StatusOK, newModel(name))
}

// A failure is an error as OpenAI's clients expect it.
type failure struct {
	status  int
	Message string `json:"message"`
	Type    string `json:"type"`
	Code    string `json:"code"`
}

// Refuse turns a request away, in the form that chat programs show to their users.
func Refuse(w http.ResponseWriter, status int, code, format string, args ...any) {
	refuse(status, code, format, args...).write(w)
}

// refuse blames the request.
func refuse(status int, code, format string, args ...any) *failure {
	return &failure{status, fmt.Sprintf(format, args...), "invalid_request_error", code}
}

func failureOf(err error) *failure {
	if errors.Is(err, ErrUnknownModel) {
		return refuse(http.StatusNotFound, "model_not_found", "%v", err)
	}
	return &failure{http.StatusServiceUnavailable, err.Error(), "server_error", "unavailable"}
}

func (f *failure) body() any { return map[string]any{"error": f} }

func (f *failure) write(w http.ResponseWriter) {
	// The node has already tried for as long as is useful. The official clients
	// would silently make their user wait that long twice more.
	w.Header().Set("X-Should-Retry", "false")
	writeJSON(w, f.status, f.body())
}

func writeJSON(w http.ResponseWriter, status int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // a client that has gone needs no answer
}
