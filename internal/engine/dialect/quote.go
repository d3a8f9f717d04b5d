package dialect

// A prompt is one text, in which the tokenizer finds the special tokens that begin and end messages. A
// user's text or a tool's result must not spell those, or a fetched web page could forge a system
// message. So such spellings are broken before the template sees them. So are the tags of a reply, since a model that
// repeats a quotation should not find the tokens of its own markup in it.

import (
	"encoding/json"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/grammar"
)

var (
	// barredTag matches the form that nearly all families give to their markers of messages.
	barredTag = regexp.MustCompile(`^<[|｜].*>$`)
	// wholeTag matches a tag that a template spells out, and looseBar an end of one that it may put together.
	wholeTag   = regexp.MustCompile(`<[|｜]?([\w▁]+|")[|｜]?>`)
	looseBar   = regexp.MustCompile(`<[|｜]|[|｜]>`)
	jsonString = regexp.MustCompile(`"(?:\\.|[^"\\])*"`)
)

// reserve notes which of a model's special tokens no message may spell.
func (t *Template) reserve(special []Token) {
	var all, reserved []string
	for _, token := range special {
		all = append(all, token.Text)
		// Clients send earlier reasoning back between its tags, where templates look for it. They also
		// write tags such as <tool_call> in their instructions. A tool's result has no use for either.
		marksMessages := (token.Control || barredTag.MatchString(token.Text)) && !isThinkTag(token.Text)
		if marksMessages {
			reserved = append(reserved, token.Text)
		}
		isTag := strings.ContainsAny(token.Text, "<｜")
		if isTag && !marksMessages && strings.Contains(t.source, token.Text) {
			t.reservedInResults = append(t.reservedInResults, token.Text)
		}
	}
	t.special = newBreaker(all)
	t.reserved = newBreaker(reserved)
	if looseBar.MatchString(wholeTag.ReplaceAllString(t.source, "")) {
		t.reserved.expectBars()
	}
}

func isThinkTag(text string) bool { return text == "<think>" || text == "</think>" }

// A quoter prepares the texts of a request for a prompt.
type quoter struct {
	// reserved breaks the tokens that mark messages, and tags breaks some others.
	reserved, tags *breaker
}

// newQuoter returns a quoter of the reserved tokens and of some tags.
func (t *Template) newQuoter(tags ...string) quoter {
	return quoter{reserved: t.reserved, tags: newBreaker(tags)}
}

// text doubles each Break that a text has, and then breaks the tokens in it.
func (q quoter) text(text string) string {
	return q.tags.within(q.reserved.atEdges(q.reserved.within(verbatim(text))))
}

// replyTags returns the tokens that are markup in the reply to a request. A client that names no tools may ask for calls in its own way.
func (t *Template) replyTags(req engine.Request) (tags []string) {
	for _, tag := range t.tags {
		marksReasoning := isThinkTag(tag.Text) || tag.Text == t.think.open || tag.Text == t.think.end
		if marksReasoning || len(req.Tools)+len(req.Forbidden) > 0 {
			tags = append(tags, tag.Text)
		}
	}
	return tags
}

// quoted returns a copy of a request in which no text spells a reserved token, and only instructions spell the tags of a reply.
func (t *Template) quoted(req engine.Request) engine.Request {
	instructions := t.newQuoter()
	talk := t.newQuoter(t.replyTags(req)...)
	results := t.newQuoter(slices.Concat(t.replyTags(req), t.reservedInResults)...)
	req.Messages = slices.Clone(req.Messages)
	for i := range req.Messages {
		m := &req.Messages[i]
		switch m.Role {
		case "system":
			m.Content = instructions.text(m.Content)
		case "tool":
			m.Content = results.text(m.Content)
		case "assistant":
			m.Content = talk.reply(*m)
		default:
			m.Content = talk.text(m.Content)
		}
		m.Reasoning = talk.text(m.Reasoning)
		m.Name = talk.name(m.Name)
		m.Calls = slices.Clone(m.Calls)
		for n, call := range m.Calls {
			m.Calls[n].Name = talk.name(call.Name)
			m.Calls[n].Arguments = talk.json(call.Arguments)
		}
	}
	req.Tools = slices.Clone(req.Tools)
	for i, tool := range req.Tools {
		req.Tools[i].Name = talk.name(tool.Name)
		req.Tools[i].Description = instructions.text(tool.Description)
		req.Tools[i].Parameters = json.RawMessage(instructions.json(string(tool.Parameters)))
	}
	if req.Schema != nil {
		req.Schema = json.RawMessage(instructions.json(string(req.Schema)))
	}
	req.Variables = maps.Clone(req.Variables)
	for name, value := range req.Variables {
		req.Variables[name] = talk.json(value)
	}
	req.SchemaPurpose = instructions.text(req.SchemaPurpose)
	return req
}

// cutReasoning divides the content of an earlier reply after the reasoning with which it opens, if a client has sent that back
// between its tags.
func cutReasoning(m engine.Message) (reasoning, answer string) {
	end := strings.Index(m.Content, "</think>")
	if end < 0 || m.Reasoning != "" || !strings.HasPrefix(trimLeft(m.Content), "<think>") {
		return "", m.Content
	}
	end += len("</think>")
	return m.Content[:end], m.Content[end:]
}

// reply quotes the content of an earlier reply. The tags of reasoning are broken in any vocabulary, unless they enclose
// its opening. Templates would take all before a stray closing tag for reasoning, and drop it.
func (q quoter) reply(m engine.Message) string {
	reasoning, answer := cutReasoning(m)
	if space, thought, found := strings.Cut(reasoning, "<think>"); found {
		reasoning = space + "<think>" + q.text(strings.TrimSuffix(thought, "</think>")) + "</think>"
	}
	return reasoning + newBreaker([]string{"<think>", "</think>"}).within(q.text(answer))
}

// name quotes a text that a template may put within a tag, as in <parameter=NAME>. That tag's own bracket could otherwise
// complete a tag of a reply.
func (q quoter) name(name string) string {
	return strings.TrimSuffix(q.tags.within(q.text(name)+">"), ">")
}

// json breaks the reserved tokens in the strings of some JSON, however those are escaped.
func (q quoter) json(text string) string {
	return jsonString.ReplaceAllStringFunc(text, func(literal string) string {
		var decoded string
		_ = json.Unmarshal([]byte(literal), &decoded) // JSON that is not valid is refused later.
		if broken := q.name(decoded); broken != decoded {
			return grammar.Quote(broken)
		}
		return literal
	})
}
