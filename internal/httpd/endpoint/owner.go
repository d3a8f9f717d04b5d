package endpoint

import (
	"net"
	"net/http"
	"net/netip"
	"path"
)

// isOwnersOnly reports whether a request removes or downloads a model, joins a swarm, installs llama.cpp, or changes a limit.
func isOwnersOnly(r *http.Request) bool {
	switch path.Clean(r.URL.Path) {
	case "/api/delete", "/api/pull", "/ui/remove", "/ui/join":
		return true
	case "/ui/limits", "/ui/donation", "/ui/engine":
		return r.Method != http.MethodGet
	case "/ui/idle":
		return r.FormValue("goal") != "likely" // The page asks for that much by itself, for any chat.
	}
	return false
}

// fromOwner reports whether a request on loopback comes from a program of the user who runs this one.
func fromOwner(r *http.Request) bool {
	client, err := netip.ParseAddrPort(r.RemoteAddr)
	server, ok := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	return err == nil && ok && ownsSocket(client, server.AddrPort())
}
