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
	// Version is the version of the npm packages that contain the libraries.
	Version = "3.22.3"
	// Release is the version of llama.cpp that the npm packages contain.
	Release = "v0.9.0"

	// EnvDir is the environment variable that can name a folder for the libraries, in place of the
	// default.
	EnvDir = "KESTREL_LLAMA_DIR"

	// ThisPlatform is the operating system and architecture that this program runs on, such as
	// linux/amd64.
	ThisPlatform = runtime.GOOS + "/" + runtime.GOARCH

	scope = "node-llama-cpp"
)

// ErrNotInstalled means that llama.cpp's libraries were not found.
var ErrNotInstalled = errors.New("llama.cpp is not installed")

// Package is an npm package with llama.cpp's libraries for one platform, or with an extra backend
// such as CUDA.
type Package struct {
	// Name is the npm package's name, without its scope, which is @node-llama-cpp.
	Name string
	// Tested says whether the engine's tests have been run with this build, on real hardware.
	Tested bool

	// sha512 is the hash of the package's archive, in base64.
	sha512 string
	main   string
	// alone means that only the main library is unpacked from the archive.
	alone bool
}

// Current returns the build of llama.cpp for the platform that this program runs on.
func Current() (Package, error) { return For(ThisPlatform) }

// For returns the build of llama.cpp for a platform, such as linux/amd64. The builds with Vulkan
// also have the CPU backends, so they run on machines without Vulkan.
func For(platform string) (Package, error) {
	switch platform {
	case "linux/amd64":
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
	case "windows/amd64":
		return Package{
			Name: "win-x64-vulkan", main: "llama.vulkan." + Release + ".dll",
			sha512: "54AjIkU9IuCi2LeaMPeeQn0YaX2yNJ0vGn8j3wg3AnxOsZcd0TbasZMDR+QqqqpT9AUe6cmAjudAlIU2fnKbFQ==",
		}, nil
	case "windows/arm64":
		return Package{
			Name: "win-arm64", main: "llama." + Release + ".dll",
			sha512: "wsJfJfxdNPbRBK/hsQJFh7vkV75wsVijJP1Wqw9E5EsemNSGphxX3JunM+IBaGs+VTtlQDKrxD8/xmxQF7DVOg==",
		}, nil
	default:
		return Package{}, fmt.Errorf("real models cannot run on %s, but this machine can still donate, and run synthetic models", platform)
	}
}

// CUDA returns the package with llama.cpp's backend for a major version of NVIDIA's CUDA Toolkit.
// It is installed in the same folder as the platform's build, and llama.cpp ignores it if the
// toolkit is missing.
//
// CUDA lets an NVIDIA GPU use NVIDIA's own kernels instead of Vulkan's; we have not measured what
// that gains. It is not installed by default because it is large, needs the toolkit, and has never
// been run by our tests. Install it if the toolkit is present and Vulkan is slow or missing. See
// journal/releases.md and journal/engine-switches.md.
func CUDA(platform string, major int) (Package, error) {
	p := Package{alone: true, main: "libggml-cuda.so"}
	switch fmt.Sprint(platform, " ", major) {
	case "linux/amd64 13":
		p.Name = "linux-x64-cuda"
		p.sha512 = "GiI9a0r8EMUdhRWlyf4G+DD2ZOs9KXQnEe3fQyJVxlLLoK7VmZie3p98rewQNivG3w+NX9HiQxA+Yd77vS00/Q=="
	case "linux/amd64 12":
		p.Name = "linux-x64-cuda-ext"
		p.sha512 = "CoIZK0klNNwLwEJHd2ajsJYXa5gxVm+mB60W7ZyRH2TavetTHz4eRuJot669CgamjG99BOwKS2mTD5Zq78jq5g=="
	case "windows/amd64 13":
		p.main = "ggml-cuda.dll"
		p.Name = "win-x64-cuda"
		p.sha512 = "8VRVjg+EPp22a0oMgPum4pp+7IN4N8JztjIlWbS2yWU5DBJPw2q3/e72rUUXLHRbBKoG119zHwlFZ0KCOnMoiw=="
	case "windows/amd64 12":
		p.main = "ggml-cuda.dll"
		p.Name = "win-x64-cuda-ext"
		p.sha512 = "AFKsAz7zwuDry2Xh5TpXgvvUvRE7qo/3KcorOThbyPvYeim6syGihZDXPbEMDzgP1VlA50ar6ZB2snDpUFAOpg=="
	default:
		return Package{}, errors.New("llama.cpp's CUDA backend is available only for CUDA 12 and 13, on Linux and Windows with x86-64")
	}
	return p, nil
}

// IsIn reports whether the package is installed in dir.
func (p Package) IsIn(dir string) bool {
	_, err := os.Stat(p.Main(dir))
	return err == nil
}

func (p Package) String() string { return "@" + scope + "/" + p.Name + "@" + Version }

// Main returns the path in dir of the package's main library. Loading that one also loads the
// others.
func (p Package) Main(dir string) string { return filepath.Join(dir, p.main) }

// Dir returns the folder in which to install the libraries. That is chosen if it is not empty, or
// else the folder that EnvDir names, or else one that all of the user's nodes share. It is not
// among the user's caches, since programs that clean those would stop offline chats.
func Dir(chosen string) (string, error) {
	if dir := cmp.Or(chosen, os.Getenv(EnvDir)); dir != "" {
		return filepath.Abs(dir)
	}
	state, err := UserStateDir()
	if err != nil {
		return "", fmt.Errorf("cannot find a folder in which to keep llama.cpp; name one in the environment variable %s: %w", EnvDir, err)
	}
	return dirUnder(state), nil
}

func dirUnder(base string) string { return filepath.Join(base, "kestrel", "llama-"+Version) }

// UserStateDir returns the folder under which the libraries are installed by default.
func UserStateDir() (string, error) {
	if runtime.GOOS == "windows" {
		return os.UserCacheDir() // This is LocalAppData, which is not cleaned.
	}
	if dir := os.Getenv("XDG_STATE_HOME"); filepath.IsAbs(dir) {
		return dir, nil
	}
	home, err := os.UserHomeDir()
	return filepath.Join(home, ".local", "state"), err
}

// Find returns the folder that has the libraries. It looks in Dir first. A folder that the user has
// chosen may have any build. Otherwise Find then looks in the one that was shipped with this program.
func Find(chosen string) (dir string, err error) {
	p, err := Current()
	if err != nil {
		return "", err
	}
	dir, err = Dir(chosen)
	if err == nil && p.IsIn(dir) {
		return dir, nil
	}
	userChose := chosen != "" || os.Getenv(EnvDir) != ""
	if other, _ := MainIn(dir); userChose && other != "" {
		return dir, nil
	}
	// 82c33128 and earlier versions installed the libraries among the user's caches.
	if cache, err := os.UserCacheDir(); err == nil && !userChose && p.IsIn(dirUnder(cache)) {
		return dirUnder(cache), nil
	}
	bundled := bundledDir()
	mayUseBundled := !userChose && bundled != ""
	if mayUseBundled && p.IsIn(bundled) {
		return bundled, nil
	}
	return "", cmp.Or(err, fmt.Errorf("%w in %s; run `kestrel engine install`", ErrNotInstalled, dir))
}

// bundledDir returns the folder in which a release ships the libraries. It is beside the program's
// real file, even if the program was started through a symbolic link.
func bundledDir() string {
	program, err := os.Executable()
	if err == nil {
		program, err = filepath.EvalSymlinks(program)
	}
	if err != nil {
		return ""
	}
	return filepath.Join(filepath.Dir(program), "engine")
}
