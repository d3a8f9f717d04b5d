package dialect

// This file handles models whose family is not in the table of dialects. If such a model has no
// markup of its own for reasoning and tool calls, the prompt tells it to use a common one. If it
// has its own markup, it would write that anyway. Where derive.go cannot learn that markup, a
// request that is likely to produce such markup is refused, and a reply that contains it fails. The
// markup is never passed to the user as content.

import (
	"regexp"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// markupTag matches the shapes in which models mark reasoning and calls, such as <|tool_call_start|> and [THINK].
var markupTag = regexp.MustCompile(`<[^\s<>{}"']*(?i:think|thought|reason|channel|tool|function)[^\s<>{}"']*>|\[/?[A-Z_]*(THINK|TOOL)[A-Z_]*\]`)

// reasoningTag matches the tags that mark reasoning, among those that markupTag has found.
var reasoningTag = regexp.MustCompile(`(?i)think|thought|reason`)

// unknownDialect returns the dialect for a model of an unknown family. It uses the most common
// markup, and lists any other tags that are in the model's template.
func unknownDialect(template string) dialect {
	d := dialect{think: pair{"<think>", "</think>"}, call: hermesCall, unknown: true}
	d.foreignTags = slices.DeleteFunc(markupTag.FindAllString(template, -1), isCommonTag)
	slices.Sort(d.foreignTags)
	d.foreignTags = slices.Compact(d.foreignTags)
	d.foreignCalls = strings.Contains(template, "tools") || strings.Contains(template, "tool_calls")
	return d
}

// otherTags returns the pairs of tags for reasoning or calls that a template has, and the dialect lacks. A model may have a known
// family's signature, and yet some markup of its own.
func (d dialect) otherTags(template string) (tags []string) {
	found := unknownDialect(template).foreignTags
	for _, open := range found {
		end := open[:1] + "/" + open[1:]
		isForReplies := reasoningTag.MatchString(open) || strings.Contains(open, "tool_call")
		if isForReplies && !d.hasInMarkup(open) && slices.Contains(found, end) {
			tags = append(tags, open, end)
		}
	}
	return tags
}

// learnPromptTags takes those tags out of foreignTags that the template writes only before the conversation, as around its list
// of tools. A model may mention them like any other part of its instructions.
func (t *Template) learnPromptTags() {
	if len(t.foreignTags) == 0 {
		return
	}
	var instructions, talk string
	for _, effort := range []engine.Effort{"", engine.EffortOn, engine.EffortNone} {
		before, after, _ := strings.Cut(t.renderToolLoop(engine.Request{Effort: effort}), probe)
		instructions += before
		talk += after
	}
	for _, tag := range t.foreignTags {
		// Instructions may also teach the model a markup for its replies.
		mayBeTaught := strings.Contains(strings.ToLower(tag), "call") || (reasoningTag.MatchString(tag) && !t.reasons)
		if strings.Contains(instructions, tag) && !strings.Contains(talk, tag) && !mayBeTaught {
			t.promptTags = append(t.promptTags, tag)
		}
	}
	t.foreignTags = slices.DeleteFunc(t.foreignTags, func(tag string) bool { return slices.Contains(t.promptTags, tag) })
}

// isCommonTag reports whether a tag belongs to the common markup that the parser understands for unknown
// families.
func isCommonTag(tag string) bool {
	return tag == "<think>" || tag == "</think>" || strings.Contains(hermesCall, tag)
}

// isForeignTag reports whether one token of a reply is a tag that the parser cannot interpret.
// Checking the template is not enough, because some templates never show the tags that their models
// write. Each such tag is a single token, though.
func (d dialect) isForeignTag(token string) bool {
	if !d.unknown {
		return false
	}
	isTag := token != "" && markupTag.FindString(token) == token
	return isTag && !isCommonTag(token) && !d.hasInMarkup(token) && !slices.Contains(d.promptTags, token)
}

// checkMarkup refuses a request that would make the model write markup that the parser cannot
// interpret.
func (d dialect) checkMarkup(req engine.Request) error {
	wantsReasoning := req.Effort != "" && req.Effort != engine.EffortNone
	switch {
	case len(req.Tools) > 0 && d.foreignCalls:
		return refuseMarkup("this model calls tools in a markup that Kestrel does not know. Offer it no tools")
	case wantsReasoning && slices.ContainsFunc(d.foreignTags, reasoningTag.MatchString):
		return refuseMarkup(foreignReasoning)
	}
	return nil
}

// lastTag matches a tag at the end of a prompt, with at most one word after it.
var lastTag = regexp.MustCompile(`(` + markupTag.String() + `)\w*\s*$`)

// closingTag matches the tags that end a section, among those that markupTag has found.
var closingTag = regexp.MustCompile(`(?i)^./|end|close|stop`)

// openingOfReasoning returns the tag with which a prompt leaves the model's reasoning open, or "" if it does not.
func openingOfReasoning(prompt string) string {
	const longestTag = 100
	found := lastTag.FindStringSubmatch(prompt[max(len(prompt)-longestTag, 0):])
	if found == nil || !reasoningTag.MatchString(found[0]) || closingTag.MatchString(found[1]) {
		return ""
	}
	return found[1]
}

// checkOpening refuses a prompt that ends by opening the model's reasoning with a tag that the
// parser does not know, since the reasoning would pass for content.
func (t *Template) checkOpening(prompt string, begins section) error {
	tag := openingOfReasoning(prompt)
	// A template may put a tag together from parts.
	isTheModels := tag != "" && (t.special.exact[tag] || strings.Contains(t.source, tag))
	if isTheModels && begins != inReasoning {
		return refuseMarkup(foreignReasoning)
	}
	return nil
}

const foreignReasoning = "this model reasons in a markup that Kestrel does not know. Turn reasoning off"

func refuseMarkup(problem string) error {
	return engine.Refuse("%s, or save the model with `kestrel export MODEL FILE` and run that file with llama.cpp's own llama-server", problem)
}
