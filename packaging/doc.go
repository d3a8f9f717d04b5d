// Package packaging has no code. Its scripts build the releases, and its tests run them as a user would.
package packaging
