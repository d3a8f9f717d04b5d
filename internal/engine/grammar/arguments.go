package grammar

// This file is for the families of models that write a call's arguments one by one between tags: a
// string as it is, and any other value in JSON.

import (
	"bytes"
	"cmp"
	"encoding/json"
	"slices"
	"strings"
)

// Argument describes one argument of a tool.
type Argument struct {
	// Name matches the argument's name.
	Name Expr
	// Declared is that name, if the tool declares it.
	Declared string
	// Text matches a string as it is, and JSON matches any other value. Both go on to match the text
	// that ends a value.
	Text, JSON Expr
}

// Arguments returns an expression for all the arguments of a tool, given the schema of its
// parameters, the text that ends a value, and a function that writes one argument.
func (b *Builder) Arguments(s *Schema, end string, write func(Argument) Expr) (Expr, error) {
	c := b.compiler(s)
	var choices []Expr
	for _, object := range c.shapes([]*node{s.root}) {
		if !object.allows("object") {
			continue
		}
		var parts []Expr
		names, required := object.names()
		for _, name := range names {
			argument := never
			if c.isAllowedName(object, name) {
				declared := c.argument(Literal(name), object.property(name), end)
				declared.Declared = name
				argument = write(declared)
			}
			if !required[name] {
				argument = Optional(argument)
			}
			parts = append(parts, argument)
		}
		if nodes, invited := object.others(); invited {
			parts = append(parts, c.Any(write(c.argument(c.otherName(object), nodes, end))))
		}
		choices = append(choices, Sequence(parts...))
	}
	arguments := OneOf(choices...)
	if arguments == never {
		c.note(errImpossible)
	}
	return arguments, c.err
}

// otherName returns an expression for the name of an argument that the tool does not declare.
func (c *compiler) otherName(object shape) Expr {
	const anyName = `[^<>"\n]+`
	return c.bareStrings(c.shapes(object.gather(func(n *node) *node { return n.keyNames })), "", anyName)
}

func (c *compiler) argument(name Expr, nodes []*node, end string) Argument {
	shapes := c.shapes(nodes)
	notStrings := slices.DeleteFunc(slices.Clone(allKinds), func(kind string) bool { return kind == "string" })
	return Argument{
		Name: name,
		Text: c.name(c.bareStrings(shapes, end, c.Through(end))),
		JSON: c.name(Sequence(c.ofKinds(shapes, notStrings), Literal(end))),
	}
}

// bareStrings returns an expression for the strings of the shapes, written as they are and followed
// by end. It uses free for a shape that allows any string.
func (c *compiler) bareStrings(shapes []shape, end string, free Expr) Expr {
	var choices []Expr
	for _, s := range shapes {
		switch {
		case s.constants() != nil:
			for _, constant := range c.validConstants(s, []string{"string"}) {
				text, _ := unquote(constant)
				choices = append(choices, Literal(text+end))
			}
		case !s.allows("string"):
		case s.has(restrictsText):
			choices = append(choices, Sequence(c.text(s, spelling{endTag: cmp.Or(strings.TrimSpace(end), "</")}), Literal(end)))
		default:
			choices = append(choices, free)
		}
	}
	return OneOf(choices...)
}

// ArgumentJSON converts an argument's value, as a model wrote it, to JSON. It takes a text such as
// 42 for a string if that fits the schema of the tool's parameters better than a number does. It is
// given the texts of all the call's arguments, since one may say which alternative the call is of.
func (s *Schema) ArgumentJSON(name string, texts map[string]string) string {
	text := texts[name]
	asString := Quote(text)
	asOther, isValue := Unquoted(text)
	if !isValue {
		return asString
	}
	// Errors are ignored, because the rest of a faulty schema may still give the type.
	e := &expander{schema: s}
	objects := e.shapes([]*node{s.root})
	objects = preferring(objects, func(object shape) bool {
		for other, text := range texts {
			shapes := e.shapes(object.property(other))
			value, isValue := Unquoted(text)
			if fit(shapes, []byte(Quote(text))) < rightType && (!isValue || fit(shapes, []byte(value)) < rightType) {
				return false
			}
		}
		return true
	})
	objects = preferring(objects, func(object shape) bool { return object.has(func(n *node) bool { return n.properties[name] != nil }) })
	var shapes []shape
	for _, object := range objects {
		shapes = append(shapes, e.shapes(object.property(name))...)
	}
	lead := fit(shapes, []byte(asOther)) - fit(shapes, []byte(asString))
	// Where a string would do as well, Python's list or dictionary may be a piece of code.
	_, isPython := fromPython(text)
	mayBeString := asOther[0] == '"' || (isPython && !json.Valid([]byte(text)))
	if lead > 0 || (lead == 0 && !mayBeString) {
		return asOther
	}
	return asString
}

// preferring returns the shapes that pass a test, or all of them if none does.
func preferring(shapes []shape, test func(shape) bool) []shape {
	if len(shapes) > 1 {
		if passed := slices.DeleteFunc(slices.Clone(shapes), func(s shape) bool { return !test(s) }); len(passed) > 0 {
			return passed
		}
	}
	return shapes
}

// Unquoted returns the JSON value that text spells, if it spells one. It accepts Python's constants, lists
// and dictionaries, because some chat templates print values that way, and so their models write them too.
func Unquoted(text string) (value string, ok bool) {
	value = scalarWord(strings.TrimSpace(text))
	if json.Valid([]byte(value)) {
		return value, true
	}
	return fromPython(value)
}

// These say how well a value fits a shape, from worst to best.
const (
	wrongType = iota
	rightTypeButNotListed
	rightType
	listed
)

func fit(shapes []shape, value json.RawMessage) (best int) {
	text, isString := unquote(value)
	isSame := func(constant json.RawMessage) bool {
		other, _ := unquote(constant)
		return bytes.Equal(constant, value) || (isString && kindOf(constant) == "string" && other == text)
	}
	isSameKind := func(constant json.RawMessage) bool { return kindOf(constant) == kindOf(value) }
	for _, s := range shapes {
		switch constants := s.constants(); {
		case !s.allows(kindOf(value)):
		case constants == nil:
			best = max(best, rightType)
		case slices.ContainsFunc(constants, isSame):
			return listed
		case slices.ContainsFunc(constants, isSameKind) || s.has(func(n *node) bool { return n.types != nil }):
			best = max(best, rightTypeButNotListed)
		}
	}
	return best
}
