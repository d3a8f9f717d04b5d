//go:build unix

package test

import (
	"cmp"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// nextRelease is the name of a build that is a step newer than this one.
const nextRelease = "next"

// An edit replaces whatever matches a pattern in one of the project's files.
type edit struct{ file, pattern, replacement string }

// nextVersion changes the program in each of the ways that a later version may.
func nextVersion() []edit {
	return []edit{
		{"internal/wire/access.go", `(?m)^(\s*Version += \d+)`, "$1 + 1"},
		// Every message gains a field.
		{"internal/wire/frame.go", `m\.fields\(&c\)`, "m.fields(&c); gainedField(&c)"},
		{"internal/wire/frame.go", `\z`, `
			func gainedField(c *codec) {
				if c.ended() {
					return
				}
				value := 300
				number(c, &value)
				if value != 300 {
					c.fail()
				}
			}`},
		// A frame of a new kind goes before every other.
		{"internal/wire/frame.go", `func Append\(buf \[\]byte, m Message\) \[\]byte \{`, "$0\nbuf = append(buf, 250, 1, 0, 7)"},
		// The catalogue gains a field.
		{"internal/model/catalog/catalog.go", `type Catalog struct \{`, "$0\nGained int"},
		// A node's folder has a new format, in which the slices have moved.
		{"internal/node/format.go", `const FolderFormat = \d+`, "$0 + 1"},
		{"internal/node/folder.go", `SlicesDir += "slices"`, `SlicesDir = "weights"`},
		{"internal/node/format.go", `(?m)^\tdurable\.CreateEmpty.*$`, "$0\n" + `_ = os.Rename(filepath.Join(dir, "slices"), filepath.Join(dir, SlicesDir))`},
	}
}

// breakingVersion is a later version that will not talk to this one.
func breakingVersion() []edit {
	return append(nextVersion(), edit{"internal/wire/access.go", `(OldestVersion += )\d+`, "${1}Version"})
}

// buildEdited builds kestrel as if the edits had been made, and returns its path.
func buildEdited(t *testing.T, edits []edit) string {
	t.Helper()
	dir := t.TempDir()
	edited := make(map[string]string) // by the original's path
	for _, e := range edits {
		original, err := filepath.Abs(filepath.Join("..", e.file))
		check(t, err)
		source, err := os.ReadFile(cmp.Or(edited[original], original))
		check(t, err)
		pattern := regexp.MustCompile(e.pattern)
		if !pattern.Match(source) {
			t.Fatalf("nothing in %s matches %s any longer; bring the edit up to date", e.file, e.pattern)
		}
		edited[original] = filepath.Join(dir, strings.ReplaceAll(e.file, "/", "-"))
		check(t, os.WriteFile(edited[original], pattern.ReplaceAll(source, []byte(e.replacement)), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": edited})
	check(t, err)
	program := filepath.Join(dir, "kestrel")
	build := exec.Command("go", "build", "-overlay", writeFile(t, overlay), "-ldflags", "-X main.version="+nextRelease, "-o", program, "../cmd/kestrel")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building a later kestrel: %v\n%s", err, out)
	}
	return program
}
