package jinja

// This file turns values into text: Python's str, repr, json.dumps, % and format.

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf16"
)

var (
	percentField = regexp.MustCompile(`(?s)%(?:\(([^()]*)\))?([-+ 0]*\d{0,4})(\.\d{1,3})?(.?)`)
	braceField   = regexp.MustCompile(`\{\{|\}\}|\{\w*\}|[{}]`)
)

func (r *run) str(value any) string {
	switch value := value.(type) {
	case string:
		return value
	case undefined:
		return ""
	}
	return r.repr(value)
}

func (r *run) repr(value any) string {
	p := &printer{run: r, comma: ", ", colon: ": "}
	p.value(value, "")
	return p.String()
}

// toJSON is the filter tojson of the transformers library, which differs from Jinja's own.
func (c call) toJSON(value any) string {
	a := c.bind("ensure_ascii", false, "indent", nil, "separators", nil, "sort_keys", false)
	p := &printer{run: c.run, isJSON: true, onlyASCII: isTrue(a[0]), sortsKeys: isTrue(a[3]), comma: ", ", colon: ": "}
	var newline string
	if !isMissing(a[1]) {
		newline = "\n"
		p.indent = c.indentation(a[1])
		p.comma = ","
	}
	if !isMissing(a[2]) {
		p.comma = as[string](c.item(a[2], 0))
		p.colon = as[string](c.item(a[2], 1))
	}
	p.value(value, newline)
	return p.String()
}

// A printer writes a value in Python's notation or in JSON.
type printer struct {
	*run
	writer
	isJSON, onlyASCII, sortsKeys bool
	comma, colon, indent         string
}

func (p *printer) either(inPython, inJSON string) string {
	if p.isJSON {
		return inJSON
	}
	return inPython
}

// value writes a value. If that is a container with items, newline comes before its closing bracket.
func (p *printer) value(value any, newline string) {
	p.enter()
	defer p.leave()
	switch value := value.(type) {
	case nil:
		p.add(p.either("None", "null"))
	case undefined:
		p.add(p.either("Undefined", "null"))
	case bool:
		p.add(p.either(capitalized(fmt.Sprint(value)), fmt.Sprint(value)))
	case int, largeInteger:
		p.add(fmt.Sprint(value))
	case float64:
		p.add(p.float(value))
	case string:
		p.quoted(value)
	case *list:
		p.container("[]", value.items, newline, p.value)
	case tuple:
		brackets := "()"
		if len(value) == 1 {
			brackets = "(,)"
		}
		p.container(p.either(brackets, "[]"), value, newline, p.value)
	case *dict:
		p.dict(value, newline)
	default:
		if !p.isJSON {
			panic(failf("it prints %s", kindOf(value)))
		}
		p.container("[]", itemsOf(value), newline, p.value)
	}
}

func (p *printer) container(brackets string, items []any, newline string, write func(item any, newline string)) {
	p.add(brackets[:1])
	inner := newline + p.indent
	for i, item := range items {
		if i > 0 {
			p.add(p.comma)
		}
		p.add(inner)
		write(item, inner)
	}
	if len(items) > 0 {
		p.add(newline)
	}
	p.add(brackets[1:])
}

func (p *printer) dict(d *dict, newline string) {
	keys := d.keys
	if p.sortsKeys {
		keys = slices.SortedFunc(slices.Values(keys), p.order)
	}
	p.container("{}", keys, newline, func(key any, newline string) {
		var quote string
		if !is[string](key) {
			quote = p.either("", `"`)
		}
		p.add(quote)
		p.value(key, "")
		p.add(quote + p.colon)
		p.value(d.getOr(key, nil), newline)
	})
}

func (p *printer) float(f float64) string {
	switch size := math.Abs(f); {
	case math.IsNaN(f):
		return p.either("nan", "NaN")
	case math.IsInf(f, 1):
		return p.either("inf", "Infinity")
	case math.IsInf(f, -1):
		return p.either("-inf", "-Infinity")
	case size != 0 && (size < 1e-4 || size >= 1e16):
		return strconv.FormatFloat(f, 'e', -1, 64)
	case f == math.Trunc(f):
		return strconv.FormatFloat(f, 'f', 1, 64)
	}
	return strconv.FormatFloat(f, 'f', -1, 64)
}

func (p *printer) quoted(text string) {
	p.step(text)
	quote := `"`
	if !strings.Contains(text, "'") || strings.Contains(text, `"`) {
		quote = p.either("'", `"`)
	}
	// Each of the special characters is escaped by the letter in the same place.
	special := quote + "\\\n\r\t" + p.either("", "\b\f")
	letters := quote + `\nrtbf`
	p.add(quote)
	for _, r := range text {
		switch at := strings.IndexRune(special, r); {
		case at >= 0:
			p.add(`\` + letters[at:at+1])
		case !p.escapes(r):
			p.WriteRune(r)
		case p.isJSON:
			for _, unit := range utf16.AppendRune(nil, r) {
				p.add(fmt.Sprintf(`\u%04x`, unit))
			}
		case r <= unicode.MaxLatin1:
			p.add(fmt.Sprintf(`\x%02x`, r))
		case r <= math.MaxUint16:
			p.add(fmt.Sprintf(`\u%04x`, r))
		default:
			p.add(fmt.Sprintf(`\U%08x`, r))
		}
	}
	p.add(quote)
}

func (p *printer) escapes(r rune) bool {
	switch {
	case r == Mark:
		return false
	case p.isJSON:
		return r < ' ' || (p.onlyASCII && r > '~')
	}
	return !unicode.IsPrint(r)
}

// substitute replaces each match of a pattern in a text, given the match's groups.
func (r *run) substitute(pattern *regexp.Regexp, text string, replacement func(groups []string) string) string {
	bytes := 0
	return pattern.ReplaceAllStringFunc(text, func(field string) string {
		field = replacement(pattern.FindStringSubmatch(field))
		r.step(field)
		bytes += len(field)
		checkBytes(1, bytes)
		return field
	})
}

// percent is the operator % on a string.
func (r *run) percent(format string, arguments any) string {
	c := call{run: r, name: "%", positional: []any{arguments}}
	if several, ok := arguments.(tuple); ok {
		c.positional = several
	}
	text := r.substitute(percentField, format, func(groups []string) string {
		if key := groups[1]; key != "" {
			c.positional = []any{r.item(as[*dict](arguments), key)}
		}
		flags := "%" + groups[2] + groups[3]
		padsWithZeros := strings.HasPrefix(strings.TrimLeft(groups[2], "-+ "), "0")
		switch verb := groups[4]; {
		case verb == "%":
			return "%"
		case verb == "s" && !padsWithZeros:
			return fmt.Sprintf(flags+"s", r.str(c.shift()))
		case verb == "r" && !padsWithZeros:
			return fmt.Sprintf(flags+"s", r.repr(c.shift()))
		case verb == "d" || verb == "x":
			return fmt.Sprintf(flags+verb, asInt(c.shift()))
		case verb == "f":
			return fmt.Sprintf(flags+verb, asFloat(c.shift()))
		}
		panic(c.unsupported())
	})
	if len(c.positional) > 0 && !is[*dict](arguments) {
		panic(failf("%% has more values than its format has places"))
	}
	return text
}

// format is the method of strings, for fields that have only a name or a number.
func (c call) format(format string) string {
	next := 0
	return c.substitute(braceField, format, func(groups []string) string {
		switch groups[0] {
		case "{{", "}}":
			return groups[0][:1]
		case "{", "}":
			panic(c.unsupported())
		}
		name := strings.Trim(groups[0], "{}")
		if name == "" {
			name = strconv.Itoa(next)
			next++
		}
		if at, err := strconv.Atoi(name); err == nil && at < len(c.positional) {
			return c.str(c.positional[at])
		}
		if at := slices.IndexFunc(c.named, func(argument namedValue) bool { return argument.name == name }); at >= 0 {
			return c.str(c.named[at].value)
		}
		panic(failf("format has no value for {%s}", name))
	})
}
