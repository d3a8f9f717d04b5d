package engine

import (
	"encoding/json"
	"fmt"
)

// Request asks for the next message of a conversation. With nothing but Messages,
// it means greedy sampling and the engine's own limit on tokens.
type Request struct {
	Messages []Message
	// Prompt, if there are no Messages, is text to continue. No chat template is
	// applied to it, and all of the reply is content.
	Prompt string

	// Tools are those that the model may call. To forbid calls, offer none; to
	// demand a certain tool, offer only that one and set MustCall.
	Tools []Tool
	// MustCall makes the reply a call of one of the Tools.
	MustCall bool
	// Schema is a JSON schema that the reply's content must match. For any JSON
	// object, use {"type": "object"}.
	Schema json.RawMessage `json:",omitempty"` // or nil would come back from JSON as "null"
	// Effort says how much a model that can reason should do so.
	Effort Effort

	Sampling Sampling
	// MaxTokens limits the reply, with its reasoning.
	MaxTokens int
	// Stop ends the reply where its content would have one of these strings.
	Stop []string

	// OnAcquire, if it is not nil, is told each group of slices that the engine acquires for this request, just
	// before the engine waits for them. It is not sent to another process with the request.
	OnAcquire func(slices []int) `json:"-"`
}

// Message is one turn of a conversation.
type Message struct {
	Role    string `json:"role"` // "system", "user", "assistant" or "tool"
	Content string `json:"content"`

	// Reasoning and Calls belong to the assistant's messages.
	Reasoning string `json:"-"`
	Calls     []Call `json:"-"`

	// CallID says which call a tool's message answers. Without it, the messages
	// answer the calls in order.
	CallID string `json:"-"`
}

// Tool is a function that the caller offers to run for the model.
type Tool struct {
	Name        string
	Description string
	// Parameters is the JSON schema of the arguments, and may be empty.
	Parameters json.RawMessage
}

// Call is the model's request to run a Tool.
type Call struct {
	// ID is the caller's to choose. It is empty in a reply, which has to be the
	// same each time that it is computed.
	ID   string
	Name string
	// Arguments is a JSON object.
	Arguments string
}

// Effort is how much a model reasons before it answers. The zero value leaves it to
// the model. Most models tell only EffortNone from the others.
type Effort string

// The levels of effort.
const (
	EffortNone   Effort = "none"
	EffortLow    Effort = "low"
	EffortMedium Effort = "medium"
	EffortHigh   Effort = "high"
)

// RequestError reports a request that is at fault, so that sending it again is of no use.
type RequestError struct{ Reason string }

func (e *RequestError) Error() string { return e.Reason }

// Refuse returns a *RequestError.
func Refuse(format string, args ...any) error {
	return &RequestError{Reason: fmt.Sprintf(format, args...)}
}

// TooLongError reports a conversation that leaves the context no room for a reply.
type TooLongError struct{ PromptTokens, ContextTokens int }

func (e *TooLongError) Error() string {
	return fmt.Sprintf("the conversation has %d tokens, and the context holds %d with the reply; shorten it, or raise --context",
		e.PromptTokens, e.ContextTokens)
}
