//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"fmt"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/dialect"
)

const (
	// countedPartBytes is the size of the parts in which a long text is measured.
	countedPartBytes = 8 << 10
	// stackPerRune is how much stack is provided for each character of a word. Many vocabularies find words with std::regex,
	// which recurses for each character, and was seen to take up to 420 bytes.
	stackPerRune = 2 << 10
	// maxWordRunes is the longest word that is tokenized in one piece. It limits the memory that the stack takes.
	maxWordRunes = 256 << 10
	// maxWindowsLetters takes its place for the letters of caseAwareFamilies on Windows. There std::regex gives up at about 200,
	// whatever the stack, and llama.cpp then ends the process.
	maxWindowsLetters = 176
)

// caseAwareFamilies matches the names of the pre-tokenizers that look ahead at each letter.
var caseAwareFamilies = regexp.MustCompile(`^(gpt-4o|llama4|kanana2|talkie|tekken|pixtral|minimax-m2)`)

// maxLetters returns the longest run of letters and digits that a model's tokenizer is given at once. It is zero if that uses no
// regular expressions, and so can take any text.
func (m *model) maxLetters() int {
	family, _ := m.metadata.String("tokenizer.ggml.pre")
	switch {
	case m.vocabKind(m.words.handle) != vocabBPE:
		return 0
	case runtime.GOOS == "windows" && caseAwareFamilies.MatchString(family):
		return maxWindowsLetters
	}
	return maxWordRunes
}

// tokenize returns the tokens of a text, or a *engine.TooLongError if it surely has more than maxTokens.
func (v vocabulary) tokenize(text string, maxTokens int, interrupted func() error) ([]token, error) {
	// llama.cpp can take minutes over a text that is far too long, since its time grows with the square of the length. So
	// first count short parts, and only until the answer is clear. A cut between two parts can add a few tokens.
	enough := maxTokens + maxTokens/4
	count := 0
	for end := 0; len(text) > max(countedPartBytes, enough) && end < len(text); {
		start := end
		end = runeStart(text, start+countedPartBytes)
		part, err := v.split(text[start:end], interrupted)
		if err != nil {
			return nil, err
		}
		if count += len(part); count > enough {
			return nil, &engine.TooLongError{PromptTokens: count * len(text) / end, ContextTokens: maxTokens}
		}
	}
	return v.split(text, interrupted)
}

// runeStart returns the first offset from at on where a character begins or text ends.
func runeStart(text string, at int) int {
	for n := 1; n < utf8.UTFMax && at < len(text) && !utf8.RuneStart(text[at]); n++ {
		at++
	}
	return min(at, len(text))
}

// split tokenizes a prompt, so that no token spans a dialect.Break.
func (v vocabulary) split(prompt string, interrupted func() error) (tokens []token, _ error) {
	if kind := v.lib.vocabKind(v.handle); kind != vocabBPE && kind != vocabWordPiece {
		// SentencePiece would begin each part with a space. It never joins the bytes of a break to their neighbours, as BPE may.
		tokens, err := v.splitWhole(prompt, interrupted)
		if strings.Contains(prompt, dialect.Break) {
			tokens = v.withoutBreaks(tokens)
		}
		return tokens, err
	}
	for _, part := range dialect.SplitAtBreaks(prompt) {
		more, err := v.splitWhole(part, interrupted)
		if err != nil {
			return nil, err
		}
		tokens = append(tokens, more...)
	}
	return tokens, nil
}

// splitWhole has llama.cpp tokenize a text as it is.
func (v vocabulary) splitWhole(text string, interrupted func() error) ([]token, error) {
	return v.splitInParts(text, true, interrupted)
}

// splitPlain is like splitWhole, but takes the spelling of a control token for ordinary text.
func (v vocabulary) splitPlain(text string, interrupted func() error) ([]token, error) {
	return v.splitInParts(text, false, interrupted)
}

func (v vocabulary) splitInParts(text string, findsControls bool, interrupted func() error) (tokens []token, _ error) {
	for rest := text; rest != ""; {
		if err := interrupted(); err != nil {
			return nil, err
		}
		part := rest
		if v.maxLetters > 0 {
			part = rest[:endOfPart(rest, v.maxLetters)]
		}
		rest = rest[len(part):]
		err := withStack(min(len(part), 2*maxWordRunes)*stackPerRune, func() {
			tokens = append(tokens, sized(len(part)+1, func(out []token) int32 {
				return v.lib.tokenize(v.handle, part, int32(len(part)), &out[0], int32(len(out)), false, findsControls)
			})...)
		})
		if err != nil {
			return nil, fmt.Errorf("cannot get the memory to divide the prompt into tokens: %w", err)
		}
	}
	return tokens, nil
}

// endOfPart returns the length of text, unless that has a run of over maxLetters letters and digits, or of over maxWordRunes
// spaces or other signs. Then it returns an offset in the midst of the first such run, which is far from any tag.
func endOfPart(text string, maxLetters int) int {
	runs := [...]struct{ start, runes, maxRunes int }{{maxRunes: maxLetters}, {maxRunes: maxWordRunes}, {maxRunes: maxWordRunes}}
	for at, r := range text {
		isWordy := unicode.IsLetter(r) || unicode.IsNumber(r)
		isSpace := unicode.IsSpace(r)
		isSign := !isWordy && (!isSpace || r == '\r' || r == '\n')
		for kind, continues := range [...]bool{isWordy || unicode.IsMark(r), isSpace, isSign} {
			run := &runs[kind]
			run.runes++
			if !continues {
				run.start = at
				run.runes = 0
			}
			if run.runes > run.maxRunes {
				return runeStart(text, (run.start+at)/2)
			}
		}
	}
	return len(text)
}

// withoutBreaks removes the tokens of each dialect.Break. Two in a row stand for that character itself.
func (v vocabulary) withoutBreaks(tokens []token) (kept []token) {
	for afterBreak := false; len(tokens) > 0; {
		n := v.spell(dialect.Break, tokens)
		afterBreak = n > 0 && !afterBreak
		n = max(n, 1)
		if !afterBreak {
			kept = append(kept, tokens[:n]...)
		}
		tokens = tokens[n:]
	}
	return kept
}

// spell returns how many tokens at the start of a list spell exactly the text, or zero if they do not.
func (v vocabulary) spell(text string, tokens []token) int {
	for i, t := range tokens {
		rest, _ := strings.CutPrefix(text, v.text(t))
		switch rest {
		case text:
			return 0
		case "":
			return i + 1
		}
		text = rest
	}
	return 0
}

// withBOS adds the beginning-of-sequence token if the model wants one, unless the chat template has already written it.
func (v vocabulary) withBOS(tokens []token) []token {
	bos := v.lib.bos(v.handle)
	hasBOS := len(tokens) > 0 && tokens[0] == bos
	if v.lib.wantsBOS(v.handle) && !hasBOS {
		tokens = slices.Insert(tokens, 0, bos)
	}
	return tokens
}
