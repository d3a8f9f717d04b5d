package docs

import (
	"os"
	"slices"
	"strings"
	"testing"
)

func TestTheKnownIssuesAreTheOpenBugs(t *testing.T) {
	repository := os.DirFS("../..")
	_, issues, _ := strings.Cut(prose(t, repository, "README.md"), "\n## Known issues\n")
	for _, page := range files(t, repository, ".md") {
		if !strings.HasPrefix(page, "journal/bugs/") {
			continue
		}
		isOpen := strings.Contains(prose(t, repository, page), "\n**Open")
		if listed := slices.Contains(links(issues), page); listed != isOpen {
			t.Errorf("%s is open: %v; it is among the README's known issues: %v", page, isOpen, listed)
		}
	}
}
