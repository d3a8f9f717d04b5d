// Package editor reads the messages that someone types, with line editing, history and pasting of several lines.
package editor

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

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
)

// Editor reads the messages that a user types.
type Editor struct {
	// Read returns the next message, or io.EOF. If the user presses Ctrl-C, Read discards what was typed and returns "".
	Read func() (string, error)
	// Close restores the terminal's settings. It may be called while a Read is waiting.
	Close func()
}

// New returns an editor on the terminal, which keeps its history in a file unless the path is empty.
// Where it cannot draw, because the terminal is dumb or the output is redirected, it reads plain lines.
func New(historyPath string) Editor {
	in := int(os.Stdin.Fd())
	found, err := term.GetState(in)
	canDraw := term.IsTerminal(int(os.Stdout.Fd())) && os.Getenv("TERM") != "dumb"
	if err != nil || !canDraw {
		return Plain(os.Stdin, os.Stderr)
	}
	shell := newShell(historyPath)
	return Editor{
		Read: func() (string, error) {
			text, err := shell.Readline()
			if errors.Is(err, readline.ErrInterrupt) {
				if text == "" {
					fmt.Print("Use Ctrl-D or /bye to leave.\n")
				}
				return "", nil
			}
			return unquote(text), err
		},
		Close: func() {
			fmt.Print(stopBracketing)
			_ = term.Restore(in, found) // Restore fails only if the terminal has been closed.
		},
	}
}

func newShell(historyPath string) *readline.Shell {
	shell := readline.NewShell(inputrc.WithApp("kestrel"))
	insertWholeCharacters(shell)
	readWholeCharacters()
	shell.Prompt.Primary(func() string { return prompt })
	shell.Prompt.Secondary(func() string { return "... " })
	shell.AcceptMultiline = func(line []rune) bool {
		rest, quoted := strings.CutPrefix(string(line), quotes)
		return !quoted || strings.HasSuffix(strings.TrimSpace(rest), quotes)
	}
	for name, value := range map[string]bool{
		"enable-bracketed-paste": true,
		"convert-meta":           false, // If convert-meta were on, letters outside ASCII would be taken for editing commands.
		"cursor-position-probe":  false, // Asking for the cursor's position would hang on a terminal that does not answer.
	} {
		_ = shell.Config.Set(name, value) // Set only writes to a map, and cannot fail.
	}
	if historyPath != "" {
		history, _ := readline.NewHistoryFromFile(historyPath) // If the file does not exist yet, the history is empty.
		shell.History.Add("messages", history)
	}
	return shell
}

func unquote(text string) string {
	rest, quoted := strings.CutPrefix(text, quotes)
	if !quoted {
		return text
	}
	return strings.TrimSuffix(strings.TrimSpace(rest), quotes)
}

// Plain returns an editor without line editing. It reads one message from each line of in, and writes its prompts to out.
func Plain(in io.Reader, out io.Writer) Editor {
	lines := bufio.NewReader(in)
	return Editor{
		Read: func() (string, error) {
			fmt.Fprint(out, prompt)
			return lines.ReadString('\n')
		},
		Close: func() {},
	}
}
