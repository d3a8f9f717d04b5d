package openai

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
)

// A response formats a reply for /v1/responses. Its output is a list of items, of which only the last can still grow.
type response struct {
	conn    *api.Conn
	request responseRequest
	tools   toolIndex
	keep    func(id string, output []item)
	id      string
	created int64

	output []item
	events int
}

func newResponse(c *api.Conn, r responseRequest, keep func(id string, output []item)) *response {
	return &response{conn: c, request: r, tools: r.index(), keep: keep, id: api.NewID("resp_"), created: time.Now().Unix()}
}

func (r *response) whole(reply api.Reply) api.Object {
	if reply.Reasoning != "" {
		r.Piece(engine.Piece{Reasoning: reply.Reasoning})
	}
	if reply.Content != "" {
		r.Piece(engine.Piece{Content: reply.Content})
	}
	for _, call := range reply.Calls {
		r.Piece(engine.Piece{Call: &call})
	}
	return r.finish(reply)
}

func (r *response) Begin() {
	r.send("response.created", api.Object{"response": r.object("in_progress")})
}

// Idle sends a real server-sent event as a keep-alive. An SSE comment line would not do, since some clients time out
// when the gap between real events is long.
func (r *response) Idle() {
	r.send("response.in_progress", api.Object{"response": r.object("in_progress")})
}

func (r *response) Piece(p engine.Piece) {
	switch {
	case p.Call != nil:
		r.call(*p.Call)
	case p.Reasoning != "":
		if r.last().Type != itemReasoning {
			r.open(item{Type: itemReasoning, ID: api.NewID("rs_")})
		}
		r.last().Summary.Words += p.Reasoning
		r.sendAbout("response.reasoning_summary_text.delta", api.Object{"delta": p.Reasoning})
	default:
		if r.last().Type != itemMessage {
			r.open(item{Type: itemMessage, ID: api.NewID("msg_"), Role: "assistant"})
		}
		r.last().Content.Words += p.Content
		r.sendAbout("response.output_text.delta", api.Object{"delta": p.Content, "logprobs": []any{}})
	}
}

// call outputs a call, in the form that its kind of tool has.
func (r *response) call(call engine.Call) {
	called := r.tools[call.Name]
	it := item{Type: itemCall, ID: api.NewID("fc_"), CallID: call.ID, Namespace: called.Namespace, Name: cmp.Or(called.Name, call.Name)}
	switch called.Type {
	case toolCustom:
		it.Type = itemCustomCall
		r.open(it)
		r.last().Input = customInput(call.Arguments)
		r.sendAbout("response.custom_tool_call_input.delta", api.Object{"delta": r.last().Input})
	case toolSearch:
		it.Type = itemSearchCall
		it.Arguments = api.Arguments(call.Arguments)
		r.open(it)
	default:
		r.open(it)
		r.last().Arguments = api.Arguments(call.Arguments)
		r.sendAbout("response.function_call_arguments.delta", api.Object{"delta": call.Arguments})
	}
}

func (r *response) End(reply api.Reply) {
	answer := r.finish(reply)
	r.send("response."+answer["status"].(string), api.Object{"response": answer})
}

// Fail sends both "error" and "response.failed", since clients differ in which of the two they look for.
func (r *response) Fail(f *api.Failure) {
	event := Error(f).(api.Object)
	event["code"] = f.Code
	event["message"] = f.Error()
	r.send("error", event)
	answer := r.object("failed")
	answer["error"] = event["error"]
	r.send("response.failed", api.Object{"response": answer})
}

// last returns the output item that is still growing, or a blank item if there is no output yet.
func (r *response) last() *item {
	if len(r.output) == 0 {
		return &item{}
	}
	return &r.output[len(r.output)-1]
}

func (r *response) open(it item) {
	r.closeLast()
	it.isOutput = true
	it.wantsEncrypted = slices.Contains(r.request.Include, "reasoning.encrypted_content")
	r.output = append(r.output, it)
	added := it.object([]api.Object{})
	added["status"] = "in_progress"
	r.sendAbout("response.output_item.added", api.Object{"item": added})
	switch it.Type {
	case itemReasoning:
		r.sendAbout("response.reasoning_summary_part.added", api.Object{"part": it.part()})
	case itemMessage:
		r.sendAbout("response.content_part.added", api.Object{"part": it.part()})
	}
}

func (r *response) closeLast() {
	it := *r.last()
	switch it.Type {
	case "":
		return
	case itemReasoning:
		r.sendAbout("response.reasoning_summary_text.done", api.Object{"text": it.Summary.Words})
		r.sendAbout("response.reasoning_summary_part.done", api.Object{"part": it.part()})
	case itemMessage:
		r.sendAbout("response.output_text.done", api.Object{"text": it.Content.Words, "logprobs": []any{}})
		r.sendAbout("response.content_part.done", api.Object{"part": it.part()})
	case itemCall:
		r.sendAbout("response.function_call_arguments.done", api.Object{"name": it.Name, "arguments": it.Arguments})
	case itemCustomCall:
		r.sendAbout("response.custom_tool_call_input.done", api.Object{"input": it.Input})
	}
	r.sendAbout("response.output_item.done", api.Object{"item": it.object([]api.Object{it.part()})})
}

func (r *response) finish(reply api.Reply) api.Object {
	r.closeLast()
	r.keep(r.id, r.output)
	answer := r.object("completed")
	if reply.Finish == engine.FinishLength {
		answer["status"] = "incomplete"
		answer["incomplete_details"] = api.Object{"reason": "max_output_tokens"}
	}
	answer["usage"] = api.Object{
		"input_tokens": reply.PromptTokens, "output_tokens": reply.ReplyTokens, "total_tokens": reply.PromptTokens + reply.ReplyTokens,
		"input_tokens_details":  api.Object{"cached_tokens": reply.CachedTokens},
		"output_tokens_details": api.Object{"reasoning_tokens": reply.ReasoningTokens},
	}
	return answer
}

func (r *response) object(status string) api.Object {
	output := []api.Object{}
	for _, it := range r.output {
		output = append(output, it.object([]api.Object{it.part()}))
	}
	return r.conn.WithModel(api.Object{
		"id": r.id, "object": "response", "created_at": r.created,
		"status": status, "output": output, "error": nil, "incomplete_details": nil,
	}, r.request.Model)
}

// sendAbout sends an event about the last output item. Every item has one part, so the part's index is always 0.
func (r *response) sendAbout(kind string, fields api.Object) {
	maps.Copy(fields, api.Object{"item_id": r.last().ID, "output_index": len(r.output) - 1, "content_index": 0, "summary_index": 0})
	r.send(kind, r.conn.WithVersion(fields))
}

func (r *response) send(kind string, fields api.Object) {
	if !r.request.Stream {
		return
	}
	// A client may stop the reply at any event, and at once refer to what it has been sent.
	r.keep(r.id, r.output)
	fields["type"] = kind
	fields["sequence_number"] = r.events
	r.events++
	r.conn.Event(kind, fields)
}

func (it item) object(parts []api.Object) api.Object {
	o := api.Object{"type": it.Type, "id": it.ID, "status": "completed"}
	switch it.Type {
	case itemReasoning:
		o["summary"] = parts
		if it.wantsEncrypted {
			// A client that asks for this drops reasoning that lacks it. A dummy does, since the summary has all of the text.
			o["encrypted_content"] = "unencrypted"
		}
	case itemMessage:
		o["role"] = it.Role
		o["content"] = parts
	case itemCall:
		o["call_id"] = it.CallID
		o["name"] = it.Name
		o["arguments"] = it.Arguments
	case itemCustomCall:
		o["call_id"] = it.CallID
		o["name"] = it.Name
		o["input"] = it.Input
	case itemSearchCall:
		o["call_id"] = it.CallID
		o["execution"] = "client"
		o["arguments"] = json.RawMessage(it.Arguments)
	}
	if it.Namespace != "" {
		o["namespace"] = it.Namespace
	}
	return o
}

// part returns an item's text as a content part. Reasoning is sent as a summary, since that is what every client shows.
func (it item) part() api.Object {
	if it.Type == itemReasoning {
		return api.Object{"type": "summary_text", "text": it.Summary.Words}
	}
	return api.Object{"type": "output_text", "text": it.Content.Words, "annotations": []any{}}
}
