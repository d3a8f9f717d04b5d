package engine

import "testing"

func TestWholeRunes(t *testing.T) {
	for text, want := range map[string]string{"": "", "aé": "aé", "a\xc3": "a", "a\xf0\x9f\xa6": "a", "a🦅": "a🦅", "a\xff": "a\xff"} {
		if whole, rest := WholeRunes(text); whole != want || whole+rest != text {
			t.Errorf("WholeRunes(%q) = %q, %q", text, whole, rest)
		}
	}
}
