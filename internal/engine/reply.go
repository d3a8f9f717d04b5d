package engine

// Piece is the next part of a reply. Exactly one of its fields is set. Text is in
// whole characters, and has none of the model's markup.
type Piece struct {
	Content   string
	Reasoning string
	// Call is a complete tool call. It is never sent in parts, because its arguments must first be
	// checked to be a JSON object.
	Call *Call
	// Odds belongs to the next token, and comes before whatever that adds to the reply.
	Odds *Odds `json:",omitempty"`
	// Vector belongs to the next of the request's Texts.
	Vector *Vector `json:",omitempty"`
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
	// CachedTokens counts the prompt's tokens that did not have to be computed, because an earlier
	// chat had computed them.
	CachedTokens int
	ReplyTokens  int
	// ReasoningTokens counts the reply's tokens that were reasoning, and not the answer.
	ReasoningTokens int

	// NotKept, unless it is empty, says why some weights that the reply used are not on the disk,
	// although they fit the cache. The engine goes on trying to save them.
	NotKept string
}

// Finish is the reason why a reply ended.
type Finish int

const (
	// FinishStop means that the model ended the reply, or that the reply reached a stop string.
	FinishStop Finish = iota
	// FinishLength means that the reply reached MaxTokens, or filled the model's context.
	FinishLength
	// FinishCalls means that the model has called tools, and is waiting for their results.
	FinishCalls
)
