package grammar

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestANestedUnionHasOneReading(t *testing.T) {
	const term = `{"$ref": "#", "description": "For SIGN."}`
	for name, test := range map[string]struct{ alternative, before, after string }{
		"objects":   {`{"properties": {"left": ` + term + `, "op": {"const": "SIGN"}}, "required": ["left", "op"]}`, `{"left":`, `,"op":"+"}`},
		"optional":  {`{"properties": {"SIGN": {"type": "null"}, "left": ` + term + `}}`, `{"left":`, `}`},
		"lists":     {`{"properties": {"children": {"type": "array", "items": ` + term + `}, "op": {"const": "SIGN"}}}`, `{"children":[`, `],"op":"-"}`},
		"tuples":    {`{"type": "array", "prefixItems": [` + term + `, {"const": "SIGN"}]}`, `[`, `,"*"]`},
		"reordered": {`{"properties": {"left": {"anyOf": [ORDER]}, "op": {"const": "SIGN"}}}`, `{"left":`, `,"op":"+"}`},
		"wrapped":   {`{"properties": {"left": {"allOf": [{"$ref": "#/$defs/SIGN"}]}, "op": {"const": "SIGN"}}}`, `{"left":`, `,"op":"+"}`},
		"by zod":    {`{"properties": {"left": {"$ref": "#/$defs/SIGN"}, "op": {"const": "SIGN"}}}`, `{"left":`, `,"op":"+"}`},
	} {
		schema := `{"$defs": {"+": {"$ref": "#"}, "-": {"$ref": "#/$defs/+"}, "*": {"$ref": "#"}}, "anyOf": [{"type": "boolean"}`
		for _, sign := range []string{"+", "-", "*"} {
			order := term + `, {"type": "null"}`
			if sign == "-" {
				order = `{"type": "null"}, ` + term
			}
			schema += ", " + strings.NewReplacer("SIGN", sign, "ORDER", order).Replace(test.alternative)
		}
		m := matcherOf(t, schema+"]}")
		const depth = 5
		readings := 0
		boolean := m.rules["boolean"]
		m.rules["boolean"] = func(from []int) []int {
			if slices.Contains(from, depth*len(test.before)) {
				readings++
			}
			return boolean(from)
		}
		if isAllowed := m.allows(strings.Repeat(test.before, depth) + "true" + strings.Repeat(test.after, depth)); !isAllowed || readings != 1 {
			t.Errorf("%s: allowed is %v, with %d readings", name, isAllowed, readings)
		}
	}
}

func TestAUnionAllowsJustWhatItsAlternativesDo(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	some := func(each func(name string) string) string {
		var parts []string
		for _, name := range []string{`"a"`, `"b"`, `"c"`} {
			if random.IntN(3) > 0 {
				parts = append(parts, each(name))
			}
		}
		return strings.Join(parts, ",")
	}
	kind := func(string) string {
		return pick(`{"type": "null"}`, `{"type": "integer"}`, `{"const": 1}`, "true", "false")
	}
	value := func(string) string { return pick("null", "1", "2") }
	for range 200 {
		var alternatives []string
		var matchers []*matcher
		for range 4 {
			one := fmt.Sprintf(`{"type": ["object", "array", "null"], "properties": {%s}, "required": [%s], "prefixItems": [true%s]%s}`,
				some(func(name string) string { return name + ":" + kind("") }), pick("", `"a"`, `"c"`), pick("", ","+kind("")),
				pick("", `, "minItems": 0`, `, "additionalProperties": `+kind(""), `, "items": `+kind("")))
			alternatives = append(alternatives, one)
			matchers = append(matchers, matcherOf(t, one))
		}
		union := matcherOf(t, `{"anyOf": [`+strings.Join(alternatives, ",")+"]}")
		for range 40 {
			text := pick("{"+some(func(name string) string { return name + ":" + value("") })+"}", "["+some(value)+"]")
			if want := slices.ContainsFunc(matchers, func(m *matcher) bool { return m.allows(text) }); union.allows(text) != want {
				t.Fatalf("the union of %s does not give %v for %s", alternatives, want, text)
			}
		}
	}
}

func TestTypesMayBeJoinedByCommas(t *testing.T) {
	const schema = `{"type": "object", "properties": {"code": {"type": "array, string"}}}`
	if got := Parse(json.RawMessage(schema)).ArgumentJSON("code", map[string]string{"code": "90210"}); got != `"90210"` {
		t.Errorf("got %s", got)
	}
}
