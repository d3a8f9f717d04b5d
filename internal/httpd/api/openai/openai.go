// Package openai serves OpenAI's API as llama-server does: models, chat completions, completions and responses.
package openai

import (
	"net/http"

	"github.com/kestrel-commons/kestrel/internal/httpd/api"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
)

// Mount adds the paths under /v1/, /tokenize and /infill to mux.
func Mount(mux *http.ServeMux, backend api.Backend) {
	s := &server{backend: backend}
	for pattern, serve := range map[string]func(*api.Conn) error{
		"GET /v1/models":            s.models,
		"GET /v1/models/{name...}":  s.model,
		"POST /v1/chat/completions": s.chat,
		"POST /v1/completions":      s.complete,
		"POST /v1/responses":        s.respond,
		"POST /v1/embeddings":       s.embed,
		"POST /v1/rerank":           s.rerank,
		"POST /infill":              s.infill,
		"POST /tokenize":            s.tokenize,
		"/v1/":                      unknown,
	} {
		mux.Handle(pattern, api.Dialect(Error).Handler(serve))
	}
}

// Error formats a failure as OpenAI's clients expect it.
func Error(f *api.Failure) any {
	kind := "invalid_request_error"
	if f.Status >= http.StatusInternalServerError {
		kind = "server_error"
	}
	return api.Object{"error": api.Object{"message": f.Error(), "type": kind, "code": f.Code}}
}

type server struct {
	backend   api.Backend
	responses store
}

func unknown(c *api.Conn) error {
	return api.Fail(http.StatusNotFound, "unknown_url",
		"there is no %s %.100s; try GET /v1/models or POST /v1/chat/completions", c.Request.Method, c.Request.URL.Path)
}

func (s *server) models(c *api.Conn) error {
	models, err := api.Models(c.Context(), s.backend)
	if err != nil {
		return err
	}
	data := []api.Object{}
	for _, m := range models {
		data = append(data, describe(m))
	}
	c.JSON(api.Object{"object": "list", "data": data, "has_more": false})
	return nil
}

func (s *server) model(c *api.Conn) error {
	m, err := api.Find(c.Context(), s.backend, c.Request.PathValue("name"))
	if err == nil {
		c.JSON(describe(m))
	}
	return err
}

// describe returns a model's entry in /v1/models. It has Anthropic's fields too, since those clients use the same path. Both
// kinds of client require a date, which a catalogue lacks, so the date is 1970.
func describe(m inventory.Model) api.Object {
	entry := api.Object{
		"id": m.Name, "object": "model", "owned_by": "kestrel", "created": 0,
		"type": "model", "display_name": m.Name, "created_at": "1970-01-01T00:00:00Z",
	}
	if m.ContextTokens > 0 {
		// These are the names that the clients of OpenRouter, vLLM, Anthropic and llama-server look for.
		entry["context_length"] = m.ContextTokens
		entry["max_model_len"] = m.ContextTokens
		entry["max_input_tokens"] = m.ContextTokens
		entry["meta"] = api.Object{"n_ctx": m.ContextTokens, "size": m.Bytes}
	}
	return entry
}
