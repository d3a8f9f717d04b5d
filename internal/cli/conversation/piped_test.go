package conversation

import (
	"io"
	"strings"
	"testing"
)

func TestAPipedFileIsReadAsTextOrRefused(t *testing.T) {
	read := func(file string) (string, error) {
		return (&Conversation{In: strings.NewReader(file), Notes: io.Discard}).ReadPiped(t.Context())
	}
	for file, want := range map[string]string{
		"\xef\xbb\xbfcafé":                "café",
		"\xff\xfec\x00a\x00f\x00\xe9\x00": "café",
		"\xfe\xff\x00c\x00a\x00f\x00\xe9": "café",
		"before\n\x00\x00after":           "before\n\x00\x00after",
		"caf\xc3":                         "caf\uFFFD",
	} {
		if got, err := read(file); got != want || err != nil {
			t.Errorf("%q gave %q and %v", file, got, err)
		}
	}
	for _, file := range []string{"The\ncaf\xe9 opens.", "a\nb\x00c\x00", "%PDF-1.7\n%\xe2\xe3\xcf\xd3\n"} {
		if got, err := read(file); err == nil || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("%q gave %q and %v", file, got, err)
		}
	}
}
