package editor

import (
	"slices"
	"strings"
	"unicode"

	"github.com/reeflective/readline"
)

// countWordsInCharacters replaces the commands that move over a word or delete it. The editor's own measure a word in bytes, and
// then move by that many characters, so they overshoot one that is not ASCII.
func countWordsInCharacters(shell *readline.Shell) {
	commands := make(map[string]func())
	for name, move := range shell.Keymap.Commands() {
		if isWordMotion(name) {
			commands[name] = func() { moveOverASCII(shell, move) }
		}
	}
	for name, motion := range map[string]string{
		"unix-word-rubout": "backward-word", "vi-unix-word-rubout": "backward-word", "backward-kill-word": "backward-word", "kill-word": "forward-word",
	} {
		commands[name] = func() { killOver(shell, commands[motion]) }
	}
	shell.Keymap.Register(commands)
}

func isWordMotion(name string) bool {
	direction, rest, _ := strings.Cut(strings.TrimPrefix(name, "vi-"), "-")
	unit := strings.TrimPrefix(rest, "end-")
	return slices.Contains([]string{"forward", "backward", "next", "prev", "end"}, direction) && (unit == "word" || unit == "bigword")
}

// moveOverASCII makes a motion in a copy of the line that has a like character of ASCII in place of each other one.
func moveOverASCII(shell *readline.Shell, move func()) {
	line := shell.Line()
	defer line.Set(slices.Clone(*line)...)
	line.Set([]rune(strings.Map(func(r rune) rune {
		switch {
		case r <= unicode.MaxASCII:
			return r
		case unicode.IsSpace(r):
			return ' '
		case unicode.IsPunct(r):
			return '.'
		}
		return 'x'
	}, string(*line)))...)
	move()
}

// killOver deletes the text that a motion passes, and keeps it for yanking.
func killOver(shell *readline.Shell, move func()) {
	shell.History.Save()
	from := shell.Cursor().Pos()
	move()
	start := min(from, shell.Cursor().Pos())
	end := max(from, shell.Cursor().Pos())
	shell.Buffers.Write(slices.Clone((*shell.Line())[start:end])...)
	shell.Line().Cut(start, end)
	shell.Cursor().Set(start)
}
