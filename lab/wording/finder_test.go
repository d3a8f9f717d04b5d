package main

import (
	"go/token"
	"math/rand/v2"
	"slices"
	"testing"
)

const source = `//go:build linux

// Package p has
// two lines.
package p

import "fmt"

func f(name string, err error) error {
	log.Warn("the disk is full", "folder", name) // A remark.
	fmt.Println("there is no model named " + name + " here")
	fmt.Println("application/json")
	if name == "" {
		return fmt.Errorf("%s: %w", name, err)
	}
	return fmt.Errorf("dialling: %w", err)
}
`

func TestItFindsEachCommentAndMessageOnce(t *testing.T) {
	f := finder{files: token.NewFileSet()}
	if err := f.addFile("p.go", source); err != nil {
		t.Fatal(err)
	}
	want := []text{
		{comment, "p.go:3", "Package p has\ntwo lines."},
		{comment, "p.go:10", "A remark."},
		{message, "p.go:10", "the disk is full folder=…"},
		{message, "p.go:11", "there is no model named … here"},
		{message, "p.go:16", "dialling: %w"},
	}
	if !slices.Equal(f.texts, want) {
		t.Errorf("found %q, want %q", f.texts, want)
	}
}

func TestTheSeedDecidesTheDraw(t *testing.T) {
	texts, err := findInFolders([]string{"../../internal/wire"})
	if err != nil {
		t.Fatal(err)
	}
	drawWith := func(seed uint64) []text { return draw(rand.New(rand.NewPCG(seed, 0)), texts, 10) }
	first := drawWith(1)
	if len(first) != 10 || !slices.Equal(first, drawWith(1)) {
		t.Errorf("seed 1 drew %q, and then %q", first, drawWith(1))
	}
	if slices.Equal(first, drawWith(2)) {
		t.Error("seeds 1 and 2 drew the same texts")
	}
}
