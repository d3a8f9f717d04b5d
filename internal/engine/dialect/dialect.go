// Package dialect translates between conversations and the text that a model reads and writes.
//
// A model's own chat template renders the prompt. Nothing in a model says how to read its
// reply, so each family's markup for reasoning and tool calls is described here, once, and
// both the parser and the grammar follow from that description.
package dialect

import (
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// A dialect is the markup of one family of models. After the prompt, such a model writes
//
//	[think.open reasoning think.end] (answer content answerEnd | calls.open call... calls.end) end
type dialect struct {
	// sign is text that only this family's templates have, and versionSign tells its versions apart.
	sign, versionSign string

	think, calls           pair
	answer, answerEnd, end string
	// call and argument are patterns: see pattern.go. Without argument, arguments are in JSON.
	call, argument pattern
	// variant is another way in which the family writes a call.
	variant pattern
	// isString and isOther are what stands for $TYPE in an argument.
	isString, isOther string

	// start and marks are for the parser, if think and calls do not tell it enough.
	start section
	marks []mark

	// ownCalls is set if the family's templates cannot be trusted to render past calls.
	ownCalls bool
	// oneCall is set if a message can have only one call, and no content beside it.
	oneCall bool

	// unknown is set for a family that is not in the table: see unknown.go.
	unknown bool
	// foreignTags are the tags for reasoning and calls that an unknown family's template has.
	foreignTags []string
	// foreignCalls is set if an unknown family has its own way to call tools.
	foreignCalls bool

	// sampling is what the publisher recommends.
	sampling engine.Sampling
}

type pair struct{ open, end string }

// dialects returns the known families. The first whose sign a template has is its family.
func dialects() []dialect {
	think := pair{"<think>", "</think>"}
	deepSeekCalls := pair{"<｜tool▁calls▁begin｜>", "<｜tool▁calls▁end｜>"}
	return []dialect{
		{ // gpt-oss, whose markup is called Harmony
			sign:    "<|channel|>",
			think:   pair{"<|channel|>analysis<|message|>", "<|end|><|start|>assistant"},
			answer:  "<|channel|>final<|message|>",
			calls:   pair{open: "<|channel|>commentary"},
			call:    " to=functions.$NAME <|constrain|>json<|message|>$JSON",
			variant: "to=functions.$NAME$ANY<|message|>$JSON",
			start:   inHeader,
			marks: []mark{
				{"<|channel|>analysis<|message|>", inHeader, inReasoning},
				{"<|message|>", inHeader, inContent},
				{"to=", inHeader, inCalls},
				{"<|end|>", inReasoning | inContent, inHeader},
			},
			oneCall: true, sampling: sampling(1, 1, 0),
		},
		{ // Kimi K3
			sign:     "<|open|>",
			think:    pair{"<|open|>think<|sep|>", "<|close|>think<|sep|><|open|>response<|sep|>"},
			calls:    pair{"<|close|>response<|sep|><|open|>tools<|sep|>", "<|close|>tools<|sep|>"},
			call:     `<|open|>call tool="$NAME" index="$INDEX"<|sep|>$ARGUMENTS<|close|>call<|sep|>`,
			argument: `<|open|>argument key="$KEY" type="$TYPE"<|sep|>$VALUE<|close|>argument<|sep|>`,
			isString: "string", isOther: "object",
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
		{ // Kimi K2
			sign: "<|im_middle|>", think: think,
			calls:    pair{"<|tool_calls_section_begin|>", "<|tool_calls_section_end|>"},
			call:     "<|tool_call_begin|>functions.$NAME:$INDEX<|tool_call_argument_begin|>$JSON<|tool_call_end|>",
			sampling: sampling(0.6, 1, 0),
		},
		dsml(" calls", " "),        // DeepSeek V4.1
		dsml("function_calls", ""), // DeepSeek V3.2
		dsml("tool_calls", ""),     // DeepSeek V4
		{ // DeepSeek V3 and R1
			sign: "['type'] + '<｜tool▁sep｜>'", think: think, calls: deepSeekCalls,
			call:     "<｜tool▁call▁begin｜>function<｜tool▁sep｜>$NAME\n```json\n$JSON\n```<｜tool▁call▁end｜>",
			ownCalls: true, sampling: sampling(0.6, 0.95, 0),
		},
		{ // DeepSeek V3.1
			sign: "<｜Assistant｜>", think: think, calls: deepSeekCalls,
			call:     "<｜tool▁call▁begin｜>$NAME<｜tool▁sep｜>$JSON<｜tool▁call▁end｜>",
			variant:  "<｜tool▁call▁begin｜>function<｜tool▁sep｜>$NAME\n```json\n$JSON\n```<｜tool▁call▁end｜>",
			ownCalls: true, sampling: sampling(0.6, 0.95, 0),
		},
		{ // GLM 4.5 and later
			sign: "<arg_key>", think: think,
			call:     "<tool_call>$NAME$ARGUMENTS</tool_call>",
			argument: "<arg_key>$KEY</arg_key><arg_value>$VALUE</arg_value>",
			sampling: sampling(1, 0.95, 0),
		},
		{ // Qwen3-Coder, Qwen3.5 and later
			sign: "<parameter=", think: think,
			call:     "<tool_call>\n<function=$NAME>\n$ARGUMENTS</function>\n</tool_call>",
			argument: "<parameter=$KEY>\n$VALUE\n</parameter>\n",
			sampling: sampling(0.6, 0.95, 20),
		},
		{ // Llama 3, whose calls are bare JSON
			sign: "header_id|>", call: `{"name": "$NAME", "parameters": $JSON}`,
			marks:   bareJSON(),
			oneCall: true, sampling: sampling(0.6, 0.9, 0),
		},
		{ // Llama 4
			sign: "<|header_start|>", call: `{"name": "$NAME", "parameters": $JSON}`,
			marks:    bareJSON(),
			sampling: sampling(0.6, 0.9, 0),
		},
		{ // Qwen3
			sign: "<tool_call>", think: think, call: hermesCall,
			sampling: sampling(0.6, 0.95, 20),
		},
	}
}

// hermesCall is the commonest way to write a call, and so the one that unknown models are taught.
const hermesCall = "<tool_call>\n{\"name\": \"$NAME\", \"arguments\": $JSON}\n</tool_call>"

// dialectOf returns a template's family.
func dialectOf(template string) dialect {
	all := dialects()
	at := slices.IndexFunc(all, func(d dialect) bool {
		return strings.Contains(template, d.sign) && strings.Contains(template, d.versionSign)
	})
	if at < 0 {
		return unknownDialect(template)
	}
	return all[at]
}

// dsml returns a version of DeepSeek's markup language. They differ in the names of the tags.
func dsml(calls, space string) dialect {
	tag := "｜DSML｜" + space
	return dialect{
		sign: "｜DSML｜", versionSign: calls + ">",
		think:    pair{"<think>", "</think>"},
		calls:    pair{"<｜DSML｜" + calls + ">", "</｜DSML｜" + calls + ">"},
		call:     pattern("\n<" + tag + "invoke name=\"$NAME\">\n$ARGUMENTS</" + tag + "invoke>\n"),
		argument: pattern("<" + tag + `parameter name="$KEY" string="$TYPE">$VALUE</` + tag + "parameter>\n"),
		isString: "true", isOther: "false",
		sampling: sampling(1, 0.95, 0),
	}
}

func bareJSON() []mark {
	return []mark{{"{", atStart, inCalls}, {`{"name":`, inContent, inCalls}}
}

func sampling(temperature, topP float64, topK int) engine.Sampling {
	return engine.Sampling{Temperature: engine.Given(temperature), TopP: engine.Given(topP), TopK: engine.Given(topK)}
}

// allMarks returns the texts at which a reply passes from one section to another.
func (d dialect) allMarks() []mark {
	if d.marks != nil {
		return d.marks
	}
	opener := d.calls.open
	if opener == "" {
		opener = d.call.opening()
	}
	marks := []mark{
		{d.think.open, atStart, inReasoning},
		{d.think.end, atStart | inReasoning, inContent},
		{opener, atStart | inContent, inCalls},
	}
	for _, tag := range d.foreignTags {
		marks = append(marks, mark{tag, atStart | inReasoning | inContent, inForeignMarkup})
	}
	return marks
}
