package grammar

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// jsonRules are the rules for generic JSON, which every grammar includes. They limit white space
// and digits, because a model that is allowed any amount of them sometimes never stops.
var jsonRules = fmt.Sprintf(`ws ::= | " " | "\n" [ \t]{0,20}
hex ::= [0-9a-fA-F]
surrogates ::= [dD] [89abAB] hex hex "\\u" [dD] [c-fC-F] hex hex
nonascii ::= "00" [89a-fA-F] hex | "0" [1-9a-fA-F] hex hex | [1-9a-cA-CefEF] hex hex hex | [dD] [0-7] hex hex | surrogates
char ::= [^"\\\x00-\x1F] | "\\" (["\\/bfnrt] | "u" ("00" [0-7] hex | nonascii))
string ::= "\"" char* "\""
digits ::= [0-9]{0,%[1]d}
zeros ::= "0"{0,%[1]d}
fraction ::= ("." [0-9] digits)?
integer ::= "-"? ("0" | [1-9] digits)
number ::= integer fraction ([eE] [-+]? [0-9]{1,3})?
boolean ::= "true" | "false"
member ::= string ":" ws value
object ::= "{" ws (member ("," ws member)* ws)? "}"
array ::= "[" ws (value ("," ws value)* ws)? "]"
value ::= object | array | string | number | boolean | "null"
`, maxDigits)

var errImpossible = errors.New("no JSON value can match the schema, because its keywords contradict each other")

// Schema returns an expression that matches JSON under a schema. It returns an error if the schema
// has a keyword that a grammar cannot enforce.
func (b *Builder) Schema(s *Schema) (Expr, error) { return b.SchemaWithQuote(s, "") }

// SchemaWithQuote is like Schema. Unless quote is empty, it is for the notation in notation.go, and not for JSON.
func (b *Builder) SchemaWithQuote(s *Schema, quote string) (Expr, error) {
	c := b.compiler(s)
	c.quote = quote
	value := c.value(s.root)
	if value == never {
		c.note(errImpossible)
	}
	return value, c.err
}

// A compiler translates one JSON schema into grammar rules.
type compiler struct {
	*Builder
	expander
	// compiled holds the rule for each set of nodes that has been met, by their forms.
	compiled map[string]Expr
	// merged holds the rule for each set of tails that has been merged, by their own rules.
	merged     map[string]Expr
	mergeSteps int
	depth      int
	// quote is the tag on both sides of a string, or empty for JSON.
	quote string
	// keywords means that the outermost object is written as Python's keyword arguments.
	keywords bool
}

func (b *Builder) compiler(s *Schema) *compiler {
	return &compiler{Builder: b, expander: expander{schema: s}, compiled: make(map[string]Expr), merged: make(map[string]Expr)}
}

// value returns an expression for the values that match all of the nodes. It names the rule before
// compiling it, since a schema may refer to itself.
func (c *compiler) value(nodes ...*node) Expr {
	if len(nodes) == 0 {
		return c.anyValue()
	}
	var forms []int
	for _, n := range nodes {
		forms = append(forms, c.schema.meant(n).form)
	}
	slices.Sort(forms)
	key := fmt.Sprint(slices.Compact(forms))
	if rule, ok := c.compiled[key]; ok {
		return rule
	}
	if c.depth > maxDepth {
		c.note(errTooDeep)
	}
	if c.err != nil {
		return never
	}
	at := len(c.rules)
	// The rule keeps this body, which no character matches, if the nodes turn out to contradict each
	// other. Other rules may be using its name by then.
	c.compiled[key] = c.name(`[^\x00-\U0010FFFF]`)
	c.depth++
	body := c.ofKinds(c.shapes(nodes), allKinds)
	c.depth--
	if body == never {
		c.compiled[key] = never
	} else {
		c.rules[at] = body
	}
	return c.compiled[key]
}

// ofKinds returns an expression for the values of the shapes that are of one of the kinds.
func (c *compiler) ofKinds(shapes []shape, kinds []string) Expr {
	var choices []Expr
	var containers []*tail
	for _, s := range shapes {
		if s.constants() != nil {
			for _, constant := range c.validConstants(s, kinds) {
				choices = append(choices, c.constant(constant))
			}
			continue
		}
		for _, kind := range kinds {
			amongNumbers := kind == "integer" && s.allows("number")
			switch {
			case !s.allows(kind) || amongNumbers:
			case kind == "object":
				containers = append(containers, c.object(s))
			case kind == "array":
				containers = append(containers, c.array(s))
			default:
				choices = append(choices, c.scalar(kind, s))
			}
		}
	}
	return OneOf(append(choices, c.merge(containers))...)
}

// validConstants returns those of a shape's constants that are of one of the kinds, and obey its
// other keywords.
func (c *compiler) validConstants(s shape, kinds []string) (valid []json.RawMessage) {
	first := slices.IndexFunc(s, func(n *node) bool { return n.constants != nil })
	for _, constant := range s[first].constants {
		isValid := slices.Contains(kinds, kindOf(constant)) && s.allows(kindOf(constant))
		for i, n := range s {
			// A node with alternatives is left out. Validating a constant against it would try them all,
			// and the shape has the one that matters.
			asksMore := n.restricts || (n.constants != nil && i != first)
			if isValid && asksMore && n.anyOf == nil && n.oneOf == nil {
				isValid = c.matches(n, constant)
			}
		}
		if isValid {
			valid = append(valid, constant)
		}
	}
	return valid
}

func (c *compiler) matches(n *node, value json.RawMessage) bool {
	matches, err := c.schema.matches(n, value)
	c.note(err)
	return matches
}

func (c *compiler) scalar(kind string, s shape) Expr {
	switch kind {
	case "string":
		if c.quote != "" {
			return Sequence(Literal(c.quote), c.bareStrings([]shape{s}, c.quote, c.Through(c.quote)))
		}
		return Sequence(Literal(`"`), c.text(s, spelling{}), Literal(`"`))
	case "integer", "number":
		return c.number(kind, s)
	case "boolean":
		return "boolean"
	}
	return Literal("null")
}

func (c *compiler) object(s shape) *tail {
	// Build the tails from the last property to the first. The tail in opening matches the
	// remaining properties when none has been written yet. The tail in following matches them when
	// one has, so that each needs a comma before it.
	open, end := Expr(`"{" ws`), Expr(`ws "}"`)
	if c.inKeywords() {
		open, end = Literal("("), Literal(")")
	}
	opening := c.tail(end, nil, nil)
	following := opening
	if other := c.otherMember(s); other != never {
		following = c.tail(c.Any(Sequence(`"," ws`, other)), following, nil)
		opening = c.tail(other, following, opening)
	}
	names, required := s.names()
	for _, name := range slices.Backward(names) {
		pair := never
		if c.isAllowedName(s, name) {
			pair = Sequence(c.key(name), c.value(s.property(name)...))
		}
		next := following
		if required[name] {
			opening = nil
			following = nil
		}
		opening = c.tail(pair, next, opening)
		following = c.tail(Sequence(`"," ws`, pair), next, following)
	}
	return c.tail(open, opening, nil)
}

// otherMember returns an expression for a member that an object's shape does not declare.
func (c *compiler) otherMember(s shape) Expr {
	nodes, invited := s.others()
	if !invited {
		return never
	}
	keys := c.shapes(s.gather(func(n *node) *node { return n.keyNames }))
	return c.name(Sequence(c.otherKey(keys), c.value(nodes...)))
}

func (c *compiler) isAllowedName(s shape, name string) bool {
	return !s.has(func(n *node) bool { return n.keyNames != nil && !c.matches(n.keyNames, []byte(Quote(name))) })
}

func (c *compiler) array(s shape) *tail {
	minCount, maxCount := s.counts(func(n *node) (low, high *int64) { return n.minItems, n.maxItems })
	if maxCount != unbounded && minCount > maxCount {
		return c.tail(never, nil, nil)
	}
	tuple := 0
	for _, n := range s {
		tuple = max(tuple, len(n.prefix))
	}
	element := func(i int) Expr {
		return c.value(s.gather(func(n *node) *node {
			if i < len(n.prefix) {
				return n.prefix[i]
			}
			return n.items
		})...)
	}
	// Whoever lists a tuple's elements means all of them and no more, unless the schema says otherwise.
	if !s.has(func(n *node) bool { return n.minItems != nil }) {
		minCount = tuple
	}
	if tuple > 0 && !s.has(func(n *node) bool { return n.items != nil || n.maxItems != nil }) {
		maxCount = max(tuple, minCount)
	}
	// The first element is always written out, since it has no comma before it.
	listed := max(tuple, 1)
	maxRest := unbounded
	if maxCount != unbounded {
		minCount = min(minCount, maxCount)
		listed = min(listed, maxCount)
		maxRest = maxCount - listed
	}
	end := c.tail(`ws "]"`, nil, nil)
	endOfEmpty := c.tail(`"]"`, nil, nil)
	elements := c.tail(c.repeat(Sequence(`"," ws`, element(tuple)), max(minCount-listed, 0), maxRest), end, nil)
	if listed == 0 {
		elements = endOfEmpty
	}
	for i := listed - 1; i >= 0; i-- {
		first := element(i)
		instead := endOfEmpty
		if i > 0 {
			first = Sequence(`"," ws`, first)
			instead = end
		}
		if i < minCount {
			instead = nil
		}
		elements = c.tail(first, elements, instead)
	}
	return c.tail(`"[" ws`, elements, nil)
}

func jsonLiteral(raw json.RawMessage) Expr {
	if text, isString := unquote(raw); isString {
		// A client may have escaped characters that a model writes as they are.
		return OneOf(slices.Compact([]Expr{Literal(Quote(text)), Literal(string(raw))})...)
	}
	var compact bytes.Buffer
	// The error is ignored. Compacting the JSON cannot fail, because it has already been parsed
	// once.
	_ = json.Compact(&compact, raw)
	return Literal(compact.String())
}

// Quote returns text as a JSON string, with no more escapes than are needed.
func Quote(text string) string {
	var quoted bytes.Buffer
	e := json.NewEncoder(&quoted)
	e.SetEscapeHTML(false)
	// The error is ignored, because encoding a string as JSON cannot fail.
	_ = e.Encode(text)
	return strings.TrimSuffix(quoted.String(), "\n")
}

func unquote(raw json.RawMessage) (text string, isString bool) {
	isString = kindOf(raw) == "string" && json.Unmarshal(raw, &text) == nil
	return text, isString
}
