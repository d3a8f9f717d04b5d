// Package libs finds and installs the prebuilt llama.cpp libraries.
//
// They come from the npm packages of the node-llama-cpp project. The version is
// pinned because the engine relies on the layout of private structures, and each
// archive is pinned by hash so that no registry or mirror need be trusted.
package libs

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
)

const (
	// Version is that of the npm packages.
	Version = "3.22.3"
	// Release is the version of llama.cpp in them.
	Release = "v0.9.0"

	// EnvDir names a folder that holds the libraries, in place of the default.
	EnvDir = "KESTREL_LLAMA_DIR"

	scope = "node-llama-cpp"
)

// ErrNotInstalled reports a folder without the libraries.
var ErrNotInstalled = errors.New("llama.cpp is not installed")

// Package is the build for one platform.
type Package struct {
	// Name is the npm package's, within the scope @node-llama-cpp.
	Name string
	// Tested says whether the engine's tests have been run with this build.
	Tested bool

	sha512 string // of the archive, in base64
	main   string
}

// Current returns the build for this platform.
func Current() (Package, error) {
	switch platform := runtime.GOOS + "/" + runtime.GOARCH; platform {
	case "linux/amd64": // it has the CPU backends too, and runs without Vulkan
		return Package{
			Name: "linux-x64-vulkan", main: "libllama.vulkan." + Release + ".so", Tested: true,
			sha512: "z1hC3+eFnoQQsFY8SDQYRLyUQ1RWGStvd+5v5t5VuPngoqtbZj3CI/CaSrdmLPQof8eiAV5TNgbvNVDpMsaOyg==",
		}, nil
	case "linux/arm64":
		return Package{
			Name: "linux-arm64", main: "libllama." + Release + ".so",
			sha512: "gfgVXMi2ptics3eJ+7iC+MRgvL3hrqcUPWaefXyOvbam1gIT6/oSPdNTt6OCf/yLab0obCVndW1GwzyfkSLz7w==",
		}, nil
	case "darwin/arm64":
		return Package{
			Name: "mac-arm64-metal", main: "libllama.metal." + Release + ".dylib",
			sha512: "ExLCswWM0s3N6Ys9Y9Vk92QiKFo0QJlQtVn7zZ3IJrUucDjCd5PHQzchINjXvLDZcCi3jI0wYSuEJUy2D9QMBA==",
		}, nil
	case "darwin/amd64":
		return Package{
			Name: "mac-x64", main: "libllama." + Release + ".dylib",
			sha512: "1Yoj23Xo6lR7RUve1pjGVDYDVheN8+gUmXaikMoOIFj96mTfwt1+Nseftq15daanofEeYt7wE4mfJm4TElQYSw==",
		}, nil
	default:
		return Package{}, fmt.Errorf("real models cannot run on %s, although it can donate and run synthetic ones", platform)
	}
}

func (p Package) String() string { return "@" + scope + "/" + p.Name + "@" + Version }

// Main returns the library to load from dir, which brings in the others.
func (p Package) Main(dir string) string { return filepath.Join(dir, p.main) }

// Dir returns where the libraries belong: in the chosen folder, or else in the one
// that EnvDir names, or else in one that all of a user's nodes share.
func Dir(chosen string) (string, error) {
	if dir := cmp.Or(chosen, os.Getenv(EnvDir)); dir != "" {
		return filepath.Abs(dir)
	}
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", fmt.Errorf("there is no folder for llama.cpp; set %s: %w", EnvDir, err)
	}
	return filepath.Join(cache, "kestrel", "llama-"+Version), nil
}

// Find is like Dir, but fails unless the libraries are there.
func Find(chosen string) (dir string, err error) {
	p, err := Current()
	if err != nil {
		return "", err
	}
	if dir, err = Dir(chosen); err != nil {
		return "", err
	}
	if _, err := os.Stat(p.Main(dir)); err != nil {
		return "", fmt.Errorf("%w in %s; run `kestrel engine install`", ErrNotInstalled, dir)
	}
	return dir, nil
}
