package results

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/kestrel-commons/kestrel/lab/plot"
)

// blockPattern matches a generated part of a page: an order in a comment, the old content, and the closing comment.
const blockPattern = `(?ms)^(<!-- lab ([^\n]*?) -->\n).*?^(<!-- end -->)`

// UpdatePage rewrites the generated parts of the Markdown page at path, and the images that they show.
// Each part lies between two comments, of which the first says what goes there:
//
//	<!-- lab versus: before = old/home-links-*; now = new/home-links-* -->
//	<!-- end -->
//
// The tables are runs, ratios, versus and figures. The plots are excess and swarms, and are
// followed by their image's path from the page. Each set is a label and a pattern of folders within runsDir.
func UpdatePage(path, runsDir string) error {
	page, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	block := regexp.MustCompile(blockPattern)
	if !block.Match(page) {
		return fmt.Errorf("%s has no <!-- lab ... --> and <!-- end --> to write between", path)
	}
	updated := block.ReplaceAllStringFunc(string(page), func(old string) string {
		parts := block.FindStringSubmatch(old)
		opening := parts[1]
		order := parts[2]
		closing := parts[3]
		content, blockErr := generate(order, filepath.Dir(path), runsDir)
		if strings.Count(old, "\n<!-- lab ") > 0 { // An unclosed block would swallow the text up to the next one.
			blockErr = errors.New("it has no <!-- end -->")
		}
		if blockErr != nil {
			err = errors.Join(err, fmt.Errorf("%s: %q: %w", path, order, blockErr))
		}
		return opening + "\n" + content + "\n" + closing
	})
	if err != nil {
		return err
	}
	return os.WriteFile(path, []byte(updated), 0o644)
}

// generate returns the Markdown that one "lab" comment of a page asks for.
func generate(order, pageDir, runsDir string) (string, error) {
	what, list, _ := strings.Cut(order, ":")
	sets, err := loadSets(list, runsDir)
	if err != nil {
		return "", err
	}
	switch kind, image, _ := strings.Cut(what, " "); kind {
	case "runs":
		return Runs(sets).Markdown(), nil
	case "ratios":
		return Ratios(sets).Markdown(), nil
	case "figures":
		return Figures(sets).Markdown(), nil
	case "versus":
		t, err := Versus(sets)
		if err != nil {
			return "", err
		}
		return t.Markdown(), nil
	case "excess":
		return writeImage(excessChart(sets), pageDir, image)
	case "swarms":
		return writeImage(swarmsChart(sets), pageDir, image)
	}
	return "", errors.New("it must begin with runs, ratios, versus, figures, excess or swarms")
}

func loadSets(list, runsDir string) (sets []Set, err error) {
	for item := range strings.SplitSeq(list, ";") {
		label, pattern, ok := strings.Cut(item, "=")
		if !ok {
			return nil, errors.New("write each set as LABEL = FOLDERS, with ; between sets")
		}
		pattern = filepath.Join(runsDir, strings.TrimSpace(pattern))
		folders, err := filepath.Glob(pattern)
		if len(folders) == 0 {
			return nil, cmp.Or(err, fmt.Errorf("no folder matches %s", pattern))
		}
		set, err := Load(strings.TrimSpace(label), folders...)
		if err != nil {
			return nil, err
		}
		sets = append(sets, set)
	}
	return sets, nil
}

func writeImage(c plot.Chart, pageDir, name string) (markdown string, err error) {
	if filepath.Ext(name) != ".svg" {
		return "", errors.New("a plot needs the path of an .svg file before the colon")
	}
	path := filepath.Join(pageDir, name)
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return "", err
	}
	return fmt.Sprintf("![%s](%s)\n", c.Title, name), os.WriteFile(path, []byte(c.SVG()), 0o644)
}
