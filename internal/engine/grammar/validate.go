package grammar

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dlclark/regexp2"
	"github.com/santhosh-tekuri/jsonschema/v6"
)

// schemaURL is the name by which the validating library knows a schema.
const schemaURL = "kestrel:///schema"

// maxMatchTime limits the search for a pattern that needs backtracking.
const maxMatchTime = 5 * time.Second

// lenientFormats replace the library's own checks, which follow RFC 3339. pydantic and zod also give
// these names to times that have no zone, and to any duration of ISO 8601.
var lenientFormats = map[string]*regexp.Regexp{
	"time":      regexp.MustCompile(`(?i)^` + clockPattern + zonePattern + `?$`),
	"date-time": regexp.MustCompile(`(?i)^` + datePattern + "T" + clockPattern + zonePattern + `?$`),
	"duration":  regexp.MustCompile(`^-?P((\d+([.,]\d+)?[YMWD])+|(\d+[YMWD])*T(\d+([.,]\d+)?[HMS])+)$`),
}

// PrepareValidation returns an error if no value can be validated, because the schema is not valid
// JSON Schema.
func (s *Schema) PrepareValidation() error {
	if s.validator != nil {
		return nil
	}
	document, err := jsonschema.UnmarshalJSON(bytes.NewReader(s.raw))
	if err != nil {
		return err
	}
	// Clients are careless with annotations, and write null for a keyword that they leave out. The
	// library would refuse the schema for that.
	for _, pointer := range s.idle {
		object, keyword := holder(document, pointer)
		delete(object, keyword)
	}
	for _, pointer := range s.respelled {
		object, keyword := holder(document, pointer)
		if keyword == "nullable" {
			allowNull(object)
		} else if names, ok := object[keyword].(string); ok && keyword == "type" {
			object[keyword] = typeList(names)
		} else if object != nil {
			object[pydanticBounds[keyword]] = object[keyword]
		}
	}
	var firstErr error
	for _, draft := range []*jsonschema.Draft{jsonschema.Draft2020, jsonschema.Draft2019, jsonschema.Draft7} {
		s.library = jsonschema.NewCompiler()
		s.library.DefaultDraft(draft)
		s.library.AssertFormat()
		for name, pattern := range lenientFormats {
			s.library.RegisterFormat(&jsonschema.Format{Name: name, Validate: func(value any) error {
				if text, isString := value.(string); isString && !pattern.MatchString(text) {
					return errors.ErrUnsupported
				}
				return nil
			}})
		}
		s.library.UseRegexpEngine(s.matcher)
		// By default the library would read any local file that a $ref names.
		s.library.UseLoader(nil)
		if err := s.library.AddResource(schemaURL, document); err != nil {
			return err
		}
		s.validator, err = s.library.Compile(schemaURL)
		if err == nil {
			attachBudget(s.validator)
			return nil
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return fmt.Errorf("it is not valid JSON Schema: %.400s", strings.Join(strings.Fields(firstErr.Error()), " "))
}

// Validate returns an error unless text is JSON that matches the schema. The error quotes nothing of
// text, since it may be logged.
func (s *Schema) Validate(text string) error {
	if err := s.PrepareValidation(); err != nil {
		return err
	}
	value, err := jsonschema.UnmarshalJSON(strings.NewReader(text))
	if err != nil {
		return errors.New("it is not complete JSON")
	}
	err = budgetOf(s.validator).validate(s.validator, value, len(text))
	cause, ok := errors.AsType[*jsonschema.ValidationError](err)
	if !ok {
		return err
	}
	// A verdict that was first reached under "not" or "if" has no details.
	for len(cause.Causes) > 0 && cause.Causes[0].ErrorKind != nil && (len(cause.Causes) == 1 || cause.ErrorKind.KeywordPath() == nil) {
		cause = cause.Causes[0]
	}
	_, place, _ := strings.Cut(cause.SchemaURL, "#")
	return fmt.Errorf("it breaks the schema at #%.200s", strings.Join(append([]string{place}, cause.ErrorKind.KeywordPath()...), "/"))
}

// matches reports whether a JSON value matches one node of the schema.
func (s *Schema) matches(n *node, raw json.RawMessage) (bool, error) {
	if err := s.PrepareValidation(); err != nil {
		return false, err
	}
	part, err := s.library.Compile(schemaURL + "#" + (&url.URL{Fragment: n.pointer}).EscapedFragment())
	if err != nil {
		return false, err
	}
	value, err := jsonschema.UnmarshalJSON(bytes.NewReader(raw))
	if err != nil {
		return false, err
	}
	if err = budgetOf(s.validator).validate(part, value, len(raw)); errors.Is(err, ErrTooCostly) {
		return false, err
	}
	return err == nil, nil
}

// holder returns the object that has the member at a JSON pointer in a decoded document, and that
// member's name. The object is nil if there is none.
func holder(document any, pointer string) (object map[string]any, name string) {
	path := steps(pointer)
	for _, step := range path[:len(path)-1] {
		list, _ := document.([]any)
		object, _ = document.(map[string]any)
		document = object[step]
		if i, err := strconv.Atoi(step); err == nil && i >= 0 && i < len(list) {
			document = list[i]
		}
	}
	object, _ = document.(map[string]any)
	return object, path[len(path)-1]
}

// allowNull changes a decoded schema so that null matches it too. It moves none of the schemas within,
// since references may lead to them.
func allowNull(schema map[string]any) {
	null := map[string]any{"type": "null"}
	if name, ok := schema["type"].(string); ok {
		schema["type"] = []any{name}
	}
	if value, ok := schema["const"]; ok {
		delete(schema, "const")
		schema["enum"] = []any{value}
	}
	if ref, ok := schema["$ref"]; ok && schema["anyOf"] == nil {
		delete(schema, "$ref")
		schema["anyOf"] = []any{map[string]any{"$ref": ref}}
	}
	for keyword, more := range map[string]any{"type": "null", "enum": nil, "anyOf": null, "oneOf": null} {
		if list, ok := schema[keyword].([]any); ok && !slices.ContainsFunc(list, func(v any) bool { return reflect.DeepEqual(v, more) }) {
			schema[keyword] = append(list, more)
		}
	}
	parts, _ := schema["allOf"].([]any)
	for _, part := range parts {
		if object, ok := part.(map[string]any); ok {
			allowNull(object)
		}
	}
}

// matcher compiles one of the schema's patterns, as its writer means it.
func (s *Schema) matcher(pattern string) (jsonschema.Regexp, error) {
	pattern = s.spellOut(pattern)
	if bounded := s.spellOutBoundaries(pattern); bounded != pattern {
		if re, err := compileBacktracking(bounded, regexp2.RE2); err == nil {
			return re, nil
		}
	}
	return compilePattern(pattern)
}

// compilePattern compiles a schema's pattern. Go's own regular expressions cannot look ahead, which
// JavaScript's can, and zod's patterns do.
func compilePattern(pattern string) (jsonschema.Regexp, error) {
	if re, err := regexp.Compile(pattern); err == nil {
		return re, nil
	}
	return compileBacktracking(pattern, regexp2.ECMAScript|regexp2.Unicode)
}

func compileBacktracking(pattern string, options regexp2.RegexOptions) (jsonschema.Regexp, error) {
	re, err := regexp2.Compile(pattern, options)
	if err != nil {
		return nil, err
	}
	re.MatchTimeout = maxMatchTime
	return backtracking{re}, nil
}

type backtracking struct{ *regexp2.Regexp }

func (b backtracking) MatchString(text string) bool {
	matches, err := b.Regexp.MatchString(text)
	return matches && err == nil
}
