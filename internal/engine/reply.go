package engine

// Piece is the next part of a reply. Exactly one of its fields is set. Text is in
// whole characters, and has none of the model's markup.
type Piece struct {
	Content   string
	Reasoning string
	// Call comes whole, once its arguments are known to be a JSON object.
	Call *Call
}

// Append adds a piece of a reply to the assistant's message.
func (m *Message) Append(p Piece) {
	m.Content += p.Content
	m.Reasoning += p.Reasoning
	if p.Call != nil {
		m.Calls = append(m.Calls, *p.Call)
	}
}

// Result describes a finished reply.
type Result struct {
	Finish Finish
	// Stop is the stop string that ended the reply, if one did.
	Stop string

	PromptTokens int
	// CachedTokens are those of the prompt that an earlier chat had already computed.
	CachedTokens int
	ReplyTokens  int
	// ReasoningTokens are those of the reply that went into reasoning.
	ReasoningTokens int
}

// Finish is why a reply ended.
type Finish int

// The reasons for which a reply ends.
const (
	FinishStop   Finish = iota // the model ended it, or a stop string did
	FinishLength               // it reached MaxTokens, or the end of the context
	FinishCalls                // the model waits for the results of its calls
)
