package anthropic

import (
	"encoding/json"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
)

// An answer formats a reply as an Anthropic message, whose content is a list of blocks.
type answer struct {
	conn      *api.Conn
	id, model string
	// edits reports on what context_management has cleared.
	edits []api.Object
	// mayNotBeginWithText is asked before a block is opened ahead of the reply. An empty block of reasoning is harmless, but
	// Anthropic's libraries parse each block of text by the request's schema.
	mayNotBeginWithText func() bool

	// blocks counts the content blocks that have been streamed. Only the last of them can still grow.
	blocks int
	// lastType is the type of the last block, such as "text".
	lastType string
}

func (a *answer) whole(reply api.Reply) api.Object {
	content := []api.Object{}
	if reply.Reasoning != "" {
		content = append(content, thinking(reply.Reasoning))
	}
	if reply.Content != "" {
		content = append(content, text(reply.Content))
	}
	for _, call := range reply.Calls {
		content = append(content, toolUse(call, call.Arguments))
	}
	message := a.message(content, reply)
	message["stop_reason"], message["stop_sequence"] = stop(reply)
	return a.withEdits(message)
}

func (a *answer) withEdits(fields api.Object) api.Object {
	if a.edits != nil {
		fields["context_management"] = api.Object{"applied_edits": a.edits}
	}
	return fields
}

func (a *answer) message(content []api.Object, reply api.Reply) api.Object {
	return a.conn.WithModel(api.Object{
		"id": a.id, "type": "message", "role": "assistant",
		"content": content, "stop_reason": nil, "stop_sequence": nil, "usage": usage(reply),
	}, a.model)
}

func (a *answer) Begin() {
	a.send("message_start", api.Object{"message": a.message([]api.Object{}, api.Reply{})})
}

// Idle sends an empty piece of the open block, and opens the one that the reply is expected to begin with if there is none yet.
// A ping alone would not do: Anthropic's libraries drop it, and their callers time the events that remain.
func (a *answer) Idle() {
	a.send("ping", api.Object{})
	switch {
	case a.blocks > 0:
	case a.mayNotBeginWithText():
		a.open(thinking(""))
	default:
		a.open(text(""))
	}
	a.grow("")
}

func (a *answer) Piece(p engine.Piece) {
	switch {
	case p.Call != nil:
		a.open(toolUse(*p.Call, "{}"))
		a.grow(p.Call.Arguments)
	case p.Reasoning != "":
		if a.lastType != "thinking" {
			a.open(thinking(""))
		}
		a.grow(p.Reasoning)
	default:
		if a.lastType != "text" {
			a.open(text(""))
		}
		a.grow(p.Content)
	}
}

func (a *answer) open(empty api.Object) {
	a.closeBlock()
	a.send("content_block_start", api.Object{"index": a.blocks, "content_block": empty})
	a.blocks++
	a.lastType = empty["type"].(string)
}

// grow adds to the open block.
func (a *answer) grow(more string) {
	delta := api.Object{"type": a.lastType + "_delta", a.lastType: more}
	if a.lastType == "tool_use" {
		delta = api.Object{"type": "input_json_delta", "partial_json": more}
	}
	// Any piece may be the last, if the reply then fails.
	a.send("content_block_delta", a.conn.WithVersion(api.Object{"index": a.blocks - 1, "delta": delta}))
}

func (a *answer) closeBlock() {
	if a.lastType == "thinking" {
		// In a stream, clients take the signature only from this event.
		delta := api.Object{"type": "signature_delta", "signature": signature}
		a.send("content_block_delta", a.conn.WithVersion(api.Object{"index": a.blocks - 1, "delta": delta}))
	}
	if a.blocks > 0 {
		a.send("content_block_stop", api.Object{"index": a.blocks - 1})
	}
}

func (a *answer) End(reply api.Reply) {
	a.closeBlock()
	reason, sequence := stop(reply)
	delta := api.Object{"stop_reason": reason, "stop_sequence": sequence}
	// The model's version is sent again here, because after a long wait the message begins before the version is known.
	a.send("message_delta", a.withEdits(a.conn.WithVersion(api.Object{"delta": delta, "usage": usage(reply)})))
	a.send("message_stop", api.Object{})
}

func (a *answer) Fail(f *api.Failure) { a.conn.Event("error", Error(f)) }

func (a *answer) send(kind string, fields api.Object) {
	fields["type"] = kind
	a.conn.Event(kind, fields)
}

func text(s string) api.Object { return api.Object{"type": "text", "text": s} }

// signature is the dummy that each block of reasoning has, because clients drop blocks that have none.
const signature = "unsigned"

func thinking(s string) api.Object {
	return api.Object{"type": "thinking", "thinking": s, "signature": signature}
}

func toolUse(call engine.Call, input string) api.Object {
	return api.Object{"type": "tool_use", "id": call.ID, "name": call.Name, "input": json.RawMessage(input)}
}

func stop(reply api.Reply) (reason string, sequence any) {
	switch {
	case reply.Finish == engine.FinishLength:
		return "max_tokens", nil
	case reply.Finish == engine.FinishCalls:
		return "tool_use", nil
	case reply.Stop != "":
		return "stop_sequence", reply.Stop
	}
	return "end_turn", nil
}

func usage(r api.Reply) api.Object {
	return api.Object{
		"input_tokens": r.PromptTokens - r.CachedTokens, "output_tokens": r.ReplyTokens,
		"cache_read_input_tokens": r.CachedTokens, "cache_creation_input_tokens": 0,
	}
}
