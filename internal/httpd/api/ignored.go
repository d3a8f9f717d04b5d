package api

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// These fields of a request, and of its messages, are either honoured or cannot change a reply.
const (
	knownFields = "model messages max_tokens max_completion_tokens temperature top_p seed stop n stream stream_options " +
		"user metadata store service_tier safety_identifier prompt_cache_key prompt_cache_retention prediction " +
		"parallel_tool_calls keep_alive cache_prompt"
	knownMessageFields = "role content id refusal annotations reasoning reasoning_content cache_control"
)

// defaults returns the values, in JSON, with which an unsupported field asks for nothing.
// Many clients send those as a matter of course.
func defaults(field string) []string {
	switch field {
	case "frequency_penalty", "presence_penalty", "top_logprobs", "min_p", "mirostat":
		return []string{"0"}
	case "top_k":
		return []string{"0", "-1"}
	case "repeat_penalty", "repetition_penalty", "typical_p":
		return []string{"1"}
	case "logprobs":
		return []string{"false"}
	case "tool_choice", "function_call":
		return []string{`"none"`, `"auto"`}
	case "response_format":
		return []string{`{"type":"text"}`}
	case "modalities":
		return []string{`["text"]`}
	}
	return nil
}

// refuseIgnored names the first field of a request that might change the reply, and that would have no effect.
func refuseIgnored(body []byte) error {
	var fields map[string]any
	if err := json.Unmarshal(body, &fields); err != nil {
		return err
	}
	if err := refuseOthers("", fields, knownFields); err != nil {
		return err
	}
	messages, _ := fields["messages"].([]any)
	for i, message := range messages {
		fields, _ := message.(map[string]any)
		if err := refuseOthers(fmt.Sprintf("messages[%d].", i), fields, knownMessageFields); err != nil {
			return err
		}
	}
	return nil
}

func refuseOthers(path string, fields map[string]any, known string) error {
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		if slices.Contains(strings.Fields(known), name) {
			continue
		}
		value, err := json.Marshal(fields[name])
		if err != nil {
			return err
		}
		if !slices.Contains(append(defaults(name), "null", "[]", "{}", `""`), string(value)) {
			return fmt.Errorf("%s%.60s is not supported; leave it out", path, name)
		}
	}
	return nil
}
