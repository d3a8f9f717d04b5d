package grammar

import (
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"unicode/utf8"
)

var gbnfToken = regexp.MustCompile(`"(\\.|[^"\\])*"|\[(\\.|[^\]\\])*\]|\{[\d,]+\}|\w+|\S`)

// A step takes the offsets in a text that have been reached, and returns those that one more
// expression can reach from them.
type step func(from []int) []int

// A matcher interprets GBNF, so that a test can ask whether a grammar allows a text.
type matcher struct {
	rules  map[string]step
	tokens []string
	text   string
}

func matcherOf(t *testing.T, schema string) *matcher {
	t.Helper()
	b := new(Builder)
	root, err := b.Schema(Parse(json.RawMessage(schema)))
	if err != nil {
		t.Fatalf("%s: %v", schema, err)
	}
	return matcherFor(b.Finish(root))
}

func matcherFor(gbnf string) *matcher {
	m := &matcher{rules: make(map[string]step)}
	for line := range strings.Lines(gbnf) {
		name, body, _ := strings.Cut(line, " ::= ")
		m.tokens = append(gbnfToken.FindAllString(body, -1), ")")
		m.rules[name] = m.choices()
	}
	return m
}

func (m *matcher) allows(text string) bool {
	m.text = text
	return slices.Contains(m.rules["root"]([]int{0}), len(text))
}

func (m *matcher) next() string {
	token := m.tokens[0]
	m.tokens = m.tokens[1:]
	return token
}

func (m *matcher) choices() step {
	sequences := [][]step{nil}
	for token := m.next(); token != ")"; token = m.next() {
		last := &sequences[len(sequences)-1]
		if counts, ok := strings.CutPrefix(cmp.Or(map[string]string{"?": "{0,1}", "*": "{0,}", "+": "{1,}"}[token], token), "{"); ok {
			(*last)[len(*last)-1] = repeated((*last)[len(*last)-1], strings.TrimSuffix(counts, "}"))
		} else if token == "|" {
			sequences = append(sequences, nil)
		} else {
			*last = append(*last, m.atom(token))
		}
	}
	return func(from []int) (reached []int) {
		for _, sequence := range sequences {
			at := from
			for i := 0; i < len(sequence) && len(at) > 0; i++ {
				at = sequence[i](at)
			}
			reached = append(reached, at...)
		}
		slices.Sort(reached)
		return slices.Compact(reached)
	}
}

func repeated(once step, counts string) step {
	low, high, _ := strings.Cut(counts, ",")
	minCount, _ := strconv.Atoi(low)
	maxCount, _ := strconv.Atoi(cmp.Or(high, "100000"))
	return func(at []int) (reached []int) {
		for count := 0; count <= maxCount && len(at) > 0; count++ {
			if count >= minCount {
				reached = append(reached, at...)
			}
			at = once(at)
		}
		return reached
	}
}

func (m *matcher) atom(token string) step {
	var length func(text string) int
	switch token[0] {
	case '(':
		return m.choices()
	case '"':
		literal, _ := strconv.Unquote(token)
		length = func(text string) int {
			if strings.HasPrefix(text, literal) {
				return len(literal)
			}
			return -1
		}
	case '[':
		class := regexp.MustCompile(regexp.MustCompile(`\\U(\w{8})`).ReplaceAllString(token, `\x{$1}`))
		length = func(text string) int {
			if r, size := utf8.DecodeRuneInString(text); size > 0 && class.MatchString(string(r)) {
				return size
			}
			return -1
		}
	default:
		return func(from []int) []int { return m.rules[token](from) }
	}
	return func(from []int) (reached []int) {
		for _, at := range from {
			if n := length(m.text[at:]); n >= 0 {
				reached = append(reached, at+n)
			}
		}
		return reached
	}
}

// wantExact checks that a schema's grammar allows just those of the texts that are valid.
func wantExact(t *testing.T, schema string, texts ...string) {
	t.Helper()
	m := matcherOf(t, schema)
	s := Parse(json.RawMessage(schema))
	if err := s.PrepareValidation(); err != nil {
		t.Fatalf("%s: %v", schema, err)
	}
	for _, text := range texts {
		if err := s.Validate(text); m.allows(text) != (err == nil) {
			t.Errorf("%s: the grammar and the validation differ on %.50s (%d bytes), for which the validation gives %v", schema, text, len(text), err)
		}
	}
}

func TestABoundedNumberCanBeAnyWithinItsBounds(t *testing.T) {
	integers := strings.Fields("0 1 2 3 9 10 11 17 18 97 98 99 100 129 130 999 1000 1203 1204 1700000000000000 9007199254740991 9007199254740992")
	numbers := strings.Fields("0.0003 0.00029 0.25 0.2500 0.2499999 0.2500001 0.3 0.30 0.31 0.123456789 1.0 10.0 10.000001 129.5 " +
		"3e-4 2.9e-4 2.5e-1 2.6E-01 3.0e-1 1e1 1.01e1 9.8e+1 1.3e2 1e30 1e-30")
	for _, list := range []*[]string{&integers, &numbers} {
		for _, text := range (*list)[1:] {
			*list = append(*list, "-"+text)
		}
	}
	bounds := strings.Fields("-17 -0.25 0 3e-4 0.3 10 98 130 1203 9007199254740991")
	for _, keywords := range [][2]string{{"minimum", "maximum"}, {"exclusiveMinimum", "exclusiveMaximum"}} {
		for i, low := range bounds {
			limits := []string{fmt.Sprintf(`%q: %s`, keywords[0], low), fmt.Sprintf(`%q: %s`, keywords[1], low)}
			for _, high := range bounds[i+1:] {
				limits = append(limits, fmt.Sprintf(`%q: %s, %q: %s`, keywords[0], low, keywords[1], high))
			}
			for _, limit := range limits {
				wantExact(t, `{"type": "number", `+limit+`}`, slices.Concat(integers, numbers)...)
				wantExact(t, `{"anyOf": [{"type": "null"}, {"type": "integer", `+limit+`}]}`, integers...)
			}
		}
	}
	wantExact(t, `{"type": "number", "minimum": 0.3, "maximum": 0.3}`, numbers...)
}

func TestAGrammarCutsNoValidValueShort(t *testing.T) {
	var texts, lists []string
	for _, n := range []int{0, 999, 1000, 1999, 2000, 2099, 2100, 3075, 4200, 4201} {
		texts = append(texts, Quote(strings.Repeat("x", n)))
		lists = append(lists, "["+strings.TrimSuffix(strings.Repeat("null,", n), ",")+"]")
	}
	wantExact(t, `{"type": "string", "maxLength": 4200}`, texts...)
	wantExact(t, `{"type": "string", "minLength": 2100, "maxLength": 9007199254740991}`, texts...)
	wantExact(t, `{"type": "array", "items": {"type": "null"}, "minItems": 1000, "maxItems": 4200}`, lists...)
	wantExact(t, `{"type": "integer"}`, "1234567890123456787", "340282366920938463463374607431768211455")
	wantExact(t, `{"type": "number"}`, "0.000000000000000000001", "1e-100")
	wantExact(t, `{"type": "string", "pattern": "^.+$"}`, `"a \"b\" \\ \t \u00e9"`, `"a\nb"`, `""`)
	wantExact(t, `{"type": "string", "pattern": "\\S"}`, `" two words "`, `" "`)
	wantExact(t, `{"type": "string", "pattern": "(?i)^no$|\\u00e9"}`, `"No"`, `"not"`, `"a café!"`)
	wantExact(t, `{"type": "string", "maxLength": 1}`, `"\ud83e\udd85"`, `"ab"`)
}

func TestEveryKeywordHoldsBesideEveryOther(t *testing.T) {
	const yes = `{"type": "boolean"}`
	for schema, texts := range map[string]string{
		`{"type": "string", "format": "uuid", "pattern": "^1{8}(-1{4}){3}-1{12}$"}`:                                              `"11111111-1111-1111-1111-111111111111" "21111111-1111-1111-1111-111111111111"`,
		`{"type": "string", "enum": ["a"], "nullable": true}`:                                                                    `null "a" "b"`,
		`{"allOf": [{"$ref": "#/$defs/a"}], "nullable": true, "$defs": {"a": ` + yes + `}}`:                                      `null true 1`,
		`{"anyOf": [{"type": "integer"}], "gt": 0, "le": 2}`:                                                                     `0 1 2 3`,
		`{"type": "string", "format": "date"}`:                                                                                   `"2024-02-29" "2023-02-29" "2023-04-31" "2023-12-31"`,
		`{"type": "object", "propertyNames": {"enum": ["a", "b"]}, "additionalProperties": ` + yes + `}`:                         `{} {"a":true} {"c":true} {"b":1}`,
		`{"type": "object", "propertyNames": {"maxLength": 1}, "properties": {"a": true, "bb": true}}`:                           `{"a":1} {"bb":1}`,
		`{"type": "object", "properties": {"a": {"not": {}}, "b": true}, "additionalProperties": ` + yes + `}`:                   `{"a":1} {"b":1,"c":true} {"c":1}`,
		`{"type": "array", "prefixItems": [{"type": "null"}], "items": ` + yes + `, "minItems": 3}`:                              `[null] [null,true,true] [true,true,true]`,
		`{"type": "array", "items": [` + yes + `, ` + yes + `], "maxItems": 1}`:                                                  `[true] [true,true]`,
		`{"$ref": "#/$defs/a%20b", "enum": ["red", "green"], "$defs": {"a b": {"maxLength": 3}}}`:                                `"red" "green" "x"`,
		`{"type": "string", "anyOf": [{"type": "null"}, {"enum": [1, "é"]}]}`:                                                    `null 1 "é"`,
		`{"allOf": [{"minimum": 2}], "anyOf": [{"const": 1}, {"const": 2}]}`:                                                     `1 2`,
		`{"additionalProperties": false, "anyOf": [{"properties": {"a": true}}]}`:                                                `{} {"a":1}`,
		`{"allOf": [{"allOf": [{"required": ["c"]}], "properties": {"a": true}}, {"properties": {"a": ` + yes + `}}]}`:           `{} {"c":1} {"a":1,"c":1} {"a":true,"c":1}`,
		`{"properties": {"a": {"anyOf": [` + yes + `]}, "b": {"$ref": "#/properties/a/anyOf/0"}}, "required": null, "title": 3}`: `{"b":true} {"b":1}`,
		`{"type": "string", "pattern": "^(?!\\.)[a-z.]+$"}`:                                                                      `"a.b" "A"`,
	} {
		wantExact(t, schema, strings.Fields(texts)...)
	}
}

func TestAKeywordThatIsNotUnderstoodIsRefused(t *testing.T) {
	for schema, want := range map[string]string{
		`{"dependencies": {"a": ["b"]}}`:                      "dependencies",
		`{"items": {"unevaluatedProperties": false}}`:         "unevaluatedProperties",
		`{"properties": {"a": {"maxlength": 3}}}`:             "maxlength",
		`{"type": "string", "minLength": 3, "maxLength": 2}`:  "contradict",
		`{"type": "integer", "minimum": 0.2, "maximum": 0.8}`: "contradict",
		`{"minimum": 1e999999}`:                               "digits",
	} {
		if _, err := new(Builder).Schema(Parse(json.RawMessage(schema))); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v", schema, err)
		}
	}
}

func TestTheTimesThatPydanticAndZodAcceptAreValid(t *testing.T) {
	for format, texts := range map[string][2]string{
		"date-time": {"2024-05-01T10:00:00", "2024-02-30T10:00:00"}, "time": {"10:30:00", "25:00:00"}, "duration": {"PT1.5S", "PT"},
	} {
		s := Parse(fmt.Appendf(nil, `{"format": %q}`, format))
		if valid, invalid := s.Validate(Quote(texts[0])), s.Validate(Quote(texts[1])); valid != nil || invalid == nil {
			t.Errorf("%v gave %v and %v", texts, valid, invalid)
		}
	}
}

func TestAPatternMeansWhatItsWriterMeans(t *testing.T) {
	const (
		byPydantic = `{"properties": {"my_name": {"pattern": "^\\w[\\w-]+\\W$", "title": "My Name", "type": "string"}}}`
		byHand     = `{"properties": {"my_name": {"type": "string", "title": "My Name", "pattern": "^\\w[\\w-]+\\W$"}}}`
		emoji      = `{"type": "string", "pattern": "^(?=[\\s\\S]*[\\p{Extended_Pictographic}\\p{Regional_Indicator}\\u20E3])[\\p{Extended_Pictographic}\\p{Emoji_Component}]+$"}`
		olderEmoji = `{"type": "string", "pattern": "^(\\p{Extended_Pictographic}|\\p{Emoji_Component})+$"}`
	)
	for _, test := range []struct{ schema, valid, invalid string }{
		{byPydantic, `{"my_name":"Éloïse!"}`, `{"my_name":"Zoë"}`},
		{byHand, `{"my_name":"Zoë"}`, `{"my_name":"Éloïse!"}`},
		{emoji, `"🦅🇳🇴"`, `"a"`},
		{olderEmoji, `"👍🏽"`, `"é"`},
		{`{"type": "string", "pattern": "^a[^][b-c]$"}`, `"a\nb"`, `"ac"`},
		{`{"type": "string", "pattern": "^\\[[^]]+\\]$"}`, `"[note]"`, `"[x]]"`},
		{`{"type": "string", "pattern": "^[^][]+$"}`, `"abc"`, `"a["`},
		{`{"properties": {"v": {"pattern": "^[]\\w][[:digit:]\\w][^\\W_]$", "title": "V", "type": "string"}}}`, `{"v":"]ëë"}`, `{"v":"]ë_"}`},
	} {
		s := Parse(json.RawMessage(test.schema))
		if valid, invalid := s.Validate(test.valid), s.Validate(test.invalid); valid != nil || invalid == nil {
			t.Errorf("%v gave %v and %v", test, valid, invalid)
			continue
		}
		wantExact(t, test.schema, test.valid, test.invalid)
	}
}

func TestARestrictedArgumentEndsAtItsTag(t *testing.T) {
	for _, restriction := range []string{`"minLength": 1`, `"minLength": 13`, `"pattern": "^.{13,20}$"`, `"maxLength": 500`, `"pattern": "^a"`, `"pattern": "^[^x]+$"`} {
		b := new(Builder)
		schema := `{"properties": {"s": {"type": "string", ` + restriction + `}, "n": {"type": "integer"}}, "required": ["s", "n"]}`
		root, err := b.Arguments(Parse([]byte(schema)), "</v>", func(a Argument) Expr { return OneOf(a.Text, a.JSON) })
		if err != nil {
			t.Fatal(err)
		}
		if m := matcherFor(b.Finish(root)); !m.allows("a <b> << </b></v>1</v>") || m.allows("a</v>no</v>1</v>") {
			t.Errorf("with %s, the string does not end at its tag", restriction)
		}
	}
}

func TestValidationReadsNoFiles(t *testing.T) {
	if err := Parse([]byte(`{"$ref": "file:///etc/hostname"}`)).PrepareValidation(); err == nil || !strings.Contains(err.Error(), "no URLLoader") {
		t.Errorf("got %v", err)
	}
}

func FuzzSchema(f *testing.F) {
	f.Add(`{"properties": {"a": {"$ref": "#"}, "b": {"enum": [1, "x"], "minimum": 0.5}}, "required": ["b"], "propertyNames": {"pattern": "(?=a)"}}`)
	f.Add(`{"type": ["array", "number"], "prefixItems": [true], "maxItems": 3, "exclusiveMaximum": 1e-3, "oneOf": [{"title": null}, false]}`)
	f.Fuzz(func(_ *testing.T, raw string) {
		if json.Valid([]byte(raw)) {
			s := Parse([]byte(raw))
			new(Builder).Schema(s)
			new(Builder).Arguments(s, "</a>", func(a Argument) Expr { return OneOf(a.Text, a.JSON) })
			s.ArgumentJSON("a", map[string]string{"a": "1"})
			s.Validate(`{"a": [1]}`)
		}
	})
}

func TestPydanticsWordsEndWhereItsLettersDo(t *testing.T) {
	for _, test := range []struct{ pattern, valid, invalid string }{
		{`\\bcafé\\b`, "un café noir", "cafés"},
		{`^\\w\\B.$`, "aé", "é!"},
		{`^(?P<first>[[:alpha:]])\\b`, "a b", "ab"},
	} {
		s := Parse(json.RawMessage(`{"properties": {"v": {"pattern": "` + test.pattern + `", "title": "V", "type": "string"}}}`))
		if valid, invalid := s.Validate(`{"v": "`+test.valid+`"}`), s.Validate(`{"v": "`+test.invalid+`"}`); valid != nil || invalid == nil {
			t.Errorf("%v gave %v and %v", test, valid, invalid)
		}
	}
}

func TestAGrammarDoesNotInventATimeZone(t *testing.T) {
	for format, local := range map[string]string{"date-time": "2027-01-07T09:00:00", "time": "09:00:00"} {
		schema := `{"type": "string", "format": "` + format + `"}`
		wantExact(t, schema, `"`+local+`"`, `"`+local+`+25:00"`)
		wantExact(t, schema, `"`+local+`+01:00"`, `"`+local+`+"`)
	}
}

func TestAnAnchorHoldsOnlyInItsOwnAlternative(t *testing.T) {
	texts := []string{`""`, `"fix"`, `"fix:"`, `"fix: it"`, `"fixed"`, `"a fix"`, `"a/fix"`, `"a/fix: it"`, `"afix"`, `"feat"`, `" fix"`}
	for _, pattern := range []string{`^(feat|fix)(:|$)`, `(^|/)fix$`, `(^|/)fix(:|$)`, `(^fix|feat)$`, `^(fix(:|$)|feat)`, `(^a/)?fix`, `fix(:$)?`, `^fix|feat$`} {
		wantExact(t, `{"type": "string", "pattern": "`+pattern+`"}`, texts...)
	}
	// Here the grammar may allow more, which is left to the validation.
	if !matcherOf(t, `{"type": "string", "pattern": "^fix(:|$)x*"}`).allows(`"fix: it"`) {
		t.Error("the grammar cuts a valid value")
	}
}

func TestAPatternsSpacesAndDigitsAreThoseOfItsWriter(t *testing.T) {
	byHand := func(pattern string) string {
		return `{"properties": {"v": {"type": "string", "pattern": "` + pattern + `"}}}`
	}
	byPydantic := func(pattern string) string {
		return `{"properties": {"v": {"pattern": "` + pattern + `", "title": "V", "type": "string"}}}`
	}
	for _, test := range []struct{ schema, valid, invalid string }{
		{byHand(`^[\\p{L}\\s]+$`), "山田\u3000太郎", "a1"},
		{byHand(`^\\S+$`), `caf\u00e9`, "AB\u00a012"},
		{byHand(`^[\\s-_]+$`), "\u202f-_", "A"},
		{byHand(`^[a-z'-\\s]+$`), "o'a-b c", "a <4>"},
		{byHand(`^[^,-\\s]+$`), "#abc", "a-b"},
		{byHand(`^[a\\-\\s]+$`), "a- ", "b"},
		{byPydantic(`^[!-\\d.-\\s]+$`), "!-1. ", "a"},
		{byHand(`^[^\\S\\n]$`), "\u00a0", `\n`},
		{byHand(`^\\d+$`), "12", "١٢"},
		{byHand(`^[\\s\\S]$`), `\u001b`, "ab"},
		{byHand(`^.$`), `\u000B`, `\u000a`},
		{byHand(`^a.b$`), "a\u0085b", `a\rb`},
		{byHand(`^[.]\\..+$`), "..a", "..a\u2028"},
		{byHand(`(?s)^a.b$`), `a\rb`, "ab"},
		{byPydantic(`^.+$`), "a\u2028", `a\n`},
		{byPydantic(`^\\d+\\s€$`), "١٢\u202f€", "12€"},
		{byPydantic(`^\\D\\S$`), "a\ufeff", "١a"},
		{`{"properties": {"v": {"format": "date", "title": "V", "type": "string"}}}`, "2020-01-01", "٢٠٢٠-01-01"},
	} {
		valid := `{"v":"` + test.valid + `"}`
		invalid := `{"v":"` + test.invalid + `"}`
		s := Parse(json.RawMessage(test.schema))
		if s.Validate(valid) != nil || s.Validate(invalid) == nil {
			t.Errorf("%v gave %v and %v", test, s.Validate(valid), s.Validate(invalid))
		}
		wantExact(t, test.schema, valid, invalid)
	}
	if s := Parse(json.RawMessage(byHand(`^(?!x)\\S+$`))); s.Validate(`{"v":"é"}`) != nil || s.Validate("{\"v\":\"a\u3000b\"}") == nil {
		t.Error("a pattern that looks ahead has other spaces")
	}
}
