//go:build linux

package main

import (
	"flag"
	"os"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/cli/manual"
)

var update = flag.Bool("update", false, "write the reference page, instead of checking it")

func TestReferenceIsCurrent(t *testing.T) {
	const path = "../../docs/reference/lab-commands.md"
	t.Setenv("XDG_CACHE_HOME", "/home/you/.cache") // a flag's default is in it
	want := manual.Page(newRoot())
	if *update {
		if err := os.WriteFile(path, []byte(want), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if got, _ := os.ReadFile(path); string(got) != want {
		t.Errorf("%s differs from the help texts; run `make docs`", path)
	}
}
