package grammar

// This file has what differs between JSON and the notation in which Gemma 4 writes a call's arguments. There a string
// stands as it is between two tags, and a key needs those only if it is not a plain word.

import (
	"encoding/json"
	"maps"
	"regexp"
	"slices"
)

const plainKey Expr = `[a-zA-Z0-9_$.-]+`

var isPlainKey = regexp.MustCompile(`^` + string(plainKey) + `$`).MatchString

// anyValue returns an expression for a value that no schema restricts.
func (c *compiler) anyValue() Expr {
	if c.quote == "" {
		return "value"
	}
	if rule, ok := c.compiled[""]; ok {
		return rule
	}
	at := len(c.rules)
	value := c.name(Empty)
	c.compiled[""] = value
	list := func(open string, item Expr, end string) Expr {
		return Sequence(Literal(open), Optional(Sequence(item, c.Any(Sequence(`"," ws`, item)))), Literal(end))
	}
	text := c.name(Sequence(Literal(c.quote), c.Through(c.quote)))
	body := OneOf(list("{", Sequence(OneOf(plainKey, text), `":" ws`, value), "}"), list("[", value, "]"), text, "number", "boolean", Literal("null"))
	c.rules[at] = body
	return value
}

// key returns an expression for what comes before the value of a declared member.
func (c *compiler) key(name string) Expr {
	switch {
	case c.inKeywords():
		return Literal(name + "=")
	case c.quote == "":
		name = Quote(name)
	case !isPlainKey(name):
		name = c.quote + name + c.quote
	}
	return Sequence(Literal(name), `":" ws`)
}

// otherKey is like key, for a member that is not declared, given the shapes of such members' names.
func (c *compiler) otherKey(shapes []shape) Expr {
	if c.inKeywords() {
		return `[a-zA-Z_] [a-zA-Z0-9_]* "="`
	}
	name := c.ofKinds(shapes, []string{"string"})
	isFree := func(s shape) bool { return len(s) == 0 }
	if c.quote != "" && slices.ContainsFunc(shapes, isFree) {
		name = OneOf(plainKey, name)
	}
	return Sequence(name, `":" ws`)
}

// constant returns an expression for one value, which is given in valid JSON.
func (c *compiler) constant(raw json.RawMessage) Expr {
	if c.quote == "" {
		return jsonLiteral(raw)
	}
	var parts []Expr
	add := func(part ...Expr) {
		if parts != nil {
			parts = append(parts, Literal(","))
		}
		parts = append(parts, part...)
	}
	switch kindOf(raw) {
	case "string":
		text, _ := unquote(raw)
		return Literal(c.quote + text + c.quote)
	case "array":
		var elements []json.RawMessage
		_ = json.Unmarshal(raw, &elements)
		for _, element := range elements {
			add(c.constant(element))
		}
		return Sequence(Literal("["), Sequence(parts...), Literal("]"))
	case "object":
		var members map[string]json.RawMessage
		_ = json.Unmarshal(raw, &members)
		for _, name := range slices.Sorted(maps.Keys(members)) {
			add(c.key(name), c.constant(members[name]))
		}
		return Sequence(Literal("{"), Sequence(parts...), Literal("}"))
	}
	return jsonLiteral(raw)
}
