package dialect

// Chat templates are written for Python's Jinja. This file makes up for the places where the Go
// library differs from it, and a prompt would change or lose something.

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/ardanlabs/jinja"

	"github.com/kestrel-commons/kestrel/internal/engine/grammar"
)

const quotedText = `"(?:\\.|[^"\\])*"|'(?:\\.|[^'\\])*'`

var (
	templateTag = regexp.MustCompile(`(?s)\{#.*?#\}|\{\{(?:` + quotedText + `|[^"'])*?\}\}|\{%(?:` + quotedText + `|[^"'])*?%\}`)
	tagToken    = regexp.MustCompile(`(?s)` + quotedText + `|\w+|\|\s*\w+|\.\w+\(\)?|.`)
	forTag      = regexp.MustCompile(`(?s)^(\{%-?)\s*(for\s(.*?)\sin\b.*?)(-?%\})$`)
	setTag      = regexp.MustCompile(`^\{%-?\s*set\s+(\w+)\s*(=|-?%\})`)
	endForTag   = regexp.MustCompile(`^\{%-?\s*endfor\b`)
	mergeCall   = regexp.MustCompile(`\bdict\(([\w.]+),\s*\*\*`)
	printTag    = regexp.MustCompile(`^(\{\{-?\s*\w+)(\s*-?\}\})$`)
	operand     = regexp.MustCompile(`^[\w"']`)
)

// pythonPrefix begins the name of each function that stands in for a method or a filter.
const pythonPrefix = "python_"

// asInPython rewrites a template so that the Go library renders it as Python's Jinja would.
func asInPython(source string) string {
	var texts, tags []string
	end := 0
	for _, at := range templateTag.FindAllStringIndex(source, -1) {
		texts = append(texts, source[end:at[0]])
		tags = append(tags, source[at[0]:at[1]])
		end = at[1]
	}
	resetLoopVariables(tags)
	var out strings.Builder
	for i, tag := range tags {
		if tag[1] != '#' {
			tag = withPythonFunctions(tag)
		}
		if i > 0 && texts[i] == "" {
			// The library trims the nearest text beside a tag, even if other tags lie between. So two
			// tags that touch are given a space between them, which the second trims.
			tag = " " + tag[:2] + "-" + strings.TrimLeft(tag[2:3], "+-") + tag[3:]
		}
		out.WriteString(texts[i] + tag)
	}
	return out.String() + source[end:]
}

// resetLoopVariables rewrites the tags that open loops, so that each round begins with the variables
// as they were before the loop. The library would keep what the last round has set, and so give one
// message's reasoning to the next, for example.
func resetLoopVariables(tags []string) {
	type loop struct {
		at       int
		own, set []string
	}
	var open []loop
	for i, tag := range tags {
		if found := forTag.FindStringSubmatch(tag); found != nil {
			open = append(open, loop{at: i, own: strings.FieldsFunc(found[3], func(r rune) bool { return strings.ContainsRune("(), \t\r\n", r) })})
		}
		if len(open) == 0 {
			continue
		}
		inner := &open[len(open)-1]
		if found := setTag.FindStringSubmatch(tag); found != nil && !slices.Contains(inner.own, found[1]) && !slices.Contains(inner.set, found[1]) {
			inner.set = append(inner.set, found[1])
		}
		if endForTag.MatchString(tag) {
			parts := forTag.FindStringSubmatch(tags[inner.at])
			statements := []string{parts[2]}
			for _, name := range inner.set {
				saved := fmt.Sprint(pythonPrefix, inner.at, "_", name)
				statements = slices.Concat([]string{"set " + saved + " = " + name}, statements, []string{"set " + name + " = " + saved})
			}
			tags[inner.at] = parts[1] + " " + strings.Join(statements, " -%} {%- ") + " " + parts[4]
			open = open[:len(open)-1]
		}
	}
}

// withPythonFunctions replaces methods and filters in a tag with pythonFunctions. For example,
// x.items() becomes python_items(x).
func withPythonFunctions(tag string) string {
	tag = mergeCall.ReplaceAllString(tag, "dict($1, ")
	tag = printTag.ReplaceAllString(tag, "$1|string$2")
	var tokens []string
	for _, token := range tagToken.FindAllString(tag, -1) {
		name := strings.Trim(token, ".|() \t\r\n")
		switch {
		case token[0] == '|' && (name == "tojson" || name == "string"):
			tokens = append(tokens, "|", pythonPrefix+name)
		case token[0] == '|' && name == "join":
			tokens = append(tokens, "|", pythonPrefix+"strings", token)
		case token[0] == '.' && name != "":
			start := startOfOperand(tokens)
			if start < len(tokens) && slices.Contains([]string{"items", "keys", "values", "split"}, name) {
				tokens = slices.Insert(tokens, start, pythonPrefix+name, "(")
				if !strings.HasSuffix(token, ")") {
					tokens = append(tokens, ",")
				}
			} else {
				tokens = append(tokens, ".", name, "(")
			}
			if strings.HasSuffix(token, ")") {
				tokens = append(tokens, ")")
			}
		default:
			tokens = append(tokens, token)
		}
	}
	return strings.Join(tokens, "")
}

// startOfOperand returns where the operand begins with which tokens end, such as a.b[0].c(d).
func startOfOperand(tokens []string) int {
	depth := 0
	for i, token := range slices.Backward(tokens) {
		switch {
		case token == ")" || token == "]":
			depth++
		case depth > 0 && (token == "(" || token == "["):
			depth--
		case depth == 0 && token != "." && !operand.MatchString(token):
			return i + 1
		}
	}
	return len(tokens)
}

// pythonFunctions returns the variables that a template needs after asInPython.
func pythonFunctions() map[string]jinja.Value {
	functions := map[string]jinja.Value{"dict": jinja.NewCallable("dict", merge)}
	for name, function := range map[string]func([]jinja.Value, map[string]jinja.Value) (jinja.Value, error){
		// The library takes a dictionary's key for its method, if one is called "items", say.
		"items":  eachEntry(func(key, value jinja.Value) jinja.Value { return jinja.NewList([]jinja.Value{key, value}) }),
		"keys":   eachEntry(func(key, _ jinja.Value) jinja.Value { return key }),
		"values": eachEntry(func(_, value jinja.Value) jinja.Value { return value }),
		"split":  split, "string": toString, "strings": toStrings, "tojson": toJSON,
	} {
		functions[pythonPrefix+name] = jinja.NewCallable(name, function)
	}
	return functions
}

func eachEntry(pick func(key, value jinja.Value) jinja.Value) func([]jinja.Value, map[string]jinja.Value) (jinja.Value, error) {
	return func(args []jinja.Value, _ map[string]jinja.Value) (jinja.Value, error) {
		if !args[0].IsDict() {
			return jinja.Undefined(), errors.New("only a dictionary has items, keys and values")
		}
		var list []jinja.Value
		for _, key := range args[0].AsDict().Keys {
			list = append(list, pick(jinja.NewString(key), args[0].AsDict().Data[key]))
		}
		return jinja.NewList(list), nil
	}
}

// merge is Python's dict(a, **b, c=d). The library cannot parse b, ignores a, and orders the rest at
// random.
func merge(args []jinja.Value, named map[string]jinja.Value) (jinja.Value, error) {
	merged := jinja.NewDict()
	for _, arg := range args {
		if !arg.IsDict() {
			return jinja.Undefined(), errors.New("only dictionaries can be merged")
		}
		for _, key := range arg.AsDict().Keys {
			merged.AsDict().Set(key, arg.AsDict().Data[key])
		}
	}
	for _, key := range slices.Sorted(maps.Keys(named)) {
		merged.AsDict().Set(key, named[key])
	}
	return merged, nil
}

// split is Python's str.split. The library ignores its limit on the number of splits.
func split(args []jinja.Value, named map[string]jinja.Value) (jinja.Value, error) {
	if !args[0].IsString() {
		return jinja.Undefined(), errors.New("only a string can be split")
	}
	limit := named["maxsplit"]
	if len(args) > 2 {
		limit = args[2]
	}
	var parts []string
	switch text := args[0].AsString(); {
	case len(args) < 2 || !args[1].IsString():
		parts = strings.Fields(text)
	case limit.IsInt() && limit.AsInt() >= 0:
		parts = strings.SplitN(text, args[1].AsString(), int(limit.AsInt())+1)
	default:
		parts = strings.Split(text, args[1].AsString())
	}
	list := make([]jinja.Value, len(parts))
	for i, part := range parts {
		list[i] = jinja.NewString(part)
	}
	return jinja.NewList(list), nil
}

// toString is Python's str. The library prints None as nothing, and escapes nothing in a list's strings.
func toString(args []jinja.Value, _ map[string]jinja.Value) (jinja.Value, error) {
	switch v := args[0]; {
	case v.IsString():
		return v, nil
	case v.IsUndefined():
		return jinja.NewString(""), nil
	}
	return jinja.NewString(repr(args[0])), nil
}

// repr is Python's repr.
func repr(v jinja.Value) string {
	var parts []string
	switch {
	case v.IsString():
		return reprOfString(v.AsString())
	case v.IsFloat():
		return formatFloat(v.AsFloat())
	case v.IsList():
		for _, item := range v.AsList().Items {
			parts = append(parts, repr(item))
		}
		return "[" + strings.Join(parts, ", ") + "]"
	case v.IsDict():
		for _, key := range v.AsDict().Keys {
			parts = append(parts, reprOfString(key)+": "+repr(v.AsDict().Data[key]))
		}
		return "{" + strings.Join(parts, ", ") + "}"
	}
	return v.String()
}

func reprOfString(text string) string {
	quote := `'`
	if strings.Contains(text, `'`) && !strings.Contains(text, `"`) {
		quote = `"`
	}
	escapes := map[string]string{quote: `\` + quote, `\`: `\\`, "\n": `\n`, "\r": `\r`, "\t": `\t`}
	var out strings.Builder
	for _, r := range text {
		switch c := string(r); {
		case escapes[c] != "":
			out.WriteString(escapes[c])
		case unicode.IsPrint(r) || c == Break:
			out.WriteString(c)
		case r <= unicode.MaxLatin1:
			fmt.Fprintf(&out, `\x%02x`, r)
		case r <= math.MaxUint16:
			fmt.Fprintf(&out, `\u%04x`, r)
		default:
			fmt.Fprintf(&out, `\U%08x`, r)
		}
	}
	return quote + out.String() + quote
}

// toStrings spells the items of a list that the library would join differently from Python.
func toStrings(args []jinja.Value, _ map[string]jinja.Value) (jinja.Value, error) {
	if !args[0].IsList() {
		return args[0], nil
	}
	items := slices.Clone(args[0].AsList().Items)
	for i, item := range items {
		if !item.IsString() {
			items[i], _ = toString([]jinja.Value{item}, nil) // Every value has a text.
		}
	}
	return jinja.NewList(items), nil
}

func formatFloat(f float64) string {
	if size := math.Abs(f); size != 0 && (size < 1e-4 || size >= 1e16) {
		return strconv.FormatFloat(f, 'e', -1, 64)
	}
	if f == math.Trunc(f) {
		return strconv.FormatFloat(f, 'f', 1, 64)
	}
	return strconv.FormatFloat(f, 'f', -1, 64)
}

// toJSON is Python's json.dumps. When the library indents, it sorts the keys and escapes HTML.
func toJSON(args []jinja.Value, named map[string]jinja.Value) (jinja.Value, error) {
	w := jsonWriter{comma: ", ", colon: ": "}
	if indent := named["indent"]; indent.IsInt() {
		w = jsonWriter{comma: ",", colon: ": ", newline: "\n", indent: strings.Repeat(" ", max(int(indent.AsInt()), 0))}
	}
	if separators := named["separators"]; separators.IsList() {
		pair := separators.AsList().Items
		if len(pair) != 2 || !pair[0].IsString() || !pair[1].IsString() {
			return jinja.Undefined(), errors.New("tojson needs two separators")
		}
		w.comma = pair[0].AsString()
		w.colon = pair[1].AsString()
	}
	w.sortKeys = named["sort_keys"].IsTruthy()
	return jinja.NewString(w.format(args[0])), nil
}

type jsonWriter struct {
	comma, colon, indent string
	// newline is what comes before the closing bracket of the value that is being written.
	newline  string
	sortKeys bool
}

func (w jsonWriter) format(v jinja.Value) string {
	inner := w
	inner.newline += w.indent
	var parts []string
	enclosed := func(open, end string) string {
		if parts == nil {
			return open + end
		}
		return open + inner.newline + strings.Join(parts, w.comma+inner.newline) + w.newline + end
	}
	switch {
	case v.IsString():
		return grammar.Quote(v.AsString())
	case v.IsBool():
		return fmt.Sprint(v.AsBool())
	case v.IsInt():
		return fmt.Sprint(v.AsInt())
	case v.IsFloat():
		return formatFloat(v.AsFloat())
	case v.IsList():
		for _, item := range v.AsList().Items {
			parts = append(parts, inner.format(item))
		}
		return enclosed("[", "]")
	case v.IsDict():
		keys := v.AsDict().Keys
		if w.sortKeys {
			keys = slices.Sorted(slices.Values(keys))
		}
		for _, key := range keys {
			parts = append(parts, grammar.Quote(key)+w.colon+inner.format(v.AsDict().Data[key]))
		}
		return enclosed("{", "}")
	}
	return "null"
}
