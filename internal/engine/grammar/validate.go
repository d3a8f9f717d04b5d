package grammar

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"regexp"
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
		remove(document, steps(pointer))
	}
	var firstErr error
	for _, draft := range []*jsonschema.Draft{jsonschema.Draft2020, jsonschema.Draft2019, jsonschema.Draft7} {
		s.library = jsonschema.NewCompiler()
		s.library.DefaultDraft(draft)
		s.library.AssertFormat()
		s.library.UseRegexpEngine(compilePattern)
		// By default the library would read any local file that a $ref names.
		s.library.UseLoader(nil)
		if err := s.library.AddResource(schemaURL, document); err != nil {
			return err
		}
		s.validator, err = s.library.Compile(schemaURL)
		if err == nil {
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
	err = s.validator.Validate(value)
	cause, ok := errors.AsType[*jsonschema.ValidationError](err)
	if !ok {
		return err
	}
	for len(cause.Causes) == 1 || (len(cause.Causes) > 1 && cause.ErrorKind.KeywordPath() == nil) {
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
	return err == nil && part.Validate(value) == nil, err
}

// remove deletes the member at the end of a path from a decoded JSON document.
func remove(document any, path []string) {
	switch outer := document.(type) {
	case map[string]any:
		if len(path) == 1 {
			delete(outer, path[0])
		} else {
			remove(outer[path[0]], path[1:])
		}
	case []any:
		if i, err := strconv.Atoi(path[0]); err == nil && len(path) > 1 && i < len(outer) {
			remove(outer[i], path[1:])
		}
	}
}

// compilePattern compiles a schema's pattern. Go's own regular expressions cannot look ahead, which
// JavaScript's can, and zod's patterns do.
func compilePattern(pattern string) (jsonschema.Regexp, error) {
	if re, err := regexp.Compile(pattern); err == nil {
		return re, nil
	}
	re, err := regexp2.Compile(pattern, regexp2.ECMAScript|regexp2.Unicode)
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
