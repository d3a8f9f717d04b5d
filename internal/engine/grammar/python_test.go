package grammar

import (
	"strings"
	"testing"
)

func TestKeywordsAreReadExactlyOrNotAtAll(t *testing.T) {
	for text, want := range map[string]string{
		"(a='cd x\nrm *.o')":           `{"a": "cd x\nrm *.o"}`,
		"(a=\"x,\n\n  y!\", b=[1,])":   `{"a": "x,\n\n  y!", "b": [1]}`,
		"(a='''it's\n\"so\"''', b='')": `{"a": "it's\n\"so\"", "b": ""}`,
		"(a='x\\\ny')":                 `{"a": "xy"}`,
		"($filter=1, é=None)":          `{"$filter": 1, "é": null}`,
		"(a=\"x)":                      "",
		"(a='x' 'y')":                  "",
		"(a='it's so')":                "",
	} {
		if got, _, ok := CutKeywords(text); ok != (want != "") || (ok && got != want) {
			t.Errorf("%q gave %s and %t, want %s", text, got, ok, want)
		}
	}
}

func TestKeywordsHaveNoEscapeThatPythonLacks(t *testing.T) {
	b := new(Builder)
	arguments, err := b.Keywords(Parse([]byte(`{"properties": {"a": {"type": "string"}}}`)))
	if got := b.Finish(arguments); err != nil || strings.Contains(got, "/") {
		t.Errorf("got %v and:\n%s", err, got)
	}
}
