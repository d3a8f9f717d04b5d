// Package knownbug marks a test as expected to fail, for a bug that is still open.
package knownbug

import (
	"regexp"
	"testing"
)

// Shows ends the test of an open bug, which the page journal/bugs/NAME.md describes.
// The broken promise is err, and symptom is a regular expression for the way in which this bug breaks it.
// The test fails once err is nil, so that a bug that is fixed cannot stay on the list.
// It also fails on any other error, so that a broken set-up cannot pass for the bug.
func Shows(t testing.TB, name string, err error, symptom string) {
	t.Helper()
	switch {
	case err == nil:
		t.Fatalf("the bug %s no longer shows; make this an ordinary test, and correct its page and docs/known-issues.md", name)
	case symptom == "" || !regexp.MustCompile(symptom).MatchString(err.Error()):
		t.Fatalf("the bug %s shows as %q, but the test failed in another way: %v", name, symptom, err)
	default:
		t.Logf("expected failure, %s: %v", name, err)
	}
}
