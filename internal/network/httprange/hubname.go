package httprange

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"
)

// usualQuantisation is the one chosen from a repository that has several, if the user names none.
const usualQuantisation = "Q4_K_M"

var (
	// specialRevision matches the revisions that an `hf:` name may have with their slashes unescaped.
	specialRevision = regexp.MustCompile(`@refs/(pr/\d+|convert/[\w.-]+)`)
	laterPart       = regexp.MustCompile(`-0*([2-9]|[1-9]\d+)-of-\d{5}\.gguf$`)
	// companion matches the files that go with a model: projectors, importance matrices and draft heads. As in llama.cpp,
	// the case of a draft head's mark matters, because a whole model that includes one has "MTP" in its name.
	companion = regexp.MustCompile(`(?i:mmproj|imatrix[^-_]*\.gguf$|^imatrix)|(mtp|eagle3|dflash|dspark)-`)
	// madeWithMatrix matches the end of a model's name that says how it was quantised. A matrix is itself computed from
	// a model of eight bits or more, and may be named after that.
	madeWithMatrix = regexp.MustCompile(`(?i)[-._]I?Q[1-6]\w*[-._]imatrix\.gguf$`)
)

// otherKinds begin the names of repositories that are not models.
var otherKinds = []string{"datasets", "spaces", "kernels", "buckets"}

// A hubName is a model on the hub, as a user has written or pasted it.
type hubName struct {
	// repo is the repository, as OWNER/REPO.
	repo string
	// revision is escaped as one segment of a path.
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
	rest = strings.TrimPrefix(strings.Trim(rest, "/"), "models/")
	rest = specialRevision.ReplaceAllStringFunc(rest, url.PathEscape)
	parts := append(strings.SplitN(rest, "/", 3), "", "")
	n = repoName(parts[0], parts[1])
	n.path = cmp.Or(parts[2], n.path)
	return n, true
}

// repoName parses what follows a repository's owner: REPO[@REVISION][:TAG]. As in Ollama, the tag is a quantisation,
// the name of a file, or "latest".
func repoName(owner, rest string) hubName {
	rest, tag, _ := strings.Cut(rest, ":")
	repo, revision, _ := strings.Cut(rest, "@")
	n := hubName{repo: path.Join(owner, strings.TrimSuffix(repo, ".git")), revision: cmp.Or(revision, mainBranch)}
	if path.Ext(tag) == ".gguf" {
		n.path = tag
	} else if tag != "latest" {
		n.quantisation = tag
	}
	return n
}

// parsePage reads the address of a repository's page, or of the page of one of its folders or files.
func (h Hub) parsePage(address string) (n hubName, ok bool) {
	u, err := url.Parse(address)
	if err != nil || h.serves(u) {
		return n, false
	}
	rest, ok := strings.CutPrefix(u.Scheme+"://"+u.Host+u.EscapedPath(), h.endpoint()+"/")
	if !ok && !isHubHost(u.Host) {
		return n, false
	}
	if !ok {
		// The address is on huggingface.co but the user has set a mirror, so the same path is used there.
		rest = u.EscapedPath()
	}
	parts := append(strings.SplitN(strings.Trim(rest, "/"), "/", 5), "", "", "", "")
	if slices.Contains(otherKinds, parts[0]) {
		return n, false
	}
	n = repoName(parts[0], strings.Replace(parts[1], "%3A", ":", 1))
	n.path = cmp.Or(u.Query().Get("show_file_info"), n.path)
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
	if kind, _, _ := strings.Cut(n.repo, "/"); slices.Contains(otherKinds, kind) {
		return "", fmt.Errorf("%s names only models, and not %s; give the address from which the file is downloaded", HubPrefix, kind)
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
	return url.JoinPath(c.cfg.Hub.endpoint(), n.repo, "resolve", n.revision, (&url.URL{Path: n.path}).EscapedPath())
}

// listFiles asks the hub's API for the files of a repository.
func (c *Client) listFiles(ctx context.Context, n hubName) (files []string, _ error) {
	hub, err := url.Parse(c.cfg.Hub.endpoint() + "/")
	if err != nil {
		return nil, err
	}
	_, body, err := c.askHub(ctx, http.MethodGet, hub.JoinPath("api/models", n.repo, "revision", n.revision))
	if err != nil {
		return nil, fmt.Errorf("listing the repository's files: %w", err)
	}
	var listing struct{ Siblings []struct{ Rfilename string } }
	if err := json.Unmarshal(body, &listing); err != nil {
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
	files = slices.DeleteFunc(files, func(file string) bool {
		inFolder := n.path == "" || strings.HasPrefix(file, n.path+"/")
		return !inFolder || path.Ext(file) != ".gguf" || laterPart.MatchString(file)
	})
	if len(files) == 0 {
		return "", fmt.Errorf("the repository has no model in GGUF format; look for a repository with a name like %s-GGUF", path.Base(n.repo))
	}
	models := slices.DeleteFunc(slices.Clone(files), func(file string) bool {
		return companion.MatchString(madeWithMatrix.ReplaceAllString(path.Base(file), "-"))
	})
	if len(models) == 0 {
		return "", fmt.Errorf("by their names, the repository's files only go with a model, as a projector or a draft head does; "+
			"if one is a whole model, name it:%s", n.list(files))
	}
	if len(models) == 1 && n.quantisation == "" {
		return models[0], nil
	}

	quantisation := cmp.Or(n.quantisation, usualQuantisation)
	followedBy := func(rest string) []string {
		pattern := regexp.MustCompile(`(?i)(^|[-._/])` + regexp.QuoteMeta(quantisation) + rest + `\.gguf$`)
		return slices.DeleteFunc(slices.Clone(models), func(file string) bool { return !pattern.MatchString(file) })
	}
	matches := followedBy(`(-\d{5}-of-\d{5})?`)
	if len(matches) == 0 {
		matches = followedBy(`[-.][^/]*`) // An underscore would make it another quantisation, as in Q6_K_L.
	}
	if len(matches) == 1 {
		return matches[0], nil
	}
	if len(matches) > 0 {
		models = matches
	}
	return "", fmt.Errorf("%d of the repository's models have the quantisation %s; choose one of these:%s", len(matches), quantisation, n.list(models))
}

// list returns the `hf:` names of some of the repository's files, each on a new line.
func (n hubName) list(files []string) (names string) {
	for _, file := range files {
		names += fmt.Sprintf("\n  %q", HubPrefix+n.repo+strings.TrimSuffix("@"+n.revision, "@"+mainBranch)+"/"+file)
	}
	return names
}
