package main

import (
	"go/ast"
	"go/constant"
	"go/token"
	"go/types"
	"path/filepath"
)

// kind says how a number is written.
type kind string

const (
	field kind = "field"
	named kind = "named"
	bare  kind = "bare"
	// exempt marks a number that is listed, so that a reader can check it, but is not counted as a tunable.
	exempt kind = "exempt"
)

// number is one tunable number in the source.
type number struct {
	at   token.Position
	kind kind
	text string
}

// exemption says why a literal number does not count as a tunable. It returns "" if the number counts.
func exemption(value float64, file string) string {
	switch {
	case value == 1000:
		return "converts units"
	case value == 1e-9:
		return "prevents a division by zero"
	case value == 64 && filepath.Base(file) == "bitset.go":
		return "is the bits of a word"
	}
	return ""
}

// finder collects the numbers of the files that it is given.
type finder struct {
	files   *token.FileSet
	numbers []number
}

func (f *finder) add(node ast.Node, k kind, text string) {
	f.numbers = append(f.numbers, number{f.files.Position(node.Pos()), k, text})
}

func (f *finder) addFile(file *ast.File) {
	for _, declaration := range file.Decls {
		if variables, ok := declaration.(*ast.GenDecl); ok && variables.Tok == token.VAR {
			f.addNamed(variables)
		} else {
			ast.Inspect(declaration, f.visit)
		}
	}
}

// visit reports whether the node's children have yet to be looked at.
func (f *finder) visit(node ast.Node) bool {
	switch node := node.(type) {
	case *ast.FuncDecl:
		return node.Name.Name != "DefaultTuning"
	case *ast.TypeSpec:
		if tuning, ok := node.Type.(*ast.StructType); ok && node.Name.Name == "Tuning" {
			f.addFields(tuning)
			return false
		}
	case *ast.GenDecl:
		if node.Tok == token.CONST {
			f.addNamed(node)
			return false
		}
	case ast.Expr:
		if value, ok := evaluate(node); ok {
			f.addBare(node, value)
			return false
		}
	}
	return true
}

func (f *finder) addFields(tuning *ast.StructType) {
	for _, line := range tuning.Fields.List {
		for _, name := range line.Names {
			f.add(name, field, name.Name)
		}
	}
}

// addNamed adds each name once for each number in its value, so that a table counts in full.
func (f *finder) addNamed(declaration *ast.GenDecl) {
	for _, spec := range declaration.Specs {
		line := spec.(*ast.ValueSpec)
		for i, value := range line.Values {
			for range countNumbers(value) {
				f.add(line.Names[i], named, line.Names[i].Name+" = "+types.ExprString(value))
			}
		}
	}
}

func (f *finder) addBare(expr ast.Expr, value float64) {
	if value == 0 || value == 1 || value == -1 {
		return
	}
	if reason := exemption(value, f.files.Position(expr.Pos()).Filename); reason != "" {
		f.add(expr, exempt, types.ExprString(expr)+" "+reason)
		return
	}
	f.add(expr, bare, types.ExprString(expr))
}

// countNumbers counts the numbers in a named value. An enumeration has none.
func countNumbers(value ast.Expr) (count int) {
	enumerates := false
	ast.Inspect(value, func(node ast.Node) bool {
		if name, ok := node.(*ast.Ident); ok && name.Name == "iota" {
			enumerates = true
		}
		if expr, ok := node.(ast.Expr); ok {
			if _, isNumber := evaluate(expr); isNumber {
				count++
				return false
			}
		}
		return true
	})
	if enumerates {
		return 0
	}
	return count
}

// evaluate returns the value of an expression that is made of numbers alone.
func evaluate(expr ast.Expr) (float64, bool) {
	result, err := types.Eval(token.NewFileSet(), nil, token.NoPos, types.ExprString(expr))
	if err != nil || result.Value == nil {
		return 0, false
	}
	if k := result.Value.Kind(); k != constant.Int && k != constant.Float {
		return 0, false
	}
	value, _ := constant.Float64Val(result.Value) // It does not matter if the value is rounded.
	return value, true
}
