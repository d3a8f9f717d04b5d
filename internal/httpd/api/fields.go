package api

import (
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// Unmarshal decodes a JSON object into the struct that v points at. It rejects a field that the struct lacks, so that no
// setting is silently ignored. It allows such a field if the field is named in harmless, or if its value turns the feature
// off.
func Unmarshal(raw []byte, v any, harmless ...string) error {
	var fields map[string]any
	if err := json.Unmarshal(raw, &fields); err != nil {
		return fmt.Errorf("the request is not a JSON object: %w", err)
	}
	for _, field := range reflect.VisibleFields(reflect.TypeOf(v).Elem()) {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		delete(fields, name)
	}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		if !slices.Contains(harmless, name) && !asksForNothing(name, encode(fields[name])) {
			return fmt.Errorf("the field %.60s is not supported; leave it out of the request", name)
		}
	}
	return json.Unmarshal(raw, v)
}

// asksForNothing reports whether an unsupported field has a JSON value that turns its feature off. Many clients send such
// values in every request.
func asksForNothing(field, value string) bool {
	off := map[string]string{
		"n": "1", "best_of": "1", "repetition_penalty": "1", "tfs_z": "1",
		"top_logprobs": "0", "mirostat": "0", "dry_multiplier": "0", "xtc_probability": "0", "dynatemp_range": "0",
		"logprobs": "false", "echo": "false", "background": "false",
		"modalities": `["text"]`, "function_call": `"none"`,
	}
	return value == off[field] || slices.Contains([]string{"null", "[]", "{}", `""`}, value)
}

// Text is a message's text. In JSON it is either a string, or a list of parts that must all be text.
type Text string

func (t *Text) UnmarshalJSON(raw []byte) error {
	if raw[0] != '[' {
		return json.Unmarshal(raw, (*string)(t))
	}
	var parts []struct{ Type, Text string }
	if err := json.Unmarshal(raw, &parts); err != nil {
		return err
	}
	texts := make([]string, len(parts))
	for i, part := range parts {
		if !strings.HasSuffix(part.Type, "text") { // The APIs call text parts "text", "input_text" or "output_text".
			return fmt.Errorf("only text is supported in a message, and not content of type %.20q", part.Type)
		}
		texts[i] = part.Text
	}
	*t = Text(strings.Join(texts, "\n"))
	return nil
}

// Strings is a list of strings. In JSON, a single string stands for a list of one.
type Strings []string

func (s *Strings) UnmarshalJSON(raw []byte) error {
	if raw[0] != '"' {
		return json.Unmarshal(raw, (*[]string)(s))
	}
	*s = Strings{""}
	return json.Unmarshal(raw, &(*s)[0])
}

// Effort is how much a model should reason. In JSON it is any of the APIs' names for a level, or true or false.
type Effort engine.Effort

func (e *Effort) UnmarshalJSON(raw []byte) error {
	switch strings.Trim(string(raw), `"`) {
	case "null", "":
	case "none", "false":
		*e = Effort(engine.EffortNone)
	case "minimal", "low":
		*e = Effort(engine.EffortLow)
	case "medium", "true":
		*e = Effort(engine.EffortMedium)
	case "high", "xhigh", "max":
		*e = Effort(engine.EffortHigh)
	default:
		return fmt.Errorf("%.20s is not a level of reasoning; use none, low, medium or high", raw)
	}
	return nil
}

// AnyObject is the JSON schema that every JSON object matches.
const AnyObject = `{"type": "object"}`
