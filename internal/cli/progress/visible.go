package progress

import (
	"strconv"
	"strings"
	"unicode"
)

// Visible returns text that a terminal shows and does not obey. Control characters other than tab and newline are spelled as in
// Go, such as \x1b. A carriage return is left out where it ends a line or the text, which may be a piece of a longer one.
func Visible(text string) string {
	var shown strings.Builder
	for _, r := range strings.TrimSuffix(strings.ReplaceAll(text, "\r\n", "\n"), "\r") {
		if unicode.IsControl(r) && r != '\n' && r != '\t' {
			shown.WriteString(strings.Trim(strconv.QuoteRune(r), "'"))
		} else {
			shown.WriteRune(r)
		}
	}
	return shown.String()
}
