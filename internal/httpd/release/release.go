// Package release finds the archives of Kestrel that a swarm's page offers to its visitors.
//
// The archives have the names that `make release` gives them. They are either in a local folder, which the page then serves,
// or at an HTTPS address beside a checksums.txt. An operator who has neither can offer a copy of the running program.
package release

import (
	"bufio"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	// Path is the URL path, relative to the swarm's page, under which archives in a local folder are served.
	Path = "download/"

	checksumsFile     = "checksums.txt"
	maxChecksumsBytes = 64 << 10
	fetchTimeout      = 20 * time.Second
	// stallTimeout is how long a download may go without progress before the server ends it.
	stallTimeout = 30 * time.Second
)

// An Archive is the release for one system.
type Archive struct {
	Name string
	// OS and Arch are the archive's system, as GOOS and GOARCH name it.
	OS, Arch string
	// SHA256 is the archive's checksum, in hexadecimal.
	SHA256 string
	// URL is where to download the archive. It may be relative to the swarm's page.
	URL string
	// Published means that the archive is the project's own, and not the operator's.
	Published bool
}

// An Offer is the set of archives that a swarm's page offers for download. The zero value has none.
type Offer struct {
	// Pending means that there are no archives yet, because one is still being packed.
	Pending  bool
	Archives []Archive
	// Site is the host name of the web server that has the archives. It is empty if the page serves them.
	Site string

	dir string
}

// Open returns the archives in a folder, or at an HTTPS address.
func Open(ctx context.Context, client *http.Client, where string) (offer Offer, err error) {
	switch {
	case strings.HasPrefix(where, "https://"):
		offer, err = fromAddress(ctx, client, where)
	case strings.Contains(where, "://"):
		return Offer{}, fmt.Errorf("%s is not an HTTPS address, so the download could be tampered with; use https:// or a local folder", where)
	default:
		offer, err = fromFolder(where)
	}
	if err == nil && len(offer.Archives) == 0 {
		err = fmt.Errorf("%s has no archive with a name like kestrel-linux-amd64.tar.gz", where)
	}
	return offer, err
}

// named returns the Archive that a file name describes, or false if that is not the name of a release archive.
func named(name string) (Archive, bool) {
	parts := regexp.MustCompile(`^kestrel-(linux|darwin|windows)-(amd64|arm64)\.(tar\.gz|zip)$`).FindStringSubmatch(name)
	if parts == nil {
		return Archive{}, false
	}
	return Archive{Name: name, OS: parts[1], Arch: parts[2]}, true
}

func fromAddress(ctx context.Context, client *http.Client, address string) (Offer, error) {
	base, err := url.Parse(address)
	if err != nil {
		return Offer{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, base.JoinPath(checksumsFile).String(), nil)
	if err != nil {
		return Offer{}, err
	}
	resp, err := client.Do(req)
	if err != nil {
		return Offer{}, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return Offer{}, fmt.Errorf("%s: %s", req.URL, http.StatusText(resp.StatusCode))
	}
	offer := Offer{Site: base.Host}
	lines := bufio.NewScanner(io.LimitReader(resp.Body, maxChecksumsBytes))
	for lines.Scan() {
		sum, name, _ := strings.Cut(lines.Text(), " ")
		if archive, ok := named(strings.TrimLeft(name, " *")); ok && len(sum) == 2*sha256.Size {
			archive.SHA256 = sum
			archive.URL = base.JoinPath(archive.Name).String()
			offer.Archives = append(offer.Archives, archive)
		}
	}
	return offer, lines.Err()
}

func fromFolder(dir string) (Offer, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return Offer{}, err
	}
	offer := Offer{dir: dir}
	for _, entry := range entries {
		archive, ok := named(entry.Name())
		if !ok {
			continue
		}
		hash := sha256.New()
		if err := copyFile(hash, filepath.Join(dir, archive.Name)); err != nil {
			return Offer{}, err
		}
		archive.SHA256 = fmt.Sprintf("%x", hash.Sum(nil))
		archive.URL = Path + archive.Name
		offer.Archives = append(offer.Archives, archive)
	}
	return offer, nil
}

func copyFile(to io.Writer, path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	_, err = io.Copy(to, f)
	return err
}

// ServeHTTP sends the archive whose URL is the request's path, and no other file of its folder.
func (o Offer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	i := slices.IndexFunc(o.Archives, func(a Archive) bool { return "/"+a.URL == r.URL.Path })
	if i < 0 {
		http.NotFound(w, r)
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	http.ServeFile(steadyWriter{w}, r, filepath.Join(o.dir, o.Archives[i].Name))
}

// A steadyWriter extends the write deadline at each write. So a slow download can outlast the server's timeout, as long as
// it makes progress.
type steadyWriter struct{ http.ResponseWriter }

func (w steadyWriter) Write(b []byte) (int, error) {
	// The error is ignored. If the write deadline cannot be extended, the server's own timeout applies.
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(stallTimeout))
	return w.ResponseWriter.Write(b)
}
