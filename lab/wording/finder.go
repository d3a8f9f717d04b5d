package main

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// kind says whether a text is a comment or a message.
type kind string

const (
	comment kind = "comment"
	// A message is an error, a log line, a help text, or any other string of three or more words.
	message kind = "message"
)

// text is one comment or message, and the file and line where it begins.
type text struct {
	kind  kind
	place string
	words string
}

var (
	oneWord    = regexp.MustCompile(`[A-Za-z]{3,}`)
	threeWords = regexp.MustCompile(`[A-Za-z]+\S* +\S*[A-Za-z]+\S* +\S*[A-Za-z]+`)

	// The first argument of these functions is a message even if it has only one word.
	errorFunctions = []string{"errors.New", "fmt.Errorf"}
	logMethods     = []string{"Debug", "Info", "Warn", "Error"}
)

// finder collects the texts of the files that it is given.
type finder struct {
	files *token.FileSet
	texts []text
}

// findInFolders reads the Go files in and below the folders. It skips tests, and packages such as nodetest that only serve tests.
func findInFolders(folders []string) ([]text, error) {
	f := finder{files: token.NewFileSet()}
	for _, folder := range folders {
		err := filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
			if err != nil {
				return err
			}
			servesTests := entry.Name() == "testdata" || strings.HasSuffix(entry.Name(), "test")
			if entry.IsDir() && servesTests && path != folder {
				return filepath.SkipDir
			}
			if !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
				return nil
			}
			return f.addFile(path, nil)
		})
		if err != nil {
			return nil, err
		}
	}
	return f.texts, nil
}

// addFile collects the texts of one file. It reads the file from the disk if source is nil.
func (f *finder) addFile(path string, source any) error {
	file, err := parser.ParseFile(f.files, path, source, parser.ParseComments|parser.SkipObjectResolution)
	if err != nil {
		return err
	}
	for _, group := range file.Comments {
		// Text leaves out directives such as go:build, so it may be empty.
		if words := strings.TrimSpace(group.Text()); words != "" {
			f.add(comment, group, words)
		}
	}
	ast.Inspect(file, f.visit)
	return nil
}

func (f *finder) add(k kind, node ast.Node, words string) {
	at := f.files.Position(node.Pos())
	f.texts = append(f.texts, text{k, fmt.Sprintf("%s:%d", at.Filename, at.Line), words})
}

func (f *finder) visit(node ast.Node) bool {
	switch node := node.(type) {
	case *ast.CallExpr:
		return !f.addErrorOrLogLine(node)
	case *ast.BinaryExpr, *ast.BasicLit:
		words := spell(node.(ast.Expr))
		if threeWords.MatchString(words) {
			f.add(message, node, words)
			return false
		}
	}
	return true
}

// addErrorOrLogLine adds the message of a call that makes an error or writes to the log, and reports whether it did.
// A log line is given with the names of its attributes, as it appears in the log.
func (f *finder) addErrorOrLogLine(call *ast.CallExpr) bool {
	function, ok := call.Fun.(*ast.SelectorExpr)
	if !ok || len(call.Args) == 0 {
		return false
	}
	words := spell(call.Args[0])
	if !oneWord.MatchString(words) {
		return false
	}
	switch {
	case slices.Contains(errorFunctions, fmt.Sprintf("%v.%v", function.X, function.Sel)):
	case slices.Contains(logMethods, function.Sel.Name):
		for i := 1; i < len(call.Args); i += 2 {
			words += " " + spell(call.Args[i]) + "=…"
		}
	default:
		return false
	}
	f.add(message, call, words)
	return true
}

// spell returns the text of a string, or of strings that are joined with +. An ellipsis stands for each part that is not a literal.
func spell(expression ast.Expr) string {
	switch e := expression.(type) {
	case *ast.BasicLit:
		if words, err := strconv.Unquote(e.Value); err == nil && e.Kind == token.STRING {
			return words
		}
	case *ast.BinaryExpr:
		if e.Op == token.ADD {
			return spell(e.X) + spell(e.Y)
		}
	}
	return "…"
}
