package engine

import "unicode/utf8"

// WholeRunes splits off a character whose last bytes are still to come. A token can end inside one.
func WholeRunes(text string) (whole, rest string) {
	for i := max(len(text)-utf8.UTFMax+1, 0); i < len(text); i++ {
		if !utf8.FullRuneInString(text[i:]) {
			return text[:i], text[i:]
		}
	}
	return text, ""
}
