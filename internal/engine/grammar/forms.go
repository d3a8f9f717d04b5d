package grammar

// This file tells which nodes of a schema say the same, wherever they stand and however they are described.

import (
	"fmt"
	"slices"
	"strings"
)

// schemaHolders lists the keywords whose values are read as nodes of their own.
var schemaHolders = strings.Fields("$defs definitions allOf anyOf oneOf properties additionalProperties propertyNames prefixItems items additionalItems")

// isIdle reports whether a keyword says nothing about which values are valid.
func isIdle(keyword member) bool {
	isAbsent := string(keyword.value) == "null" && keyword.name != "const"
	return isAbsent || slices.Contains(annotations, keyword.name) || strings.HasPrefix(keyword.name, "x-")
}

// noteForm sets the form of a node that has just been read from some keywords.
func (s *Schema) noteForm(n *node, keywords []member) {
	keywords = slices.DeleteFunc(keywords, isIdle)
	n.onlyRefers = len(keywords) == 1 && (n.ref != "" || len(n.allOf) == 1)
	text := fmt.Appendf(nil, "%v %v %q", n.impossible, n.err, n.names)
	for _, keyword := range keywords {
		text = fmt.Appendf(text, " %q", keyword.name)
		if !slices.Contains(schemaHolders, keyword.name) {
			text = append(text, keyword.value...)
		}
	}
	others := []*node{n.additional, n.keyNames, n.items}
	for _, name := range n.names {
		others = append(others, n.properties[name])
	}
	for _, parts := range [][]*node{n.allOf, inOrderOfForms(n.anyOf), inOrderOfForms(n.oneOf), n.prefix, others} {
		text = append(text, ';')
		for i, part := range parts {
			if part != nil {
				text = fmt.Appendf(text, " %d:%d", i, part.form)
			}
		}
	}
	if s.forms[string(text)] == 0 {
		s.forms[string(text)] = len(s.forms) + 1
	}
	n.form = s.forms[string(text)]
}

// inOrderOfForms returns a sorted copy of some alternatives, whose order means nothing.
func inOrderOfForms(nodes []*node) []*node {
	return slices.SortedFunc(slices.Values(nodes), func(a, b *node) int { return a.form - b.form })
}

// meant returns the node that another leads to, if that is nothing but a reference, and otherwise the node itself.
func (s *Schema) meant(n *node) *node {
	for range maxDepth {
		switch {
		case n.onlyRefers && n.allOf != nil:
			n = n.allOf[0]
		case n.onlyRefers && s.resolve(n.ref) != nil:
			n = s.resolve(n.ref)
		default:
			return n
		}
	}
	return n
}
