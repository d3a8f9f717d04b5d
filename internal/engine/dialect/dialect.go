// Package dialect translates between conversations and the text that a model reads and writes.
//
// A model's own chat template renders the prompt. But a model's files do not say how to parse its
// reply, so this package describes each model family's markup for reasoning and tool calls. The
// parser and the grammar are both derived from that one description.
package dialect

import (
	"cmp"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// A dialect is the markup of one family of models. After the prompt, such a model writes
//
//	[think.open reasoning think.end] (answer content answerEnd | calls.open call... calls.end) end
type dialect struct {
	// signature is text that appears only in this family's chat templates. If the family has
	// several versions, versionSignature is text that appears only in this version's.
	signature, versionSignature string

	think, calls           pair
	answer, answerEnd, end string
	// otherThink has the tags for reasoning of those of the family's models that lack think in their template and their
	// vocabulary. If it is empty, such a model does not reason.
	otherThink pair
	// wrapper has the tags in which the model encloses the answer that follows its reasoning, if its template has such. Unlike answer and answerEnd, they
	// are no part of a grammar.
	wrapper pair
	// shortGap is what the family writes after its reasoning, if that is less than a blank line.
	shortGap string
	// call is the pattern of a tool call, and argument is the pattern of one of its arguments. If
	// argument is empty, the family writes all the arguments as one JSON object.
	call, argument pattern
	// variant is the pattern of a second way in which the family's models write a tool call.
	variant pattern
	// announcers are the tokens that may come before a call that has no tags.
	announcers []string
	// list has what encloses such calls, if the family writes them as one list in JSON.
	list pair
	// isString is the text in an argument's $TYPE slot when its value is a string, and isOther is
	// the text for any other value.
	isString, isOther string
	// quote, unless it is empty, means that $JSON is in the family's own notation, with this tag on both sides of a string.
	// See notation.go.
	quote string
	// escapesKeys means that an argument's name has entities in place of & and ", as in XML.
	escapesKeys bool

	// start is the section in which a reply begins, and marks lists the texts that move it to
	// another section. They are set only for families whose markup cannot be derived from think and
	// calls.
	start section
	marks []mark

	// tags lists the parts of all that markup which are tokens in the model's vocabulary. See tokens.go.
	tags []Token

	// ownCalls means that the family's templates do not reliably render earlier tool calls, so this
	// package writes those calls into the messages itself.
	ownCalls bool
	// oneCall means that a message can have only one tool call, and then no other content.
	oneCall bool
	// contentEndsTurn means that the template writes a message's content after its calls' results, and then ends the model's turn.
	contentEndsTurn bool

	// unknown means that the model's family is not in this package's table of known families. See
	// unknown.go.
	unknown bool
	// foreignTags are the tags for reasoning and tool calls that were found in the template, and
	// that the parser cannot interpret.
	foreignTags []string
	// foreignCalls means that an unknown family has its own markup for tool calls.
	foreignCalls bool
	// promptTags are the tags that look like those, but that the template has only for its instructions.
	promptTags []string
	// strays says where each control token that is no markup may stand. See strays.go.
	strays map[string]strayKind

	// sampling holds the sampling settings that the family's publisher recommends.
	sampling engine.Sampling
}

type pair struct{ open, end string }

// dialects returns the known model families. Their order matters: a template belongs to the first
// family whose signature it contains.
func dialects() []dialect {
	think := pair{"<think>", "</think>"}
	deepSeekCalls := pair{"<｜tool▁calls▁begin｜>", "<｜tool▁calls▁end｜>"}
	return []dialect{
		{ // This entry is the markup of the gpt-oss models, which is called Harmony.
			signature: "<|channel|>",
			think:     pair{"<|channel|>analysis<|message|>", "<|end|><|start|>assistant"},
			answer:    "<|channel|>final<|message|>",
			calls:     pair{open: "<|channel|>commentary"},
			call:      " to=functions.$NAME <|constrain|>json<|message|>$JSON",
			variant:   "to=functions.$NAME$HEADER<|message|>$JSON",
			start:     inHeader,
			marks: []mark{
				{"<|channel|>analysis<|message|>", inHeader, inReasoning},
				{"<|message|>", inHeader, inContent},
				{"to=", inHeader, inCalls},
				{"<|end|>", inReasoning | inContent, inHeader},
			},
			oneCall: true, sampling: sampling(1, 1, 0),
		},
		{ // This entry is for the Muse models, which reason in a message to themselves. Their calls are not read.
			signature: "to=self<|message|>",
			think:     pair{" to=self<|message|>", "<|eom|><|start|>assistant"},
			answer:    "to=user<|message|>",
			start:     inHeader,
			marks: []mark{
				{"to=self<|message|>", inHeader, inReasoning},
				{"to=user<|message|>", inHeader, inContent},
				{"<|message|>", inHeader, inContent},
				{"<|eom|>", inReasoning | inContent, inHeader},
			},
			call: hermesCall, unknown: true, foreignCalls: true,
		},
		{ // This entry is the markup for reasoning and tool calls of the Kimi K3 models.
			signature: "<|open|>",
			think:     pair{"<|open|>think<|sep|>", "<|close|>think<|sep|><|open|>response<|sep|>"},
			calls:     pair{"<|close|>response<|sep|><|open|>tools<|sep|>", "<|close|>tools<|sep|>"},
			call:      `<|open|>call tool="$NAME" index="$INDEX"<|sep|>$ARGUMENTS<|close|>call<|sep|>`,
			argument:  `<|open|>argument key="$KEY" type="$TYPE"<|sep|>$VALUE<|close|>argument<|sep|>`,
			isString:  "string", isOther: "object", escapesKeys: true,
			answerEnd: "<|close|>response<|sep|>", end: "<|close|>message<|sep|>",
			start: inHeader,
			marks: []mark{
				{"<|open|>think<|sep|>", inHeader, inReasoning},
				{"<|open|>response<|sep|>", inHeader, inContent},
				{"<|open|>tools<|sep|>", inHeader, inCalls},
				{"<|close|>", inReasoning | inContent, inHeader},
			},
			sampling: sampling(1, 0.95, 0),
		},
		{ // This entry is the markup for reasoning and tool calls of the Kimi K2 models. Kimi-VL has their signature too.
			signature: "<|im_middle|>", think: think, otherThink: pair{"◁think▷", "◁/think▷"},
			calls:    pair{"<|tool_calls_section_begin|>", "<|tool_calls_section_end|>"},
			call:     "<|tool_call_begin|>functions.$NAME:$INDEX<|tool_call_argument_begin|>$JSON<|tool_call_end|>",
			sampling: sampling(0.6, 1, 0),
		},
		{ // This entry is the markup for reasoning and tool calls of Gemma 4.
			signature: "<|tool_call>call:", think: pair{"<|channel>thought", "<channel|>"},
			call: "<|tool_call>call:$NAME$JSON<tool_call|>", quote: `<|"|>`,
			contentEndsTurn: true, sampling: sampling(1, 0.95, 64),
		},
		{ // This entry is the markup for reasoning and tool calls of Mistral's models, since Mistral Large 3.
			signature: "[ARGS]", think: pair{"[THINK]", "[/THINK]"},
			call: "[TOOL_CALLS]$NAME[ARGS]$JSON",
		},
		// These are the markups of DeepSeek V4.1, V3.2 and V4, in that order.
		dsml(" calls", " "),
		dsml("function_calls", ""),
		dsml("tool_calls", ""),
		{ // This entry is the markup for reasoning and tool calls of DeepSeek V3 and R1.
			signature: "['type'] + '<｜tool▁sep｜>'", think: think, calls: deepSeekCalls,
			call:     "<｜tool▁call▁begin｜>function<｜tool▁sep｜>$NAME\n```json\n$JSON\n```<｜tool▁call▁end｜>",
			ownCalls: true, sampling: sampling(0.6, 0.95, 0),
		},
		{ // This entry is the markup for reasoning and tool calls of DeepSeek V3.1.
			signature: "<｜Assistant｜>", think: think, calls: deepSeekCalls,
			call:     "<｜tool▁call▁begin｜>$NAME<｜tool▁sep｜>$JSON<｜tool▁call▁end｜>",
			variant:  "<｜tool▁call▁begin｜>function<｜tool▁sep｜>$NAME\n```json\n$JSON\n```<｜tool▁call▁end｜>",
			ownCalls: true, sampling: sampling(0.6, 0.95, 0),
		},
		{ // This entry is the markup for reasoning and tool calls of GLM 4.5 and later.
			signature: "<arg_key>", think: think, shortGap: "\n",
			call:     "<tool_call>$NAME$ARGUMENTS</tool_call>",
			argument: "<arg_key>$KEY</arg_key><arg_value>$VALUE</arg_value>",
			sampling: sampling(1, 0.95, 0),
		},
		{ // This entry is the markup for reasoning and tool calls of Qwen3-Coder, and of Qwen3.5 and later.
			signature: "<parameter=", think: think,
			call:     "<tool_call>\n<function=$NAME>\n$ARGUMENTS</function>\n</tool_call>",
			variant:  "<function=$NAME>\n$ARGUMENTS</function>\n</tool_call>",
			argument: "<parameter=$KEY>\n$VALUE\n</parameter>\n",
			sampling: sampling(0.6, 0.95, 20),
		},
		{ // This entry is for models that have Llama 3's headers and Qwen3's calls, as rnj-1 does.
			signature: "header_id|>", versionSignature: "<tool_call>", think: think, call: hermesCall,
			sampling: sampling(0.6, 0.9, 0),
		},
		{ // This is Llama 3, which writes a tool call as JSON with no tags around it.
			signature: "header_id|>", think: think, call: `{"name": "$NAME", "parameters": $JSON}`,
			announcers: []string{"<|python_tag|>"},
			oneCall:    true, sampling: sampling(0.6, 0.9, 0),
		},
		{ // This entry is the markup for tool calls of Llama 4.
			signature: "<|header_start|>", think: think, call: `{"name": "$NAME", "parameters": $JSON}`,
			announcers: []string{"<|python_start|>", "<|python_end|>"},
			sampling:   sampling(0.6, 0.9, 0),
		},
		{ // This is Granite 3, whose templates never show a call. Its smallest model often spells the tag without its bars.
			signature: "<|tool_call|>", versionSignature: "<|end_of_text|>", think: think, call: `{"name": "$NAME", "arguments": $JSON}`,
			announcers: []string{"<|tool_call|>", "<tool_call>"}, list: pair{"<|tool_call|>[", "]"}, ownCalls: true,
		},
		{ // This entry is the markup for reasoning and tool calls of Qwen3.
			signature: "<tool_call>", think: think, call: hermesCall,
			sampling: sampling(0.6, 0.95, 20),
		},
	}
}

// hermesCall is the most common format for a tool call. A model of an unknown family is instructed
// to use it.
const hermesCall = "<tool_call>\n{\"name\": \"$NAME\", \"arguments\": $JSON}\n</tool_call>"

// dialectOf returns the dialect of the model family that a chat template belongs to.
func dialectOf(template string) dialect {
	all := dialects()
	at := slices.IndexFunc(all, func(d dialect) bool {
		return strings.Contains(template, d.signature) && strings.Contains(template, d.versionSignature)
	})
	d := unknownDialect(template)
	if at >= 0 {
		d = all[at]
		d.foreignTags = d.otherTags(template)
	}
	return d
}

// dsml returns the dialect for one version of DeepSeek's markup language. The versions differ only
// in the names of their tags.
func dsml(calls, space string) dialect {
	tag := "｜DSML｜" + space
	return dialect{
		signature: "｜DSML｜", versionSignature: calls + ">",
		think:    pair{"<think>", "</think>"},
		calls:    pair{"<｜DSML｜" + calls + ">", "</｜DSML｜" + calls + ">"},
		call:     pattern("\n<" + tag + "invoke name=\"$NAME\">\n$ARGUMENTS</" + tag + "invoke>\n"),
		argument: pattern("<" + tag + `parameter name="$KEY" string="$TYPE">$VALUE</` + tag + "parameter>\n"),
		isString: "true", isOther: "false",
		sampling: sampling(1, 0.95, 0),
	}
}

func sampling(temperature, topP float64, topK int) engine.Sampling {
	return engine.Sampling{Temperature: engine.Given(temperature), TopP: engine.Given(topP), TopK: engine.Given(topK)}
}

// isBare reports whether the family writes a tool call as JSON, with no tags around it.
func (d dialect) isBare() bool { return strings.HasPrefix(string(d.call), "{") }

// hasOwnCallTags reports whether the family writes a tool call between tags that mean nothing else.
func (d dialect) hasOwnCallTags() bool { return !d.isBare() && d.start != inHeader }

// allMarks returns the texts at which a reply moves from one section to another, such as from
// reasoning to content.
func (d dialect) allMarks() []mark {
	if d.marks != nil {
		return d.marks
	}
	const anySection = atStart | inReasoning | inContent
	marks := []mark{{cmp.Or(d.calls.open, d.call.opening()), anySection, inCalls}}
	if d.variant != "" && d.calls.open == "" {
		marks = append(marks, mark{d.variant.opening(), anySection, inCalls})
	}
	if d.isBare() {
		for _, announcer := range d.announcers {
			marks = append(marks, mark{announcer, anySection, inCalls})
		}
		marks = append(marks, mark{"{", atStart | inContent, inCalls}, mark{"[", atStart | inContent, inCalls})
	}
	if d.think.open != "" {
		// A model may reason again after its reasoning has been closed, but in plain text that may as well be an answer about the tag.
		reopened := inUnclearReasoning
		if hasToken(d.think.open) {
			reopened = inReasoning
		}
		marks = append(marks,
			mark{d.think.open, atStart, inReasoning}, mark{d.think.open, inContent, reopened},
			mark{d.think.end, atStart | inReasoning, inContent}, mark{d.think.end, inContent, afterUnopenedReasoning})
	}
	if d.wrapper.open != "" {
		marks = append(marks, mark{d.wrapper.open, inContent, inContent}, mark{d.wrapper.end, inContent, inContent})
	}
	for _, tag := range d.foreignTags {
		marks = append(marks, mark{tag, anySection, inForeignMarkup})
	}
	return marks
}
