package grammar

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
)

// maxSteps limits the work of multiplying out a schema's alternatives.
const maxSteps = 1_000_000

var (
	errTooDeep    = fmt.Errorf("it is impossible to compile the grammar of a schema that is nested more than %d levels deep, or is only a reference to itself", maxDepth)
	errTooComplex = errors.New("the schema has too many combinations of alternatives")
)

// allKinds lists JSON Schema's types.
var allKinds = []string{"object", "array", "string", "number", "integer", "boolean", "null"}

// A shape is one alternative of a schema, once $ref, allOf, anyOf and oneOf have been multiplied
// out. A value has the shape if it obeys the other keywords of all the nodes.
type shape []*node

// An expander finds the shapes of a schema's nodes. It keeps the first error that it meets, so
// callers need to check just once.
type expander struct {
	schema *Schema
	steps  int
	err    error
}

func (e *expander) note(err error) { e.err = cmp.Or(e.err, err) }

// shapes returns the shapes of the values that match all of the nodes.
func (e *expander) shapes(nodes []*node) []shape { return e.all(nodes, 0) }

func (e *expander) all(nodes []*node, depth int) []shape {
	shapes := []shape{nil}
	for _, n := range nodes {
		shapes = e.product(shapes, e.one(n, depth))
	}
	return shapes
}

func (e *expander) one(n *node, depth int) []shape {
	e.note(n.err)
	e.steps++
	switch {
	case depth > maxDepth:
		e.note(errTooDeep)
		return nil
	case e.steps > maxSteps:
		e.note(errTooComplex)
		return nil
	case n.impossible:
		return nil
	}
	also := slices.Clone(n.allOf)
	if n.ref != "" {
		if target := e.schema.resolve(n.ref); target != nil {
			also = append(also, target)
		} else {
			e.note(fmt.Errorf("the reference %.80q in $ref names no part of this JSON schema", n.ref))
		}
	}
	shapes := e.product([]shape{{n}}, e.all(also, depth+1))
	for _, alternatives := range [][]*node{n.anyOf, n.oneOf} {
		if alternatives == nil {
			continue
		}
		var either []shape
		for _, alternative := range alternatives {
			either = append(either, e.one(alternative, depth+1)...)
		}
		shapes = e.product(shapes, either)
	}
	if n.nullable {
		shapes = append(shapes, shape{{pointer: child(n.pointer, "nullable"), types: []string{"null"}}})
	}
	return shapes
}

func (e *expander) product(left, right []shape) (both []shape) {
	for _, l := range left {
		for _, r := range right {
			e.steps += 1 + len(l) + len(r)
			if e.steps > maxSteps {
				e.note(errTooComplex)
				return nil
			}
			both = append(both, slices.Concat(l, r))
		}
	}
	return both
}

// allows reports whether a value of the shape may be of one of JSON Schema's types. The grammar and
// the reading of a tool's arguments both go by it.
func (s shape) allows(kind string) bool {
	for _, n := range s {
		asNumber := kind == "integer" && slices.Contains(n.types, "number")
		if n.types != nil && !slices.Contains(n.types, kind) && !asNumber {
			return false
		}
	}
	// Whoever lists properties and names no type means an object.
	onlyObject := !s.has(func(n *node) bool { return n.types != nil }) && s.has(func(n *node) bool { return n.properties != nil })
	return kind == "object" || !onlyObject
}

func (s shape) has(test func(*node) bool) bool { return slices.ContainsFunc(s, test) }

// constants returns the values in the shape's first enum or const, or nil if it has neither.
func (s shape) constants() []json.RawMessage {
	if i := slices.IndexFunc(s, func(n *node) bool { return n.constants != nil }); i >= 0 {
		return s[i].constants
	}
	return nil
}

// gather returns the nodes that pick finds in a shape.
func (s shape) gather(pick func(*node) *node) (nodes []*node) {
	for _, n := range s {
		if picked := pick(n); picked != nil {
			nodes = append(nodes, picked)
		}
	}
	return nodes
}

// property returns the nodes that the value of an object's property must match.
func (s shape) property(name string) []*node {
	return s.gather(func(n *node) *node {
		for _, pattern := range slices.Sorted(maps.Keys(n.byPattern)) {
			if re, err := compilePattern(pattern); n.properties[name] == nil && err == nil && re.MatchString(name) {
				return n.byPattern[pattern]
			}
		}
		return cmp.Or(n.properties[name], n.additional)
	})
}

// names returns the properties that the shape declares or requires, in order.
func (s shape) names() (names []string, required map[string]bool) {
	required = make(map[string]bool)
	add := func(name string) {
		if _, added := required[name]; !added {
			names = append(names, name)
			required[name] = false
		}
	}
	for _, n := range s {
		for _, name := range n.names {
			add(name)
		}
	}
	for _, n := range s {
		for _, name := range n.required {
			add(name)
			required[name] = true
		}
	}
	return names, required
}

// others returns the nodes that an undeclared property's value must match, and whether a model may
// write such properties. It may if the shape declares none, or expressly allows others.
func (s shape) others() (nodes []*node, invited bool) {
	nodes = s.gather(func(n *node) *node { return n.additional })
	return nodes, nodes != nil || !s.has(func(n *node) bool { return len(n.names) > 0 })
}

// counts returns the narrowest of the limits on a length that pick finds in a shape.
func (s shape) counts(pick func(*node) (low, high *int64)) (minCount, maxCount int) {
	maxCount = unbounded
	clamp := func(count *int64) int { return int(min(max(*count, 0), math.MaxInt32)) }
	for _, n := range s {
		low, high := pick(n)
		if low != nil {
			minCount = max(minCount, clamp(low))
		}
		if high != nil && (maxCount == unbounded || clamp(high) < maxCount) {
			maxCount = clamp(high)
		}
	}
	return minCount, maxCount
}

// kindOf returns the narrowest of JSON Schema's types for a valid JSON value.
func kindOf(value json.RawMessage) string {
	switch value[0] {
	case '{':
		return "object"
	case '[':
		return "array"
	case '"':
		return "string"
	case 't', 'f':
		return "boolean"
	case 'n':
		return "null"
	}
	if strings.ContainsAny(string(value), ".eE") {
		return "number"
	}
	return "integer"
}
