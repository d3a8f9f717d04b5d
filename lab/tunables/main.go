// Command tunables lists and counts the numbers by which a package's decisions can be tuned.
//
//	go run ./lab/tunables internal/peer/schedule
//
// It reads the Go files in and below the folder, but for tests, and counts one for each of these:
//
//   - a field of a struct type named Tuning, whose values in DefaultTuning are not counted again;
//   - a constant, or a package's variable, whose value has a number in it, unless that is an enumeration;
//   - any other number in the code, at each place where it occurs. Arithmetic on numbers alone, such as 1<<20, is one number.
//
// Of the last kind it leaves out 0 and 1, and the few that exemption names. Nothing else is
// judged, so the count is too high by the bare numbers that are facts of arithmetic and not choices.
package main

import (
	"fmt"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

func main() {
	if len(os.Args) != 2 {
		fmt.Fprintln(os.Stderr, "usage: tunables FOLDER")
		os.Exit(2)
	}
	numbers, err := findInFolder(os.Args[1])
	if err != nil {
		fmt.Fprintln(os.Stderr, "tunables:", err)
		os.Exit(1)
	}
	counts := map[kind]int{}
	for _, n := range numbers {
		fmt.Printf("%s:%d: %s: %s\n", n.at.Filename, n.at.Line, n.kind, n.text)
		counts[n.kind]++
	}
	fmt.Printf("%d fields of Tuning, %d named constants and %d bare numbers; %d more are exempt\n", counts[field], counts[named], counts[bare], counts[exempt])
	fmt.Printf("tunable numbers: %d\n", counts[field]+counts[named]+counts[bare])
}

func findInFolder(folder string) ([]number, error) {
	f := finder{files: token.NewFileSet()}
	err := filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.Name() == "testdata" {
			return filepath.SkipDir
		}
		if !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return nil
		}
		file, err := parser.ParseFile(f.files, path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		f.addFile(file)
		return nil
	})
	return f.numbers, err
}
