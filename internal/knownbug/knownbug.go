// Package knownbug marks a test as expected to fail, for a bug that is still open.
package knownbug

import "testing"

// Shows ends the test of an open bug, which the page journal/bugs/NAME.md describes.
// The broken promise is err. The test fails once that is nil, so that a bug that is fixed cannot stay on the list.
func Shows(t testing.TB, name string, err error) {
	t.Helper()
	if err == nil {
		t.Fatalf("the bug %s no longer shows; make this an ordinary test, and correct its page and docs/known-issues.md", name)
	}
	t.Logf("expected failure, %s: %v", name, err)
}
