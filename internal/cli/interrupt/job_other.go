//go:build !unix

package interrupt

// InBackground is false, since this system has no jobs.
func InBackground() bool { return false }

// InScript is false, since this system has no jobs.
func InScript() bool { return false }
