//go:build unix

package test

import (
	"strconv"
	"testing"
)

func TestAKeyThatShowsNothingChangesNoMessage(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	tty := s.volunteer().terminal("run", model, "--temperature", "0", "--max-tokens", strconv.Itoa(tokens))
	tty.await(">>>")
	var want string
	for _, key := range []string{"IC", "C-v", "NPage", "F1", "F5", "S-F3", "S-Right", "S-Home"} {
		tty.press(key, "typed,")
		want += "typed,"
	}
	for _, key := range []string{"IC", "C-v", "Escape", "C-x"} {
		tty.press(key)
		tty.paste("collé,")
		want += "collé,"
	}
	// The keys that have a command still work, and so does Esc for Meta.
	tty.press("Home", "DC", "T", "End", " end", "Escape", "b", "the ", "\x1b\x1b[D", "at ", "Enter")
	tty.await(reference(t, s.file, "T"+want[1:]+" at the end", tokens) + " >>>")
}

func TestEnterWithShiftOrAltBeginsANewLine(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	tty := s.volunteer().terminal("run", model, "--temperature", "0", "--max-tokens", strconv.Itoa(tokens))
	tty.await(">>>")
	tty.press("one", "\x1b[27;2;13~", "two", "\x1b[13;2u", "three", "M-Enter", "PPage", "IC", "F1", "F5", "S-Left", "End", "four", "Enter")
	tty.await(reference(t, s.file, "one\ntwo\nthree\nfour", tokens) + " >>>")
}
