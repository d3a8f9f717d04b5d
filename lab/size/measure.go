package main

import (
	"bytes"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path"
	"strings"
)

type sizes struct {
	// lines counts the lines of each part, which is a folder at the second level, such as internal/peer.
	lines map[string]int
	// methods counts the methods of each type, such as internal/peer/donor.Donor.
	methods map[string]int
}

// measure reads the Go files in and below some folders, but for tests.
func measure(repository fs.FS, folders ...string) (sizes, error) {
	s := sizes{lines: make(map[string]int), methods: make(map[string]int)}
	// A method that is written once for each platform counts once.
	seen := make(map[[2]string]bool)
	visit := func(file string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(file, ".go") || strings.HasSuffix(file, "_test.go") {
			return err
		}
		text, err := fs.ReadFile(repository, file)
		if err != nil {
			return err
		}
		parsed, err := parser.ParseFile(token.NewFileSet(), file, text, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		s.lines[path.Join(strings.Split(file, "/")[:2]...)] += bytes.Count(text, []byte("\n"))
		for _, declaration := range parsed.Decls {
			method, isFunction := declaration.(*ast.FuncDecl)
			if !isFunction || method.Recv == nil {
				continue
			}
			receiver, _, _ := strings.Cut(types.ExprString(method.Recv.List[0].Type), "[")
			owner := path.Dir(file) + "." + strings.TrimPrefix(receiver, "*")
			if key := [2]string{owner, method.Name.Name}; !seen[key] {
				seen[key] = true
				s.methods[owner]++
			}
		}
		return nil
	}
	for _, folder := range folders {
		if err := fs.WalkDir(repository, folder, visit); err != nil {
			return s, err
		}
	}
	return s, nil
}
