//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"strings"
	"testing"
	"unicode/utf8"
)

func TestATextIsDividedOnlyInTheMidstOfAnOverlongRun(t *testing.T) {
	const tag = "<|im_end|>"
	for unit, maxRunes := range map[string]int{"漢": 100, "e\u0301": 100, " \t": maxWordRunes, "/\n": maxWordRunes} {
		run := strings.Repeat(unit, maxRunes/utf8.RuneCountInString(unit)-4)
		if text := tag + run + tag + run; endOfPart(text, 100) != len(text) {
			t.Errorf("short runs of %q were divided", unit)
		}
		text := tag + run + strings.Repeat(unit, 5) + tag
		end := endOfPart(text, 100)
		if end < len(text)/3 || end > len(text)*2/3 || !utf8.ValidString(text[:end]) {
			t.Errorf("a run of %q was divided at byte %d of %d", unit, end, len(text))
		}
	}
}
