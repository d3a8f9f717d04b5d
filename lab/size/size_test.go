package main

import (
	"maps"
	"testing"
	"testing/fstest"
)

func TestLinesAndMethodsAreCountedWithoutTests(t *testing.T) {
	repository := fstest.MapFS{
		"internal/a/b/one.go":       {Data: []byte("package b\nfunc (*T) X() {}\nfunc (t T) Y() {}\nfunc (*G[K, V]) X() {}\nfunc Z() {}\n")},
		"internal/a/b/one_linux.go": {Data: []byte("package b\nfunc (*T) X() {}\n")},
		"internal/a/b/one_test.go":  {Data: []byte("package b\nfunc (*T) W() {}\n")},
		"internal/c/two.go":         {Data: []byte("package c\nfunc (T) X() {}\n")},
	}
	got, err := measure(repository, "internal")
	if err != nil {
		t.Fatal(err)
	}
	if want := map[string]int{"internal/a": 7, "internal/c": 2}; !maps.Equal(got.lines, want) {
		t.Errorf("the lines are %v, want %v", got.lines, want)
	}
	if want := map[string]int{"internal/a/b.T": 2, "internal/a/b.G": 1, "internal/c.T": 1}; !maps.Equal(got.methods, want) {
		t.Errorf("the methods are %v, want %v", got.methods, want)
	}
}

func TestALargeTypeMustKeepItsListedCount(t *testing.T) {
	for _, c := range []struct {
		large, other int
		passes       bool
	}{{70, 60, true}, {71, 60, false}, {69, 60, false}, {70, 61, false}} {
		err := checkMethods(map[string]int{"large": c.large, "other": c.other}, map[string]int{"large": 70})
		if (err == nil) != c.passes {
			t.Errorf("%+v gives %v", c, err)
		}
	}
}
