package grammar

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/santhosh-tekuri/jsonschema/v6"
)

// annotations lists the keywords that say nothing about which values are valid.
var annotations = strings.Fields(`$schema $comment id title description default examples example deprecated readOnly writeOnly
	contentEncoding contentMediaType contentSchema discriminator propertyOrdering markdownDescription
	enumNames enumDescriptions externalDocs`)

// pydanticBounds maps the names that pydantic sometimes gives to bounds to those of JSON Schema.
var pydanticBounds = map[string]string{"ge": "minimum", "gt": "exclusiveMinimum", "le": "maximum", "lt": "exclusiveMaximum"}

// maxDepth limits how deeply a schema is nested, counting its references.
const maxDepth = 200

// Schema is a JSON schema that has been read. The grammar, the types of a tool's arguments and the
// validation all come from it. It is not safe for concurrent use.
type Schema struct {
	raw  json.RawMessage
	root *node
	// nodes holds the parts of the schema that have been read, by their JSON pointers.
	nodes map[string]*node
	// forms numbers the texts that stand for what nodes say. See noteForm.
	forms map[string]int
	// idle lists the JSON pointers of the keywords that are annotations, or null.
	idle []string

	// respelled lists the JSON pointers of the keywords that clients write although JSON Schema has
	// others for the purpose.
	respelled []string
	// named holds the nodes that have an $id or an $anchor, by the $ref that names them.
	named map[string]*node

	// byPydantic means that pydantic has written the schema, so its patterns are in pydantic's dialect.
	byPydantic bool

	// library and validator are nil until a value is validated.
	library   *jsonschema.Compiler
	validator *jsonschema.Schema
}

// A node is one schema within a Schema, with the keywords that a grammar can express.
type node struct {
	pointer string
	// form is a number that only nodes which say the same have in common.
	form int
	// onlyRefers means that the node says nothing but its $ref, or an allOf of one part.
	onlyRefers bool
	// err says why no grammar can be made for the node. Its other fields are still filled in.
	err error
	// impossible means that no value is valid, as for the schema false.
	impossible bool
	// nullable means that null is valid, whatever the other keywords say.
	nullable bool
	// restricts means that the node asks more than its types and its constants do.
	restricts bool

	ref                 string
	allOf, anyOf, oneOf []*node
	types               []string
	constants           []json.RawMessage

	names                []string
	properties           map[string]*node
	required             []string
	additional, keyNames *node
	// byPattern tells only the types of properties, since a grammar cannot express patternProperties.
	byPattern map[string]*node

	prefix             []*node
	items              *node
	minItems, maxItems *int64

	minLength, maxLength *int64
	pattern, format      string

	lows, highs []bound
}

// Parse reads a JSON schema. It does not fail, because even a faulty schema can tell the types of a
// tool's arguments. Faults are reported when a grammar or a validator is made.
func Parse(raw json.RawMessage) *Schema {
	s := &Schema{raw: raw, nodes: make(map[string]*node), named: make(map[string]*node), forms: make(map[string]int)}
	s.root = s.read("", bytes.TrimSpace(raw))
	return s
}

// Declares reports whether the schema has a property of that name, at any depth.
func (s *Schema) Declares(name string) bool {
	for _, n := range s.nodes {
		if n.properties[name] != nil {
			return true
		}
	}
	return false
}

func (s *Schema) read(pointer string, raw json.RawMessage) *node {
	if n := s.nodes[pointer]; n != nil {
		return n
	}
	n := &node{pointer: pointer}
	s.nodes[pointer] = n
	keywords, isObject := membersOf(raw)
	switch {
	case string(raw) == "true":
	case string(raw) == "false":
		n.impossible = true
	case !isObject:
		n.err = fmt.Errorf("%.40s is not a JSON object, so it cannot be used as a schema", raw)
	case strings.Count(pointer, "/") > maxDepth:
		n.err = errTooDeep
	default:
		for _, keyword := range keywords {
			n.err = cmp.Or(n.err, s.readKeyword(n, keyword.name, keyword.value))
		}
	}
	s.noteForm(n, keywords)
	return n
}

// readKeyword adds one keyword to a node. A keyword that it does not list is an error, so that none
// is ever ignored.
func (s *Schema) readKeyword(n *node, keyword string, raw json.RawMessage) (err error) {
	at := child(n.pointer, keyword)
	if isIdle(member{keyword, raw}) {
		s.idle = append(s.idle, at)
		return nil
	}
	n.restricts = n.restricts || n.constants != nil || !slices.Contains([]string{"type", "enum", "const"}, keyword)
	if standard, ok := pydanticBounds[keyword]; ok {
		s.respelled = append(s.respelled, at)
		keyword = standard
	}
	switch keyword {
	case "$id", "$anchor":
		var name string
		err = json.Unmarshal(raw, &name)
		if keyword == "$anchor" {
			name = "#" + name
		}
		s.named[name] = n
	case "nullable":
		if err = json.Unmarshal(raw, &n.nullable); n.nullable {
			s.respelled = append(s.respelled, at)
		}
	case "patternProperties":
		_, n.byPattern, _ = s.readMap(at, raw)
		return unenforceable(keyword)
	case "$defs", "definitions":
		_, _, err = s.readMap(at, raw)
	case "$ref":
		err = json.Unmarshal(raw, &n.ref)
	case "allOf":
		n.allOf, err = s.readList(at, raw)
	case "anyOf":
		n.anyOf, err = s.readList(at, raw)
	case "oneOf":
		n.oneOf, err = s.readList(at, raw)
	case "not":
		if inner, isObject := membersOf(raw); !isObject || len(inner) > 0 {
			return unenforceable(keyword)
		}
		n.impossible = true
	case "type":
		if names, isString := unquote(raw); isString {
			if strings.Contains(names, ",") {
				// It comes first, since nullable adds to the list.
				s.respelled = slices.Insert(s.respelled, 0, at)
			}
			raw, _ = json.Marshal(typeList(names)) // Strings can always be encoded.
		}
		err = json.Unmarshal(raw, &n.types)
		if i := slices.IndexFunc(n.types, func(t string) bool { return !slices.Contains(allKinds, t) }); i >= 0 {
			err = fmt.Errorf("JSON Schema has no type %.20q", n.types[i])
			for i, name := range n.types {
				n.types[i] = likelyKind(name)
			}
			return err
		}
	case "const":
		n.constants = []json.RawMessage{raw}
	case "enum":
		err = json.Unmarshal(raw, &n.constants)
	case "properties":
		n.names, n.properties, err = s.readMap(at, raw)
		s.byPydantic = s.byPydantic || areByPydantic(raw)
	case "required":
		err = json.Unmarshal(raw, &n.required)
	case "additionalProperties":
		n.additional = s.read(at, raw)
	case "propertyNames":
		n.keyNames = s.read(at, raw)
	case "prefixItems":
		n.prefix, err = s.readList(at, raw)
	case "items", "additionalItems":
		// Older versions of JSON Schema list a tuple's elements in items, and describe any further
		// ones in additionalItems.
		if raw[0] == '[' {
			n.prefix, err = s.readList(at, raw)
		} else if keyword == "items" || n.items == nil {
			n.items = s.read(at, raw)
		}
	case "minItems":
		err = json.Unmarshal(raw, &n.minItems)
	case "maxItems":
		err = json.Unmarshal(raw, &n.maxItems)
	case "uniqueItems":
		if string(raw) != "false" {
			return unenforceable(keyword)
		}
	case "minLength":
		err = json.Unmarshal(raw, &n.minLength)
	case "maxLength":
		err = json.Unmarshal(raw, &n.maxLength)
	case "pattern":
		err = json.Unmarshal(raw, &n.pattern)
	case "format":
		err = json.Unmarshal(raw, &n.format)
	case "minimum", "exclusiveMinimum":
		n.lows, err = withBound(n.lows, raw, keyword != "minimum")
	case "maximum", "exclusiveMaximum":
		n.highs, err = withBound(n.highs, raw, keyword != "maximum")
	default:
		return unenforceable(keyword)
	}
	if err != nil {
		return fmt.Errorf("the schema's %s is not valid JSON Schema: %w", keyword, err)
	}
	return nil
}

// typeList returns the types that a string names. Ollama's Python package joins those of a union with commas.
func typeList(names string) (list []any) {
	for name := range strings.SplitSeq(names, ",") {
		list = append(list, strings.TrimSpace(name))
	}
	return list
}

// likelyKind returns the type that is meant by a name such as STRING or str.
func likelyKind(name string) string {
	name = strings.ToLower(name)
	if i := slices.IndexFunc(allKinds, func(kind string) bool { return strings.HasPrefix(kind, name) }); i >= 0 {
		return allKinds[i]
	}
	return cmp.Or(map[string]string{"float": "number", "list": "array", "dict": "object"}[name], name)
}

func unenforceable(keyword string) error {
	return fmt.Errorf("the keyword %.40s is not one that Kestrel can make a reply obey", keyword)
}

func withBound(bounds []bound, raw json.RawMessage, exclusive bool) ([]bound, error) {
	_, exponent, _ := strings.Cut(strings.ToLower(string(raw)), "e")
	power, err := strconv.Atoi(cmp.Or(exponent, "0"))
	if err == nil && max(len(raw), power, -power) <= maxDigits {
		if value, ok := new(big.Rat).SetString(string(raw)); ok {
			return append(bounds, bound{value, exclusive}), nil
		}
	}
	return bounds, fmt.Errorf("it must be a number of at most %d digits", maxDigits)
}

func (s *Schema) readList(pointer string, raw json.RawMessage) ([]*node, error) {
	var list []json.RawMessage
	err := json.Unmarshal(raw, &list)
	nodes := make([]*node, len(list))
	for i, item := range list {
		nodes[i] = s.read(child(pointer, strconv.Itoa(i)), item)
	}
	return nodes, err
}

func (s *Schema) readMap(pointer string, raw json.RawMessage) (names []string, nodes map[string]*node, _ error) {
	members, isObject := membersOf(raw)
	if !isObject {
		return nil, nil, errors.New("it must be an object")
	}
	nodes = make(map[string]*node)
	for _, m := range members {
		names = append(names, m.name)
		nodes[m.name] = s.read(child(pointer, m.name), m.value)
	}
	return names, nodes, nil
}

// resolve returns the node that a $ref names, or nil if there is none.
func (s *Schema) resolve(ref string) *node {
	if n := s.named[ref]; n != nil {
		return n
	}
	pointer, isLocal := strings.CutPrefix(ref, "#")
	pointer, err := url.PathUnescape(pointer)
	if !isLocal || err != nil {
		return nil
	}
	if n := s.nodes[pointer]; n != nil || !strings.HasPrefix(pointer, "/") {
		return n
	}
	// The reference leads into a keyword that holds no schemas of its own, such as an extension.
	at := s.raw
	for _, step := range steps(pointer) {
		members, _ := membersOf(at)
		i := slices.IndexFunc(members, func(m member) bool { return m.name == step })
		if i < 0 {
			return nil
		}
		at = members[i].value
	}
	return s.read(pointer, at)
}

// child returns the JSON pointer of a member of the value at pointer.
func child(pointer, name string) string {
	return pointer + "/" + strings.ReplaceAll(strings.ReplaceAll(name, "~", "~0"), "/", "~1")
}

// steps returns the names of the members through which a JSON pointer leads.
func steps(pointer string) []string {
	names := strings.Split(pointer, "/")[1:]
	for i, name := range names {
		names[i] = strings.ReplaceAll(strings.ReplaceAll(name, "~1", "/"), "~0", "~")
	}
	return names
}

type member struct {
	name  string
	value json.RawMessage
}

// membersOf returns the members of a JSON object, in the order in which they were written.
func membersOf(raw json.RawMessage) (members []member, isObject bool) {
	d := json.NewDecoder(bytes.NewReader(raw))
	if open, _ := d.Token(); open != json.Delim('{') {
		return nil, false
	}
	for d.More() {
		token, _ := d.Token()
		name, isName := token.(string)
		m := member{name: name}
		if !isName || d.Decode(&m.value) != nil {
			return nil, false
		}
		members = append(members, m)
	}
	return members, true
}
