package endpoint

import (
	"crypto/subtle"
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/httpd/api"
)

// A guard keeps out what loopback does not: the owner's own browser, driven by
// somebody else's page. Such a page could otherwise spend the owner's bandwidth
// on chats, or learn from the map of slices what the chats were about.
type guard struct {
	key  string
	next http.Handler
}

func (g guard) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("X-Content-Type-Options", "nosniff")
	switch {
	case g.key == "" && !namesLoopback(r.Host):
		// A site that points its own name at loopback is its own origin. Only
		// this header gives it away, or else its not having the key.
		api.Refuse(w, http.StatusForbidden, "foreign_host",
			"without a key this server answers only as localhost, not as %.100q", r.Host)
	case fromAnotherSite(r):
		api.Refuse(w, http.StatusForbidden, "foreign_origin", "this server does not answer other sites' pages")
	case g.key != "" && subtle.ConstantTimeCompare([]byte(keyOf(r)), []byte(g.key)) != 1:
		w.Header().Set("WWW-Authenticate", `Basic realm="kestrel"`)
		api.Refuse(w, http.StatusUnauthorized, "invalid_api_key",
			"give the key as a bearer token, or as the password of any user")
	default:
		g.next.ServeHTTP(w, r)
	}
}

func namesLoopback(hostPort string) bool {
	host := (&url.URL{Host: hostPort}).Hostname()
	addr, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || err == nil && addr.IsLoopback()
}

// fromAnotherSite goes by headers that a page cannot forge. Programs send neither.
func fromAnotherSite(r *http.Request) bool {
	if origin := r.Header.Get("Origin"); origin != "" {
		u, err := url.Parse(origin)
		return err != nil || !strings.EqualFold(u.Host, r.Host)
	}
	switch r.Header.Get("Sec-Fetch-Site") {
	case "", "none", "same-origin":
		return false
	}
	followedALink := r.Method == http.MethodGet && r.Header.Get("Sec-Fetch-Dest") == "document"
	return !followedALink
}

func keyOf(r *http.Request) string {
	if _, password, ok := r.BasicAuth(); ok {
		return password
	}
	if scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return token
	}
	return ""
}
