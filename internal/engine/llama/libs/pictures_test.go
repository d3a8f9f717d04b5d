package libs

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAnInstalledEngineUsesTheReleasesLibraryForPictures(t *testing.T) {
	p, err := Current()
	if err != nil || ThisPlatform != PicturesPlatform {
		t.Skip(ErrNoPictures)
	}
	installed := t.TempDir()
	t.Cleanup(func() { os.RemoveAll(bundledDir()) })
	for _, path := range []string{p.Main(installed), filepath.Join(bundledDir(), PicturesFile)} {
		if os.MkdirAll(filepath.Dir(path), 0o755) != nil || os.WriteFile(path, nil, 0o644) != nil {
			t.Fatal("cannot write ", path)
		}
	}
	if err := CheckPictures(installed); err != nil {
		t.Error(err)
	}
}
