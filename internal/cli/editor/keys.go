package editor

// The line editor matches keys a byte at a time. It types the rest of an escape sequence that it does not know, and takes the
// first byte of a paste's marker for the end of an earlier command. This file gives it only whole sequences that it knows.

import (
	"regexp"
	"strings"

	"github.com/reeflective/readline"
	"github.com/reeflective/readline/inputrc"
)

const (
	escape     = "\x1b"
	pasteBegin = "\x1b[200~"
	pasteEnd   = "\x1b[201~"
)

var (
	// wholeSequence matches what a terminal sends for a special key. Linux's console begins F1 to F5 with two brackets, and rxvt ends some with $.
	wholeSequence = regexp.MustCompile(`^\x1b(\[\[[A-E]|[\[O][0-?]{0,32}[$@-Z\\-~])`)
	halfSequence  = regexp.MustCompile(`^\x1b(\[\[|[\[O][0-?]{0,32})$`)
)

// A keyReader is the line editor's input.
type keyReader struct {
	wholeCharacters
	shell   *readline.Shell
	inPaste bool
	// held is the end of the input so far, whose meaning depends on what follows.
	held string
}

// ignorePasteKeys turns off the commands of Ctrl-V and Insert. People press those to paste, and each would silently
// change the meaning of what is typed next.
func ignorePasteKeys(shell *readline.Shell) {
	shell.Keymap.Register(map[string]func(){"quoted-insert": func() {}, "overwrite-mode": func() {}})
}

// breakLinesOnShiftEnter makes Shift-Enter and Alt-Enter begin a new line, as they do in other chat programs.
// Terminals send the first in one of two ways, if they tell it from Enter at all.
func breakLinesOnShiftEnter(shell *readline.Shell) {
	shell.Keymap.Register(map[string]func(){"break-line": func() { shell.Cursor().InsertAt('\n') }})
	// Bind only writes to a map, and cannot fail.
	for _, sequence := range []string{"\x1b[27;2;13~", "\x1b[13;2u"} {
		_ = shell.Config.Bind("emacs", sequence, "break-line", false)
		_ = shell.Config.Bind("vi-insert", sequence, "break-line", false)
	}
	_ = shell.Config.Bind("emacs", string(inputrc.Enmeta('\r')), "break-line", false)
}

func (r *keyReader) Read(p []byte) (int, error) {
	room := p[len(r.held):]
	// A command that takes a key as its argument drops the rest of that read.
	wantsOneKey := !r.inPaste && len(r.shell.Keys.Caller()) > 0
	read := r.wholeCharacters.Read
	if wantsOneKey {
		room = room[:max(len(pasteBegin)-len(r.held), 1)]
		read = r.File.Read
	}
	n, err := read(room)
	keys := r.sift(string(room[:n]))
	if wantsOneKey && keys == pasteBegin {
		r.shell.Keys.Feed(false, []rune(pasteBegin)...)
		keys = escape // This ends the command.
	}
	return copy(p, keys), err
}

// sift takes more input, and returns what the editor should now be given.
func (r *keyReader) sift(input string) string {
	var kept strings.Builder
	if r.held == escape && !r.inPaste && strings.HasPrefix(input, escape) {
		r.held = "" // That Esc was a key by itself.
	}
	for r.held += input; r.held != ""; {
		// Some terminals send Alt with an arrow as Esc and the arrow.
		for arrow, meta := range map[string]string{"\x1b\x1b[D": "\x1bb", "\x1b\x1b[C": "\x1bf"} {
			if rest, found := strings.CutPrefix(r.held, arrow); found && !r.inPaste && r.shell.Keymap.IsEmacs() {
				r.held = meta + rest
			}
		}
		key, keep := r.firstKey(r.held)
		if key == "" {
			break
		}
		r.inPaste = key == pasteBegin || (r.inPaste && key != pasteEnd)
		r.held = r.held[len(key):]
		if keep {
			kept.WriteString(key)
		}
	}
	return kept.String()
}

// firstKey returns the byte or the sequence with which input begins, or "" if more must come first.
func (r *keyReader) firstKey(input string) (key string, keep bool) {
	// In Emacs's keys, Esc and Ctrl-X only begin a command. A special key or a paste cancels them.
	isPrefix := strings.Contains(escape+"\x18", input[:1]) && r.shell.Keymap.IsEmacs() && r.shell.Keymap.Local() == ""
	switch {
	case r.inPaste && strings.HasPrefix(input, pasteEnd):
		return pasteEnd, true
	case r.inPaste && strings.HasPrefix(pasteEnd, input):
		return "", false
	case r.inPaste:
		return input[:1], true
	case isPrefix && len(input) == 1, halfSequence.MatchString(input):
		return "", false
	case isPrefix && input[1:2] == escape:
		return input[:1], false
	}
	if sequence := wholeSequence.FindString(input); sequence != "" {
		return sequence, sequence == pasteBegin || r.isBound(sequence)
	}
	return input[:1], true
}

func (r *keyReader) isBound(sequence string) bool {
	binds := r.shell.Config.Binds[string(r.shell.Keymap.Main())]
	asMeta := string(inputrc.Enmeta(rune(sequence[1]))) + sequence[2:]
	return binds[sequence].Action != "" || binds[asMeta].Action != ""
}
