package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"maps"
	mathrand "math/rand/v2"
	"reflect"
	"regexp"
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

	// newest is the content of the user's newest message. It shares its pictures with that message.
	newest Text
	// lastRole is the role of the last message that is not the system's.
	lastRole string
}

// Add appends a message with some content. The turn is refused if the model cannot be given all of the user's newest message, since
// they want an answer about it. That does not hold just after a tool's result, where some clients put the tool's pictures.
func (t *Turn) Add(m engine.Message, content Text) {
	m.Content = content.Words
	m.Pictures = slices.Clone(content.Pictures)
	t.Messages = append(t.Messages, m)
	isPlaceholder := m.Role == "assistant" && m.Content == "" && m.Reasoning == "" && len(m.Calls) == 0
	if isSystem(m) || isPlaceholder {
		return
	}
	t.newest = Text{}
	if m.Role == "user" && t.lastRole != "tool" {
		t.newest = Text{Pictures: m.Pictures, Foreign: content.Foreign}
	}
	t.lastRole = m.Role
}

func isSystem(m engine.Message) bool { return m.Role == "system" || m.Role == "developer" }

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

// FillBefore asks for the text between the prompt and a suffix, unless that is empty.
func (t *Turn) FillBefore(suffix string) {
	if suffix != "" {
		t.Gap = &engine.Gap{Suffix: suffix}
	}
}

// Offer gives the model the tools that a request lists, and those that have come in its conversation. One of the latter replaces any
// earlier tool of its name.
func (t *Turn) Offer(listed, later []engine.Tool) error {
	places := make(map[string]int)
	for i, tool := range slices.Concat(listed, later) {
		at, isKnown := places[tool.Name]
		switch {
		case !isKnown:
			places[tool.Name] = len(t.Tools)
			t.Tools = append(t.Tools, tool)
		case i >= len(listed):
			t.Tools[at] = tool
		case !isSameTool(t.Tools[at], tool):
			return engine.Refuse("the request has two different tools named %.60q; rename one", tool.Name)
		}
	}
	return nil
}

// isSameTool reports whether two tools differ at most in how their schemas are written.
func isSameTool(a, b engine.Tool) bool {
	var first, second any
	// A schema that is not JSON is refused later.
	_ = json.Unmarshal(a.Parameters, &first)
	_ = json.Unmarshal(b.Parameters, &second)
	return a.Description == b.Description && a.Strict == b.Strict && reflect.DeepEqual(first, second)
}

// Forbid takes back the tools whose names isForbidden picks.
func (t *Turn) Forbid(isForbidden func(name string) bool) {
	var allowed []engine.Tool
	for _, tool := range t.Tools {
		if isForbidden(tool.Name) {
			t.Forbidden = append(t.Forbidden, tool)
		} else {
			allowed = append(allowed, tool)
		}
	}
	t.Tools = allowed
}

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
		t.Forbid(func(string) bool { return true })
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
func (t Turn) request(ctx context.Context) (engine.Request, error) {
	req := t.Request
	req.MaxTokens = max(req.MaxTokens, 0) // Clients of llama.cpp and Ollama send -1 or -2 for no limit.
	pictures := 0
	for _, m := range req.Messages {
		pictures += len(m.Pictures)
	}
	switch {
	case pictures > maxPictures:
		return req, TooLarge("the limit is %d images", maxPictures)
	case t.Model == "":
		return req, engine.Refuse("the field model is required; GET /v1/models lists the models")
	case len(req.Messages) == 0 && req.Prompt == "" && req.Texts == nil && req.Gap == nil:
		return req, engine.Refuse("the request has no messages and no prompt")
	case t.newest.Foreign != "":
		return req, engine.Refuse("%s", t.newest.Foreign)
	case len(req.Stop) > maxStops || slices.ContainsFunc(req.Stop, func(s string) bool { return len(s) > maxStopBytes }):
		return req, engine.Refuse("the field stop may have at most %d strings, of at most %d bytes each", maxStops, maxStopBytes)
	}
	var err error
	req.Messages, err = plainRoles(req.Messages)
	if err = cmp.Or(err, need(ctx, t.newest.Pictures)); err != nil {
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

// billingLine matches what Anthropic's coding client puts before its system prompt, for Anthropic's accounts. It may differ in
// each request, and no earlier turn's context could then be reused.
var billingLine = regexp.MustCompile(`^x-anthropic-billing-header:( *[\w-]+=[^;\n]*;?)* *\n*`)

// withObjectArguments returns past calls with arguments that are JSON objects, as chat templates need. A history from another
// server may have a call that was cut off or malformed.
func withObjectArguments(calls []engine.Call) []engine.Call {
	calls = slices.Clone(calls)
	for i, call := range calls {
		text := strings.TrimSpace(call.Arguments)
		switch {
		case text == "null":
			calls[i].Arguments = "{}"
		case text != "" && (text[0] != '{' || !json.Valid([]byte(text))):
			calls[i].Arguments = PlainJSON(Object{"arguments": call.Arguments})
		}
	}
	return calls
}

// plainRoles returns the messages with only the roles that chat templates know. It also joins the system messages at the
// start into one, because some clients send several and some templates allow only one.
func plainRoles(messages []engine.Message) (plain []engine.Message, _ error) {
	var opening []string
	var pictures []engine.Picture
	for _, m := range messages {
		if m.Role == "developer" {
			m.Role = "system"
		}
		m.Calls = withObjectArguments(m.Calls)
		switch {
		case !slices.Contains([]string{"system", "user", "assistant", "tool"}, m.Role):
			return nil, engine.Refuse("a message has the role %.20q; use system, user, assistant or tool", m.Role)
		case m.Role == "system" && len(plain) == 0:
			if rest := billingLine.ReplaceAllString(m.Content, ""); rest != "" || m.Content == "" {
				m.Content = rest
				opening = append(opening, m.Signed())
				pictures = append(pictures, m.Pictures...)
			}
		default:
			plain = append(plain, m)
		}
	}
	if opening != nil {
		plain = slices.Insert(plain, 0, engine.Message{Role: "system", Content: strings.Join(opening, "\n\n"), Pictures: pictures})
	}
	return plain, nil
}
