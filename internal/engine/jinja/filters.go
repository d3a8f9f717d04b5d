package jinja

import (
	"encoding/json"
	"html"
	"math"
	"slices"
	"strconv"
	"strings"
)

// filter applies the filter that the call names.
func (c call) filter(value any) (result any) {
	switch c.name {
	case "default", "d":
		a := c.bind("default_value", "", "boolean", false)
		if is[undefined](value) || (isTrue(a[1]) && !isTrue(value)) {
			return a[0]
		}
		return value
	case "trim":
		result = c.strip(c.str(value))
	case "upper", "lower", "capitalize", "replace":
		result = c.stringMethod(c.str(value))
	case "indent":
		result = c.indent(c.str(value))
	case "format":
		var arguments any = tuple(c.positional)
		if c.named != nil {
			arguments = c.update(Dict())
		}
		result = c.percent(c.str(value), arguments)
	case "tojson":
		result = c.toJSON(value)
	case "int", "float":
		result = c.toNumber(value)
	case "round":
		result = c.round(value)
	case "join":
		a := c.bind("d", "", "attribute", nil)
		result = c.join(mapped(itemsOf(value), c.getter(a[1])), c.str(a[0]))
	case "map":
		result = &generator{mapped(itemsOf(value), c.mapping())}
	case "select", "reject", "selectattr", "rejectattr":
		result = &generator{c.selected(itemsOf(value))}
	case "sort", "dictsort":
		result = List(c.sorted(value)...)
	case "unique":
		result = &generator{c.unique(itemsOf(value))}
	case "min", "max":
		result = c.extreme(itemsOf(value))
	case "sum":
		a := c.bind("attribute", nil, "start", 0)
		result = a[1]
		for _, item := range mapped(itemsOf(value), c.getter(a[0])) {
			result = c.operate("+", result, item)
		}
	case "batch":
		result = &generator{c.batches(itemsOf(value))}
	default:
		c.bind()
		result = c.filterWithoutArguments(value)
	}
	c.step(value)
	c.made(result)
	return result
}

func (c call) filterWithoutArguments(value any) any {
	switch c.name {
	case "string", "safe":
		return c.str(value)
	case "escape", "e":
		return html.EscapeString(c.str(value))
	case "title":
		return spacedWord.ReplaceAllStringFunc(c.str(value), capitalized)
	case "wordcount":
		return len(anyOf(plainWord.FindAllString(c.str(value), maxItems+1)))
	case "length", "count":
		return lengthOf(value)
	case "list":
		return List(slices.Clone(itemsOf(value))...)
	case "first":
		items := itemsOf(value)
		if g, ok := value.(*generator); ok && len(items) > 0 {
			g.items = items[1:]
		}
		return itemAt(items, 0)
	case "last":
		return itemAt(itemsOf(value), -1)
	case "reverse":
		if text, ok := value.(string); ok {
			return reversed(text)
		}
		if is[*generator](value) {
			return List(sliced(itemsOf(value), nil, nil, -1)...)
		}
		return &generator{sliced(itemsOf(value), nil, nil, -1)}
	case "items":
		if isMissing(value) {
			return &generator{}
		}
		return &generator{as[*dict](value).pairs()}
	case "abs":
		return calculate("*", value, int(math.Copysign(1, asFloat(value))))
	case "from_json", "fromjson":
		// Python's Jinja lacks this filter, but some templates are written for servers that add it.
		if !json.Valid([]byte(as[string](value))) {
			panic(failf("it reads text that is not JSON as JSON"))
		}
		return FromJSON(as[string](value))
	}
	panic(c.unsupported())
}

func (c call) toNumber(value any) any {
	fallback := c.bind("default", map[string]any{"int": 0, "float": 0.0}[c.name])[0]
	if is[string](value) || is[largeInteger](value) {
		text := strings.TrimFunc(c.str(value), IsSpace)
		if n, err := strconv.Atoi(text); err == nil {
			value = n
		} else if f, err := strconv.ParseFloat(text, 64); err == nil {
			value = f
		}
	}
	switch {
	case !isNumber(value):
		return fallback
	case c.name == "float":
		return asFloat(value)
	case isInt(value):
		return asInt(value)
	case math.Abs(asFloat(value)) < math.MaxInt:
		return int(asFloat(value))
	}
	panic(c.unsupported())
}

func (c call) round(value any) any {
	a := c.bind("precision", 0, "method", "common")
	digits := asInt(a[0])
	const maxDigits = 20
	switch scale := math.Pow10(digits); {
	case digits < 0 || digits > maxDigits:
	case a[1] == "ceil":
		return math.Ceil(asFloat(value)*scale) / scale
	case a[1] == "floor":
		return math.Floor(asFloat(value)*scale) / scale
	case a[1] == "common" && isInt(value):
		return asInt(value)
	case a[1] == "common":
		rounded, _ := strconv.ParseFloat(strconv.FormatFloat(asFloat(value), 'f', digits, 64), 64) // It has just been formatted.
		return rounded
	}
	panic(c.unsupported())
}

// getter returns a function that finds a part of an item by a path, such as "function.name". With none, it gives the item.
func (r *run) getter(path any) func(any) any {
	return func(item any) any {
		if path == nil {
			return item
		}
		if !is[string](path) {
			return r.item(item, path)
		}
		for part := range strings.SplitSeq(r.str(path), ".") {
			r.step(part)
			if index, err := strconv.Atoi(part); err == nil {
				item = r.item(item, index)
			} else {
				item = r.item(item, part)
			}
		}
		return item
	}
}

// sortKey is like getter, but gives a string in lower case unless its case matters.
func (r *run) sortKey(path, caseMatters any) func(any) any {
	return func(item any) any {
		key := r.getter(path)(item)
		r.step(key)
		if text, ok := key.(string); ok && !isTrue(caseMatters) {
			return lower(text)
		}
		return key
	}
}

// mapping returns what the filter map does to each item.
func (c call) mapping() func(any) any {
	if len(c.positional) > 0 {
		c.name = as[string](c.shift())
		return func(item any) any {
			c.enter()
			defer c.leave()
			return c.filter(item)
		}
	}
	a := c.bind("attribute", required{}, "default", nil)
	return func(item any) any {
		if part := c.getter(a[0])(item); !is[undefined](part) || a[1] == nil {
			return part
		}
		return a[1]
	}
}

func (c call) selected(items []any) []any {
	rejects := strings.HasPrefix(c.name, "reject")
	part := c.getter(nil)
	if strings.HasSuffix(c.name, "attr") {
		part = c.getter(c.shift())
	}
	passes := isTrue
	if len(c.positional) > 0 {
		c.name = as[string](c.shift())
		passes = c.test
	}
	return slices.DeleteFunc(slices.Clone(items), func(item any) bool { return passes(part(item)) == rejects })
}

func (c call) sorted(value any) (items []any) {
	var key func(any) any
	var descends bool
	if c.name == "sort" {
		a := c.bind("reverse", false, "case_sensitive", false, "attribute", nil)
		items = slices.Clone(itemsOf(value))
		key = c.sortKey(a[2], a[1])
		descends = isTrue(a[0])
	} else if is[*dict](value) {
		a := c.bind("case_sensitive", false, "by", "key", "reverse", false)
		items = as[*dict](value).pairs()
		key = c.sortKey(asInt(a[1] == "value"), a[0])
		descends = isTrue(a[2])
	}
	slices.SortStableFunc(items, func(a, b any) int {
		if descends {
			a, b = b, a
		}
		return c.order(key(a), key(b))
	})
	return items
}

func (c call) unique(items []any) []any {
	a := c.bind("case_sensitive", false, "attribute", nil)
	seen := make(map[any]bool)
	return slices.DeleteFunc(slices.Clone(items), func(item any) bool {
		key := hashed(c.sortKey(a[1], a[0])(item))
		isRepeated := seen[key]
		seen[key] = true
		return isRepeated
	})
}

func (c call) extreme(items []any) any {
	a := c.bind("case_sensitive", false, "attribute", nil)
	key := c.sortKey(a[1], a[0])
	order := func(a, b any) int { return c.order(key(a), key(b)) }
	switch {
	case len(items) == 0:
		return undefined{}
	case c.name == "min":
		return slices.MinFunc(items, order)
	}
	return slices.MaxFunc(items, order)
}

func (c call) batches(items []any) (batches []any) {
	a := c.bind("linecount", required{}, "fill_with", nil)
	size := asInt(a[0])
	if size < 1 || size > maxItems {
		panic(c.unsupported())
	}
	for batch := range slices.Chunk(items, size) {
		for a[1] != nil && len(batch) < size {
			batch = append(batch, a[1])
		}
		batches = append(batches, List(batch...))
	}
	return batches
}
