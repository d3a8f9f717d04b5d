package docs

import (
	"os"
	"slices"
	"strings"
	"testing"
)

func TestTheKnownIssuesAreTheOpenBugs(t *testing.T) {
	repository := os.DirFS("../..")
	const list = "docs/known-issues.md"
	issues := prose(t, repository, list)
	for _, page := range files(t, repository, ".md") {
		if !strings.HasPrefix(page, "journal/bugs/") {
			continue
		}
		isOpen := strings.Contains(prose(t, repository, page), "\n**Open")
		if listed := slices.Contains(links(issues), "../"+page); listed != isOpen {
			t.Errorf("%s is open: %v; it is in %s: %v", page, isOpen, list, listed)
		}
	}
}
