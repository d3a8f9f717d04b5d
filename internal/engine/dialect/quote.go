package dialect

// A prompt is one text, in which the tokenizer finds the special tokens that begin and end messages. A
// user's text or a tool's result must not spell those, or a fetched web page could forge a system
// message. So such spellings are broken before the template sees them.

import (
	"encoding/json"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/grammar"
)

// Break is put within the text of a special token to keep a tokenizer from finding that token. The
// caller must take its tokens out of the prompt. It is a code point that Unicode keeps for such uses.
const Break = "\uFDD1"

// A SpecialToken is one that a tokenizer finds by its text, before it divides the rest.
type SpecialToken struct {
	Text string
	// Control means that the vocabulary calls it a control token. Many call some of their markers of
	// messages ordinary added tokens instead, as they do runs of spaces and HTML tags.
	Control bool
}

var (
	// barredTag matches the form that nearly all families give to their markers of messages.
	barredTag  = regexp.MustCompile(`^<[|｜].*>$`)
	jsonString = regexp.MustCompile(`"(?:\\.|[^"\\])*"`)
)

// Reserve tells the template its model's special tokens, so that no message can spell them.
func (t *Template) Reserve(tokens []SpecialToken) {
	var inAny, inResults []string
	for _, token := range tokens {
		_, size := utf8.DecodeRuneInString(token.Text)
		if size == len(token.Text) {
			continue
		}
		broken := []string{token.Text, token.Text[:size] + Break + token.Text[size:]}
		// Clients send earlier reasoning back between its tags, where templates look for it. They also
		// write tags such as <tool_call> in their instructions. A tool's result has no use for either.
		isThinkTag := token.Text == "<think>" || token.Text == "</think>"
		marksMessages := (token.Control || barredTag.MatchString(token.Text)) && !isThinkTag
		if marksMessages {
			inAny = append(inAny, broken...)
		}
		isTag := strings.ContainsAny(token.Text, "<｜")
		if marksMessages || (isTag && strings.Contains(t.source, token.Text)) {
			inResults = append(inResults, broken...)
		}
	}
	t.quoter = strings.NewReplacer(inAny...)
	t.resultQuoter = strings.NewReplacer(inResults...)
}

// quoted returns a copy of a request in which no text spells a reserved token.
func (t *Template) quoted(req engine.Request) engine.Request {
	if t.quoter == nil {
		return req
	}
	quote := t.quoter.Replace
	req.Messages = slices.Clone(req.Messages)
	for i := range req.Messages {
		m := &req.Messages[i]
		if m.Role == "tool" {
			m.Content = t.resultQuoter.Replace(m.Content)
		} else {
			m.Content = quote(m.Content)
		}
		if m.Role == "assistant" {
			m.Content = withoutStrayThinkTags(*m)
		}
		m.Reasoning = quote(m.Reasoning)
		m.Name = t.quotedName(m.Name)
		m.Calls = slices.Clone(m.Calls)
		for n, call := range m.Calls {
			m.Calls[n].Name = t.quotedName(call.Name)
			m.Calls[n].Arguments = t.quotedJSON(call.Arguments)
		}
	}
	req.Tools = slices.Clone(req.Tools)
	for i, tool := range req.Tools {
		req.Tools[i].Name = t.quotedName(tool.Name)
		req.Tools[i].Description = quote(tool.Description)
		req.Tools[i].Parameters = json.RawMessage(t.quotedJSON(string(tool.Parameters)))
	}
	if req.Schema != nil {
		req.Schema = json.RawMessage(t.quotedJSON(string(req.Schema)))
	}
	req.SchemaPurpose = quote(req.SchemaPurpose)
	return req
}

// withoutStrayThinkTags returns the content of an earlier reply, in which the tags of reasoning are broken
// unless they enclose its opening. Templates would take all before a stray closing tag for reasoning, and drop it.
func withoutStrayThinkTags(m engine.Message) string {
	start := 0
	if end := strings.Index(m.Content, "</think>"); end >= 0 && m.Reasoning == "" && strings.HasPrefix(trimLeft(m.Content), "<think>") {
		start = end + len("</think>")
	}
	return m.Content[:start] + strings.NewReplacer("<think>", "<"+Break+"think>", "</think>", "<"+Break+"/think>").Replace(m.Content[start:])
}

// quotedName breaks the reserved tokens in a text that a template may put within a tag, as in
// <parameter=NAME> or <NAME>. The tag's own brackets could otherwise complete one.
func (t *Template) quotedName(name string) string {
	enclosed := t.quoter.Replace("<" + name + ">")
	return enclosed[1 : len(enclosed)-1]
}

// quotedJSON breaks the reserved tokens in the strings of some JSON, however those are escaped.
func (t *Template) quotedJSON(text string) string {
	return jsonString.ReplaceAllStringFunc(text, func(literal string) string {
		var decoded string
		_ = json.Unmarshal([]byte(literal), &decoded) // JSON that is not valid is refused later.
		if broken := t.quotedName(decoded); broken != decoded {
			return grammar.Quote(broken)
		}
		return literal
	})
}
