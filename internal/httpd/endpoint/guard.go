package endpoint

import (
	"crypto/subtle"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/rs/cors"

	"github.com/kestrel-commons/kestrel/internal/httpd/api"
	"github.com/kestrel-commons/kestrel/internal/httpd/api/anthropic"
	"github.com/kestrel-commons/kestrel/internal/httpd/api/ollama"
	"github.com/kestrel-commons/kestrel/internal/httpd/api/openai"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
)

// Access says who may use an endpoint, besides programs on this machine and the endpoint's own pages.
type Access struct {
	// Key is the API key. If it is set, every request must have it, and other machines may connect.
	Key string
	// Origins are the web sites whose pages may list models and chat, such as https://chat.example. Each may contain one *
	// as a wildcard.
	Origins []string
}

// originForm matches what an allowed site must look like for any Origin header to match it.
var originForm = regexp.MustCompile(`^([^/]+://[^/?#]+|[^/?#]*\*|\*[^/?#]*|null)/?$`)

// CheckOrigins returns an error if one of the sites could never be a page's.
func (a Access) CheckOrigins() error {
	for _, site := range a.Origins {
		if !originForm.MatchString(site) {
			return fmt.Errorf("allow-origin %q would allow no page; write a site with its scheme and without a path, as in https://chat.example", site)
		}
	}
	return nil
}

// A guard checks the API key, and blocks requests that another site's page makes through the owner's browser. Listening on
// loopback does not stop those. Such a page could spend the owner's bandwidth on chats, or learn from the map of slices what
// the owner's chats were about.
type guard struct {
	key string
	// origins answers CORS requests from the allowed sites. It is nil if no other site is allowed.
	origins *cors.Cors
	next    http.Handler
}

func newGuard(access Access, next http.Handler) guard {
	g := guard{key: access.Key, next: next}
	if len(access.Origins) > 0 {
		var origins []string
		for _, site := range access.Origins {
			origins = append(origins, strings.TrimSuffix(site, "/")) // A browser shows a site with a final slash, but sends none.
		}
		g.origins = cors.New(cors.Options{
			AllowedOrigins: origins, AllowedHeaders: []string{"*"}, ExposedHeaders: []string{"X-Should-Retry", "Kestrel-Version"},
			AllowedMethods: []string{http.MethodGet, http.MethodPost}, AllowPrivateNetwork: true,
		})
	}
	return g
}

func (g guard) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("X-Content-Type-Options", "nosniff")
	mayChat := r.Method != http.MethodGet && r.Method != http.MethodHead
	if g.key == "" && mayChat && !fromOwner(r) {
		r = r.WithContext(chatter.AsGuest(r.Context()))
	}
	switch {
	case g.key == "" && !namesLoopback(r.Host):
		// This blocks DNS rebinding: a site that points its own name at loopback counts as same-origin, and only the Host
		// header reveals it. If there is a key, the site is stopped by not knowing it.
		refuse(w, r, http.StatusForbidden, "foreign_host", "this server was reached as %.100q; use localhost instead, or start Kestrel with --api-key", r.Host)
	case g.key == "" && isOwnersOnly(r) && !fromOwner(r):
		refuse(w, r, http.StatusForbidden, "another_user", "only the user who runs this kestrel may delete or pull a model, donate, or change a limit; "+
			"use the command kestrel as that user, or start Kestrel with --api-key")
	case !fromAnotherSite(r):
		g.checkKey(w, r)
	case g.allowsOrigin(r) && isChatAPI(r.URL.Path):
		// The CORS handler answers a browser's preflight request itself, since that carries no key.
		g.origins.ServeHTTP(w, r, g.checkKey)
	default:
		refuse(w, r, http.StatusForbidden, "foreign_origin", "pages from other sites may use only the chat APIs, and only if Kestrel is started with --allow-origin")
	}
}

func (g guard) allowsOrigin(r *http.Request) bool {
	return g.origins != nil && g.origins.OriginAllowed(r)
}

func (g guard) checkKey(w http.ResponseWriter, r *http.Request) {
	isRight := func(key string) bool { return subtle.ConstantTimeCompare([]byte(key), []byte(g.key)) == 1 }
	if g.key != "" && !slices.ContainsFunc(keysOf(r), isRight) {
		w.Header().Set("WWW-Authenticate", `Basic realm="kestrel"`)
		refuse(w, r, http.StatusUnauthorized, "invalid_api_key", "the API key is missing or wrong; send it as a bearer token, or in a browser as the password, with any user name")
		return
	}
	g.next.ServeHTTP(w, r)
}

// refuse sends an error in the format of the API that a request is for. That is OpenAI's unless it is another's.
func refuse(w http.ResponseWriter, r *http.Request, status int, code, format string, args ...any) {
	dialect := api.Dialect(openai.Error)
	switch {
	case strings.HasPrefix(r.URL.Path, "/api/"):
		dialect = ollama.Error
	case strings.HasPrefix(r.URL.Path, "/v1/messages") || r.Header.Get("Anthropic-Version") != "":
		dialect = anthropic.Error
	}
	dialect.Refuse(w, api.Fail(status, code, format, args...))
}

// isChatAPI reports whether a path only chats or lists models, and so may be opened to other sites. It lists the paths one
// by one, so that a new path is closed by default. Paths that change what is on disk, such as Ollama's pull and delete, must
// stay closed.
func isChatAPI(urlPath string) bool {
	// The router would send a path with an escaped ".." in it somewhere else than its clean form.
	if path.Clean(urlPath) != strings.TrimSuffix(urlPath, "/") {
		return false
	}
	switch urlPath = path.Clean(urlPath); urlPath {
	case "/v1/models", "/v1/chat/completions", "/v1/completions", "/v1/responses", "/v1/messages", "/v1/messages/count_tokens", "/tokenize",
		"/infill", "/v1/embeddings", "/v1/rerank", "/api/embed",
		"/api/version", "/api/tags", "/api/ps", "/api/show", "/api/chat", "/api/generate":
		return true
	}
	return strings.HasPrefix(urlPath, "/v1/models/")
}

func namesLoopback(hostPort string) bool {
	host := (&url.URL{Host: hostPort}).Hostname()
	addr, err := netip.ParseAddr(host)
	isLoopbackIP := err == nil && addr.IsLoopback()
	return strings.EqualFold(host, "localhost") || isLoopbackIP
}

// fromAnotherSite reports whether a request was made by another site's page. It checks Origin and Sec-Fetch-Site, which a
// page cannot forge, and which programs other than browsers do not send.
func fromAnotherSite(r *http.Request) bool {
	if origin := r.Header.Get("Origin"); origin != "" {
		return !namesHost(origin, r.Host)
	}
	switch r.Header.Get("Sec-Fetch-Site") {
	case "":
		return borrowsPassword(r)
	case "none", "same-origin":
		return false
	}
	followedALink := r.Method == http.MethodGet && r.Header.Get("Sec-Fetch-Dest") == "document"
	return !followedALink
}

// borrowsPassword reports whether a browser may have added a remembered password to another site's request. Over plain HTTP to
// another machine, such a GET has neither Origin nor Sec-Fetch-Site. A page can leave out Referer, but cannot forge it, nor
// the header that a browser sends when it opens a page.
func borrowsPassword(r *http.Request) bool {
	_, _, hasPassword := r.BasicAuth()
	browserReads := isBrowser(r.UserAgent()) && (r.Method == http.MethodGet || r.Method == http.MethodHead)
	opensPage := r.Header.Get("Upgrade-Insecure-Requests") != ""
	return hasPassword && browserReads && !opensPage && !namesHost(r.Referer(), r.Host)
}

// isBrowser reports whether a User-Agent is a browser's. PowerShell and many monitors only begin theirs as browsers do.
func isBrowser(agent string) bool {
	return strings.HasPrefix(agent, "Mozilla/") && !strings.Contains(agent, "PowerShell/") && !strings.Contains(agent, "(compatible;")
}

func namesHost(address, host string) bool {
	u, err := url.Parse(address)
	return err == nil && strings.EqualFold(u.Host, host)
}

// keysOf returns whatever a request offers as a key. Some clients and proxies send another token beside the right one.
func keysOf(r *http.Request) []string {
	_, password, _ := r.BasicAuth()
	keys := []string{password, r.Header.Get("X-Api-Key")}
	if scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		keys = append(keys, token)
	}
	return keys
}
