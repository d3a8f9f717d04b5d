package grammar

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

// branching returns a schema with levels that each refer twice to the next.
func branching(keywords string) *Schema {
	var levels string
	for i := range 60 {
		levels += fmt.Sprintf(`"l%d": {"allOf": [{"$ref": "#/$defs/l%d"}, {"$ref": "#/$defs/l%[2]d"}]}, `, i, i+1)
	}
	return Parse([]byte(`{` + keywords + `"$ref": "#/$defs/l0", "$defs": {` + levels + `"l60": {"type": "object"}}}`))
}

func TestAReferenceIsFollowedOnceForEachValue(t *testing.T) {
	var operations []string
	for _, op := range "+-*/" {
		operations = append(operations, fmt.Sprintf(`{"type": "object", "properties": {"left": {"$ref": "#"}, "op": {"const": "%c"}, "right": {"$ref": "#"}}}`, op))
	}
	sum := func(innermost string) string {
		return strings.Repeat(`{"left": `, 40) + innermost + strings.Repeat(`, "op": "/", "right": 1}`, 40)
	}
	for _, test := range []struct {
		*Schema
		valid, invalid string
	}{
		{branching(""), `{}`, `[]`},
		{Parse([]byte(`{"anyOf": [{"type": "number"}, ` + strings.Join(operations, ",") + `]}`)), sum("1"), sum(`"1"`)},
		// Values that are alike must not share a verdict.
		{Parse([]byte(`{"items": {"$ref": "#/$defs/a"}, "$defs": {"a": {"type": ["array", "number"], "items": {"const": 1}}}}`)), `[[], [1], 1]`, `[[], [1], [2]]`},
		{Parse([]byte(`{"if": {"$ref": "#/$defs/a"}, "else": {"$ref": "#/$defs/a"}, "$defs": {"a": {"type": "number"}}}`)), `1`, `"1"`},
	} {
		if valid, invalid := test.Validate(test.valid), test.Validate(test.invalid); valid != nil || invalid == nil || errors.Is(invalid, ErrTooCostly) {
			t.Errorf("%.60s gave %v and %v", test.raw, valid, invalid)
		}
	}
}

func TestAValidationGivesUpByItself(t *testing.T) {
	if err := branching(`"unevaluatedProperties": false, `).Validate(`{}`); !errors.Is(err, ErrTooCostly) {
		t.Errorf("references whose verdicts cannot be used again gave %v", err)
	}
	deep := Parse([]byte(`{"allOf": [{"allOf": [{"items": {"$ref": "#"}}]}]}`))
	if err := deep.Validate(strings.Repeat("[", 9000) + strings.Repeat("]", 9000)); !errors.Is(err, ErrTooCostly) {
		t.Errorf("a deep value gave %v", err)
	}
}

func TestTypesThatAreJoinedByCommasAreValidatedAsAList(t *testing.T) {
	wantExact(t, `{"properties": {"code": {"type": "array, string"}}}`, `{"code": "1"}`, `{"code": [1]}`, `{"code": 1}`)
}
