package dialect

import (
	"cmp"
	"encoding/json"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/grammar"
)

// A pattern shows how a tool call, or one of its arguments, is written. It is text with slots:
//
//	$NAME       the tool's name
//	$INDEX      the call's number
//	$ID         an id that the model makes up for the call, which means nothing
//	$KEYWORDS   all the arguments, in parentheses, as Python's keyword arguments
//	$JSON       all the arguments, as a JSON object
//	$ARGUMENTS  all the arguments, each by the dialect's pattern for one
//	$KEY        an argument's name
//	$TYPE       whether its value is a string
//	$VALUE      its value: a string as it is, and anything else in JSON
//	$HEADER     the rest of a message's header, which means nothing
//
// When a reply is parsed, its white space may differ from the pattern's, except within a value.
type pattern string

var patternPart = regexp.MustCompile(`\$[A-Z]+|[^$]+`)

// callID matches an id that a model has made up for its call, in JSON. It means nothing to a client.
var callID = regexp.MustCompile(`^("[\w.:-]*"|\d+)$`)

// bareID matches what may stand in an $ID slot.
var bareID = regexp.MustCompile(`^\s*[\w.:-]*`)

// typeWords lists what may stand in a $TYPE slot.
var typeWords = strings.Fields("true false string number integer boolean object array null")

// parts splits the pattern into its slots, such as $NAME, and the literal texts between them.
func (p pattern) parts() []string { return patternPart.FindAllString(string(p), -1) }

// opening returns the first word of a pattern, which is the text with which a tool call begins.
func (p pattern) opening() string { return words(p.parts()[0])[0] }

// closing returns the last word of a pattern, or "" if the pattern ends with a slot.
func (p pattern) closing() string {
	parts := p.parts()
	last := words(parts[len(parts)-1])
	if last[0][0] == '$' {
		return ""
	}
	return last[len(last)-1]
}

// words divides text at white space, and between tags.
func words(text string) []string {
	text = strings.ReplaceAll(text, ">"+tokenMark, "> "+tokenMark)
	return strings.Fields(strings.ReplaceAll(text, "><", "> <"))
}

// A strictness says in which forms a call is read.
type strictness int

const (
	// anyForm is for a call that a token marks.
	anyForm strictness = iota
	// withArguments is for an answer that is nothing but calls without tags. JSON that has only a tool's name may as well be data.
	withArguments
	// exactForm is the template's own form.
	exactForm
)

// readCall reads a call of one of the tools at the start of text, and returns the text after it. The
// call is nil if there is none that can be read.
func (d dialect) readCall(text string, tools []tool, strict strictness) (_ *engine.Call, rest string) {
	isLenient := strict != exactForm
	for _, read := range []func(*reader) bool{
		func(r *reader) bool { return r.match(d.call) },
		func(r *reader) bool { return isLenient && d.variant != "" && r.match(d.variant) },
		func(r *reader) bool { return isLenient && r.jsonCall(strict) },
		// Llama's models also call tools as Python does, and their built-in ones by a method.
		func(r *reader) bool { return isLenient && d.isBare() && r.match("$NAME$KEYWORDS") },
		func(r *reader) bool { return isLenient && d.isBare() && r.match("$NAME.call$KEYWORDS") },
	} {
		r := &reader{dialect: d, tools: tools, rest: text, slots: make(map[string]string)}
		if read(r) && !repeatsAKey(r.slots["$JSON"]) {
			return &engine.Call{Name: r.tool.Name, Arguments: r.slots["$JSON"]}, r.rest
		}
	}
	return nil, text
}

// repeatsAKey reports whether a valid JSON object has two members of one name. A client would keep
// only one of them.
func repeatsAKey(object string) bool {
	d := json.NewDecoder(strings.NewReader(object))
	seen := make(map[json.Token]bool)
	for _, err := d.Token(); err == nil && d.More(); err = d.Decode(new(json.RawMessage)) {
		key, _ := d.Token()
		if seen[key] {
			return true
		}
		seen[key] = true
	}
	return false
}

// A reader parses a tool call at the start of some text by matching it against patterns, and
// collects the values of their slots.
type reader struct {
	dialect
	tools []tool
	rest  string
	slots map[string]string
	// tool is the tool that is called. It is nil until its name has been read.
	tool *tool
	// beginsLine means that the latest argument began at the start of a line.
	beginsLine bool
}

func (r *reader) match(p pattern) bool {
	parts := append(p.parts(), "")
	for i, part := range parts[:len(parts)-1] {
		var ok bool
		switch next := parts[i+1]; part {
		case "$NAME":
			ok = r.name()
		case "$INDEX":
			ok = r.word(part) && strings.Trim(r.slots[part], "0123456789") == ""
		case "$ID":
			r.rest = r.rest[len(bareID.FindString(r.rest)):]
			ok = true
		case "$KEYWORDS":
			var object string
			object, r.rest, ok = grammar.CutKeywords(r.rest)
			r.slots["$JSON"] = unmarked(object)
		case "$TYPE":
			ok = r.word(part) && slices.Contains(typeWords, r.slots[part])
		case "$KEY":
			ok = r.until(part, words(next)[0]) && !strings.Contains(r.slots[part], "\n")
		case "$HEADER":
			ok = r.until(part, next) && restOfHeader.MatchString(r.slots[part])
		case "$VALUE":
			ok = r.value(next)
		case "$JSON":
			ok = (r.quote != "" && r.objectInNotation()) || r.object()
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

// jsonCall consumes a call that is a JSON object with a name and arguments, in either order. Models
// of many families sometimes write that in place of their own markup.
func (r *reader) jsonCall(strict strictness) bool {
	if !r.isBare() {
		r.literal(r.call.opening())
	}
	if !r.object() {
		return false
	}
	// The errors are ignored, because the object is valid JSON.
	d := json.NewDecoder(strings.NewReader(r.slots["$JSON"]))
	_, _ = d.Token()
	arguments := ""
	for d.More() {
		key, _ := d.Token()
		var value json.RawMessage
		_ = d.Decode(&value)
		var name string
		switch {
		case (key == "name" || key == "function") && r.tool == nil && json.Unmarshal(value, &name) == nil:
			r.tool = toolNamed(r.tools, name)
			if r.tool == nil {
				return false
			}
		case (key == "arguments" || key == "parameters") && arguments == "" && value[0] == '{':
			arguments = string(value)
		case key == "id" && callID.Match(value):
		case key != "type" || string(value) != `"function"`:
			return false
		}
	}
	r.slots["$JSON"] = cmp.Or(arguments, "{}")
	if !r.isBare() {
		r.literal(r.call.closing())
	}
	return r.tool != nil && (arguments != "" || strict == anyForm)
}

// literal consumes the given text, allowing white space before each of its tags and words.
func (r *reader) literal(text string) (ok bool) {
	r.rest, ok = cutWords(r.rest, text)
	return ok
}

// cutWords returns text without a prefix, allowing white space before each of the prefix's tags and
// words, and after a brace. If text does not begin so, it is returned as it is.
func cutWords(text, prefix string) (rest string, found bool) {
	rest = text
	for _, word := range words(strings.ReplaceAll(prefix, "{", "{ ")) {
		if rest, found = strings.CutPrefix(trimLeft(rest), word); !found {
			return text, false
		}
	}
	return rest, true
}

// name consumes the longest of the tools' names that comes next.
func (r *reader) name() bool {
	text := trimLeft(r.rest)
	for i, t := range r.tools {
		if strings.HasPrefix(text, t.Name) && (r.tool == nil || len(t.Name) > len(r.tool.Name)) {
			r.tool = &r.tools[i]
			r.rest = text[len(t.Name):]
		}
	}
	return r.tool != nil
}

// word consumes a run of letters and digits, and stores it in a slot.
func (r *reader) word(slot string) bool {
	text := trimLeft(r.rest)
	r.rest = strings.TrimLeftFunc(text, func(c rune) bool { return unicode.IsLetter(c) || unicode.IsDigit(c) })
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

// value consumes an argument's value, which may itself have the tags of arguments in it. The value
// ends at the first text end that closes no argument within it, and that is followed by another
// argument or by the end of the call.
//
// If the argument was opened on a line of its own, with no indentation, the value is also read with
// only the tags that begin a line. If the two readings differ, nothing says which the model meant, so
// the value cannot be read.
func (r *reader) value(end string) bool {
	at := r.endOfValue(end, false)
	if r.valuesHaveOwnLines() && r.beginsLine && strings.HasPrefix(r.rest, "\n") {
		byLines := r.endOfValue(end, true)
		if at >= 0 && byLines >= 0 && at != byLines {
			return false
		}
		at = max(at, byLines)
	}
	if at >= 0 {
		r.slots["$VALUE"] = r.rest[:at]
		r.rest = r.rest[at:]
	}
	return at >= 0
}

// endOfValue returns the offset of the tag that ends the value, or -1 if there is none.
func (r *reader) endOfValue(end string, onlyLineStarts bool) int {
	opening := r.argument.opening()
	closing := words(end)[0]
	_, endOfCall, _ := strings.Cut(string(r.call), "$ARGUMENTS")
	open := 0
	for at := range len(r.rest) {
		if onlyLineStarts && (at == 0 || r.rest[at-1] != '\n') {
			continue
		}
		if strings.HasPrefix(r.rest[at:], opening) && r.opensArgument(r.rest[at:]) {
			open++
		}
		if !strings.HasPrefix(r.rest[at:], closing) {
			continue
		}
		after, closes := cutWords(r.rest[at:], end)
		_, isLast := cutWords(after, endOfCall)
		_, hasNext := cutWords(after, opening)
		switch {
		case !closes:
		case open > 0:
			open--
		case isLast || hasNext:
			return at
		}
	}
	return -1
}

// opensArgument reports whether text begins with all that comes before an argument's value.
func (d dialect) opensArgument(text string) bool {
	before, _, _ := strings.Cut(string(d.argument), "$VALUE")
	r := &reader{dialect: d, rest: text, slots: make(map[string]string)}
	return r.match(pattern(before)) && !strings.Contains(r.slots["$KEY"], "<")
}

func (d dialect) valuesHaveOwnLines() bool { return strings.Contains(string(d.argument), "\n$VALUE\n") }

// withoutPadding returns the text between an argument's tags, less the white space that the pattern has on each side of a value.
func (d dialect) withoutPadding(text string) string {
	before, after, _ := strings.Cut(string(d.argument), "$VALUE")
	text = strings.TrimPrefix(text, before[len(trimRight(before)):])
	return strings.TrimSuffix(text, strings.TrimSuffix(after, trimLeft(after)))
}

func (r *reader) object() bool {
	var raw json.RawMessage
	d := json.NewDecoder(strings.NewReader(r.rest))
	if d.Decode(&raw) != nil || raw[0] != '{' {
		return false
	}
	r.slots["$JSON"] = unmarked(string(raw))
	r.rest = r.rest[d.InputOffset():]
	return true
}

// arguments consumes any number of a tool call's arguments, and stores them in the $JSON slot as
// one JSON object.
func (r *reader) arguments() bool {
	var keys, kinds []string
	texts := make(map[string]string)
	for strings.HasPrefix(trimLeft(r.rest), r.argument.opening()) {
		r.beginsLine = strings.HasSuffix(r.rest[:len(r.rest)-len(trimLeft(r.rest))], "\n")
		if !r.match(r.argument) {
			return false
		}
		key := unmarked(r.slots["$KEY"])
		if r.escapesKeys {
			key = strings.NewReplacer("&amp;", "&", "&quot;", `"`).Replace(key)
		}
		value := r.withoutPadding(r.slots["$VALUE"])
		keys = append(keys, key)
		kinds = append(kinds, r.slots["$TYPE"])
		texts[key] = value
	}
	for key, text := range texts {
		if r.hidesArgument(text, texts) || r.spansCalls(text) {
			return false
		}
		texts[key] = unmarked(text)
	}
	var members []string
	for i, key := range keys {
		members = append(members, grammar.Quote(key)+": "+r.typed(key, kinds[i], texts))
	}
	r.slots["$JSON"] = "{" + strings.Join(members, ", ") + "}"
	return true
}

// hidesArgument reports whether a value ends within what may be another argument: one that the tool has,
// and that the call otherwise lacks. The model has then most likely left out a closing tag.
func (r *reader) hidesArgument(value string, given map[string]string) bool {
	before, after, _ := strings.Cut(string(r.argument), "$VALUE")
	at := strings.LastIndex(value, r.argument.opening())
	if at < 0 || strings.Contains(value[at:], words(after)[0]) {
		return false
	}
	inner := &reader{dialect: r.dialect, rest: value[at:], slots: make(map[string]string)}
	if !inner.match(pattern(before)) {
		return false
	}
	_, isGiven := given[inner.slots["$KEY"]]
	return !isGiven && r.tool.schema().Declares(inner.slots["$KEY"])
}

// spansCalls reports whether a value seems to run from one call into the next: it has the end of a call and
// then the opening of another, and those are not parts of whole calls that it quotes.
func (r *reader) spansCalls(value string) bool {
	_, endOfValue, _ := strings.Cut(string(r.argument), "$VALUE")
	_, endOfCall, _ := strings.Cut(string(r.call), "$ARGUMENTS")
	closing := words(endOfValue)[0]
	opening := cmp.Or(r.variant, r.call).opening()
	var open int
	var ended, endedTooMany, reopened bool
	for at := range len(value) {
		switch rest := value[at:]; {
		case strings.HasPrefix(rest, closing):
			if _, ends := cutWords(rest, endOfValue+endOfCall); ends {
				ended = true
				endedTooMany = endedTooMany || open == 0
				open = max(open-1, 0)
			}
		case strings.HasPrefix(rest, opening) && r.opensCall(rest):
			open++
			reopened = reopened || ended
		}
	}
	return reopened && (endedTooMany || open > 0)
}

// opensCall reports whether text begins with the tag that names a tool in a call, and then an argument.
func (r *reader) opensCall(text string) bool {
	// A variant has only the inner tags of a call, so it matches either form.
	before, _, _ := strings.Cut(string(cmp.Or(r.variant, r.call)), "$ARGUMENTS")
	inner := &reader{dialect: r.dialect, tools: r.tools, rest: text, slots: make(map[string]string)}
	return inner.match(pattern(before)) && strings.HasPrefix(trimLeft(inner.rest), r.argument.opening())
}

// typed converts an argument's value to JSON. To decide whether a value such as 42 is a number or a
// string, it uses the $TYPE slot if the dialect has one, and otherwise the tool's schema.
func (r *reader) typed(key, kind string, texts map[string]string) string {
	if r.isString == "" {
		return r.tool.schema().ArgumentJSON(key, texts)
	}
	if other, ok := grammar.Unquoted(texts[key]); ok && kind != r.isString {
		return other
	}
	return grammar.Quote(texts[key])
}

func trimLeft(text string) string { return strings.TrimLeftFunc(text, unicode.IsSpace) }

func trimRight(text string) string { return strings.TrimRightFunc(text, unicode.IsSpace) }
