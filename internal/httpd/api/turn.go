package api

import (
	"crypto/rand"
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

// Turn is a request for one reply, in no API's words.
type Turn struct {
	Model string
	engine.Request
	// Seed is drawn at random if it is missing or negative, so that asking again gives another reply.
	Seed *int64
	// OneCall keeps only the first of the reply's calls.
	OneCall bool
}

// Reply is a finished reply. Each of its calls has an ID.
type Reply struct {
	engine.Message
	engine.Result
	// PromptTime is the wait for the first piece, and ReplyTime the rest. Both include downloads.
	PromptTime, ReplyTime time.Duration
}

// NewID returns a name for something in an answer, such as a message or a call.
func NewID(prefix string) string { return prefix + rand.Text() }

// Choose applies a client's choice among the tools: "auto" or none given, "none", or "required".
// A name, if there is one, is that of the tool that must be called.
func (t *Turn) Choose(mode, name string) error {
	switch {
	case name != "":
		t.Tools = slices.DeleteFunc(t.Tools, func(tool engine.Tool) bool { return tool.Name != name })
		t.MustCall = true
	case mode == "required":
		t.MustCall = true
	case mode == "none":
		t.Tools = nil
	case mode != "" && mode != "auto":
		return engine.Refuse("tool_choice %.20q is not supported", mode)
	}
	if t.MustCall && len(t.Tools) == 0 {
		return engine.Refuse("tool_choice demands a tool that is not among the tools")
	}
	return nil
}

// request checks the turn, and fills in what a client may leave out.
func (t Turn) request() (engine.Request, error) {
	req := t.Request
	req.MaxTokens = max(req.MaxTokens, 0) // clients of llama.cpp and Ollama write no limit as -1 or -2
	switch {
	case t.Model == "":
		return req, engine.Refuse("model is required; GET /v1/models lists them")
	case len(req.Messages) == 0 && req.Prompt == "":
		return req, engine.Refuse("there are no messages and no prompt")
	case len(req.Stop) > maxStops || slices.ContainsFunc(req.Stop, func(s string) bool { return len(s) > maxStopBytes }):
		return req, engine.Refuse("stop takes up to %d strings of up to %d bytes", maxStops, maxStopBytes)
	}
	var err error
	req.Messages, err = plainRoles(req.Messages)
	if err != nil {
		return req, err
	}
	sampling := &req.Sampling
	sampling.Recommended, sampling.Seed = true, mathrand.Int64()
	if t.Seed != nil && *t.Seed >= 0 {
		sampling.Seed = *t.Seed
	}
	if sampling.TopP == engine.Given(0.0) { // which leaves only the likeliest token
		sampling.Temperature = engine.Given(0.0)
	}
	if sampling.TopK.Value == -1 { // vLLM's word for no limit
		sampling.TopK.Value = 0
	}
	return req, sampling.Check()
}

// plainRoles returns the messages in the roles that chat templates know. It also joins the
// system messages at the start: agents send several, and some templates allow only one.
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
			opening = append(opening, m.Content)
		default:
			plain = append(plain, m)
		}
	}
	if opening != nil {
		plain = slices.Insert(plain, 0, engine.Message{Role: "system", Content: strings.Join(opening, "\n\n")})
	}
	return plain, nil
}
