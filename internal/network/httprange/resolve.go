package httprange

import (
	"context"
	"net/http"
	"net/url"
	"regexp"
	"slices"
)

// Hugging Face and its mirrors keep no large file themselves. A resolver, an address of the form
// OWNER/REPO/resolve/REVISION/FILE, redirects to a signed address on a CDN. The hub rations the requests to resolvers,
// and signs the address for the Range that came with the request, or for any range if none came.

// resolverPath splits a resolver's path into what comes before its revision, the revision, and the rest.
var resolverPath = regexp.MustCompile(`^(/.+?/[^/]+/resolve/)([^/]+)(/.+)$`)

var commitID = regexp.MustCompile(`^[0-9a-f]{40}$`)

// isResolver goes by the form of an address and not by its host, since a model may be published through a mirror that
// this machine has never heard of.
func isResolver(u *url.URL) bool { return resolverPath.MatchString(u.EscapedPath()) }

// ask makes one request in a chain of redirects. A resolver is asked as the hub's own client asks it, with HEAD and no
// range. Only one that turns out to have the bytes itself, or to refuse HEAD, is then sent the range.
func (f *File) ask(ctx context.Context, u *url.URL, byteRange string) (*http.Response, error) {
	if isResolver(u) && u != f.lastLocation() {
		resp, err := f.client.send(ctx, http.MethodHead, u, "")
		// An address that is signed for GET answers 403 to any other method.
		needsGet := []int{http.StatusOK, http.StatusForbidden, http.StatusMethodNotAllowed, http.StatusNotImplemented}
		if err != nil || !slices.Contains(needsGet, resp.StatusCode) {
			return resp, err
		}
		f.noteStatedHash(resp.Header)
		resp.Body.Close()
	}
	return f.client.send(ctx, http.MethodGet, u, byteRange)
}

// onMainBranch returns the address of the same file on the repository's main branch, or nil if u is not pinned to a commit.
// Squashing a repository's history, as the hub advises its users to do, deletes the commits and keeps the files.
func onMainBranch(u *url.URL) *url.URL {
	parts := resolverPath.FindStringSubmatch(u.EscapedPath())
	if parts == nil || !commitID.MatchString(parts[2]) {
		return nil
	}
	moved, _ := u.Parse(parts[1] + mainBranch + parts[3]) // The result is nil after an error.
	if moved == nil || moved.Host != u.Host {
		return nil
	}
	return moved
}

// unresolvedSiblings returns the other files of f's hub that have no signed address yet. The hub's limit is on a user's
// requests for all files together, so they must wait whenever f is told to.
func (f *File) unresolvedSiblings() (siblings []*File) {
	f.client.mu.Lock()
	defer f.client.mu.Unlock()
	for _, other := range f.client.files {
		onSameHub := other != f && other.slots == f.slots && isResolver(other.address)
		if onSameHub && other.lastLocation() == nil {
			siblings = append(siblings, other)
		}
	}
	return siblings
}
