package web

import (
	"errors"
	"net/http"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
)

// withoutSwarm is added to the page's style where there is no swarm, and leaves only the chat.
const withoutSwarm = `
.volunteer .column, #link, #about, #to-donate, #to-limits, #pause { display: none; }
@media (min-width: 1001px) { #chat { grid-column: 2 / -1; } }
`

// Files returns the chat page of a process that offers local files, and has no swarm. chats must answer OpenAI's chat completions.
func Files(models []catalog.Model, chats http.Handler) http.Handler {
	state := volunteerState{Models: append([]catalog.Model{}, models...), Withdrawn: []string{}, Paths: map[string]int{}}
	mux := newSite("volunteer.html",
		func(*http.Request) (any, error) { return state, nil },
		func(*http.Request) (any, error) { return nil, errors.New("a local file has no slices") })
	mux.Handle("GET /ui/", jsonHandler(func(*http.Request) (any, error) { return struct{}{}, nil }))
	mux.HandleFunc("GET /assets/chat.css", func(w http.ResponseWriter, _ *http.Request) {
		style, _ := assets.ReadFile("assets/chat.css") // It is part of the program.
		w.Header().Set("Content-Type", "text/css; charset=utf-8")
		_, _ = w.Write(append(style, withoutSwarm...))
	})
	new(Replies).mount(mux, chats)
	return selfContained(mux)
}
