package openai

import (
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/httpd/api"
)

const (
	maxVariables     = 32
	maxVariableBytes = 4096
)

// ownVariable matches the variables of a chat template that only the engine may set, and any name that is no variable's.
var ownVariable = regexp.MustCompile(`^(messages|tools|documents|add_generation_prompt|yesterday|strftime_now|raise_exception|\w{3,4}_token|)$|\W`)

// template is the field chat_template_kwargs, with which clients of llama-server and vLLM set the variables of a chat template.
type template struct {
	reasoningVariables
	// others has each further variable, in JSON.
	others map[string]string
}

// reasoningVariables are translated for each model, like the request's other fields for reasoning.
type reasoningVariables struct {
	EnableThinking api.Thinking `json:"enable_thinking"`
	Thinking       api.Thinking `json:"thinking"`
	Effort         api.Effort   `json:"reasoning_effort"`
}

func (t *template) UnmarshalJSON(raw []byte) error {
	var all map[string]json.RawMessage
	if err := json.Unmarshal(raw, &all); err != nil || len(all) > maxVariables {
		return fmt.Errorf("the field chat_template_kwargs must be an object of at most %d variables", maxVariables)
	}
	known := []string{"enable_thinking", "thinking", "reasoning_effort"}
	for _, name := range slices.Sorted(maps.Keys(all)) {
		value := string(all[name])
		switch {
		case slices.Contains(known, name):
			continue
		case value == "null", name == "add_generation_prompt" && value == "true":
		case ownVariable.MatchString(name) || api.IsMisspelling(name, known):
			// Unmarshal judges it as it does any unknown field.
			continue
		case value[0] == '{' || value[0] == '[' || len(value) > maxVariableBytes:
			continue
		case t.others == nil:
			t.others = map[string]string{name: value}
		default:
			t.others[name] = value
		}
		delete(all, name)
	}
	rest, _ := json.Marshal(all) // It has just been decoded.
	return api.Unmarshal(rest, &t.reasoningVariables)
}
