package release

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// folderOf makes a folder in which each file holds its own name.
func folderOf(t *testing.T, names ...string) string {
	dir := t.TempDir()
	for _, name := range names {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(name), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

func TestAFolderOffersEachVisitorItsOwnArchiveAndNoOtherFile(t *testing.T) {
	const linux, arm, mac, windows = "kestrel-linux-amd64.tar.gz", "kestrel-linux-arm64.tar.gz", "kestrel-darwin-arm64.tar.gz", "kestrel-windows-amd64.zip"
	offer, err := Open(t.Context(), nil, folderOf(t, linux, arm, mac, windows, "root.pem"))
	if err != nil {
		t.Fatal(err)
	}
	get := func(path string) *httptest.ResponseRecorder {
		w := httptest.NewRecorder()
		offer.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/"+path, nil))
		return w
	}
	for userAgent, want := range map[string]string{
		"Mozilla/5.0 (X11; Linux x86_64) Chrome/140":               linux,
		"Mozilla/5.0 (X11; Linux aarch64; rv:140.0) Firefox/140.0": arm,
		"Mozilla/5.0 (Macintosh; Intel Mac OS X 10_15_7) Safari":   mac,
		"Mozilla/5.0 (Windows NT 10.0; Win64; x64) Edg/140":        windows,
	} {
		archive, others := offer.For(userAgent)
		if archive.SHA256 != fmt.Sprintf("%x", sha256.Sum256([]byte(want))) || get(archive.URL).Body.String() != want || len(others) != 3 {
			t.Errorf("%s is offered %+v, and %d others", userAgent, archive, len(others))
		}
	}
	if archive, _ := offer.For("Mozilla/5.0 (Linux; Android 16) Mobile"); archive != nil {
		t.Errorf("a telephone is offered %+v", archive)
	}
	if code := get(Path + "root.pem").Code; code != http.StatusNotFound {
		t.Errorf("another file of the folder got status %d", code)
	}
}

func TestAnAddressOffersWhatItsChecksumsList(t *testing.T) {
	sum := strings.Repeat("ab", sha256.Size)
	mux := http.NewServeMux()
	mux.HandleFunc("/v1/checksums.txt", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, "%s  kestrel_1_amd64.deb\n%[1]s  kestrel-linux-amd64.tar.gz\n", sum)
	})
	site := httptest.NewTLSServer(mux)
	defer site.Close()
	offer, err := Open(t.Context(), site.Client(), site.URL+"/v1")
	want := Archive{Name: "kestrel-linux-amd64.tar.gz", OS: "linux", Arch: "amd64", SHA256: sum, URL: site.URL + "/v1/kestrel-linux-amd64.tar.gz"}
	if err != nil || len(offer.Archives) != 1 || offer.Archives[0] != want || "https://"+offer.Site != site.URL {
		t.Errorf("got %+v, %v", offer, err)
	}
	for _, where := range []string{site.URL + "/v2", "http://example.org/v1", t.TempDir()} {
		if _, err := Open(t.Context(), site.Client(), where); err == nil {
			t.Errorf("%s was accepted", where)
		}
	}
}

func TestPackTakesOnlyTheProgramAndItsEngine(t *testing.T) {
	program := filepath.Join(folderOf(t, "renamed", "LICENSE", "diary.txt"), "renamed")
	dir := t.TempDir()
	offer, err := Pack(dir, program, folderOf(t, "libllama.so", "NOTICE", "root.pem"))
	if err != nil {
		t.Fatal(err)
	}
	archive := offer.Archives[0]
	listed, err := exec.Command("tar", "tf", filepath.Join(dir, archive.Name)).Output()
	got := strings.Fields(strings.NewReplacer(archive.folder()+"/", "", ".exe", "").Replace(string(listed)))
	if want := "[kestrel LICENSE engine/NOTICE engine/libllama.so]"; fmt.Sprint(got) != want {
		t.Errorf("the archive has %v, want %v (%v)", got, want, err)
	}

	var zipped bytes.Buffer
	if err := writeZip(&zipped, "folder/", []packedFile{{"kestrel.exe", program}}); err != nil {
		t.Fatal(err)
	}
	if r, err := zip.NewReader(bytes.NewReader(zipped.Bytes()), int64(zipped.Len())); err != nil || r.File[0].Name != "folder/kestrel.exe" {
		t.Errorf("the archive for Windows is wrong: %v", err)
	}
}
