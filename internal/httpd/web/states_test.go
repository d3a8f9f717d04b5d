package web

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/limits"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
)

// away cuts every request while isAway is set, as a node does that is not running.
func away(site http.Handler, isAway *atomic.Bool) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isAway.Load() {
			panic(http.ErrAbortHandler)
		}
		site.ServeHTTP(w, r)
	})
}

func TestTheRestartForDonatingIsNoFailure(t *testing.T) {
	t.Parallel()
	swarm := nodetest.New(t)
	chatter, donor := swarm.StartChatter(node.Config{}), swarm.StartDonor(node.Config{DiskBytes: 1e6})
	var isAway, isDonor atomic.Bool
	mux := http.NewServeMux()
	mux.Handle("/", Volunteer(func() []node.Member {
		if isDonor.Load() {
			return []node.Member{donor, chatter}
		}
		return []node.Member{chatter}
	}, func() limits.Status { return limits.Status{} }))
	Controls{Settings: func(context.Context) (map[string]string, error) { return nil, nil }}.Mount(mux)
	restart := sync.OnceFunc(func() { isAway.Store(true) }) // A browser repeats a request whose connection was cut.
	mux.HandleFunc("POST /ui/donation", func(http.ResponseWriter, *http.Request) {
		restart()
		panic(http.ErrAbortHandler)
	})
	page := browse(t, serve(t, "", away(mux, &isAway)))
	page.await("#donate", "hidden", "false")
	page.click("#to-limits")
	page.wantInSight("[name=cache]")
	page.click("#to-donate")
	page.wantInSight("#donate button")
	page.do(chromedp.SendKeys("#donate-size", "20GB\r"))
	page.await("#link", "textContent", "restarting")
	isDonor.Store(true)
	isAway.Store(false)
	page.await("#leave", "hidden", "false")
	page.want(`document.querySelector("#donate-refusal").textContent + document.querySelector("#donate-starting").hidden`, "true")
}

func TestATrackersBadgesLoseTheirColourWhileItIsAway(t *testing.T) {
	t.Parallel()
	var isAway atomic.Bool
	page := browse(t, serve(t, "", away(Tracker(t.Context(), nodetest.New(t).Tracker), &isAway)))
	const filter = `ownerDocument.defaultView.getComputedStyle(document.querySelector("#models .verdict")).filter`
	page.await("#models .verdict", filter, "none")
	isAway.Store(true)
	page.await("#models .verdict", filter, "grayscale")
	isAway.Store(false)
	page.await("#models .verdict", filter, "none")
}

func TestASecondTabFollowsAReply(t *testing.T) {
	t.Parallel()
	goOn := make(chan struct{})
	first := browse(t, serve(t, "", siteWith(nodetest.New(t).StartChatter(node.Config{}), stepwise{steps: goOn})))
	first.say("hello")
	first.await(".assistant", "textContent", "word 0")
	second := first.another()
	second.click("#conversations li :first-child")
	second.await(".assistant", "textContent", "word 0")
	goOn <- struct{}{}
	second.await(".assistant", "textContent", "word 1")
	close(goOn)
	second.await("footer", "textContent", "1 token")
}

// stepwise is a chatter that says a word, and another for each of steps, until that is closed.
type stepwise struct {
	api.Chatter
	steps chan struct{}
}

func (s stepwise) Chat(_ context.Context, _ string, _ engine.Request, out chatter.Callbacks) (engine.Result, error) {
	for n := 0; ; n++ {
		out.Piece(engine.Piece{Content: fmt.Sprintf("word %d ", n)})
		if _, goesOn := <-s.steps; !goesOn {
			return engine.Result{ReplyTokens: 1}, nil
		}
	}
}
