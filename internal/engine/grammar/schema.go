package grammar

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// jsonRules are the rules for generic JSON, which every grammar includes. They limit white space,
// because a model that is allowed any amount of it sometimes never stops.
const jsonRules = `ws ::= | " " | "\n" [ \t]{0,20}
char ::= [^"\\\x00-\x1F] | "\\" (["\\/bfnrt] | "u" [0-9a-fA-F]{4})
string ::= "\"" char* "\""
integer ::= "-"? ("0" | [1-9] [0-9]{0,17})
number ::= integer ("." [0-9]{1,17})? ([eE] [-+]? [0-9]{1,2})?
boolean ::= "true" | "false"
member ::= string ":" ws value
object ::= "{" ws (member ("," ws member)* ws)? "}"
array ::= "[" ws (value ("," ws value)* ws)? "]"
value ::= object | array | string | number | boolean | "null"
`

// unenforceable lists the JSON Schema keywords that this package cannot express in a grammar. A
// schema that uses one is refused.
var unenforceable = []string{
	"not", "if", "multipleOf", "contains", "patternProperties", "dependentRequired", "dependentSchemas",
	"minProperties", "maxProperties", "$dynamicRef",
}

const maxDepth = 64

// A schema has the keywords of a JSON schema that affect its grammar.
type schema struct {
	Ref                 string `json:"$ref"`
	Type                types
	Const               json.RawMessage
	Enum                []json.RawMessage
	AnyOf, OneOf, AllOf []json.RawMessage

	Properties           members
	Required             []string
	AdditionalProperties json.RawMessage

	Items              json.RawMessage
	PrefixItems        []json.RawMessage
	MinItems, MaxItems *uint32
	UniqueItems        bool

	MinLength, MaxLength *uint32
	Pattern, Format      string

	Minimum, Maximum                   *float64
	ExclusiveMinimum, ExclusiveMaximum *float64
}

// Schema returns an expression that matches only JSON that is valid under a schema. It returns an
// error if the schema has a restriction that a grammar cannot enforce.
func (b *Builder) Schema(raw json.RawMessage) (Expr, error) {
	c := &compiler{Builder: b, root: raw, refs: make(map[string]Expr)}
	return c.value(raw), c.err
}

// Property describes one property in the schema of an object. It is for callers that write objects
// in some other syntax than JSON.
type Property struct {
	Name     string
	Required bool
	// JSON is an expression that matches the property's value, written in JSON.
	JSON Expr
	// IsString means that the property's value can only be a string.
	IsString bool
	// Choices lists the strings that the value may be, if the schema has an enum.
	Choices []string
}

// Properties returns the properties that the schema of an object declares, in order.
func (b *Builder) Properties(raw json.RawMessage) (properties []Property, err error) {
	c := &compiler{Builder: b, root: raw, refs: make(map[string]Expr)}
	object := c.parse(raw)
	for _, m := range object.Properties {
		s := c.parse(m.value)
		p := Property{Name: m.name, Required: slices.Contains(object.Required, m.name), JSON: c.value(m.value)}
		p.IsString = slices.Equal(s.Type, types{"string"})
		for _, choice := range s.Enum {
			var text string
			if json.Unmarshal(choice, &text) == nil {
				p.Choices = append(p.Choices, text)
			}
		}
		properties = append(properties, p)
	}
	return properties, c.err
}

// A compiler translates one JSON schema into grammar rules. It keeps the first error that it meets,
// so callers need to check just once.
type compiler struct {
	*Builder
	root  json.RawMessage
	refs  map[string]Expr
	depth int
	err   error
}

func (c *compiler) fail(format string, args ...any) Expr {
	if c.err == nil {
		c.err = fmt.Errorf(format, args...)
	}
	return Empty
}

func (c *compiler) parse(raw json.RawMessage) (s schema) {
	if raw == nil || string(raw) == "true" {
		return s
	}
	var keywords map[string]json.RawMessage
	if json.Unmarshal(raw, &keywords) != nil {
		c.fail("%.40s is not a JSON object, so it cannot be used as a schema", raw)
	}
	if err := json.Unmarshal(raw, &s); err != nil {
		c.fail("the schema is not valid JSON Schema: %w", err)
	}
	for _, keyword := range unenforceable {
		if keywords[keyword] != nil {
			c.fail("Kestrel cannot make a reply obey the JSON Schema keyword %s", keyword)
		}
	}
	return s
}

func (c *compiler) value(raw json.RawMessage) Expr { return c.valueOfType(raw, nil) }

// valueOfType returns an expression for a schema. If the schema names no types, it inherits outer,
// the types of the schema of which it is an alternative.
func (c *compiler) valueOfType(raw json.RawMessage, outer types) Expr {
	c.depth++
	defer func() { c.depth-- }()
	if c.depth > maxDepth || c.err != nil {
		return c.fail("the schema is nested more than %d levels deep", maxDepth)
	}
	s := c.parse(raw)
	if s.Type == nil {
		s.Type = outer
	}
	alternatives := slices.Concat(s.AnyOf, s.OneOf)
	combinesSchemas := s.Ref != "" || s.AllOf != nil || alternatives != nil
	var choices []Expr
	switch {
	case s.restricts() && combinesSchemas:
		return c.fail("Kestrel cannot make a reply obey a schema that has other restrictions beside $ref, allOf, anyOf or oneOf")
	case s.Ref != "":
		return c.reference(s.Ref)
	case len(s.AllOf) == 1:
		return c.valueOfType(s.AllOf[0], s.Type)
	case s.AllOf != nil:
		return c.object(c.merge(s.AllOf))
	case s.Const != nil:
		return jsonLiteral(s.Const)
	case s.Enum != nil:
		for _, choice := range s.Enum {
			choices = append(choices, jsonLiteral(choice))
		}
	case alternatives != nil:
		for _, alternative := range alternatives {
			choices = append(choices, c.valueOfType(alternative, s.Type))
		}
	default:
		for _, kind := range s.kinds() {
			choices = append(choices, c.typed(kind, s))
		}
	}
	if choices == nil {
		return c.fail("no JSON value can match the schema %.60s", raw)
	}
	return c.name(OneOf(choices...))
}

// restricts reports whether the schema restricts a value in any way other than by its type.
func (s schema) restricts() bool {
	hasStructure := s.Properties != nil || s.Required != nil || s.Items != nil || s.PrefixItems != nil
	limitsLength := cmp.Or(s.MinItems, s.MaxItems, s.MinLength, s.MaxLength) != nil
	return hasStructure || limitsLength || s.Pattern != "" || s.isBounded()
}

func (s schema) isBounded() bool {
	return cmp.Or(s.Minimum, s.Maximum, s.ExclusiveMinimum, s.ExclusiveMaximum) != nil
}

// kinds returns the types that a value may have.
func (s schema) kinds() []string {
	switch {
	case s.Type != nil:
		return s.Type
	case s.Properties != nil:
		return []string{"object"}
	}
	return []string{"object", "array", "string", "number", "boolean", "null"}
}

func (c *compiler) typed(kind string, s schema) Expr {
	switch kind {
	case "object":
		return c.object(s)
	case "array":
		return c.array(s)
	case "string":
		return c.text(s)
	case "integer", "number":
		return c.number(kind, s)
	case "boolean":
		return "boolean"
	case "null":
		return Literal("null")
	}
	return c.fail("JSON Schema has no type %.20q", kind)
}

// reference returns the rule for a $ref. It names the rule before compiling it, since a schema may
// refer to itself.
func (c *compiler) reference(ref string) Expr {
	if c.refs[ref] == "" {
		at := len(c.rules)
		c.refs[ref] = c.name(Empty)
		body := c.value(c.resolve(ref))
		c.rules[at] = body
	}
	return c.refs[ref]
}

func (c *compiler) resolve(ref string) json.RawMessage {
	path := strings.Split(ref, "/")
	at := c.root
	for _, step := range path[1:] {
		var object map[string]json.RawMessage
		// The error is ignored. If this part of the schema is not a JSON object, the map stays
		// empty, and the reference is reported as leading nowhere.
		_ = json.Unmarshal(at, &object)
		at = object[strings.NewReplacer("~1", "/", "~0", "~").Replace(step)]
	}
	if path[0] != "#" || at == nil {
		c.fail("the reference %.80q in $ref names no part of this JSON schema", ref)
	}
	return at
}

// merge combines the schemas of several objects into one that has all of their properties, as allOf
// requires.
func (c *compiler) merge(parts []json.RawMessage) (whole schema) {
	for _, raw := range parts {
		part := c.parse(raw)
		if part.Ref != "" {
			part = c.parse(c.resolve(part.Ref))
		}
		if part.Properties == nil || slices.ContainsFunc(part.Properties, func(m member) bool { return whole.Properties.has(m.name) }) {
			c.fail("Kestrel supports the JSON Schema keyword allOf only for objects that declare different properties")
		}
		whole.Properties = append(whole.Properties, part.Properties...)
		whole.Required = append(whole.Required, part.Required...)
	}
	return whole
}

func (c *compiler) object(s schema) Expr {
	for _, name := range s.Required {
		if !s.Properties.has(name) {
			s.Properties = append(s.Properties, member{name, s.AdditionalProperties})
		}
	}
	if len(s.Properties) == 0 {
		switch string(s.AdditionalProperties) {
		case "":
			return "object"
		case "false":
			return Literal("{}")
		}
		return c.list("{", Sequence(`string ":" ws`, c.value(s.AdditionalProperties)), 0, unbounded, "}")
	}
	// Build the rules from the last property to the first. The rule in opening matches the
	// remaining properties when none has been written yet. The rule in following matches them when
	// one has, so that each needs a comma before it.
	opening := Empty
	following := Empty
	for _, m := range slices.Backward(s.Properties) {
		// Marshalling a string cannot fail.
		key, _ := json.Marshal(m.name)
		pair := c.name(Sequence(jsonLiteral(key), `":" ws`, c.value(m.value)))
		first := Sequence(pair, following)
		later := Sequence(`"," ws`, pair)
		if !slices.Contains(s.Required, m.name) {
			first = OneOf(first, opening)
			later = Optional(later)
		}
		opening = c.name(first)
		following = c.name(Sequence(later, following))
	}
	return Sequence(`"{" ws`, opening, `ws "}"`)
}

func (c *compiler) array(s schema) Expr {
	if s.UniqueItems {
		return c.fail("Kestrel cannot make a reply obey the JSON Schema keyword uniqueItems")
	}
	// Older versions of JSON Schema list the schemas of a tuple's elements in items, instead of
	// prefixItems.
	if s.PrefixItems != nil || json.Unmarshal(s.Items, &s.PrefixItems) == nil {
		parts := []Expr{`"[" ws`}
		for i, item := range s.PrefixItems {
			if i > 0 {
				parts = append(parts, `"," ws`)
			}
			parts = append(parts, c.value(item))
		}
		return Sequence(append(parts, `ws "]"`)...)
	}
	item := Expr("value")
	if s.Items != nil {
		item = c.value(s.Items)
	}
	return c.list("[", item, count(s.MinItems, 0), count(s.MaxItems, unbounded), "]")
}

// list returns an expression that matches comma-separated items between the brackets open and end.
func (c *compiler) list(open string, item Expr, minCount, maxCount int, end string) Expr {
	if maxCount == 0 {
		return Literal(open + end)
	}
	items := Sequence(item, c.repeat(Sequence(`"," ws`, item), max(minCount-1, 0), max(maxCount-1, unbounded)), "ws")
	if minCount == 0 {
		items = Optional(items)
	}
	return Sequence(Literal(open), "ws", items, Literal(end))
}

func count(n *uint32, otherwise int) int {
	if n == nil {
		return otherwise
	}
	return int(*n)
}

func jsonLiteral(raw json.RawMessage) Expr {
	var compact bytes.Buffer
	// The error is ignored. Compacting the JSON cannot fail, because it has already been parsed
	// once.
	_ = json.Compact(&compact, raw)
	return Literal(compact.String())
}

// types is the value of a schema's "type" keyword. In JSON it may be a single name or a list of
// names.
type types []string

func (t *types) UnmarshalJSON(raw []byte) error {
	if raw[0] != '"' {
		return json.Unmarshal(raw, (*[]string)(t))
	}
	*t = types{""}
	return json.Unmarshal(raw, &(*t)[0])
}

// members holds the members of a JSON object, in the order in which they were written.
type members []member

type member struct {
	name  string
	value json.RawMessage
}

func (ms members) has(name string) bool {
	return slices.ContainsFunc(ms, func(m member) bool { return m.name == name })
}

func (ms *members) UnmarshalJSON(raw []byte) error {
	d := json.NewDecoder(bytes.NewReader(raw))
	if open, _ := d.Token(); open != json.Delim('{') {
		return errors.New("the value of properties in a JSON schema must be an object")
	}
	for d.More() {
		// The error is ignored. Reading a member's name cannot fail, because the input is valid
		// JSON.
		name, _ := d.Token()
		m := member{name: name.(string)}
		if err := d.Decode(&m.value); err != nil {
			return err
		}
		*ms = append(*ms, m)
	}
	return nil
}
