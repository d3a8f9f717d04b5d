package grammar

import (
	"cmp"
	"encoding/json"
	"regexp"
	"strconv"
	"strings"
)

var (
	// pythonToken matches a string, a word, a number or one other character, and skips white space. Models put real line breaks in any string.
	pythonToken = regexp.MustCompile(`(?s)'''(?:\\.|[^\\])*?'''|"""(?:\\.|[^\\])*?"""|'(?:\\.|[^'\\])*'|"(?:\\.|[^"\\])*"|[\pL\pM\pN_$@.+-]+|\S`)
	// pythonKey matches what may name an argument. Tools have names for theirs that Python would not allow.
	pythonKey = regexp.MustCompile(`^[\pL\pM\pN_$@.+-]+$`)
	// pythonStringPart matches an escape in a string, or a run of text that has none.
	pythonStringPart = regexp.MustCompile(`(?s)\\(?:x[[:xdigit:]]{2}|u[[:xdigit:]]{4}|U[[:xdigit:]]{8}|[0-7]{1,3}|.)|[^\\]+`)
)

// CutKeywords reads keyword arguments in parentheses, as Python has them, from the start of text. It returns them as a JSON object,
// and the text after them.
func CutKeywords(text string) (object, rest string, ok bool) {
	if !strings.HasPrefix(text, "(") {
		return "", text, false
	}
	tokens := []string{"{"}
	for rest = text[1:]; ; {
		at := pythonToken.FindStringIndex(rest)
		if at == nil {
			return "", text, false
		}
		token := rest[at[0]:at[1]]
		rest = rest[at[1]:]
		switch last := len(tokens) - 1; {
		case token == ")":
			object, ok = fromTokens(append(tokens, "}"))
			return object, rest, ok
		case token == "=" && pythonKey.MatchString(tokens[last]):
			tokens = append(tokens[:last], Quote(tokens[last]), ":")
		default:
			tokens = append(tokens, token)
		}
	}
}

// Keywords is like Schema, for the form that CutKeywords reads. The values are in JSON.
func (b *Builder) Keywords(s *Schema) (Expr, error) {
	b.forPython = true
	c := b.compiler(s)
	c.keywords = true
	arguments := c.ofKinds(c.shapes([]*node{s.root}), []string{"object"})
	if arguments == never {
		c.note(errImpossible)
	}
	return arguments, c.err
}

// inKeywords reports whether the object that is being compiled is written as keyword arguments.
func (c *compiler) inKeywords() bool { return c.keywords && c.depth == 0 }

// fromPython returns the JSON of a list or a dictionary that text spells as Python does, if it spells one.
func fromPython(text string) (value string, ok bool) {
	return fromTokens(pythonToken.FindAllString(text, -1))
}

// fromTokens is like fromPython, for a text that has been divided.
func fromTokens(tokens []string) (value string, ok bool) {
	if len(tokens) == 0 || (tokens[0] != "[" && tokens[0] != "{") {
		return "", false
	}
	var out strings.Builder
	// gap is what is to come before the next value. A mere space makes the JSON invalid, as it should.
	gap := ""
	for _, token := range tokens {
		switch {
		case (token == "]" || token == "}") && gap != ": ":
			// A last comma is left out.
			out.WriteString(token)
			gap = " "
		case token == "," && gap == " ", token == ":" && gap == " ":
			gap = token + " "
		case token == "[" || token == "{":
			out.WriteString(gap + token)
			gap = ""
		case token == `"` || token == "'":
			// A string is never closed.
			return "", false
		default:
			out.WriteString(gap + scalarFromPython(token))
			gap = " "
		}
	}
	return out.String(), gap == " " && json.Valid([]byte(out.String()))
}

// scalarWord spells True, False and None in JSON. It returns any other text as it is.
func scalarWord(text string) string {
	return cmp.Or(map[string]string{"True": "true", "False": "false", "None": "null"}[text], text)
}

// scalarFromPython spells one of Python's strings or constants in JSON. It returns any other token as it is.
func scalarFromPython(token string) string {
	if len(token) < 2 || (token[0] != '\'' && token[0] != '"') {
		return scalarWord(token)
	}
	quotes := 1
	if len(token) >= len(`""""""`) && token[1] == token[0] {
		quotes = len(`"""`)
	}
	return `"` + pythonStringPart.ReplaceAllStringFunc(token[quotes:len(token)-quotes], func(part string) string {
		if len(part) == len(`\u0000`) && strings.HasPrefix(part, `\u`) {
			// JSON has the same escape, and two of them may be the halves of one character.
			return part
		}
		quoted := Quote(unescaped(part))
		return quoted[1 : len(quoted)-1]
	}) + `"`
}

// unescaped returns the character that one of Python's escapes stands for. As in Python, any other text stays as it is.
func unescaped(part string) string {
	escape, isEscape := strings.CutPrefix(part, `\`)
	if !isEscape {
		return part
	}
	if escape == `'` || escape == `"` {
		return escape
	}
	if escape == "\n" {
		return ""
	}
	if code, err := strconv.ParseUint(escape, 8, 16); err == nil {
		return string(rune(code))
	}
	if r, _, _, err := strconv.UnquoteChar(part, 0); err == nil {
		return string(r)
	}
	return part
}
