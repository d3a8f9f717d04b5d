package editor

import "testing"

func TestCommandsForWordsCountCharacters(t *testing.T) {
	for _, c := range []struct {
		typed    string
		commands []string
		want     string
	}{
		{"Переведи 1000000 рублей", []string{"unix-word-rubout"}, "Переведи 1000000 "},
		{"Order 1000 日本語", []string{"backward-kill-word", "yank"}, "Order 1000 日本語"},
		{"un été très chaud", []string{"backward-word", "backward-word", "kill-word"}, "un été  chaud"},
		{"été très chaud", []string{"beginning-of-line", "forward-word", "kill-line"}, "été"},
		{"", []string{"unix-word-rubout", "kill-word"}, ""},
		{"é", []string{"kill-word"}, "é"},
	} {
		shell := newShell("", nil)
		shell.Cursor().InsertAt([]rune(c.typed)...)
		for _, name := range c.commands {
			shell.Keymap.Commands()[name]()
		}
		if got := string(*shell.Line()); got != c.want {
			t.Errorf("%v made %q of %q", c.commands, got, c.typed)
		}
	}
}
