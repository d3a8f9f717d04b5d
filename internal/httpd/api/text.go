package api

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// Text is a message's content, in the words that the model gets. In JSON it is a string, or a list of parts.
//
// A client sends its whole history in each request, so a part that was refused there would end the conversation for good.
// Instead the model is told in words of whatever it cannot be given.
type Text struct {
	Words    string
	Pictures []engine.Picture
	// Foreign says why the first part that Words only tells of cannot be given. It is empty if there is none.
	Foreign string
}

// Include takes over what a part has besides its words.
func (t *Text) Include(part Text) {
	t.Pictures = append(t.Pictures, part.Pictures...)
	t.Foreign = cmp.Or(t.Foreign, part.Foreign)
}

func (t *Text) UnmarshalJSON(raw []byte) error {
	if raw[0] != '[' {
		return json.Unmarshal(raw, &t.Words)
	}
	var parts []json.RawMessage
	if err := json.Unmarshal(raw, &parts); err != nil {
		return err
	}
	*t = Text{}
	words := make([]string, len(parts))
	for i, raw := range parts {
		part, err := ReadPart(raw)
		if err != nil {
			return err
		}
		words[i] = part.Words
		t.Include(part)
	}
	t.Words = strings.Join(words, "\n")
	return nil
}

// TypeOf returns the field "type" of a JSON object, or "" if it has no such string.
func TypeOf(raw []byte) string {
	var head struct{ Type string }
	_ = json.Unmarshal(raw, &head) // The caller decodes the rest, and reports what is wrong with it.
	return head.Type
}

// ReadPart returns the words for one part of a message's content.
func ReadPart(raw []byte) (Text, error) {
	switch kind := TypeOf(raw); {
	case kind == "":
		return Text{}, errors.New("each part of a message's content must be an object with a type")
	case strings.HasSuffix(kind, "text"): // The APIs call text parts "text", "input_text" or "output_text".
		var part struct {
			Type, Text string
			// OpenAI's Agents SDK copies a reply's role, reasoning and calls into its text part. It sends the calls in their own place too.
			_ Harmless `fields:"id index role annotations citations logprobs parsed parsed_output reasoning_content tool_calls"`
		}
		err := Unmarshal(raw, &part)
		return Text{Words: part.Text}, err
	case kind == "image" || kind == "image_url" || kind == "input_image":
		return readPicture(raw)
	case kind == "refusal":
		var part struct{ Type, Refusal string }
		err := Unmarshal(raw, &part)
		return Text{Words: part.Refusal}, err
	case kind == "tool_reference":
		var part struct {
			Name string `json:"tool_name"`
		}
		err := Unmarshal(raw, &part, "type", "cache_control")
		return Text{Words: ToolIsAvailable(part.Name)}, err
	case kind == "document" || kind == "search_result":
		return readDocument(raw)
	}
	return Recount(raw), nil
}

// ToolIsAvailable returns the words that tell the model of a tool that a client has just loaded.
func ToolIsAvailable(name string) string { return fmt.Sprintf("The tool %s is available.", name) }

// readDocument returns the words for one of Anthropic's documents or search results.
func readDocument(raw []byte) (Text, error) {
	var document struct {
		Title, Context string
		// Source is where a search result is from. In a document it has the content.
		Source  json.RawMessage
		Content plainParts
	}
	if err := Unmarshal(raw, &document, "type", "cache_control", "citations"); err != nil {
		return Text{}, err
	}
	var source struct {
		Data    string
		Content plainParts
	}
	var origin string
	var err error
	switch TypeOf(document.Source) {
	case "text", "content":
		err = Unmarshal(document.Source, &source, "type", "media_type")
	case "":
		err = json.Unmarshal(document.Source, &origin)
	default:
		return Recount(raw), nil
	}
	lines := []string{"<document>", document.Title, origin, document.Context, source.Data, source.Content.Words, document.Content.Words, "</document>"}
	text := Text{Words: strings.Join(slices.DeleteFunc(lines, func(line string) bool { return line == "" }), "\n")}
	text.Include(source.Content.Text)
	text.Include(document.Content.Text)
	return text, err
}

// plainParts is a document's content. It may hold no further documents, since each level decodes all that is within it.
type plainParts struct{ Text }

func (p *plainParts) UnmarshalJSON(raw []byte) error {
	var parts []struct{ Type string }
	_ = json.Unmarshal(raw, &parts) // Text reports what is wrong with the parts.
	for _, part := range parts {
		if part.Type == "document" || part.Type == "search_result" {
			return errors.New("a document must not have another within it")
		}
	}
	return p.Text.UnmarshalJSON(raw)
}

// Arguments are those of a past tool call. In JSON they are a string, or the object itself.
type Arguments string

func (a *Arguments) UnmarshalJSON(raw []byte) error {
	if raw[0] != '{' {
		return json.Unmarshal(raw, (*string)(a))
	}
	*a = Arguments(raw)
	return nil
}
