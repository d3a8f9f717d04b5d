// Package anthropic serves Anthropic's Messages API.
package anthropic

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
)

// Mount adds /v1/messages to mux.
func Mount(mux *http.ServeMux, backend api.Backend) {
	mux.Handle("POST /v1/messages", api.Dialect(Error).Handler(func(c *api.Conn) error {
		r, t, err := read(c)
		if err != nil {
			return err
		}
		a := &answer{conn: c, id: api.NewID("msg_"), model: r.Model, edits: r.applied}
		a.mayNotBeginWithText = func() bool { return mayNotBeginWithText(c.Context(), backend, r, t) }
		if r.Stream {
			return c.Stream(backend, t, a)
		}
		return c.Answer(backend, t, a.whole)
	}))
	mux.Handle("POST /v1/messages/count_tokens", api.Dialect(Error).Handler(func(c *api.Conn) error {
		_, t, err := read(c)
		if err != nil {
			return err
		}
		tokens, err := c.Tokenize(backend, t)
		count := len(tokens)
		if long, ok := errors.AsType[*engine.TooLongError](err); ok {
			count = long.PromptTokens
		} else if err != nil {
			return err
		}
		c.JSON(api.Object{"input_tokens": count})
		return nil
	}))
	unknown := api.Dialect(Error).Handler(func(c *api.Conn) error {
		return api.Fail(http.StatusNotFound, "unknown_url", "there is no %s %.100s; try POST /v1/messages", c.Request.Method, c.Request.URL.Path)
	})
	mux.Handle("/v1/messages", unknown)
	mux.Handle("/v1/messages/", unknown)
}

// lookUpTime limits how long a sign of life waits for the list of models.
const lookUpTime = time.Second

// mayNotBeginWithText reports whether a reply may begin with reasoning, or with a call where its text must match a schema.
func mayNotBeginWithText(ctx context.Context, backend api.Backend, r request, t api.Turn) bool {
	isOff := t.Effort == engine.EffortNone
	isAsked := !isOff && (t.Effort != "" || r.Thinking.Type == "adaptive")
	if isAsked || (t.Schema != nil && len(t.Tools) > 0) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, lookUpTime)
	defer cancel()
	model, err := api.Find(ctx, backend, t.Model)
	if t.Schema != nil {
		// Some models reason even if they are told not to.
		return err != nil || model.Facts.Reasons
	}
	return model.Facts.Reasons && !isOff
}

func read(c *api.Conn) (r request, t api.Turn, err error) {
	if err := c.Read(&r, "speed", "fallbacks", "fallback_credit_token", "anthropic_version"); err != nil {
		return r, t, err
	}
	if r.Thread != nil {
		return r, t, api.Fail(http.StatusBadRequest, threadRefusal, "the field thread is not supported; send the whole conversation in each request")
	}
	t, err = r.turn()
	return r, t, err
}

// threadRefusal is the error code that tells Anthropic's clients to go on without a thread, which is a conversation that the
// server keeps.
const threadRefusal = "thread_unsupported_request"

// Error formats a failure as Anthropic's clients expect it.
func Error(f *api.Failure) any {
	kind := "api_error"
	message := f.Error()
	switch f.Status {
	case http.StatusBadRequest:
		kind = "invalid_request_error"
	case http.StatusUnauthorized:
		kind = "authentication_error"
	case http.StatusForbidden:
		kind = "permission_error"
	case http.StatusNotFound:
		kind = "not_found_error"
	case http.StatusRequestEntityTooLarge:
		kind = "request_too_large"
	}
	if long, ok := errors.AsType[*engine.TooLongError](f.Err); ok {
		// Some of Anthropic's clients look for the exact words "prompt is too long" in an error, and then shorten
		// the conversation by themselves.
		message = fmt.Sprintf("prompt is too long: %d tokens > %d maximum; %s", long.PromptTokens, long.ContextTokens, message)
	}
	failure := api.Object{"type": kind, "message": message}
	if f.Code == threadRefusal {
		failure["details"] = api.Object{"error_code": threadRefusal, "unsupported": []string{}}
	}
	return api.Object{"type": "error", "error": failure}
}
