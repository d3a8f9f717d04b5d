// Package editor reads the messages that someone types, with line editing, history and pasting of several lines.
package editor

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"
	"unicode"

	"github.com/reeflective/readline"
	"github.com/reeflective/readline/inputrc"
	"golang.org/x/term"
)

const (
	prompt = ">>> "
	// quotes is the marker that opens and closes a message of several lines, as in Ollama.
	quotes = `"""`
	// stopBracketing turns off the terminal's bracketed paste mode, which the editor turns on to tell pasting from typing.
	stopBracketing = "\x1b[?2004l"
	// startBracketing turns that mode on.
	startBracketing = "\x1b[?2004h"
	// keepRowsBelow scrolls the screen until it has two rows below the cursor, and leaves the cursor where it was in the text.
	keepRowsBelow = "\x1bD\x1bD\x1b[2A"
)

// ErrLineTooLong means that a message was not sent, because the terminal may have dropped the end of a line.
var ErrLineTooLong = errors.New("this terminal cannot pass on so long a line, so the message was not sent; " +
	"break it into lines between " + quotes + ", or pipe it into `kestrel run`")

// terminalLineBytes returns the most that the system keeps of a line that it edits itself, with its newline.
func terminalLineBytes() int {
	if runtime.GOOS == "darwin" {
		return 1024
	}
	return 4096
}

// Editor reads the messages that a user types.
type Editor struct {
	// Read returns the next message, or io.EOF. If the user presses Ctrl-C, Read discards what was typed and returns "".
	Read func() (string, error)
	// Close restores the terminal's settings. It may be called while a Read is waiting.
	Close func()
}

// New returns an editor on the terminal, which keeps its history in a file unless the path is empty. It asks
// isPrivate before it saves each message.
// Where it cannot draw, because the terminal is dumb or both outputs are redirected, it reads plain lines.
func New(historyPath string, isPrivate func() bool) Editor {
	in := int(os.Stdin.Fd())
	found, err := term.GetState(in)
	if !term.IsTerminal(int(os.Stdout.Fd())) && term.IsTerminal(int(os.Stderr.Fd())) {
		// The line editor draws only on os.Stdout. Replies still go to the file that the command was given at its start.
		os.Stdout = os.Stderr
	}
	canDraw := term.IsTerminal(int(os.Stdout.Fd())) && os.Getenv("TERM") != "dumb"
	if err != nil || !canDraw {
		return Plain(os.Stdin, os.Stderr)
	}
	shell := newShell(historyPath, isPrivate)
	opensWithDocstring := watchDocstrings(shell)
	shell.AcceptMultiline = func(line []rune) bool { return opensWithDocstring(string(line)) || isComplete(string(line)) }
	// After Ctrl-Z and fg, the terminal is in the mode that the shell has left.
	stopFollowing := onForeground(in, func() {
		if keepKeys(in) {
			fmt.Print(startBracketing)
		}
	})
	return Editor{
		Read: func() (string, error) {
			// Readline returns the terminal in the mode that it found, which must suit text that is pasted during the reply.
			keepsKeys := keepKeys(in)
			text, err := shell.Readline()
			if keepsKeys {
				fmt.Print(startBracketing)
			}
			if errors.Is(err, readline.ErrInterrupt) {
				if text == "" {
					fmt.Print("Use Ctrl-D or /bye to leave.\n")
				}
				return "", nil
			}
			if !opensWithDocstring(text) {
				text = unquote(text)
			}
			return text, err
		},
		Close: func() {
			stopFollowing()
			fmt.Print(stopBracketing)
			_ = term.Restore(in, found) // Restore fails only if the terminal has been closed.
		},
	}
}

func newShell(historyPath string, isPrivate func() bool) *readline.Shell {
	shell := readline.NewShell(inputrc.WithApp("kestrel"))
	insertWholeCharacters(shell)
	readWholeKeys(shell)
	ignorePasteKeys(shell)
	breakLinesOnShiftEnter(shell)
	countWordsInCharacters(shell)
	shell.Prompt.Primary(func() string { return prompt })
	shell.Prompt.Secondary(func() string { return "... " })
	// The editor steps down to erase what is below the message. On the last row it would erase the message instead, and then
	// move up over the replies. A message that ends at the right edge takes one more row first.
	shell.SyntaxHighlighter = func(line []rune) string { return string(line) + keepRowsBelow }
	for name, value := range map[string]bool{
		"enable-bracketed-paste": true,
		"convert-meta":           false, // If convert-meta were on, letters outside ASCII would be taken for editing commands.
		"cursor-position-probe":  false, // Asking for the cursor's position would hang on a terminal that does not answer.
	} {
		_ = shell.Config.Set(name, value) // Set only writes to a map, and cannot fail.
	}
	// There is nothing to complete, so the editor would drop a Tab.
	for _, keymap := range []string{"emacs", "vi-insert"} {
		_ = shell.Config.Bind(keymap, "\t", "tab-insert", false) // Bind only writes to a map, and cannot fail.
	}
	if historyPath != "" {
		shell.History.Add("messages", readHistory(historyPath, isPrivate))
	}
	return shell
}

// watchDocstrings returns a function that reports whether a message opens with text in quotes that was pasted, as a module of
// Python does. Those quotes are part of the message, and no marker.
func watchDocstrings(shell *readline.Shell) (opensWithDocstring func(message string) bool) {
	var docstring string
	paste := shell.Keymap.Commands()["bracketed-paste-begin"]
	shell.Keymap.Register(map[string]func(){"bracketed-paste-begin": func() {
		isAtStart := shell.Cursor().Pos() == 0
		paste()
		rest, quoted := strings.CutPrefix(string(*shell.Line()), quotes)
		if within, _, closed := strings.Cut(rest, quotes); isAtStart && quoted && closed {
			docstring = quotes + within + quotes
		}
	}})
	return func(message string) bool { return docstring != "" && strings.HasPrefix(message, docstring) }
}

// isComplete reports whether a message has no quotes that are still open.
func isComplete(text string) bool {
	rest, quoted := strings.CutPrefix(text, quotes)
	return !quoted || strings.HasSuffix(strings.TrimSpace(rest), quotes)
}

func unquote(text string) string {
	rest, quoted := strings.CutPrefix(text, quotes)
	if !quoted {
		return text
	}
	return strings.TrimSuffix(strings.TrimRightFunc(rest, unicode.IsSpace), quotes)
}

// Plain returns an editor without line editing. It reads a message from each line of in, or from several between quotes,
// and writes its prompts to out.
func Plain(in io.Reader, out io.Writer) Editor {
	lines := bufio.NewReader(in)
	return Editor{
		Read: func() (string, error) {
			fmt.Fprint(out, prompt)
			var text string
			var tooLong error
			for text == "" || !isComplete(text) {
				line, err := lines.ReadString('\n')
				if err != nil {
					return "", err
				}
				if len(line) >= terminalLineBytes() {
					tooLong = ErrLineTooLong
				}
				text += line
			}
			return unquote(text), tooLong
		},
		Close: func() {},
	}
}
