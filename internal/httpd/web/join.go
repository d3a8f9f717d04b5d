package web

import (
	"context"
	"net/http"
)

// maxInviteBytes limits what is pasted into the page. It leaves room for a whole message around an invite.
const maxInviteBytes = 64 << 10

// Join returns the page of a process that has no swarm yet. It calls join with each invite, link or site that the user gives, and
// shows the error, or else the swarm's key. The page then waits for the volunteer's page to take its place.
func Join(join func(ctx context.Context, text string) (key string, _ error)) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) { http.ServeFileFS(w, r, assets, "assets/join.html") })
	mux.Handle("GET /assets/", http.FileServerFS(assets))
	mux.HandleFunc("GET /ui/state", func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) })
	mux.Handle("POST /ui/join", http.MaxBytesHandler(jsonHandler(func(r *http.Request) (any, error) {
		return join(r.Context(), r.FormValue("invite"))
	}), maxInviteBytes))
	return selfContained(mux)
}
