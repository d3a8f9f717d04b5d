//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

// A shape is a way to ask for a reply that fits a schema. Only one reply fits, so the checker knows it without the
// program's help, whatever the temperature.
type shape string

const (
	asJSON shape = "response_format"
	asCall shape = "tools"

	toolName = "note"
)

// temperatures are those at which sampled turns are asked.
var temperatures = []float64{1, 0.01, 0.6, 2}

// drawShapedTurn picks a request whose reply must be a JSON object, or a call, that holds the prompt.
func drawShapedTurn(rng *rand.Rand) *turn {
	t := drawRealTurn(rng)
	t.Tokens = 200
	t.Temperature = temperatures[rng.IntN(len(temperatures))]
	t.Shape = asJSON
	t.Reference = fmt.Sprintf(`{"n":%q}`, t.Prompt)
	if rng.IntN(2) == 0 {
		t.Shape = asCall
		t.Reference = toolName + t.Reference
	}
	return t
}

// drawVariedTurn picks a request for the real model that has a shape, or else another temperature.
func drawVariedTurn(rng *rand.Rand) *turn {
	if rng.IntN(2) == 0 {
		return drawShapedTurn(rng)
	}
	t := drawRealTurn(rng)
	t.Temperature = temperatures[rng.IntN(len(temperatures))]
	return t
}

// shapeFields returns the fields of a request that ask for the turn's shape.
func (t *turn) shapeFields() map[string]any {
	type object = map[string]any
	schema := object{"type": "object", "properties": object{"n": object{"const": t.Prompt}}, "required": []string{"n"}, "additionalProperties": false}
	return map[shape]object{
		asJSON: {"response_format": object{"type": "json_schema", "json_schema": object{"name": toolName, "schema": schema}}},
		asCall: {
			"tools":       []object{{"type": "function", "function": object{"name": toolName, "parameters": schema}}},
			"tool_choice": "required", "parallel_tool_calls": false,
		},
	}[t.Shape]
}

// meaning returns the reply as it is compared with the reference. The spaces in JSON are the model's to choose.
func (t *turn) meaning() string {
	if t.Shape == "" {
		return t.Reply
	}
	return strings.Join(strings.Fields(t.Reply), "")
}
