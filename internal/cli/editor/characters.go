package editor

import (
	"io"
	"os"
	"unicode"
	"unicode/utf8"
	_ "unsafe" // The directive go:linkname needs this import.

	"github.com/reeflective/readline"
)

// This file makes up for two ways in which the line editor loses text that is not ASCII.

// insertWholeCharacters has typed text inserted as it came. The editor's own command keeps only the first code point of
// a character, and moves the cursor by its width on the screen, which tears combining marks from their letters.
func insertWholeCharacters(shell *readline.Shell) {
	insertKey := shell.Keymap.Commands()["self-insert"]
	shell.Keymap.Register(map[string]func(){"self-insert": func() {
		typed := shell.Keys.Caller()
		if len(typed) == 0 || unicode.IsControl(typed[0]) {
			insertKey()
			return
		}
		shell.History.SkipSave()
		shell.Cursor().InsertAt(typed...)
	}})
}

// editorInput is where the line editor reads keys. It is meant to be replaced, but is in an internal package.
//
//go:linkname editorInput github.com/reeflective/readline/internal/core.Stdin
var editorInput io.ReadCloser

// readWholeKeys keeps the line editor from getting part of a character, which it would drop, or part of a special key.
func readWholeKeys(shell *readline.Shell) {
	if terminal, ok := editorInput.(*os.File); ok {
		editorInput = &keyReader{wholeCharacters: wholeCharacters{terminal}, shell: shell}
	}
}

// wholeCharacters is a file whose reads do not end inside a character, if the buffer holds more than one.
type wholeCharacters struct{ *os.File }

func (f wholeCharacters) Read(p []byte) (int, error) {
	if len(p) <= utf8.UTFMax {
		return f.File.Read(p)
	}
	n, err := f.File.Read(p[:len(p)-utf8.UTFMax])
	for err == nil && n < len(p) && endsInsideCharacter(p[:n]) {
		var more int
		more, err = f.File.Read(p[n : n+1])
		n += more
	}
	return n, err
}

func endsInsideCharacter(text []byte) bool {
	for i := len(text) - 1; i >= 0; i-- {
		if utf8.RuneStart(text[i]) {
			return !utf8.FullRune(text[i:])
		}
	}
	return false
}
