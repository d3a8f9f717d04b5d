package engine

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"time"
)

// Request asks for the next message of a conversation. If only Messages is set, the engine always
// picks the likeliest token, and applies its own limit on the reply's length.
type Request struct {
	Messages []Message
	// SystemIsAdded means that the client sent no system message, and that the opening one has only sentences that an API has added.
	SystemIsAdded bool `json:",omitempty"`
	// Prompt is raw text for the model to continue. It is used only if there are no Messages. No
	// chat template is applied to it, and all of the reply is content.
	Prompt string
	// Gap, unless it is nil, asks for the text that belongs between Prompt, which may then be empty, and Gap.Suffix.
	Gap *Gap `json:",omitempty"`
	// Texts, unless it is nil, takes the place of both. It asks an embedding or reranking model for vectors.
	Texts *Texts `json:",omitempty"`

	// Tools lists the tools that the model may call. To demand a certain tool, offer only that one
	// and set MustCall.
	Tools []Tool
	// Forbidden lists tools that the model may know from the conversation, but must not call now. It
	// is not told of them, and the reply fails if it calls one.
	Forbidden []Tool `json:",omitempty"`
	// MustCall forces the reply to be a call of one of the Tools.
	MustCall bool
	// OneCall ends the reply where a second call would begin. The model can make that call in its next reply.
	OneCall bool `json:",omitempty"`
	// Schema is a JSON schema that the reply's content must match. For any JSON object, use
	// {"type": "object"}. The field is omitted when empty, because a nil value would otherwise be
	// decoded as the text "null".
	Schema json.RawMessage `json:",omitempty"`
	// SchemaPurpose tells the model what the reply that matches Schema is for. It may be empty.
	SchemaPurpose string `json:",omitempty"`
	// Effort says how much the model should reason before it answers. A model that cannot reason
	// ignores it.
	Effort Effort
	// Variables has further variables for the chat template, each in JSON. They replace none that the engine sets.
	Variables map[string]string `json:",omitempty"`

	Sampling Sampling
	// Alternatives, if it is given, asks for the Odds of each token of the reply, with that many of the likeliest tokens.
	Alternatives Optional[int] `json:",omitzero"`
	// MaxTokens limits the length of the reply, including its reasoning.
	MaxTokens int
	// ContextTokens, if it is positive, limits the prompt and the reply together. It cannot raise the
	// engine's own limit.
	ContextTokens int `json:",omitempty"`
	// Stop lists strings that end the reply. The reply's content stops just before the first of
	// them.
	Stop []string

	// OnAcquire, if it is not nil, is told each group of slices that the engine acquires for this request, just
	// before the engine waits for them. It is not sent to another process with the request.
	OnAcquire func(slices []int) `json:"-"`
	// Patient means that a person sees what the chat waits for, and can stop it. It then outlasts an outage of its weights' sources.
	Patient bool `json:",omitempty"`
	// Unsaved means that the conversation's context must not be written to the disk.
	Unsaved bool
	// KeepAlive, if it is given, changes how long the model stays loaded after its last chat. A negative time means no limit.
	KeepAlive Optional[time.Duration] `json:",omitzero"`
}

// Gap describes what follows a gap in a file, and some other files that may help to fill it.
type Gap struct {
	Suffix string
	Others []File
	// MinIndent ends the reply at a later line that begins with fewer spaces and tabs than this.
	MinIndent int `json:",omitempty"`
	// MaxTime, if it is positive, ends the reply at the first line break that comes this long after its first token.
	MaxTime time.Duration `json:",omitempty"`
}

// File is a file of source code, or a part of one.
type File struct {
	Name string `json:"filename"`
	Text string `json:"text"`
}

// CannotFill is the reason for refusing a Gap to a model that has no markers for one.
const CannotFill = "this model was not trained to fill a gap in a text, so it takes no suffix; choose a model for completing code"

// Message is one message of a conversation.
type Message struct {
	// Role says who wrote the message: "system", "user", "assistant" or "tool".
	Role    string `json:"role"`
	Content string `json:"content"`

	Pictures []Picture `json:"-"`

	// Reasoning and Calls are set only in the assistant's messages.
	Reasoning string `json:"-"`
	Calls     []Call `json:"-"`

	// Name is the name of the tool or the participant that wrote the message. It may be empty.
	Name string `json:"-"`
	// CallID, in a message from a tool, is the ID of the call that it answers. If it is empty, the
	// message answers the first open call of the tool that it names, or else the first open call.
	CallID string `json:"-"`
}

// Tool is a function that the caller offers to run for the model.
type Tool struct {
	Name        string
	Description string
	// Parameters is the JSON schema of the arguments, and may be empty.
	Parameters json.RawMessage
	// Strict means that the reply fails if the arguments of a call do not match Parameters.
	Strict bool `json:",omitempty"`
}

// Call is the model's request to run a Tool.
type Call struct {
	// ID identifies the call in a conversation, and is chosen by the caller. The engine leaves it
	// empty in a reply, so that a reply is the same each time that it is computed.
	ID   string
	Name string
	// Arguments holds the call's arguments, as a JSON object.
	Arguments string
}

// NewCallID returns a random ID for a call.
func NewCallID() string { return "call_" + rand.Text() }

// Effort is how much a model reasons before it answers. The zero value leaves that to the model.
// Most models distinguish only between EffortNone and the other levels.
type Effort string

// These are the levels of reasoning effort that a request can ask for.
const (
	EffortNone   Effort = "none"
	EffortLow    Effort = "low"
	EffortMedium Effort = "medium"
	EffortHigh   Effort = "high"
	// EffortExtraHigh and EffortMax each stand for the other, or else for EffortHigh, with a model that lacks it.
	EffortExtraHigh Effort = "xhigh"
	EffortMax       Effort = "max"
	// EffortOn asks for reasoning, and leaves its level to the model.
	EffortOn Effort = "on"
)

// RequestError means that the request itself is invalid, so sending it again will not help.
type RequestError struct{ Reason string }

func (e *RequestError) Error() string { return e.Reason }

// Refuse returns a *RequestError with a formatted reason.
func Refuse(format string, args ...any) error {
	return &RequestError{Reason: fmt.Sprintf(format, args...)}
}

// TooLongError means that a conversation fills the model's context, leaving no room for a reply.
// PromptTokens is only an estimate if it is far above ContextTokens.
type TooLongError struct {
	PromptTokens, ContextTokens int
	// ByRequest means that the limit is the request's, and not the engine's.
	ByRequest bool
}

func (e *TooLongError) Error() string {
	setting := "--context"
	if e.ByRequest {
		setting = "the request's num_ctx"
	}
	return fmt.Sprintf("the conversation has %d tokens, but the context holds only %d, including the reply; shorten it, or raise %s",
		e.PromptTokens, e.ContextTokens, setting)
}

// ReplyLimit returns how many tokens the reply to a prompt may have, given the size of the engine's context. It returns a
// *TooLongError if there is room for none.
func (r Request) ReplyLimit(promptTokens, contextTokens int) (int, error) {
	byRequest := r.ContextTokens > 0 && r.ContextTokens < contextTokens
	if byRequest {
		contextTokens = r.ContextTokens
	}
	limit := contextTokens - promptTokens
	if limit <= 0 {
		return 0, &TooLongError{PromptTokens: promptTokens, ContextTokens: contextTokens, ByRequest: byRequest}
	}
	if r.MaxTokens > 0 {
		limit = min(limit, r.MaxTokens)
	}
	return limit, nil
}

// Signed returns the message's content, after the name of its writer if it has one.
func (m Message) Signed() string {
	if m.Name == "" {
		return m.Content
	}
	return m.Name + ": " + m.Content
}
