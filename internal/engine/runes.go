package engine

import "unicode/utf8"

// WholeRunes splits text into its complete UTF-8 characters and any incomplete character at the
// end. That is needed because a token can end in the middle of a character.
func WholeRunes(text string) (whole, rest string) {
	for i := max(len(text)-utf8.UTFMax+1, 0); i < len(text); i++ {
		if !utf8.FullRuneInString(text[i:]) {
			return text[:i], text[i:]
		}
	}
	return text, ""
}
