package api

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// Unmarshal decodes JSON into the value that v points at. At every depth, it rejects a field that the struct lacks, so that no
// setting is silently ignored. It allows such a field if checkUnknown does, or if it is harmless: named in the argument harmless, for
// the outermost object, or in the tag of a Harmless field.
func Unmarshal(raw []byte, v any, harmless ...string) error {
	var decoded any
	if err := json.Unmarshal(raw, &decoded); err != nil {
		return fmt.Errorf("the request is not a JSON object: %w", err)
	}
	if err := checkFields(decoded, reflect.TypeOf(v).Elem(), harmless); err != nil {
		return err
	}
	err := json.Unmarshal(raw, v)
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok && wrong.Field != "" {
		// The rest of the path has the names of embedded structs, which are not in the request.
		field := wrong.Field[strings.LastIndex(wrong.Field, ".")+1:]
		return fmt.Errorf("the field %s cannot take this JSON %.40s", field, wrong.Value)
	}
	return err
}

// Harmless is the type of a blank field whose tag names the JSON fields that its struct may ignore, because they cannot change
// a reply. A struct may have only one, counting those of the structs that it embeds:
//
//	_ api.Harmless `fields:"id status"`
type Harmless struct{}

// maxUnknownFields limits the work of judging one object's unknown fields.
const maxUnknownFields = 100

// checkFields returns an error if a decoded JSON value has a field that the type t has no place for. It leaves types that decode
// themselves to do their own checking.
func checkFields(value any, t reflect.Type, harmless []string) error {
	if t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	if reflect.PointerTo(t).Implements(reflect.TypeFor[json.Unmarshaler]()) {
		return nil
	}
	if list, ok := value.([]any); ok && t.Kind() == reflect.Slice {
		for _, element := range list {
			if err := checkFields(element, t.Elem(), nil); err != nil {
				return err
			}
		}
	}
	object, ok := value.(map[string]any)
	if !ok || t.Kind() != reflect.Struct {
		return nil
	}
	known := make(map[string]reflect.Type)
	for _, field := range reflect.VisibleFields(t) {
		harmless = append(harmless, strings.Fields(field.Tag.Get("fields"))...)
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		if field.IsExported() && !field.Anonymous && name != "-" {
			known[cmp.Or(name, strings.ToLower(field.Name))] = field.Type
		}
	}
	unknown := 0
	for _, name := range slices.Sorted(maps.Keys(object)) {
		var err error
		switch {
		case known[name] != nil:
			err = checkFields(object[name], known[name], nil)
		case unknown == maxUnknownFields:
			err = fmt.Errorf("an object has over %d fields that are not supported", maxUnknownFields)
		case !slices.Contains(harmless, name):
			unknown++
			err = checkUnknown(name, encode(object[name]), slices.Sorted(maps.Keys(known)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// RefuseMisplaced returns an error if an object of some type has text that only objects of other types have a use for. The
// object's texts are given by the names of their fields, and own names those that its type uses. A mere copy of one is allowed.
func RefuseMisplaced(kind string, texts map[string]string, own ...string) error {
	for _, name := range slices.Sorted(maps.Keys(texts)) {
		isUsed := slices.ContainsFunc(own, func(field string) bool { return texts[field] == texts[name] })
		if !isUsed && !slices.Contains([]string{"", "null", "{}"}, texts[name]) {
			return engine.Refuse("the field %s has no place in this %s; use %s", name, kind, strings.Join(own, " or "))
		}
	}
	return nil
}

// Strings is a list of strings. In JSON, a single string stands for a list of one.
type Strings []string

func (s *Strings) UnmarshalJSON(raw []byte) error {
	if raw[0] != '"' {
		return json.Unmarshal(raw, (*[]string)(s))
	}
	*s = Strings{""}
	return json.Unmarshal(raw, &(*s)[0])
}

// Schema is a JSON schema. It is nil if the request leaves it out, or gives null.
type Schema json.RawMessage

func (s *Schema) UnmarshalJSON(raw []byte) error {
	if string(raw) != "null" {
		*s = slices.Clone(raw)
	}
	return nil
}

// AnyObject is the JSON schema that every JSON object matches.
const AnyObject = `{"type": "object"}`
