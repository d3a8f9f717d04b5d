package dialect

import (
	"bytes"
	"cmp"
	"encoding/json"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// A pattern shows how a tool call, or one of its arguments, is written. It is text with slots:
//
//	$NAME       the tool's name
//	$INDEX      the call's number
//	$JSON       all the arguments, as a JSON object
//	$ARGUMENTS  all the arguments, each by the dialect's pattern for one
//	$KEY        an argument's name
//	$TYPE       whether its value is a string
//	$VALUE      its value: a string as it is, and anything else in JSON
//	$ANY        text that means nothing
//
// When a reply is parsed, its white space may differ from the pattern's, except within a value.
type pattern string

var patternPart = regexp.MustCompile(`\$[A-Z]+|[^$]+`)

// parts splits the pattern into its slots, such as $NAME, and the literal texts between them.
func (p pattern) parts() []string { return patternPart.FindAllString(string(p), -1) }

// opening returns the first word of a pattern, which is the text with which a tool call begins.
func (p pattern) opening() string { return words(p.parts()[0])[0] }

// words divides text at white space, and between tags.
func words(text string) []string { return strings.Fields(strings.ReplaceAll(text, "><", "> <")) }

// write formats a tool call in this pattern. It works only for patterns whose arguments are in
// JSON, which are the only ones that are ever written.
func (p pattern) write(call engine.Call, index int) string {
	return strings.NewReplacer("$NAME", call.Name, "$INDEX", strconv.Itoa(index), "$JSON", call.Arguments).Replace(string(p))
}

// findCalls returns the well-formed calls in text.
func (d dialect) findCalls(text string, tools []engine.Tool) []engine.Call {
	for _, p := range []pattern{d.call, d.variant} {
		if calls := d.findPattern(p, text, tools); calls != nil {
			return calls
		}
	}
	return findJSONCalls(text, tools)
}

func (d dialect) findPattern(p pattern, text string, tools []engine.Tool) (calls []engine.Call) {
	for p != "" {
		at := strings.Index(text, p.opening())
		if at < 0 {
			break
		}
		r := &reader{dialect: d, tools: tools, rest: text[at:], slots: make(map[string]string)}
		if r.match(p) {
			calls = append(calls, engine.Call{Name: r.slots["$NAME"], Arguments: r.slots["$JSON"]})
			text = r.rest
		} else {
			text = text[at+1:]
		}
	}
	return calls
}

// findJSONCalls returns the tool calls in text that are written as JSON objects with a name and
// arguments, in either order.
func findJSONCalls(text string, tools []engine.Tool) (calls []engine.Call) {
	for {
		at := strings.IndexByte(text, '{')
		if at < 0 {
			return calls
		}
		var call struct {
			Name                  string
			Arguments, Parameters json.RawMessage
		}
		d := json.NewDecoder(strings.NewReader(text[at:]))
		if d.Decode(&call) != nil || toolNamed(tools, call.Name) == nil {
			return calls
		}
		arguments := cmp.Or(string(call.Arguments), string(call.Parameters), "{}")
		if arguments[0] != '{' {
			return calls
		}
		calls = append(calls, engine.Call{Name: call.Name, Arguments: arguments})
		text = text[at+int(d.InputOffset()):]
	}
}

func toolNamed(tools []engine.Tool, name string) *engine.Tool {
	if at := slices.IndexFunc(tools, func(t engine.Tool) bool { return t.Name == name }); at >= 0 {
		return &tools[at]
	}
	return nil
}

// A reader parses a tool call at the start of some text by matching it against patterns, and
// collects the values of their slots.
type reader struct {
	dialect
	tools []engine.Tool
	rest  string
	slots map[string]string
}

func (r *reader) match(p pattern) bool {
	parts := append(p.parts(), "")
	for i, part := range parts[:len(parts)-1] {
		var ok bool
		switch next := parts[i+1]; part {
		case "$NAME":
			ok = r.word(part, "_-./")
		case "$INDEX", "$TYPE":
			ok = r.word(part, "")
		case "$KEY", "$ANY", "$VALUE":
			ok = r.until(part, words(next)[0])
		case "$JSON":
			ok = r.object()
		case "$ARGUMENTS":
			ok = r.arguments()
		default:
			ok = r.literal(part)
		}
		if !ok {
			return false
		}
	}
	return true
}

// literal consumes the given text, allowing white space before each of its tags and words.
func (r *reader) literal(text string) bool {
	for _, word := range words(text) {
		rest, ok := strings.CutPrefix(trimLeft(r.rest), word)
		if !ok {
			return false
		}
		r.rest = rest
	}
	return true
}

// word consumes a run of letters, digits and the characters in others, and stores it in a slot.
func (r *reader) word(slot, others string) bool {
	text := trimLeft(r.rest)
	r.rest = strings.TrimLeftFunc(text, func(c rune) bool {
		return unicode.IsLetter(c) || unicode.IsDigit(c) || strings.ContainsRune(others, c)
	})
	r.slots[slot] = text[:len(text)-len(r.rest)]
	return r.slots[slot] != ""
}

func (r *reader) until(slot, end string) bool {
	at := strings.Index(r.rest, end)
	if at >= 0 {
		r.slots[slot] = r.rest[:at]
		r.rest = r.rest[at:]
	}
	return at >= 0
}

func (r *reader) object() bool {
	var raw json.RawMessage
	d := json.NewDecoder(strings.NewReader(r.rest))
	if d.Decode(&raw) != nil || raw[0] != '{' {
		return false
	}
	r.slots["$JSON"] = string(raw)
	r.rest = r.rest[d.InputOffset():]
	return true
}

// arguments consumes any number of a tool call's arguments, and stores them in the $JSON slot as
// one JSON object.
func (r *reader) arguments() bool {
	var members []string
	for strings.HasPrefix(trimLeft(r.rest), r.argument.opening()) {
		if !r.match(r.argument) {
			return false
		}
		key := r.slots["$KEY"]
		value := r.slots["$VALUE"]
		if strings.Contains(string(r.argument), "\n$VALUE\n") {
			value = strings.TrimSuffix(strings.TrimPrefix(value, "\n"), "\n")
		}
		members = append(members, quote(key)+": "+r.typed(key, value))
	}
	r.slots["$JSON"] = "{" + strings.Join(members, ", ") + "}"
	return true
}

// typed converts an argument's value to JSON. To decide whether a value such as 42 is a number or a
// string, it uses the $TYPE slot if the dialect has one, and otherwise the tool's schema.
func (r *reader) typed(key, value string) string {
	mayBeString := r.slots["$TYPE"] == r.isString
	mayBeNull := false
	if r.isString == "" {
		kinds := kindsOf(toolNamed(r.tools, r.slots["$NAME"]), key)
		mayBeString = strings.Contains(kinds, `"string"`)
		mayBeNull = strings.Contains(kinds, `"null"`)
	}
	// Accept Python's True, False and None. Some chat templates print values that way, so their
	// models write them too.
	trimmed := strings.TrimSpace(value)
	trimmed = cmp.Or(map[string]string{"True": "true", "False": "false", "None": "null"}[trimmed], trimmed)
	mustBeString := mayBeString && (!mayBeNull || trimmed != "null")
	if json.Valid([]byte(trimmed)) && !mustBeString {
		return trimmed
	}
	return quote(value)
}

// kindsOf returns the JSON text of all the types that a tool allows for an argument.
func kindsOf(tool *engine.Tool, key string) string {
	type typed struct{ Type json.RawMessage }
	var schema struct {
		Properties map[string]struct {
			typed
			AnyOf, OneOf []typed
		}
	}
	if tool != nil {
		// A schema that cannot be parsed is treated as one that names no types.
		_ = json.Unmarshal(tool.Parameters, &schema)
	}
	property := schema.Properties[key]
	kinds := string(property.Type)
	for _, alternative := range slices.Concat(property.AnyOf, property.OneOf) {
		kinds += string(alternative.Type)
	}
	return kinds
}

func quote(text string) string {
	var quoted bytes.Buffer
	e := json.NewEncoder(&quoted)
	e.SetEscapeHTML(false)
	// The error is ignored, because encoding a string as JSON cannot fail.
	_ = e.Encode(text)
	return strings.TrimSuffix(quoted.String(), "\n")
}

func trimLeft(text string) string { return strings.TrimLeftFunc(text, unicode.IsSpace) }
