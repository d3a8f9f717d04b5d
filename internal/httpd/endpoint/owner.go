package endpoint

import (
	"net"
	"net/http"
	"net/netip"
	"path"
)

// canDeleteWeights reports whether a request removes a model, or changes a cap on the disk.
func canDeleteWeights(r *http.Request) bool {
	switch path.Clean(r.URL.Path) {
	case "/api/delete":
		return true
	case "/ui/limits":
		return r.FormValue("name") == "cache" || r.FormValue("name") == "disk"
	}
	return false
}

// fromOwner reports whether a request on loopback comes from a program of the user who runs this one.
func fromOwner(r *http.Request) bool {
	client, err := netip.ParseAddrPort(r.RemoteAddr)
	server, ok := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	return err == nil && ok && ownsSocket(client, server.AddrPort())
}
