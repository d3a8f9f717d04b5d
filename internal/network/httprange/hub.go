package httprange

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
)

// HubPrefix begins the name of a model on the Hub: hf:OWNER/REPO:QUANTISATION or hf:OWNER/REPO/FILE. REPO may end in @REVISION.
const HubPrefix = "hf:"

const (
	defaultEndpoint = "https://huggingface.co"
	mainBranch      = "main"
)

// Hub is Hugging Face, or a mirror of it.
type Hub struct {
	// Endpoint is the hub's base URL. If it is empty, defaultEndpoint is used.
	Endpoint string
	// Token is the user's access token, which gated and private models need.
	Token string
	// TokenFile has the token, if Token is empty. It need not exist.
	TokenFile string
}

func (h Hub) endpoint() string { return strings.TrimRight(cmp.Or(h.Endpoint, defaultEndpoint), "/") }

// hosts reports whether u is anywhere on the hub's own site.
func (h Hub) hosts(u *url.URL) bool {
	return strings.HasPrefix(u.Scheme+"://"+u.Host+u.EscapedPath(), h.endpoint()+"/")
}

// serves reports whether u downloads a file from the hub. Addresses come from a catalogue, which must not be able to
// spend the user's token on another server, or on the rest of the hub's API.
func (h Hub) serves(u *url.URL) bool {
	_, ok := h.fileAt(u)
	return ok
}

// fileAt returns the parts of the path of a download address on Hugging Face: the owner, the repository, "resolve", the
// revision and the file.
func (h Hub) fileAt(u *url.URL) (parts []string, ok bool) {
	rest, ok := strings.CutPrefix(u.Scheme+"://"+u.Host+u.EscapedPath(), h.endpoint()+"/")
	parts = strings.SplitN(rest, "/", 5)
	return parts, ok && u.Path == path.Clean(u.Path) && len(parts) == 5 && parts[0] != "api" && parts[2] == "resolve"
}

// mirrorOf returns where the user's mirror has a file that is on Hugging Face, or nil if there is no such mirror or file.
func (h Hub) mirrorOf(u *url.URL) *url.URL {
	parts, onHub := Hub{}.fileAt(u)
	if !onHub || h.endpoint() == defaultEndpoint {
		return nil
	}
	mirror, _ := url.Parse(h.endpoint() + "/" + strings.Join(parts, "/")) // The result is nil after an error.
	return mirror
}

// OnHub returns the hub's own address for a file on the user's mirror, if the hub gives that file to anybody who asks.
func (c *Client) OnHub(ctx context.Context, address string) (_ string, ok bool) {
	u, err := url.Parse(address)
	if err != nil {
		return "", false
	}
	parts, onMirror := c.cfg.Hub.fileAt(u)
	if !onMirror {
		return "", false
	}
	own := defaultEndpoint + "/" + strings.Join(parts, "/")
	_, err = c.Stranger().Open(ctx, own)
	return own, err == nil
}

// IsRemote reports whether a name is a URL or a model on the hub, and not a path on this machine.
func IsRemote(name string) bool {
	return strings.HasPrefix(name, HubPrefix) || strings.HasPrefix(name, "http://") || strings.HasPrefix(name, "https://") || lacksScheme(name)
}

// lacksScheme reports whether a name is an address on the hub without its https://, which is how Ollama names a model.
func lacksScheme(name string) bool {
	host, _, _ := strings.Cut(name, "/")
	_, err := os.Lstat(host)
	return isHubHost(host) && err != nil
}

func isHubHost(host string) bool {
	host = strings.TrimPrefix(strings.ToLower(host), "www.")
	return host == "huggingface.co" || host == "hf.co"
}

// Locate returns a permanent download URL for a file, given a URL, an `hf:` name or the address
// of a page on the hub. A file on the hub is pinned to its current commit, so that a later upload
// cannot change it. Any other URL is returned unchanged.
func (c *Client) Locate(ctx context.Context, name string) (address string, err error) {
	hub := c.cfg.Hub
	address = name
	if lacksScheme(name) {
		address = "https://" + name
	}
	if onHub, ok := hub.parseName(address); ok {
		address, err = c.fileAddress(ctx, onHub)
		if err != nil {
			return "", fmt.Errorf("%s: %w", name, err)
		}
	}
	u, err := url.Parse(address)
	if err != nil {
		return "", err
	}
	parts, onHub := hub.fileAt(u)
	if !onHub {
		return address, nil
	}
	parts[3], err = c.commitOf(ctx, u)
	if err != nil {
		return "", fmt.Errorf("%s: %w", name, err)
	}
	return hub.endpoint() + "/" + strings.Join(parts, "/"), nil
}

// commitOf asks the hub which commit a file's address stands for.
func (c *Client) commitOf(ctx context.Context, u *url.URL) (string, error) {
	header, _, err := c.askHub(ctx, http.MethodHead, u)
	if err != nil {
		return "", err
	}
	commit, err := hex.DecodeString(header.Get(commitHeader))
	if err != nil || len(commit) == 0 {
		return "", fmt.Errorf("%w to say which commit of the repository the file belongs to", ErrRefused)
	}
	return hex.EncodeToString(commit), nil
}
