package main

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/cli/settings"
)

func TestConfigRefusesAMistakenNumberInPlainWords(t *testing.T) {
	for _, c := range []struct{ name, value, refusal string }{
		{"saved-contexts", "100", "write 100GB"},
		{"saved-contexts", "0.5", "write 0.5GB"},
		{"saved-contexts", "0", ""},
		{"saved-contexts", "100kB", ""},
		{"saved-contexts", "2000000000", ""},
		{"parallel", "300", `"300" is not a whole number from 0 to 255`},
		{"parallel", "255", ""},
		{"threads", "many", "from 0 to 65535"},
		{"context", "8k", "a whole number"},
		{"gpu-layers", "all", "is not a number"},
		{"private", "please", "true or false"},
	} {
		dir := t.TempDir()
		root := newRoot()
		root.SetArgs([]string{"--data", dir, "config", c.name, c.value})
		err := root.ExecuteContext(t.Context())
		saved := settings.Saved(filepath.Join(dir, settings.FileName), c.name)
		right := err == nil && saved == c.value
		if c.refusal != "" {
			right = err != nil && strings.Contains(err.Error(), c.refusal) && saved == ""
		}
		if !right {
			t.Errorf("config %s %s saved %q, with the error %v; want the refusal %q", c.name, c.value, saved, err, c.refusal)
		}
	}
}
