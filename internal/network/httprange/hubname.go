package httprange

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"
)

const (
	// usualQuantisation is the one chosen from a repository that has several, if the user names none.
	usualQuantisation = "Q4_K_M"

	maxListingBytes = 16 << 20
)

// A hubName is a model on the hub, as a user has written or pasted it.
type hubName struct {
	// repo is the repository, as OWNER/REPO.
	repo     string
	revision string
	// path is a file in the repository, or a folder to choose one from. It may be empty.
	path         string
	quantisation string
	// otherPage means that the address is that of a page which shows no file, folder or commit, such as a discussion.
	otherPage bool
}

// parseName parses an `hf:` name or the address of a page on the hub. It reports
// false for other addresses, and for direct download links.
func (h Hub) parseName(text string) (n hubName, ok bool) {
	rest, ok := strings.CutPrefix(text, HubPrefix)
	if !ok {
		return h.parsePage(text)
	}
	parts := append(strings.SplitN(strings.TrimPrefix(rest, "//"), "/", 3), "", "")
	repo, quantisation, _ := strings.Cut(parts[1], ":")
	repo, revision, _ := strings.Cut(repo, "@")
	return hubName{repo: path.Join(parts[0], repo), revision: cmp.Or(revision, "main"), path: parts[2], quantisation: quantisation}, true
}

// parsePage reads the address of a repository's page, or of the page of one of its folders or files.
func (h Hub) parsePage(address string) (n hubName, ok bool) {
	u, err := url.Parse(address)
	if err != nil || h.serves(u) {
		return n, false
	}
	rest, ok := strings.CutPrefix(u.Scheme+"://"+u.Host+u.EscapedPath(), h.endpoint()+"/")
	if !ok && !slices.Contains([]string{"huggingface.co", "hf.co"}, strings.TrimPrefix(u.Host, "www.")) {
		return n, false
	}
	if !ok {
		// The address is on huggingface.co but the user has set a mirror, so the same path is used there.
		rest = u.EscapedPath()
	}
	parts := append(strings.SplitN(strings.Trim(rest, "/"), "/", 5), "", "", "", "")
	if parts[0] == "datasets" || parts[0] == "spaces" {
		return n, false
	}
	repo, quantisation, _ := strings.Cut(strings.Replace(parts[1], "%3A", ":", 1), ":")
	n = hubName{repo: path.Join(parts[0], repo), revision: "main", path: u.Query().Get("show_file_info"), quantisation: quantisation}
	if slices.Contains([]string{"tree", "blob", "resolve", "raw", "blame", "commit", "commits"}, parts[2]) {
		// The revision stays escaped, since it may have slashes of its own, as refs/pr/1 does.
		n.revision = cmp.Or(parts[3], n.revision)
		file, _ := url.PathUnescape(parts[4]) // The address has been parsed, so its escapes are sound.
		n.path = cmp.Or(n.path, file)
	} else {
		n.otherPage = parts[2] != ""
	}
	return n, true
}

// fileAddress returns the address that downloads the model, and asks the hub for its files if the name leaves a choice.
func (c *Client) fileAddress(ctx context.Context, n hubName) (string, error) {
	if !strings.Contains(n.repo, "/") {
		return "", fmt.Errorf("that is not the name of a model; write %sOWNER/REPO:%s, or %[1]sOWNER/REPO/FILE.gguf", HubPrefix, usualQuantisation)
	}
	if n.otherPage {
		return "", fmt.Errorf("that page does not say which file to take; give the address of the file's own page, or write %s%s:%s", HubPrefix, n.repo, usualQuantisation)
	}
	if path.Ext(n.path) != ".gguf" {
		files, err := c.listFiles(ctx, n)
		if err != nil {
			return "", err
		}
		n.path, err = n.choose(files)
		if err != nil {
			return "", err
		}
	}
	return url.JoinPath(c.cfg.Hub.endpoint(), n.repo, "resolve", n.revision, n.path)
}

// listFiles asks the hub's API for the files of a repository.
func (c *Client) listFiles(ctx context.Context, n hubName) (files []string, _ error) {
	ctx, cancel := context.WithTimeoutCause(ctx, c.cfg.Silence, errSilent)
	defer cancel()
	address, err := url.JoinPath(c.cfg.Hub.endpoint(), "api/models", n.repo, "revision", n.revision)
	if err != nil {
		return nil, err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil, err
	}
	if token := c.cfg.Hub.Token; token != "" {
		req.Header.Set("Authorization", "Bearer "+token)
	}
	checkRedirect := func(next *http.Request, earlier []*http.Request) error {
		switch {
		case len(earlier) >= maxRedirects:
			return http.ErrUseLastResponse
		case c.leavesTLS(earlier[len(earlier)-1].URL, next.URL):
			return errNoTLS
		case next.URL.Scheme != req.URL.Scheme || next.URL.Host != req.URL.Host:
			next.Header.Del("Authorization") // Package http would keep it for another port, scheme or subdomain.
		}
		return nil
	}
	resp, err := (&http.Client{Transport: c.cfg.Transport, CheckRedirect: checkRedirect}).Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%w to list the repository's files (%s); check the name, and for a private model set HF_TOKEN", ErrRefused, status(resp.StatusCode))
	}
	var listing struct{ Siblings []struct{ Rfilename string } }
	if err := json.NewDecoder(io.LimitReader(resp.Body, maxListingBytes)).Decode(&listing); err != nil {
		return nil, fmt.Errorf("reading the repository's list of files: %w", err)
	}
	for _, file := range listing.Siblings {
		files = append(files, file.Rfilename)
	}
	return files, nil
}

// choose picks, among a repository's files, the one model that the user's name refers to. It returns that model's file,
// or its first part.
func (n hubName) choose(files []string) (string, error) {
	laterPart := regexp.MustCompile(`-0*([2-9]|[1-9]\d+)-of-\d{5}\.gguf$`)
	notAModel := regexp.MustCompile(`(?i)mmproj|imatrix[^-_]*\.gguf$|^imatrix`)
	models := slices.DeleteFunc(files, func(file string) bool {
		inFolder := n.path == "" || strings.HasPrefix(file, n.path+"/")
		return !inFolder || path.Ext(file) != ".gguf" || laterPart.MatchString(file) || notAModel.MatchString(path.Base(file))
	})
	if len(models) == 0 {
		return "", fmt.Errorf("the repository has no model in GGUF format; look for a repository with a name like %s-GGUF", path.Base(n.repo))
	}
	if len(models) == 1 && n.quantisation == "" {
		return models[0], nil
	}

	quantisation := cmp.Or(n.quantisation, usualQuantisation)
	ending := regexp.MustCompile(`(?i)(^|[-._/])` + regexp.QuoteMeta(quantisation) + `(-\d{5}-of-\d{5})?\.gguf$`)
	matches := slices.DeleteFunc(slices.Clone(models), func(file string) bool { return !ending.MatchString(file) })
	if len(matches) == 1 {
		return matches[0], nil
	}
	if len(matches) > 0 {
		models = matches
	}
	choices := ""
	for _, file := range models {
		choices += fmt.Sprintf("\n  %q", HubPrefix+n.repo+strings.TrimSuffix("@"+n.revision, "@main")+"/"+file)
	}
	return "", fmt.Errorf("%d of the repository's models have the quantisation %s; choose one of these:%s", len(matches), quantisation, choices)
}
