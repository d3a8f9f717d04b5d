package libs

import (
	"os"
	"path/filepath"
	"regexp"
)

// mainLibrary matches the name of the main library in any build of llama.cpp, with or without a backend and a version in it.
var mainLibrary = regexp.MustCompile(`^(libllama(\..*)?\.(so|dylib)|llama(\..*)?\.dll)$`)

// MainIn returns the path of llama.cpp's main library in dir, or "" if there is none. It prefers the pinned build, and reports
// whether it has found that. Any other must be tested before it is used.
func MainIn(dir string) (path string, pinned bool) {
	if p, err := Current(); err == nil && p.IsIn(dir) {
		return p.Main(dir), true
	}
	entries, _ := os.ReadDir(dir) // A folder that cannot be read has no libraries.
	for _, entry := range entries {
		if mainLibrary.MatchString(entry.Name()) {
			return filepath.Join(dir, entry.Name()), false
		}
	}
	return "", false
}

// OtherBuild returns the path of the main library that Find would give, if that is not of the pinned build, and otherwise "".
func OtherBuild(chosen string) string {
	if dir, err := Find(chosen); err == nil {
		if path, pinned := MainIn(dir); !pinned {
			return path
		}
	}
	return ""
}
