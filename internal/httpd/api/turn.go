package api

import (
	"crypto/rand"
	"maps"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

const (
	maxStops     = 16
	maxStopBytes = 256
)

// Turn is a request for one reply, in a form that all the APIs are translated into.
type Turn struct {
	Model string
	engine.Request
	// Seed is the seed for sampling. If it is nil or negative, a random one is used, so that asking again gives another
	// reply.
	Seed *int64
}

// Reply is a finished reply. Each of its tool calls has been given an ID.
type Reply struct {
	engine.Message
	engine.Result
	// PromptTime is the wait for the reply's first piece, and ReplyTime is the time from then to its end. Both include
	// downloads.
	PromptTime, ReplyTime time.Duration
}

// ContinuesReply reports whether a text of the assistant's is joined to the one before it as it is. A streamed reply is
// divided only where reasoning comes between, and then goes on with a paragraph break of its own.
func ContinuesReply(text string) bool { return strings.HasPrefix(text, "\n\n") }

// NewID returns a random id for a part of a response, such as a message or a tool call.
func NewID(prefix string) string { return prefix + rand.Text() }

// Choose applies a request's tool_choice. The mode is "auto" (or empty), "none" or "required". If name is not empty, the
// model must call the tool of that name.
func (t *Turn) Choose(mode, name string) error {
	switch {
	case name != "":
		t.Tools = slices.DeleteFunc(t.Tools, func(tool engine.Tool) bool { return tool.Name != name })
		t.MustCall = true
	case mode == "required":
		t.MustCall = true
	case mode == "none":
		t.Forbidden = t.Tools
		t.Tools = nil
	case mode != "" && mode != "auto":
		return engine.Refuse("tool_choice %.20q is not supported", mode)
	}
	if t.MustCall && len(t.Tools) == 0 {
		return engine.Refuse("tool_choice names a tool that is not in the request's list of tools")
	}
	return nil
}

// Limit applies the limits on a reply's length that a request gives, by the names of their fields. The lowest holds.
func (t *Turn) Limit(limits map[string]engine.Optional[int]) error {
	for _, field := range slices.Sorted(maps.Keys(limits)) {
		switch limit := limits[field]; {
		case limit == engine.Given(0):
			return engine.Refuse("%s must be at least 1, or -1 for no limit", field)
		case limit.Value > 0 && (t.MaxTokens <= 0 || limit.Value < t.MaxTokens):
			t.MaxTokens = limit.Value
		}
	}
	return nil
}

// RefusePrefill returns an error if the last message is the assistant's. A client that sends one expects it to be continued, and
// the engine would begin another reply instead. An empty one is only a placeholder, and is removed.
func (t *Turn) RefusePrefill() error {
	last := len(t.Messages) - 1
	if last < 0 || t.Messages[last].Role != "assistant" {
		return nil
	}
	if m := t.Messages[last]; m.Content != "" || m.Reasoning != "" || len(m.Calls) > 0 {
		return engine.Refuse("the last of the messages must not be the assistant's: the engine cannot continue a reply that has been begun")
	}
	t.Messages = t.Messages[:last]
	return t.RefusePrefill()
}

// request checks the turn, and fills in what a client may leave out.
func (t Turn) request() (engine.Request, error) {
	req := t.Request
	req.MaxTokens = max(req.MaxTokens, 0) // Clients of llama.cpp and Ollama send -1 or -2 for no limit.
	switch {
	case t.Model == "":
		return req, engine.Refuse("the field model is required; GET /v1/models lists the models")
	case len(req.Messages) == 0 && req.Prompt == "":
		return req, engine.Refuse("the request has no messages and no prompt")
	case len(req.Stop) > maxStops || slices.ContainsFunc(req.Stop, func(s string) bool { return len(s) > maxStopBytes }):
		return req, engine.Refuse("the field stop may have at most %d strings, of at most %d bytes each", maxStops, maxStopBytes)
	}
	var err error
	req.Messages, err = plainRoles(req.Messages)
	if err != nil {
		return req, err
	}
	sampling := &req.Sampling
	sampling.Recommended = true
	sampling.Seed = mathrand.Int64()
	if t.Seed != nil && *t.Seed >= 0 {
		sampling.Seed = *t.Seed
	}
	if sampling.TopP == engine.Given(0.0) { // A top_p of 0 leaves only the likeliest token, as a temperature of 0 does.
		sampling.Temperature = engine.Given(0.0)
	}
	if sampling.TopK.Value == -1 { // Clients of vLLM send a top_k of -1 for no limit.
		sampling.TopK.Value = 0
	}
	return req, sampling.Check()
}

// plainRoles returns the messages with only the roles that chat templates know. It also joins the system messages at the
// start into one, because some clients send several and some templates allow only one.
func plainRoles(messages []engine.Message) (plain []engine.Message, _ error) {
	var opening []string
	for _, m := range messages {
		if m.Role == "developer" {
			m.Role = "system"
		}
		switch {
		case !slices.Contains([]string{"system", "user", "assistant", "tool"}, m.Role):
			return nil, engine.Refuse("a message has the role %.20q; use system, user, assistant or tool", m.Role)
		case m.Role == "system" && len(plain) == 0:
			opening = append(opening, m.Signed())
		default:
			plain = append(plain, m)
		}
	}
	if opening != nil {
		plain = slices.Insert(plain, 0, engine.Message{Role: "system", Content: strings.Join(opening, "\n\n")})
	}
	return plain, nil
}
