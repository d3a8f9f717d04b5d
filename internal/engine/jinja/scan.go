package jinja

import (
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

type tokenKind int

const (
	// endToken follows the last token.
	endToken tokenKind = iota
	textToken
	nameToken
	numberToken
	stringToken
	// signToken is an operator, a bracket, or either end of a tag.
	signToken
)

type token struct {
	kind tokenKind
	text string
	line int
}

// maxTagTokens limits a tag's length, and so the stack that its expression needs.
const maxTagTokens = 4096

var (
	tagOpening = regexp.MustCompile(`\{[{%#][-+]?`)
	rawOpening = regexp.MustCompile(`^\s*raw\s*(-%\}\s*|%\})`)
	rawClosing = regexp.MustCompile(`(\{%[-+]?)\s*endraw\s*([-+]?%\})`)
	commentEnd = regexp.MustCompile(`[-+]?#\}`)
	tagClosing = regexp.MustCompile(`^(-?\}\}|[-+]?%\})`)
	nameText   = regexp.MustCompile(`^[\pL_][\pL\pN_]*`)
	numberText = regexp.MustCompile(`^\d+(_\d+)*(\.\d+(_\d+)*)?([eE][-+]?\d+)?`)
	signText   = regexp.MustCompile(`^(\*\*|//|[=!<>]=|[-+*/%~\[\](){}<>=.:|,])`)
	stringText = regexp.MustCompile(`(?s)^("(\\.|[^"\\])*"|'(\\.|[^'\\])*')`)
	escapeText = regexp.MustCompile(`\\([0-7]{1,3}|x.{0,2}|u.{0,4}|U.{0,8}|[\n\\'"abfnrtvN])`)
)

// IsSpace reports whether Python takes a character for white space.
func IsSpace(r rune) bool { return unicode.IsSpace(r) || ('\x1c' <= r && r <= '\x1f') }

type scanner struct {
	source string
	at     int
	line   int
	tokens []token
}

// scan divides a template into tokens. It removes white space as Jinja's trim_blocks and lstrip_blocks do.
func scan(source string) []token {
	source = strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(source)
	s := &scanner{source: strings.TrimSuffix(source, "\n"), line: 1}
	for {
		at := tagOpening.FindStringIndex(s.rest())
		if at == nil {
			s.emit(textToken, s.take(len(s.rest())))
			s.emit(endToken, "the end")
			return s.tokens
		}
		opening := s.rest()[at[0]:at[1]]
		s.text(at[0], opening)
		s.take(len(opening))
		switch {
		case opening[1] == '#':
			s.comment()
		case opening[1] == '%' && rawOpening.MatchString(s.rest()):
			s.raw()
		default:
			s.emit(signToken, opening[:2])
			s.tag()
		}
	}
}

func (s *scanner) rest() string { return s.source[s.at:] }

func (s *scanner) take(bytes int) string {
	taken := s.rest()[:bytes]
	s.at += bytes
	s.line += strings.Count(taken, "\n")
	return taken
}

func (s *scanner) emit(kind tokenKind, text string) {
	s.tokens = append(s.tokens, token{kind, text, s.line})
}

// text consumes the text before a tag with the given opening.
func (s *scanner) text(bytes int, opening string) {
	beginsLine := s.at == 0 || s.source[s.at-1] == '\n'
	text := s.take(bytes)
	lastLine := strings.LastIndexByte(text, '\n') + 1
	trimmed := strings.TrimRightFunc(text, IsSpace)
	isIndented := (lastLine > 0 || beginsLine) && len(trimmed) <= lastLine
	switch {
	case strings.HasSuffix(opening, "-"):
		text = trimmed
	case isIndented && (opening == "{%" || opening == "{#"):
		text = text[:lastLine]
	}
	if text != "" {
		s.emit(textToken, text)
	}
}

// trimAfter consumes the white space that a tag's closing removes.
func (s *scanner) trimAfter(closing string) {
	switch {
	case closing[0] == '-':
		s.skipSpace()
	case closing[0] != '+' && closing != "}}" && strings.HasPrefix(s.rest(), "\n"):
		s.take(1)
	}
}

func (s *scanner) skipSpace() { s.take(len(s.rest()) - len(strings.TrimLeftFunc(s.rest(), IsSpace))) }

func (s *scanner) comment() {
	at := commentEnd.FindStringIndex(s.rest())
	if at == nil {
		panic(failf("line %d: a comment is not closed", s.line))
	}
	s.trimAfter(s.take(at[1])[at[0]:])
}

func (s *scanner) raw() {
	s.take(len(rawOpening.FindString(s.rest())))
	rest := s.rest()
	at := rawClosing.FindStringSubmatchIndex(rest)
	if at == nil {
		panic(failf("line %d: raw has no endraw", s.line))
	}
	s.text(at[0], rest[at[2]:at[3]])
	s.take(at[1] - at[0])
	s.trimAfter(rest[at[4]:at[5]])
}

// tag consumes the inside of a tag, and its closing.
func (s *scanner) tag() {
	openBraces := 0
	for range maxTagTokens {
		s.skipSpace()
		if closing := tagClosing.FindString(s.rest()); closing != "" && openBraces == 0 {
			s.emit(signToken, strings.TrimLeft(closing, "-+"))
			s.trimAfter(s.take(len(closing)))
			return
		}
		kind, text := s.nextWord()
		s.take(len(text))
		if kind == stringToken {
			text = escapeText.ReplaceAllStringFunc(text[1:len(text)-1], s.unescape)
		} else {
			openBraces += strings.Count(text, "{") - strings.Count(text, "}")
		}
		s.emit(kind, text)
	}
	panic(failf("line %d: a tag is too long", s.line))
}

func (s *scanner) nextWord() (tokenKind, string) {
	if text := nameText.FindString(s.rest()); text != "" {
		return nameToken, text
	}
	if text := signText.FindString(s.rest()); text != "" {
		return signToken, text
	}
	if text := numberText.FindString(s.rest()); text != "" {
		if s.source[s.at-1] == '.' {
			text, _, _ = strings.Cut(text, ".") // In a.0.1, each number is an index.
		}
		return numberToken, text
	}
	if text := stringText.FindString(s.rest()); text != "" {
		return stringToken, text
	}
	panic(failf("line %d: a tag is not closed before %.10q", s.line, s.rest()))
}

// unescape returns what an escape in a string stands for.
func (s *scanner) unescape(escape string) string {
	if at := strings.IndexByte(`\'"abfnrtv`, escape[1]); at >= 0 {
		return "\\'\"\a\b\f\n\r\t\v"[at : at+1]
	}
	if escape[1] == '\n' {
		return ""
	}
	code, err := strconv.ParseUint(escape[1:], 8, 31)
	if digits := map[byte]int{'x': 2, 'u': 4, 'U': 8}[escape[1]]; digits > 0 && digits == len(escape[2:]) {
		code, err = strconv.ParseUint(escape[2:], 16, 31)
	}
	if err != nil || !utf8.ValidRune(rune(code)) {
		panic(failf("line %d: the escape %s is not supported", s.line, escape))
	}
	return string(rune(code))
}
