package httprange

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// HubFromEnvironment returns the user's own settings, found where Hugging Face's tools keep them.
func HubFromEnvironment() Hub {
	hub := Hub{
		Endpoint: strings.TrimSpace(os.Getenv("HF_ENDPOINT")),
		Token:    cmp.Or(cleanToken(os.Getenv("HF_TOKEN")), cleanToken(os.Getenv("HUGGING_FACE_HUB_TOKEN"))),
	}
	if !slices.Contains([]string{"1", "ON", "YES", "TRUE"}, strings.ToUpper(os.Getenv("HF_HUB_DISABLE_IMPLICIT_TOKEN"))) {
		hub.TokenFile = savedTokenPath()
	}
	return hub
}

// savedTokenPath returns where `hf auth login` saves the token, or "" if that needs a home folder and there is none.
func savedTokenPath() string {
	cache := cmp.Or(os.Getenv("XDG_CACHE_HOME"), "~/.cache")
	folder := cmp.Or(os.Getenv("HF_HOME"), cache+"/huggingface")
	path := os.ExpandEnv(cmp.Or(os.Getenv("HF_TOKEN_PATH"), folder+"/token"))
	inHome, ok := strings.CutPrefix(filepath.ToSlash(path), "~/")
	if !ok {
		return path
	}
	home, err := os.UserHomeDir()
	if err != nil {
		return ""
	}
	return filepath.Join(home, inHome)
}

// cleanToken removes the line ends, spaces and byte order mark that editors and shells put around a token.
func cleanToken(token string) string { return strings.Trim(token, " \t\r\n\ufeff") }

// token returns the user's access token, or "" if there is none. It reads the file each time, since the hub's tools
// replace a token that is about to expire, and a donor runs for months.
func (h Hub) token() string {
	if h.Token != "" {
		return h.Token
	}
	saved, _ := os.ReadFile(h.TokenFile) // A user who has not logged in has no file.
	return cleanToken(string(saved))
}

// sendAsUser is like send, and adds the user's token. The hub answers 401 to a token that has expired or been revoked,
// so the request is then repeated without it: a public model needs none.
func (c *Client) sendAsUser(ctx context.Context, method string, u *url.URL, byteRange string) (*http.Response, error) {
	token := c.cfg.Hub.token()
	resp, err := c.sendWith(ctx, method, u, byteRange, token)
	if err != nil || token == "" || resp.StatusCode != http.StatusUnauthorized {
		return resp, err
	}
	discard(resp)
	return c.sendWith(ctx, method, u, byteRange, "")
}
