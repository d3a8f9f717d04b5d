package api

import (
	"bytes"
	"encoding/json"
	"fmt"
	"regexp"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

var (
	// mediaType matches the APIs' types for the parts that hold a picture, a sound, a film or a file.
	mediaType = regexp.MustCompile(`^((input|output)_)?(image|audio|video|file|document)(_(url|file|generation_call))?$|^(computer_)?screenshot$`)
	// encodedFile matches an address that is nothing but a file in base64.
	encodedFile = regexp.MustCompile(`^data:[\w.+-]+/[\w.+-]+(;[\w-]+=[\w.-]+)*;base64,[A-Za-z0-9+/]+=*$`)
	// opaqueField matches, as TYPE.FIELD, where the APIs' own blocks keep what is encoded, or encrypted for another server. TYPE is
	// that of the nearest object that has one.
	opaqueField = regexp.MustCompile(`^((base64|image|audio|redacted_thinking)\.data|resource\.blob|thinking\.signature|` +
		`(reasoning|compaction|(web_search|advisor|encrypted_code_execution)\w*)\.encrypted_\w+)$`)
)

// Recount tells in words of a JSON object that the model cannot be given as it is, such as a sound, or the record of a tool that
// another server has run.
func Recount(raw []byte) Text {
	kind := TypeOf(raw)
	foreign := fmt.Sprintf("a new message may have only text and images, and no content of type %.20q", kind)
	if mediaType.MatchString(kind) {
		return Text{Words: engine.Unseen(kind), Foreign: foreign}
	}
	var decoded map[string]any
	decoder := json.NewDecoder(bytes.NewReader(raw))
	decoder.UseNumber()
	_ = decoder.Decode(&decoded) // The request has already been decoded once.
	// This is for the server, and moves from one request to the next.
	delete(decoded, "cache_control")
	return Text{Words: PlainJSON(readable(decoded, kind)), Foreign: foreign}
}

// PlainJSON encodes a plain value for a model to read, with no escapes for HTML.
func PlainJSON(value any) string {
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(value) // Plain values can always be encoded.
	return strings.TrimSpace(text.String())
}

// readable returns a decoded JSON value with a note in place of each string that is encoded or encrypted. It is within a block of
// the type kind.
func readable(value any, kind string) any {
	switch value := value.(type) {
	case string:
		if encodedFile.MatchString(value) {
			return engine.Unseen("file")
		}
	case []any:
		for i, element := range value {
			value[i] = readable(element, kind)
		}
	case map[string]any:
		if own, hasType := value["type"].(string); hasType {
			const longestType = 64
			kind = own[:min(len(own), longestType)]
		}
		for name, field := range value {
			if _, isText := field.(string); isText && opaqueField.MatchString(kind+"."+name) {
				value[name] = engine.Unseen(kind)
			} else {
				value[name] = readable(field, kind)
			}
		}
	}
	return value
}
