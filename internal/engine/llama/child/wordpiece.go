//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

// An uncased WordPiece tokenizer, such as BERT's, decomposes each character and drops the marks that take no space. llama.cpp's drops
// more: all but the first part of a character, and every other mark too. That leaves Korean and the scripts of India with no vowels.

import (
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// maxWordPieceRunes is the longest word that BERT's tokenizer divides. A longer one is unknown.
const maxWordPieceRunes = 100

// wordPieceWord matches what lies between spaces, punctuation and Chinese characters.
var wordPieceWord = regexp.MustCompile(`[^\s\p{Z}\p{P}[:punct:]\p{Han}]+`)

// splitUnaccented is like split, but keeps the vowels of a text if the model's tokenizer strips its accents.
func (m *model) splitUnaccented(text string, split splitter, interrupted func() error) (tokens []token, _ error) {
	lowercases := m.metadata.Value("tokenizer.ggml.normalizer.lowercase") != false
	strips, isStated := m.metadata.Value("tokenizer.ggml.normalizer.strip_accents").(bool)
	if !isStated {
		strips = lowercases
	}
	if !strips || m.vocabKind(m.words.handle) != vocabWordPiece {
		return split(text, interrupted)
	}
	text = norm.NFD.String(text)
	done := 0
	for _, at := range wordPieceWord.FindAllStringIndex(text, -1) {
		word := text[at[0]:at[1]]
		if !strings.ContainsFunc(word, func(r rune) bool { return unicode.In(r, unicode.Mc, unicode.Me) }) {
			continue
		}
		before, err := split(text[done:at[0]], interrupted)
		if err != nil {
			return nil, err
		}
		if lowercases {
			word = strings.ToLower(word)
		}
		tokens = append(append(tokens, before...), m.piecesOf(word)...)
		done = at[1]
	}
	rest, err := split(text[done:], interrupted)
	return append(tokens, rest...), err
}

// piecesOf divides a word into the longest tokens that spell it, from its start.
func (m *model) piecesOf(word string) (pieces []token) {
	word = strings.Map(func(r rune) rune {
		if r == utf8.RuneError || unicode.In(r, unicode.Mn, unicode.C) {
			return -1
		}
		return r
	}, word)
	known := m.tokensByText()
	isShort := utf8.RuneCountInString(word) <= maxWordPieceRunes
	// In a GGUF file, the tokens that begin a word begin with this sign.
	for rest := "▁" + word; rest != ""; {
		end := len(rest)
		for ; isShort && end > 0; end-- {
			if _, ok := known[rest[:end]]; ok {
				break
			}
		}
		if !isShort || end == 0 {
			return []token{m.unknownToken()}
		}
		pieces = append(pieces, known[rest[:end]])
		rest = rest[end:]
	}
	return pieces
}

func (m *model) unknownToken() token {
	const usual = 100 // llama.cpp assumes BERT's.
	if id, ok := m.metadata.Int("tokenizer.ggml.unknown_token_id"); ok && id >= 0 && id < int64(m.words.size) {
		return token(id)
	}
	return token(min(usual, m.words.size-1))
}

// indexTokens returns the model's tokens by their texts in its file.
func (m *model) indexTokens() map[string]token {
	texts, _ := m.metadata.Value("tokenizer.ggml.tokens").([]string)
	known := make(map[string]token, len(texts))
	for id, text := range texts {
		known[text] = token(id)
	}
	return known
}
