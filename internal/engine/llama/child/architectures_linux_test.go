//go:build amd64 || arm64

package child

import (
	"flag"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/ebitengine/purego"

	"github.com/kestrel-commons/kestrel/internal/engine/llama/libs"
)

var update = flag.Bool("update", false, "write the list of architectures again")

// TestOurListOfArchitecturesIsTheLibrarys fails if a new version of llama.cpp supports other
// architectures, and prints what architectures.txt should then hold.
func TestOurListOfArchitecturesIsTheLibrarys(t *testing.T) {
	dir, err := libs.Find("")
	if err != nil {
		t.Fatal(err)
	}
	l, err := openLibrary(dir, true)
	if err != nil {
		t.Fatal(err)
	}
	// Only llama.cpp's C++ interface can name the architectures, so look that function up by its
	// mangled name.
	address, err := l.find("_Z13llm_arch_name8llm_arch")
	if err != nil {
		t.Fatal(err)
	}
	var nameOf func(int32) string
	purego.RegisterFunc(&nameOf, address)
	var known []string
	for n := int32(0); nameOf(n) != "(unknown)"; n++ {
		known = append(known, nameOf(n))
	}
	slices.Sort(known)
	if *update {
		if err := os.WriteFile("../libs/architectures.txt", []byte(strings.Join(known, "\n")+"\n"), 0o644); err != nil {
			t.Fatal(err)
		}
	} else if !slices.Equal(known, libs.Architectures()) {
		t.Errorf("llama.cpp knows:\n%s", strings.Join(known, "\n"))
	}
}
