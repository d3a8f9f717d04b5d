package gguf

import (
	"slices"
	"testing"
)

func TestEachPartKeepsTheQueryOfItsAddress(t *testing.T) {
	for name, want := range map[string]string{
		"https://example.org/m-00001-of-00002.gguf?download=true": "https://example.org/m-00002-of-00002.gguf?download=true",
		"https://example.org/get?file=m-00001-of-00002.gguf":      "https://example.org/get?file=m-00002-of-00002.gguf",
	} {
		if got, err := PartNames(name, 0, 2); !slices.Equal(got, []string{name, want}) {
			t.Errorf("got %q (%v), want %q second", got, err, want)
		}
	}
}
