package main

import (
	"flag"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/cli/manual"
)

var update = flag.Bool("update", false, "write the reference page, instead of checking it")

func TestReferenceIsCurrent(t *testing.T) {
	const path = "../../docs/reference/commands.md"
	root := newRoot()
	// The page must not depend on the home folder of whoever runs the test.
	root.PersistentFlags().Lookup("data").DefValue = "~/.local/share/kestrel"
	want := manual.Page(root)
	if *update {
		if err := os.WriteFile(path, []byte(want), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if got, _ := os.ReadFile(path); string(got) != want {
		t.Errorf("%s differs from the help texts; run `make docs`", path)
	}
}

// Every command that the guides tell a reader to type must exist, and take the flags that they give it.
func TestTheGuidesNameRealCommands(t *testing.T) {
	guides, _ := filepath.Glob("../../docs/guide/*.md")
	if len(guides) == 0 {
		t.Fatal("there are no guides")
	}
	typed := regexp.MustCompile("(?m)(?:^|`)kestrel ([a-z][^`#<\n]*)")
	for _, path := range append(guides, "../../README.md", "../../SECURITY.md", "../../docs/reference/api.md", "../../docs/reference/limits.md") {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range typed.FindAllStringSubmatch(string(text), -1) {
			root := newRoot()
			root.InitDefaultCompletionCmd()
			cmd, args, err := root.Find(strings.Fields(match[1]))
			if err != nil {
				t.Errorf("%s: kestrel %s: %v", path, match[1], err)
				continue
			}
			cmd.InitDefaultHelpFlag()
			for _, arg := range args {
				if name, isFlag := strings.CutPrefix(arg, "--"); isFlag && cmd.Flag(name) == nil {
					t.Errorf("%s: %s has no flag %s", path, cmd.CommandPath(), arg)
				}
			}
		}
	}
}
