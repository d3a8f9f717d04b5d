package web

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
)

// twoModels starts a swarm that has the model "tiny", of 26 slices, beside "synthetic", of 66.
func twoModels(t *testing.T) (*nodetest.Swarm, *node.Chatter) {
	swarm := nodetest.New(t)
	spec := synth.DefaultSpec()
	spec.Name = "tiny"
	spec.Layers = 3
	spec.Experts = 8
	spec.SliceBytes = 1500
	spec.DenseBytes = 3000
	file := filepath.Join(t.TempDir(), "tiny.gguf")
	if err := synth.Generate(file, spec); err != nil {
		t.Fatal(err)
	}
	if _, err := swarm.Operator.Publish(t.Context(), file, publish.Options{Name: spec.Name, ChunkBytes: 500}); err != nil {
		t.Fatal(err)
	}
	n := swarm.StartChatter(node.Config{})
	swarm.Await("the chatter hears of both models", func() bool { return len(n.Metadata().Catalog().Models) == 2 })
	return swarm, n
}

// choose selects a model, and returns what the expression is before the page can have heard from the node.
func (p tab) choose(model, expression string) string {
	p.t.Helper()
	p.await("#model", "textContent", model)
	return p.text(fmt.Sprintf(`{ const list = document.querySelector("#model"); list.value = %q;
		list.dispatchEvent(new Event("change")); String(%s) }`, model, expression))
}

// stalling never answers the requests that isStalled picks.
func stalling(site http.Handler, isStalled func(*http.Request) bool) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isStalled(r) {
			<-r.Context().Done()
			return
		}
		site.ServeHTTP(w, r)
	})
}

// aboutAModel lists what can be seen of the figures and buttons that belong to one model.
const aboutAModel = `["#remove", "#idle", "#caution", "canvas"].filter((s) => document.querySelector(s).checkVisibility({visibilityProperty: true}))
	.concat(document.querySelector("#local").textContent.match(/\d+/g) ?? [])`

func TestNothingOfTheLastModelIsLeftWhenAnotherIsSelected(t *testing.T) {
	t.Parallel()
	_, n := twoModels(t)
	if _, err := n.Pull(t.Context(), "synthetic", false); err != nil {
		t.Fatal(err)
	}
	var isAway atomic.Bool
	isAway.Store(true)
	page := browse(t, serve(t, "", stalling(volunteerSite(n), func(r *http.Request) bool {
		return isAway.Load() && r.FormValue("model") == "tiny"
	})))
	// There are more rounds than a browser has connections, which stalled requests must not use up.
	for range 7 {
		page.choose("synthetic", "0")
		page.await("#remove", "hidden", "false")
		page.await("#caution", "textContent", "meaningless words")
		if left := page.choose("tiny", aboutAModel); left != "" {
			t.Fatalf("with tiny selected, the page still has these of synthetic: %s", left)
		}
		page.do(chromedp.SendKeys("#prompt", "a"))
	}

	page.choose("synthetic", "0")
	isAway.Store(false)
	if _, err := n.Pull(t.Context(), "tiny", true); err != nil {
		t.Fatal(err)
	}
	page.choose("tiny", "window.confirm = () => true")
	page.await("#local", "textContent", "26 of 26 slices")
	page.click("#remove:not([hidden])")
	page.await("#local", "textContent", "0 of 26 slices")
	if kept, err := n.Show(t.Context(), "synthetic"); err != nil || kept.LocalSlices == 0 {
		t.Errorf("removing tiny left %d slices of synthetic: %v", kept.LocalSlices, err)
	}
}

func TestOneStalledRequestDoesNotFreezeThePage(t *testing.T) {
	t.Parallel()
	swarm := nodetest.New(t)
	n := swarm.StartChatter(node.Config{})
	paths := []string{"/ui/map", "/ui/forecast", "/ui/limits", "/ui/donation"}
	var stalled atomic.Value
	stalled.Store("")
	var stalls, states atomic.Int32
	url := serve(t, "", stalling(volunteerSite(n), func(r *http.Request) bool {
		if r.URL.Path == "/ui/state" {
			states.Add(1)
		}
		if r.URL.Path != stalled.Load() {
			return false
		}
		stalls.Add(1)
		return true
	}))
	page := browse(t, url)
	for _, path := range paths {
		page.do(chromedp.Navigate("about:blank"))
		stalled.Store(path)
		stalls.Store(0)
		page.do(chromedp.Navigate(url))
		swarm.Await("the page asks for "+path, func() bool { return stalls.Load() > 0 })
		before := states.Load()
		swarm.Await("the page goes on polling without "+path, func() bool { return states.Load() > before+1 })
		page.await("#send", "disabled", "false")
		if path != "/ui/map" {
			page.await("#local", "textContent", "0 of 66 slices")
		}
	}
}

// parrot is a chatter that replies with what its function makes of the request.
type parrot struct {
	api.Chatter
	reply func(model string, req engine.Request) string
}

func (p parrot) Chat(_ context.Context, model string, req engine.Request, out chatter.Callbacks) (engine.Result, error) {
	return engine.Result{ReplyTokens: 1}, out.Piece(engine.Piece{Content: p.reply(model, req)})
}

func TestAReloadKeepsANewChatsModelAndSettings(t *testing.T) {
	t.Parallel()
	_, n := twoModels(t)
	page := browse(t, serve(t, "", siteWith(n, parrot{reply: func(model string, req engine.Request) string {
		return fmt.Sprint(model, " ", req.Sampling.Temperature.Value, " ", req.Messages[0].Content, " ", req.Messages[len(req.Messages)-1].Content)
	}})))
	page.await("#send", "disabled", "false")
	other := map[string]string{"tiny": "synthetic", "synthetic": "tiny"}[page.text(`document.querySelector("#model").value`)]
	page.choose(other, "0")
	page.click("#settings summary")
	page.do(chromedp.SendKeys("[name=system]", "brief"), chromedp.SendKeys("[name=temperature]", "0.5"), chromedp.SendKeys("#prompt", "draft"))
	page.do(chromedp.Reload())
	page.await("#link", "textContent", "Connected")
	page.click("#send:enabled")
	page.await("footer", "textContent", "1 token")
	page.want(`document.querySelector(".assistant").textContent.trim()`, other+" 0.5 brief draft")
}

func TestANewChatLeavesAWithdrawnModel(t *testing.T) {
	t.Parallel()
	swarm, n := twoModels(t)
	page := browse(t, serve(t, "", volunteerSite(n)))
	page.choose("tiny", "0")
	page.await("#local", "textContent", "of 26 slices")
	if err := swarm.Operator.Withdraw("tiny"); err != nil {
		t.Fatal(err)
	}
	page.await("canvas", "checkVisibility({visibilityProperty: true})", "false")
	page.click("#new")
	page.want(`document.querySelector("#model").value`, "synthetic")
}

func TestAReplyThatIsNestedWithoutEndIsShownAndOutlastsAReload(t *testing.T) {
	t.Parallel()
	page := browse(t, serve(t, "", siteWith(nodetest.New(t).StartChatter(node.Config{}), parrot{reply: func(_ string, req engine.Request) string {
		var mark string
		var depth int
		fmt.Sscanf(req.Messages[len(req.Messages)-1].Content, "%d %q", &depth, &mark)
		return strings.Repeat(mark, depth) + fmt.Sprint("bottom ", depth)
	}})))
	for depth, mark := range map[int]string{700: ">", 8000: ">", 6000: "- "} {
		page.say(fmt.Sprintf("%d %q", depth, mark))
		page.await(".assistant", "textContent", fmt.Sprint("bottom ", depth))
		page.await("#send", "textContent", "Send")
	}
	page.do(chromedp.Reload())
	page.await("#conversations", "children.length", "1")
	page.await("#messages", "textContent", "bottom 8000")
}
