package libs

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/durable"
)

// The npm packages lack mtmd, which is llama.cpp's library for pictures. So that comes from conda-forge's build of another version. It
// calls only public functions of the other libraries. See journal/pictures.md.
const (
	picturesPackage = "llama.cpp=9222=cpu_mkl_h261e0c4_0"
	picturesSHA256  = "fb7e0029539fd150bf651bb176df0b31b68c307869cf7eff251dd0ab72fa6386"
	// PicturesFile is the library's name in the folder of the others.
	PicturesFile = "libmtmd-9222.so"
	// PicturesPlatform is the one platform that has it.
	PicturesPlatform = "linux/amd64"
)

// ErrNoPictures is why other platforms cannot have the library.
var ErrNoPictures = errors.New("pictures work only on Linux with x86-64 so far")

// PicturesFor returns the path of the library for pictures that goes with the libraries in dir. A folder that lacks it, but has the
// pinned build, uses the one that was shipped with this program.
func PicturesFor(dir string) string {
	own := filepath.Join(dir, PicturesFile)
	bundled := bundledDir()
	if _, err := os.Stat(own); err == nil || bundled == "" || OtherBuild(dir) != "" {
		return own
	}
	return filepath.Join(bundled, PicturesFile)
}

// CheckPictures returns an error unless there is a library for pictures for the folder that Find gives.
func CheckPictures(chosen string) error {
	dir, err := Find(chosen)
	switch {
	case ThisPlatform != PicturesPlatform:
		return ErrNoPictures
	case err != nil:
		return err
	}
	if _, err := os.Stat(PicturesFor(dir)); err != nil {
		return errors.New("llama.cpp's library for pictures is not installed; run `kestrel engine install --pictures`")
	}
	return nil
}

// InstallPictures downloads the library for pictures into dir. It runs micromamba for that, and nothing in the package.
func InstallPictures(ctx context.Context, dir string) error {
	micromamba, err := exec.LookPath("micromamba")
	if err != nil {
		return fmt.Errorf("downloading the library for pictures needs micromamba: install it, or give the file lib/libmtmd.so of conda-forge's package %s to --from", picturesPackage)
	}
	scratch, err := os.MkdirTemp("", "kestrel-llama-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	prefix := filepath.Join(scratch, "package")
	create := exec.CommandContext(ctx, micromamba, "create", "--quiet", "--yes", "--no-deps", "--platform", "linux-64", "--prefix", prefix, "--channel", "conda-forge", picturesPackage)
	if output, err := create.CombinedOutput(); err != nil {
		return fmt.Errorf("micromamba could not download %s (%w): %.300s", picturesPackage, err, strings.Join(strings.Fields(string(output)), " "))
	}
	return CopyPictures(filepath.Join(prefix, "lib", "libmtmd.so"), dir)
}

// CopyPictures installs the library for pictures from a file, which must have the pinned hash.
func CopyPictures(file, dir string) error {
	library, err := os.ReadFile(file)
	if err != nil {
		return err
	}
	if fmt.Sprintf("%x", sha256.Sum256(library)) != picturesSHA256 {
		return fmt.Errorf("%s is not the file lib/libmtmd.so of conda-forge's package %s: its hash differs from the one that is built into this program", file, picturesPackage)
	}
	return durable.WriteFile(filepath.Join(dir, PicturesFile), library, 0o644)
}
