package dialect

// Gemma 4 writes a call's arguments in a notation like JSON. A key has no quotation marks, and a string stands as it is
// between two of the dialect's quote tags, with no escapes.

import (
	"encoding/json"
	"regexp"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine/grammar"
)

// maxNesting limits how deeply a call's arguments may be nested.
const maxNesting = 1000

var (
	bareKey    = regexp.MustCompile(`^[^:,{}\[\]"\n` + tokenMark + `]+`)
	bareScalar = regexp.MustCompile(`^[\w.+-]+`)
)

// objectInNotation consumes an object in that notation, and stores it in the $JSON slot as JSON. If there is none, it
// consumes nothing.
func (r *reader) objectInNotation() bool {
	n := &notation{quote: r.quote, rest: r.rest}
	if !strings.HasPrefix(trimLeft(r.rest), "{") || !n.value(0) {
		return false
	}
	r.slots["$JSON"] = n.json.String()
	r.rest = n.rest
	return true
}

// A notation translates the start of some text into JSON.
type notation struct {
	quote, rest string
	json        strings.Builder
}

// skip consumes some text, if that comes next after any white space.
func (n *notation) skip(text string) (found bool) {
	n.rest, found = strings.CutPrefix(trimLeft(n.rest), text)
	return found
}

func (n *notation) value(depth int) bool {
	switch {
	case depth > maxNesting:
		return false
	case n.skip(n.quote):
		return n.restOfString()
	case n.skip("["):
		return n.restOfList("[", "]", func() bool { return n.value(depth + 1) })
	case n.skip("{"):
		return n.restOfList("{", "}", func() bool { return n.key() && n.value(depth+1) })
	}
	word := bareScalar.FindString(n.rest)
	n.rest = n.rest[len(word):]
	// The template writes null as Python does.
	scalar, ok := grammar.Unquoted(word)
	n.json.WriteString(scalar)
	return ok && json.Valid([]byte(scalar))
}

func (n *notation) restOfString() bool {
	text, rest, closed := strings.Cut(n.rest, n.quote)
	n.rest = rest
	n.json.WriteString(grammar.Quote(unmarked(text)))
	return closed
}

func (n *notation) restOfList(open, end string, item func() bool) bool {
	n.json.WriteString(open)
	for first := true; !n.skip(end); first = false {
		if !first {
			n.json.WriteString(", ")
		}
		if (!first && !n.skip(",")) || !item() {
			return false
		}
	}
	n.json.WriteString(end)
	return true
}

// key consumes a member's name and its colon.
func (n *notation) key() (ok bool) {
	if n.skip(n.quote) {
		ok = n.restOfString()
	} else {
		name := bareKey.FindString(n.rest)
		n.rest = n.rest[len(name):]
		n.json.WriteString(grammar.Quote(strings.TrimSpace(name)))
		ok = name != ""
	}
	n.json.WriteString(": ")
	return ok && n.skip(":")
}
