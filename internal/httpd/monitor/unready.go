package monitor

import (
	"encoding/json"
	"net/http"
)

// MountUnready is like Mount, for a process that runs no node until some problem is solved.
func MountUnready(mux *http.ServeMux, problem string) {
	nodeless := http.NewServeMux()
	Mount(nodeless, Always())
	mux.Handle("GET /metrics", nodeless)
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusServiceUnavailable)
		_ = json.NewEncoder(w).Encode(map[string]any{"ok": false, "problems": []string{problem}}) // Only a client that has gone fails that.
	})
}
