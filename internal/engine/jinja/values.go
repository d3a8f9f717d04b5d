package jinja

import (
	"encoding/json"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// A value is nil, a bool, an int, a float64, a string, or one of these. Those that are structs with fields are used by pointer.
type (
	undefined struct{}
	// A largeInteger has the digits of an integer that no int can hold. It can be printed, but not calculated with.
	largeInteger string
	list         struct{ items []any }
	tuple        []any
	// A view is a range, or a dictionary's items, keys or values.
	view []any
	// A generator has the items that have not been taken from it yet.
	generator struct{ items []any }
	dict      struct {
		keys   []any
		values map[any]any
	}
	namespace struct{ fields *dict }
	function  struct{ run func(call) any }
	// A loop is the variable of that name.
	loop struct {
		// items have passed the loop's condition, and unjudged have yet to be put to it.
		items, unjudged []any
		passes          func(item any) bool
		index           int
	}
)

// List returns a list of values.
func List(items ...any) any { return &list{items} }

// Dict returns a dictionary of alternating keys and values, which keeps their order.
func Dict(pairs ...any) any {
	d := &dict{values: make(map[any]any)}
	for pair := range slices.Chunk(pairs, 2) {
		d.set(pair[0], pair[1])
	}
	return d
}

// Constant returns a function that gives the same value for any arguments.
func Constant(value any) any { return &function{func(call) any { return value }} }

// FromJSON returns the value of some JSON, which must be valid.
func FromJSON(text string) any {
	d := json.NewDecoder(strings.NewReader(text))
	d.UseNumber()
	return nextJSON(d)
}

func nextJSON(d *json.Decoder) any {
	first, _ := d.Token()
	if number, ok := first.(json.Number); ok {
		return parseNumber(string(number))
	}
	if !is[json.Delim](first) {
		return first
	}
	var items []any
	for d.More() {
		items = append(items, nextJSON(d))
	}
	_, _ = d.Token() // This is the closing bracket, which valid JSON always has.
	if first == json.Delim('[') {
		return List(items...)
	}
	return Dict(items...)
}

func parseNumber(text string) any {
	if strings.ContainsAny(text, ".eE") {
		f, _ := strconv.ParseFloat(text, 64) // One that is out of range is infinite, as in Python.
		return f
	}
	if n, err := strconv.Atoi(text); err == nil {
		return n
	}
	return largeInteger(text)
}

// hashed returns what stands for a key in a dictionary's map. In Python, 1, 1.0 and true are one key.
func hashed(key any) any {
	switch key := key.(type) {
	case bool:
		return asInt(key)
	case float64:
		if float64(int(key)) == key {
			return int(key)
		}
	case tuple, view:
		panic(failf("%s is not supported as a key", kindOf(key)))
	}
	return key
}

func (d *dict) get(key any) (any, bool) {
	value, ok := d.values[hashed(key)]
	return value, ok
}

func (d *dict) getOr(key, fallback any) any {
	if value, ok := d.get(key); ok {
		return value
	}
	return fallback
}

func (d *dict) set(key, value any) {
	if _, ok := d.get(key); !ok {
		d.keys = append(d.keys, key)
	}
	d.values[hashed(key)] = value
}

func (d *dict) pairs() []any {
	return mapped(d.keys, func(key any) any { return tuple{key, d.getOr(key, nil)} })
}

func mapped[T any](items []T, change func(T) any) []any {
	checkItems(1, len(items))
	changed := make([]any, len(items))
	for i, item := range items {
		changed[i] = change(item)
	}
	return changed
}

func anyOf(texts []string) []any { return mapped(texts, func(text string) any { return text }) }

func is[T any](value any) bool {
	_, ok := value.(T)
	return ok
}

// as fails unless a value has the given type.
func as[T any](value any) T {
	typed, ok := value.(T)
	if !ok {
		panic(failf("it uses %s as %s", kindOf(value), kindOf(typed)))
	}
	return typed
}

func isMissing(value any) bool { return value == nil || is[undefined](value) }
func isInt(value any) bool     { return is[int](value) || is[bool](value) }
func isNumber(value any) bool  { return isInt(value) || is[float64](value) }

func asInt(value any) int {
	switch value {
	case true:
		return 1
	case false:
		return 0
	}
	return as[int](value)
}

func asFloat(value any) float64 {
	if isInt(value) {
		return float64(asInt(value))
	}
	return as[float64](value)
}

func kindOf(value any) string {
	switch value.(type) {
	case nil:
		return "none"
	case undefined:
		return "an undefined value"
	case bool:
		return "a boolean"
	case int:
		return "an integer"
	case largeInteger:
		return "a very large integer"
	case float64:
		return "a number"
	case string:
		return "a string"
	case *list:
		return "a list"
	case tuple:
		return "a tuple"
	case *dict:
		return "a dictionary"
	case *namespace:
		return "a namespace"
	case *function:
		return "a function"
	}
	return "an iterator"
}

func isTrue(value any) bool {
	if items, ok := sequence(value); ok {
		return len(items) > 0
	}
	switch value := value.(type) {
	case string:
		return value != ""
	case bool, int, float64:
		return asFloat(value) != 0
	case *dict:
		return len(value.keys) > 0
	}
	return !isMissing(value)
}

// sequence returns the items of a list, a tuple or a view.
func sequence(value any) ([]any, bool) {
	switch value := value.(type) {
	case *list:
		return value.items, true
	case tuple:
		return value, true
	case view:
		return value, true
	}
	return nil, false
}

// like returns some items as a sequence of the same kind as another.
func like(model any, items []any) any {
	switch model.(type) {
	case tuple:
		return tuple(items)
	case view:
		return view(items)
	}
	return List(items...)
}

// itemsOf returns what a loop over a value would get, which the caller must not change. It uses a generator up.
func itemsOf(value any) []any {
	switch value := value.(type) {
	case string:
		checkItems(1, len(value))
		return anyOf(strings.Split(value, ""))
	case *dict:
		return value.keys
	case *generator:
		items := value.items
		value.items = nil
		return items
	}
	items, ok := sequence(value)
	if !ok && !isMissing(value) && !isNumber(value) && !is[largeInteger](value) {
		panic(failf("%s has no items", kindOf(value)))
	}
	return items
}

func lengthOf(value any) int {
	switch value := value.(type) {
	case string:
		return utf8.RuneCountInString(value)
	case *generator:
		return len(value.items)
	}
	return len(itemsOf(value))
}

// hasMethod reports whether Python's sandbox shows a method of that name.
func hasMethod(object any, name string) bool {
	var methods string
	switch object.(type) {
	case *dict:
		methods = " items keys values get copy "
	case *list:
		methods = " copy count index "
	case tuple:
		methods = " count index "
	case *loop:
		methods = " cycle changed "
	case string:
		methods = " capitalize casefold center count encode endswith expandtabs find format index isalnum isalpha isascii isdecimal isdigit" +
			" islower isnumeric isspace istitle isupper join ljust lower lstrip partition removeprefix removesuffix replace rfind rindex" +
			" rjust rpartition rsplit rstrip split splitlines startswith strip swapcase title translate upper zfill format_map isidentifier isprintable maketrans "
	}
	return strings.Contains(methods, " "+name+" ")
}

// attribute returns object.name. A dictionary's methods come before its keys.
func attribute(object any, name string) any {
	if hasMethod(object, name) {
		return &function{func(c call) any {
			c.name = name
			return c.method(object)
		}}
	}
	switch object := object.(type) {
	case *dict:
		value := object.getOr(name, undefined{})
		if !is[undefined](value) && slices.Contains([]string{"pop", "popitem", "update", "clear", "setdefault"}, name) {
			panic(failf("Python would take .%s for a method, and not for the key", name))
		}
		return value
	case *namespace:
		return object.fields.getOr(name, undefined{})
	case *loop:
		return object.attribute(name)
	}
	return undefined{}
}

// count returns the number of the loop's items, or limit if that is less. As in Python, it judges no item before it must,
// since the loop's body may change what the condition sees.
func (l *loop) count(limit int) int {
	for len(l.items) < limit && len(l.unjudged) > 0 {
		item := l.unjudged[0]
		l.unjudged = l.unjudged[1:]
		if l.passes(item) {
			l.items = append(l.items, item)
		}
	}
	return min(len(l.items), limit)
}

func (l *loop) has(index int) bool { return l.count(index+1) > index }

func (l *loop) attribute(name string) any {
	switch name {
	case "index":
		return l.index + 1
	case "index0":
		return l.index
	case "revindex":
		return l.count(math.MaxInt) - l.index
	case "revindex0":
		return l.count(math.MaxInt) - l.index - 1
	case "first":
		return l.index == 0
	case "last":
		return !l.has(l.index + 1)
	case "length":
		return l.count(math.MaxInt)
	case "depth":
		return 1
	case "depth0":
		return 0
	case "previtem":
		return itemAt(l.items[:l.index], -1)
	case "nextitem":
		if l.has(l.index + 1) {
			return l.items[l.index+1]
		}
	}
	return undefined{}
}

// itemAt returns the item at an index, which counts from the end if it is negative.
func itemAt[T any](items []T, index int) any {
	if index < -len(items) || index >= len(items) {
		return undefined{}
	}
	return items[(index+len(items))%len(items)]
}

// item returns object[key].
func (r *run) item(object, key any) any {
	if d, ok := object.(*dict); ok {
		if value, ok := d.get(key); ok {
			return value
		}
	}
	if name, ok := key.(string); ok {
		return attribute(object, name)
	}
	if !isInt(key) {
		return undefined{}
	}
	if text, ok := object.(string); ok {
		r.step(text)
		if character, ok := itemAt([]rune(text), asInt(key)).(rune); ok {
			return string(character)
		}
	}
	items, _ := sequence(object)
	return itemAt(items, asInt(key))
}

// slice returns object[start:stop:step].
func (r *run) slice(object, start, stop, step any) any {
	r.step(object)
	if isMissing(object) {
		return undefined{}
	}
	if items, ok := sequence(object); ok {
		return r.made(like(object, sliced(items, start, stop, step)))
	}
	return r.made(string(sliced([]rune(as[string](object)), start, stop, step)))
}

func sliced[T any](items []T, start, stop, step any) (part []T) {
	n := len(items)
	stride := 1
	if step != nil {
		stride = min(max(asInt(step), -n-1), n+1)
	}
	switch {
	case stride > 0:
		for i := position(start, 0, n, 0); i < position(stop, n, n, 0); i += stride {
			part = append(part, items[i])
		}
	case stride < 0:
		for i := position(start, n-1, n, -1); i > position(stop, -1, n, -1); i += stride {
			part = append(part, items[i])
		}
	default:
		panic(failf("a slice's step is zero"))
	}
	return part
}

// position returns where a slice's bound lies among n items: from lowest to n places above that.
func position(bound any, fallback, n, lowest int) int {
	if bound == nil {
		return fallback
	}
	at := asInt(bound)
	if at < 0 {
		at += n
	}
	return min(max(at, lowest), n+lowest)
}
