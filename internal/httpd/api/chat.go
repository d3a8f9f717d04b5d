package api

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// A completion is a whole answer, or one event of a streamed one.
type completion struct {
	ID      string   `json:"id"`
	Object  string   `json:"object"`
	Created int64    `json:"created"`
	Model   string   `json:"model"`
	Choices []choice `json:"choices"`
	Usage   *usage   `json:"usage,omitempty"`
}

type choice struct {
	Index        int             `json:"index"`
	Message      *engine.Message `json:"message,omitempty"`
	Delta        *delta          `json:"delta,omitempty"`
	FinishReason *string         `json:"finish_reason"`
}

type delta struct {
	Role    string `json:"role,omitempty"`
	Content string `json:"content,omitempty"`
}

type usage struct {
	PromptTokens     int `json:"prompt_tokens"`
	CompletionTokens int `json:"completion_tokens"`
	TotalTokens      int `json:"total_tokens"`
}

func usageOf(r engine.Result) *usage {
	return &usage{r.PromptTokens, r.ReplyTokens, r.PromptTokens + r.ReplyTokens}
}

func finishReason(r engine.Result) *string {
	if r.Finish == engine.FinishLength {
		return new("length")
	}
	return new("stop")
}

// An exchange is one request for a completion.
type exchange struct {
	backend Backend
	*chatRequest
	req     engine.Request
	id      string
	created int64
}

func (h handler) chat(w http.ResponseWriter, r *http.Request) {
	// The server notices that a client has gone only once the body has been read.
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxRequestBytes))
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		refuse(http.StatusRequestEntityTooLarge, "too_large", "a request may have up to %d bytes", maxRequestBytes).write(w)
		return
	}
	x := exchange{backend: h.backend, id: "chatcmpl-" + rand.Text(), created: time.Now().Unix()}
	if err == nil {
		x.chatRequest, x.req, err = parseChat(body)
	}
	switch {
	case err != nil:
		refuse(http.StatusBadRequest, "invalid_request", "%v", err).write(w)
	case x.Stream:
		x.stream(r.Context(), w)
	default:
		x.answer(r.Context(), w)
	}
}

func (x exchange) completion(object string, choices ...choice) completion {
	return completion{ID: x.id, Object: object, Created: x.created, Model: x.Model, Choices: append([]choice{}, choices...)}
}

// answer sends nothing until the reply is complete. Padding would keep the
// connection busy, but would commit us to status 200, and clients would then
// take a failure for an empty reply.
func (x exchange) answer(ctx context.Context, w http.ResponseWriter) {
	var reply strings.Builder
	result, err := x.backend.Chat(ctx, x.Model, x.req, func(piece engine.Piece) error {
		reply.WriteString(piece.Content)
		return nil
	})
	if err != nil {
		failureOf(err).write(w)
		return
	}
	message := &engine.Message{Role: "assistant", Content: reply.String()}
	c := x.completion("chat.completion", choice{Message: message, FinishReason: finishReason(result)})
	c.Usage = usageOf(result)
	writeJSON(w, http.StatusOK, c)
}

func (x exchange) stream(ctx context.Context, w http.ResponseWriter) {
	const object = "chat.completion.chunk"
	events := newEventStream(w)
	defer events.close()

	role := "assistant" // only the first event names it
	send := func(text string, finish *string) error {
		d := &delta{Role: role, Content: text}
		role = ""
		return events.send(x.completion(object, choice{Delta: d, FinishReason: finish}))
	}
	var held string // the start of a character, which JSON cannot carry
	result, err := x.backend.Chat(ctx, x.Model, x.req, func(piece engine.Piece) error {
		var text string
		text, held = engine.WholeRunes(held + piece.Content)
		if text == "" {
			return nil
		}
		return send(text, nil)
	})
	if err != nil {
		events.fail(failureOf(err))
		return
	}
	// From here on there is no work left to spare if the client has gone.
	_ = send(held, finishReason(result))
	if x.StreamOptions.IncludeUsage {
		c := x.completion(object)
		c.Usage = usageOf(result)
		_ = events.send(c)
	}
	_ = events.write("data: [DONE]")
}
