package web

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/httpd"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
	"github.com/kestrel-commons/kestrel/internal/httpd/endpoint"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
)

const (
	markdown = "## Hovering\n\nIt is **hard**.\n\n```go\nif a < b { return \"<up>\" }\n```\n\n| wind |\n|---|\n| 3 |"
	hostile  = `<img src="https://evil.example/a" onerror="document.title='run'"> <script>document.title='run'</script>

![a picture](https://evil.example/b) [a link](javascript:document.title='run') <div id="send" style="position:fixed">the end</div>`
)

// scripted is a chatter for which a few prompts are commands. It answers any other prompt by echoing the request.
type scripted struct {
	api.Chatter
	chats atomic.Int32
	// goOn lets the reply to "wait" finish.
	goOn chan struct{}
}

func (s *scripted) Chat(ctx context.Context, _ string, req engine.Request, out chatter.Callbacks) (engine.Result, error) {
	result := engine.Result{ReplyTokens: 7}
	switch req.Messages[len(req.Messages)-1].Content {
	case "fail":
		return result, errors.Join(out.Piece(engine.Piece{Content: "half a"}), errors.New("broken off"))
	case "hang":
		out.Piece(engine.Piece{Content: "so far"})
		<-ctx.Done()
		return result, ctx.Err()
	case "wait":
		out.Piece(engine.Piece{Content: fmt.Sprintf("chat %d began", s.chats.Add(1))})
		select {
		case <-s.goOn:
			return result, out.Piece(engine.Piece{Content: " and ended"})
		case <-ctx.Done():
			close(s.goOn)
			return result, ctx.Err()
		}
	case "ponder":
		result.Finish = engine.FinishLength
		return result, out.Piece(engine.Piece{Reasoning: "Let me see."})
	case "markdown":
		out.Piece(engine.Piece{Reasoning: "Let me see."})
		return result, out.Piece(engine.Piece{Content: markdown})
	case "hostile":
		return result, out.Piece(engine.Piece{Content: hostile})
	case "settings":
		return result, out.Piece(engine.Piece{Content: fmt.Sprint(req.Messages[0].Content, req.Sampling.Temperature, req.Sampling.TopP, req.MaxTokens, req.Effort)})
	}
	var said []string
	for _, m := range req.Messages {
		said = append(said, m.Content)
	}
	return result, out.Piece(engine.Piece{Content: fmt.Sprintf("chat %d (%s)", s.chats.Add(1), strings.Join(said, ", "))})
}

func scriptedPage(t *testing.T) tab { return pageWith(t, new(scripted)) }

func pageWith(t *testing.T, chatter *scripted) tab {
	return browse(t, serve(t, "", siteWith(nodetest.New(t).StartChatter(node.Config{}), chatter)))
}

// click waits for the last element that selector finds, and clicks it.
func (p tab) click(selector string) {
	p.t.Helper()
	p.await(selector, "isConnected", "true")
	p.text(fmt.Sprintf("String([...document.querySelectorAll(%q)].at(-1).click())", selector))
}

func (p tab) want(expression, want string) {
	p.t.Helper()
	if got := p.text("String(" + expression + ")"); got != want {
		p.t.Errorf("%s is %q, want %q", expression, got, want)
	}
}

func TestAReplyIsDrawnSafely(t *testing.T) {
	t.Parallel()
	page := scriptedPage(t)
	page.say("markdown")
	page.await("footer", "textContent", "7 tokens · ")
	page.await("footer", "textContent", " tokens/s")
	page.want(`[...document.querySelectorAll(".assistant :is(h2, strong, .hljs-string, td)")].map((e) => e.textContent)`, `Hovering,hard,"<up>",3`)
	page.want(`document.body.innerText.includes("Let me see.")`, "false")
	page.click(".reasoning summary")
	page.await("#messages", "innerText", "Let me see.")

	page.text(`String(navigator.clipboard.writeText = async (text) => { window.copied = text })`)
	page.click(".code .copy")
	page.want("copied", "if a < b { return \"<up>\" }\n")
	page.click("footer .copy")
	page.want("copied", markdown)

	page.say("hostile")
	page.await(".assistant", "textContent", "the end</div>")
	page.want(`document.querySelectorAll(".assistant :is(img, script, div, [href^=javascript])").length`, "0")
	page.want("document.title", "Kestrel Commons")
}

func TestOnlyAnsweredTurnsGoOn(t *testing.T) {
	t.Parallel()
	page := scriptedPage(t)
	page.say("fail")
	page.await(".assistant", "textContent", "half a")
	page.await("#messages .error", "textContent", "broken off")
	page.say("hang")
	page.await(".assistant", "textContent", "so far")
	page.click("#send")
	page.await("footer", "textContent", "stopped")
	page.say("again")
	page.await(".assistant", "textContent", "chat 1 (hang, so far, again)")
	page.click(".retry")
	page.await(".assistant", "textContent", "chat 2 (hang, so far, again)")
	page.want(`document.querySelectorAll("#messages > li").length`, "3")
}

func TestAMessageGoesOnIfItsReplyEndedWhileReasoning(t *testing.T) {
	t.Parallel()
	page := scriptedPage(t)
	page.say("ponder")
	page.await("footer", "textContent", "reached the limit")
	page.await("#send", "textContent", "Send")
	page.say("again")
	page.await("footer", "textContent", "7 tokens")
	page.await(".assistant", "textContent", "chat 1")
	page.want(`[...document.querySelectorAll(".assistant")].at(-1).textContent.trim()`, "chat 1 (ponder, , again)")
	page.await("#send", "textContent", "Send")
	page.say("fail")
	page.await("footer", "textContent", "later replies will not see this message")
}

func TestAReplySurvivesAReloadAndCanStillBeStopped(t *testing.T) {
	t.Parallel()
	chatter := &scripted{goOn: make(chan struct{})}
	page := pageWith(t, chatter)
	reloadWhileWaiting := func(reply string) {
		page.say("wait")
		page.await(".assistant", "textContent", reply)
		page.do(chromedp.Reload())
		page.await("#send", "textContent", "Stop")
	}
	reloadWhileWaiting("chat 1 began")
	chatter.goOn <- struct{}{}
	page.await("footer", "textContent", "7 tokens")
	page.want(`document.querySelector(".assistant").textContent.trim()`, "chat 1 began and ended")
	page.want(`document.querySelector("#messages .error").textContent`, "")

	reloadWhileWaiting("chat 2 began")
	page.await(".assistant", "textContent", "chat 2 began")
	page.click("#send")
	select {
	case <-chatter.goOn:
	case <-time.After(unwatchedLife / 2):
		t.Error("Stop did not end the chat")
	}
}

func TestAReplyThatNobodyFollowsIsEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ended atomic.Bool
		mux := http.NewServeMux()
		Controls{API: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			<-r.Context().Done()
			ended.Store(true)
		})}.Mount(mux)
		followFor := func(method string, d time.Duration) (status int) {
			ctx, cancel := context.WithTimeout(t.Context(), d)
			defer cancel()
			w := httptest.NewRecorder()
			mux.ServeHTTP(w, httptest.NewRequestWithContext(ctx, method, "/ui/replies/1", nil))
			return w.Code
		}
		followFor(http.MethodPut, time.Hour)
		time.Sleep(unwatchedLife / 2)
		followFor(http.MethodGet, time.Hour)
		if ended.Load() {
			t.Fatal("the reply was ended while a page followed it")
		}
		time.Sleep(2 * unwatchedLife)
		if status := followFor(http.MethodGet, time.Second); !ended.Load() || status != http.StatusNotFound {
			t.Errorf("ended: %v; status: %d", ended.Load(), status)
		}
	})
}

func TestConversationsAndTheirSettingsAreSaved(t *testing.T) {
	t.Parallel()
	page := scriptedPage(t)
	page.say("one")
	page.await(".assistant", "textContent", "chat 1 (one)")
	page.click("#new")
	page.click("#settings summary")
	page.do(chromedp.SendKeys("[name=system]", "Be brief."), chromedp.SendKeys("[name=temperature]", "0"),
		chromedp.SendKeys("[name=max_tokens]", "9"), chromedp.SendKeys("[name=reasoning_effort]", "h"))
	page.say("two")
	page.await(".assistant", "textContent", "chat 2 (Be brief., two)")

	page.await("footer", "textContent", "Retry")
	page.do(chromedp.Reload())
	page.await(".assistant", "textContent", "chat 2")
	page.say("settings")
	page.await(".assistant", "textContent", "Be brief.{0 true} {0 false} 9high")
	page.click("#conversations li:last-child button:first-child")
	page.say("three")
	page.await(".assistant", "textContent", "chat 3 (one, chat 1 (one), three)")

	page.say("hang")
	page.await(".assistant", "textContent", "so far")
	page.text("String(window.confirm = () => true)")
	page.click("#conversations li:first-child [title=Delete]")
	page.await("#send", "textContent", "Send")
	page.do(chromedp.Reload())
	page.await("#conversations", "textContent", "two")
	page.want(`document.querySelector("#conversations").textContent`, "two×")
}

func TestTheThemeIsRememberedAndReachesTheMap(t *testing.T) {
	t.Parallel()
	const lightCell, darkCell = "229,226,218", "34,40,51"
	page := scriptedPage(t)
	page.awaitPainted(lightCell)
	page.click("#theme")
	page.awaitPainted(darkCell)
	page.do(chromedp.Reload())
	page.awaitPainted(darkCell)
}

func TestAnAllowedSiteCanChat(t *testing.T) {
	t.Parallel()
	friend := serve(t, "", http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<html>") }))
	mux := http.NewServeMux()
	httpd.MountAPIs(mux, backend{new(scripted)})
	server, err := endpoint.Listen("127.0.0.1:0", endpoint.Access{Key: "secret", Origins: []string{friend}}, mux)
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	got := browse(t, friend).text(fmt.Sprintf(`fetch("%s/api/generate", {
		method: "POST", headers: {Authorization: "Bearer secret", "Content-Type": "application/json"},
		body: JSON.stringify({model: "m", prompt: "hi", stream: false}),
	}).then((r) => r.json()).then((reply) => reply.response)`, server.URL()))
	if got != "chat 1 (hi)" {
		t.Errorf("got %q", got)
	}
}
