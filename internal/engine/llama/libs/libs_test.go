//go:build linux || darwin

package libs

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"crypto/sha512"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// standIn returns a small fake archive, and this platform's package with its hash changed to match
// that archive.
func standIn(t *testing.T) (Package, []byte) {
	p, err := Current()
	if err != nil {
		t.Skip(err)
	}
	var archive bytes.Buffer
	zipped := gzip.NewWriter(&archive)
	files := tar.NewWriter(zipped)
	manifest := fmt.Sprintf(`{"name": "@%s/%s", "version": %q}`, scope, p.Name, Version)
	for _, name := range []string{"package.json", "bins/x/" + p.main, "bins/x/libggml-base.so", "bins/x/addon.node"} {
		files.WriteHeader(&tar.Header{Name: "package/" + name, Mode: 0o644, Size: int64(len(manifest))})
		files.Write([]byte(manifest))
	}
	files.Close()
	zipped.Close()
	sum := sha512.Sum512(archive.Bytes())
	p.sha512 = base64.StdEncoding.EncodeToString(sum[:])
	return p, archive.Bytes()
}

func TestInstallUsesTheUsersRegistryAndTrustsOnlyThePin(t *testing.T) {
	p, archive := standIn(t)
	registry := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, ".tgz") {
			w.Write(archive)
			return
		}
		fmt.Fprintf(w, `{"name": "@%[1]s/%[2]s", "versions": {%[3]q: {"name": "@%[1]s/%[2]s", "version": %[3]q, "dist": {"tarball": "http://%[4]s/a.tgz"}}}}`,
			scope, p.Name, Version, r.Host)
	}))
	defer registry.Close()
	t.Setenv("npm_config_registry", registry.URL)
	t.Setenv("npm_config_cache", t.TempDir())
	dir := filepath.Join(t.TempDir(), "llama")

	genuine, _ := Current()
	if err := genuine.Install(t.Context(), dir); err == nil || !strings.Contains(err.Error(), "its hash differs") {
		t.Errorf("from a registry that serves something else: %v", err)
	}
	if _, err := os.Stat(dir); err == nil {
		t.Error("a refused archive left files")
	}
	if _, err := Find(dir); !errors.Is(err, ErrNotInstalled) {
		t.Errorf("before installing: %v", err)
	}

	if err := p.Install(t.Context(), dir); err != nil {
		t.Fatal(err)
	}
	_, err := Find(dir)
	if files, _ := filepath.Glob(filepath.Join(dir, "*")); err != nil || !slices.Equal(files, []string{filepath.Join(dir, "libggml-base.so"), p.Main(dir)}) {
		t.Errorf("installed %v: %v", files, err)
	}
}

func TestInstallLeavesAnotherBuildAlone(t *testing.T) {
	p, archive := standIn(t)
	file := filepath.Join(t.TempDir(), "archive.tgz")
	os.WriteFile(file, archive, 0o600)
	dir := t.TempDir()
	base := filepath.Join(dir, "libggml-base.so")
	os.WriteFile(base, []byte("mine"), 0o600)
	os.WriteFile(filepath.Join(dir, "libllama.so"), []byte("mine"), 0o600)
	err := p.Unpack(file, dir)
	if left, _ := os.ReadFile(base); string(left) != "mine" || p.IsIn(dir) || !strings.Contains(fmt.Sprint(err), "another build") {
		t.Errorf("got %v, and the user's library now holds %q", err, left)
	}
}

func TestTheLibrariesOutliveACleanedCacheAndAreFoundWhereTheyUsedToBe(t *testing.T) {
	t.Setenv("HOME", t.TempDir())
	for _, name := range []string{EnvDir, "XDG_CACHE_HOME", "XDG_STATE_HOME"} {
		t.Setenv(name, "")
	}
	p, _ := Current()
	installIn := func(dir string) {
		t.Helper()
		if err := errors.Join(os.MkdirAll(dir, 0o700), os.WriteFile(p.Main(dir), nil, 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	cache, _ := os.UserCacheDir()
	installIn(filepath.Join(cache, "kestrel", "llama-"+Version))
	if _, err := Find(""); err != nil {
		t.Errorf("after an upgrade: %v", err)
	}
	dir, _ := Dir("")
	installIn(dir)
	os.RemoveAll(filepath.Join(cache, "kestrel"))
	if _, err := Find(""); err != nil {
		t.Errorf("after the cache was cleaned: %v", err)
	}
}
