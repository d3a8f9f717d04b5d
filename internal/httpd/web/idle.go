package web

import (
	"net/http"

	"github.com/kestrel-commons/kestrel/internal/node"
)

// IdlePattern is where the volunteer's page expects Idle.
const IdlePattern = "POST /ui/idle"

// Idle lets the volunteer's page say what is to be fetched of a model while the link is idle.
func Idle(chatter func() (*node.Node, error)) http.Handler {
	return jsonHandler(func(r *http.Request) (any, error) {
		n, err := chatter()
		if err != nil {
			return nil, err
		}
		return n.FetchWhenIdle(r.Context(), r.FormValue("model"), node.Goal(r.FormValue("goal")))
	})
}
