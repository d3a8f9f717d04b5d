// Package docs checks that the repository's Markdown pages lead where they say.
package docs

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestLinksResolve(t *testing.T) {
	repository := os.DirFS("../..")
	for _, page := range files(t, repository, ".md") {
		for _, link := range links(prose(t, repository, page)) {
			file, anchor, _ := strings.Cut(link, "#")
			target := page
			if file != "" {
				target = path.Join(path.Dir(page), file)
			}
			if _, err := fs.Stat(repository, target); err != nil {
				t.Errorf("%s links to %s, which does not exist", page, link)
			} else if anchor != "" && !slices.Contains(anchors(prose(t, repository, target)), anchor) {
				t.Errorf("%s links to %s, but that page has no such heading", page, link)
			}
		}
	}
}

func TestTheJournalsIndexIsComplete(t *testing.T) {
	journal := os.DirFS("../../journal")
	listed := links(prose(t, journal, "README.md"))
	for _, bug := range links(prose(t, journal, "bugs/README.md")) {
		listed = append(listed, "bugs/"+bug)
	}
	for _, page := range files(t, journal, ".md") {
		if page != "README.md" && !slices.Contains(listed, page) {
			t.Errorf("neither journal/README.md nor journal/bugs/README.md lists %s; add a line for it", page)
		}
	}
}

func TestEveryPromisesTestExists(t *testing.T) {
	repository := os.DirFS("../..")
	var code strings.Builder
	for _, file := range files(t, repository, "_test.go") {
		code.WriteString(prose(t, repository, file))
	}
	page := prose(t, repository, "docs/contributing/promises.md")
	for _, match := range regexp.MustCompile("`((?:Test|Benchmark)\\w+)`").FindAllStringSubmatch(page, -1) {
		if !strings.Contains(code.String(), "\nfunc "+match[1]+"(") {
			t.Errorf("docs/contributing/promises.md names %s, which is gone; name what checks that promise now", match[1])
		}
	}
}

// files lists those with a suffix in a folder, apart from any that are built or installed.
func files(t *testing.T, folder fs.FS, suffix string) (found []string) {
	skipped := regexp.MustCompile(`^(\..+|bin|dist|out|shared|node_modules)$`)
	err := fs.WalkDir(folder, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && skipped.MatchString(entry.Name()):
			return fs.SkipDir
		case strings.HasSuffix(name, suffix):
			found = append(found, name)
		}
		return nil
	})
	if err != nil || len(found) == 0 {
		t.Fatalf("found %d files: %v", len(found), err)
	}
	return found
}

// prose returns a page without its fenced code.
func prose(t *testing.T, folder fs.FS, page string) string {
	text, err := fs.ReadFile(folder, page)
	if err != nil {
		t.Fatal(err)
	}
	return regexp.MustCompile("(?ms)^```.*?^```").ReplaceAllString(string(text), "")
}

// links returns the targets of a page's links and images, except for URLs.
func links(text string) (targets []string) {
	for _, match := range regexp.MustCompile(`\]\(([^):\s]+)\)`).FindAllStringSubmatch(text, -1) {
		targets = append(targets, match[1])
	}
	return targets
}

// anchors returns the names that GitHub gives a page's headings.
func anchors(text string) (names []string) {
	punctuation := regexp.MustCompile(`[^\pL\pN _-]`)
	for _, match := range regexp.MustCompile(`(?m)^#+ (.+)$`).FindAllStringSubmatch(text, -1) {
		names = append(names, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return names
}
