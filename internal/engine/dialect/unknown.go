package dialect

// This file is for models whose family is not in the table of dialects. One that has no markup of
// its own is taught ours. One that has would write it regardless, and we could not read it. So a
// request that invites such markup is refused, and a reply that has it fails: it is never content.

import (
	"regexp"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// markupTag matches the shapes in which models mark reasoning and calls, such as <|tool_call_start|> and [THINK].
var markupTag = regexp.MustCompile(`<[^\s<>{}"']*(?i:think|thought|reason|channel|tool|function)[^\s<>{}"']*>|\[/?[A-Z_]*(THINK|TOOL)[A-Z_]*\]`)

// reasoningTag matches those of the tags that are about reasoning.
var reasoningTag = regexp.MustCompile(`(?i)think|thought|reason`)

// unknownDialect returns the markup that an unknown family is taught, with the tags that its template has instead.
func unknownDialect(template string) dialect {
	d := dialect{think: pair{"<think>", "</think>"}, call: hermesCall, unknown: true}
	d.foreignTags = slices.DeleteFunc(markupTag.FindAllString(template, -1), d.reads)
	slices.Sort(d.foreignTags)
	d.foreignTags = slices.Compact(d.foreignTags)
	d.foreignCalls = strings.Contains(template, "tools") || strings.Contains(template, "tool_calls")
	return d
}

// reads reports whether a tag is part of the markup that an unknown family is taught.
func (d dialect) reads(tag string) bool {
	return tag == d.think.open || tag == d.think.end || strings.Contains(string(d.call), tag)
}

// isForeignTag reports whether one token of a reply is a tag that cannot be read. Some templates
// never show the tags that their models write, but a vocabulary has a token for each.
func (d dialect) isForeignTag(token string) bool {
	return d.unknown && token != "" && markupTag.FindString(token) == token && !d.reads(token)
}

// checkMarkup refuses a request that would have the model write markup that cannot be read.
func (d dialect) checkMarkup(req engine.Request) error {
	wantsReasoning := req.Effort != "" && req.Effort != engine.EffortNone
	switch {
	case len(req.Tools) > 0 && d.foreignCalls:
		return refuseMarkup("this model calls tools in a markup that Kestrel does not know. Offer it no tools")
	case wantsReasoning && slices.ContainsFunc(d.foreignTags, reasoningTag.MatchString):
		return refuseMarkup("this model reasons in a markup that Kestrel does not know. Turn reasoning off")
	}
	return nil
}

func refuseMarkup(problem string) error {
	return engine.Refuse("%s, or save the model with `kestrel export MODEL FILE` and run that file with llama.cpp's own llama-server", problem)
}
