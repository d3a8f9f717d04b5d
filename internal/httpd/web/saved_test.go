package web

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
)

// replier is a chatter that answers with a function of the model's name and the last message.
type replier struct {
	api.Chatter
	reply func(model, prompt string, out chatter.Callbacks) error
}

func (r replier) Chat(_ context.Context, model string, req engine.Request, out chatter.Callbacks) (engine.Result, error) {
	return engine.Result{ReplyTokens: 7}, r.reply(model, req.Messages[len(req.Messages)-1].Content, out)
}

func pageThatReplies(t *testing.T, reply func(model, prompt string, out chatter.Callbacks) error) tab {
	return browse(t, serve(t, "", siteWith(nodetest.New(t).StartChatter(node.Config{}), replier{reply: reply})))
}

// another opens the same page in another tab of the same browser.
func (p tab) another() tab {
	ctx, closeTab := chromedp.NewContext(p.ctx)
	p.t.Cleanup(closeTab)
	defer time.AfterFunc(time.Minute, closeTab).Stop() // This ends the wait for a page that never loads.
	other := tab{p.t, ctx}
	other.do(chromedp.Navigate(p.text("location.href")))
	return other
}

// savedReplies is an expression for the replies in the browser's storage.
const savedReplies = `Object.keys(localStorage).filter((key) => key.startsWith("conversation "))
	.flatMap((key) => JSON.parse(localStorage[key]).turns).map((turn) => turn.content).join("|")`

func (p tab) awaitSaved(replies string) {
	p.t.Helper()
	p.await("body", "isConnected && `<${"+savedReplies+"}>`", "<"+replies+">")
}

func TestTwoTabsKeepEachOthersReplies(t *testing.T) {
	t.Parallel()
	ends := map[string]chan struct{}{"one": make(chan struct{}), "two": make(chan struct{})}
	first := pageThatReplies(t, func(_, prompt string, out chatter.Callbacks) error {
		select {
		case <-ends[prompt]:
		case <-t.Context().Done():
		}
		return out.Piece(engine.Piece{Content: "reply " + prompt})
	})
	first.say("one")
	first.await("#send", "textContent", "Stop")
	second := first.another()
	second.click("#conversations li button:first-child")
	second.await(".user", "textContent", "one")
	second.want(`document.querySelectorAll(".retry").length`, "0") // A Retry would throw away the reply that is on its way.
	second.text(`document.querySelector("#prompt").value = "two"`)
	second.click("#send")
	second.await(".user", "textContent", "two")
	close(ends["one"])
	second.awaitSaved("reply one|")
	close(ends["two"])
	second.awaitSaved("reply one|reply two")
}

func TestAReplyIsTakenUpByThePageThatIsOpenedNext(t *testing.T) {
	t.Parallel()
	chatter := &scripted{goOn: make(chan struct{})}
	page := pageWith(t, chatter)
	page.say("wait")
	page.await(".assistant", "textContent", "chat 1 began")
	url := page.text("location.href")
	page.text("String(sessionStorage.clear())") // A new tab has nothing there.
	page.do(chromedp.Navigate(url + "healthz"))
	chatter.goOn <- struct{}{}
	page.do(chromedp.Navigate(url))
	page.awaitSaved("chat 1 began and ended")
}

func TestAReplyThatFailsWhileNoTabFollowsItSaysWhy(t *testing.T) {
	t.Parallel()
	for _, begun := range []string{"", "so far"} {
		asked := make(chan struct{})
		fail := make(chan struct{})
		page := pageThatReplies(t, func(_, _ string, out chatter.Callbacks) error {
			if begun != "" {
				out.Piece(engine.Piece{Content: begun})
			}
			close(asked)
			select {
			case <-fail:
			case <-t.Context().Done():
			}
			return errors.New("no reachable holder")
		})
		page.say("hello")
		<-asked
		url := page.text("location.href")
		page.text(`String(sessionStorage.removeItem("replying"))`)
		page.do(chromedp.Navigate(url + "healthz"))
		close(fail)
		page.do(chromedp.Navigate(url))
		page.await("#messages .error", "textContent", "no reachable holder")
		page.awaitSaved(begun)
	}
}

func TestAMessageWaitsForTheReplyBeforeIt(t *testing.T) {
	t.Parallel()
	chatter := &scripted{goOn: make(chan struct{})}
	first := pageWith(t, chatter)
	first.say("wait")
	first.await(".assistant", "textContent", "chat 1 began")
	second := first.another()
	second.click("#conversations li button:first-child")
	second.await(".user", "textContent", "wait")
	second.text(`document.querySelector("#prompt").value = "two"`)
	second.click("#send")
	second.await(".user", "textContent", "two")
	second.do(chromedp.Reload())
	second.await(".user", "textContent", "two")
	chatter.goOn <- struct{}{}
	second.awaitSaved("chat 1 began and ended|chat 2 (wait, chat 1 began and ended, two)")
}

func TestAMessageIsNotSentWithoutAReplyWhoseConnectionBroke(t *testing.T) {
	t.Parallel()
	chatter := &scripted{goOn: make(chan struct{})}
	first := pageWith(t, chatter)
	first.say("wait")
	first.await(".assistant", "textContent", "chat 1 began")
	second := first.another()
	second.text(`window.fetch = ((real) => (url, options) =>
			String(url).includes("whole=1") ? Promise.reject(new TypeError("broken")) : real(url, options))(fetch); ""`)
	second.click("#conversations li button:first-child")
	second.await(".user", "textContent", "wait")
	second.text(`document.querySelector("#prompt").value = "two"`)
	second.click("#send")
	second.await("#messages .error", "textContent", "broken")
	second.do(chromedp.Reload())
	second.await(".user", "textContent", "two")
	chatter.goOn <- struct{}{}
	second.awaitSaved("chat 1 began and ended|chat 2 (wait, chat 1 began and ended, two)")
}

func TestAReplyThatIsAboutToBeAskedForHasNoRetryInAnotherTab(t *testing.T) {
	t.Parallel()
	page := scriptedPage(t)
	page.await("#send", "matches(':enabled')", "true")
	// The page notes how many Retry buttons it has whenever it asks for the reply, which another tab has yet to start.
	page.text(`window.retries = [];
		window.fetch = ((real) => (url, options) => {
			if (String(url).includes("whole=1")) retries.push(document.querySelectorAll(".retry").length);
			return real(url, options);
		})(fetch);
		localStorage["conversation c"] = JSON.stringify({ id: "c", settings: {}, savedAt: 1,
			turns: [{ id: "t", prompt: "hello", content: "", reasoning: "", cutShort: true, replyId: "r" }] });
		dispatchEvent(new Event("storage"));
		String(document.querySelector("#conversations li button").click())`)
	page.await(".retry", "textContent", "Retry")
	page.want("retries", "0,0,0,0")
}

func TestAProxysErrorLeavesTheSavedWordsOfAReply(t *testing.T) {
	t.Parallel()
	page := scriptedPage(t)
	page.await("#send", "matches(':enabled')", "true")
	page.text(`window.fetch = ((real) => async (url, options) =>
			String(url).includes("whole=1") ? new Response("Bad Gateway", { status: 502 }) : real(url, options))(fetch);
		localStorage["conversation c"] = JSON.stringify({ id: "c", settings: {}, savedAt: 1,
			turns: [{ id: "t", prompt: "hello", content: "so far", reasoning: "", cutShort: true, replyId: "r" }] });
		dispatchEvent(new Event("storage"));
		String(document.querySelector("#conversations li button").click())`)
	page.await(".retry", "textContent", "Retry")
	page.want(savedReplies, "so far")
}

func TestThePageKeepsTheIndentationOfAMessage(t *testing.T) {
	t.Parallel()
	page := pageThatReplies(t, func(_, prompt string, out chatter.Callbacks) error {
		return out.Piece(engine.Piece{Content: fmt.Sprintf("%q", prompt)})
	})
	page.await("#send", "matches(':enabled')", "true")
	page.text(`document.querySelector("#prompt").value = " \n  if a:\n    b \n"`)
	page.click("#send")
	page.awaitSaved(`"  if a:\n    b"`)
}

func TestAFailedRetryKeepsTheSavedReply(t *testing.T) {
	t.Parallel()
	var chats atomic.Int32
	page := pageThatReplies(t, func(_, _ string, out chatter.Callbacks) error {
		if chats.Add(1) > 1 {
			return errors.New("no reachable holder")
		}
		return out.Piece(engine.Piece{Content: "the only copy"})
	})
	page.say("hello")
	page.click(".retry")
	page.await("#messages .error", "textContent", "no reachable holder")
	page.do(chromedp.Reload())
	page.await(".assistant", "textContent", "the only copy")
}

func TestThePageNamesARetiredVersionAndKeepsIt(t *testing.T) {
	t.Parallel()
	ref := synth.DefaultSpec().Name + "@12ab"
	page := pageThatReplies(t, func(model, _ string, out chatter.Callbacks) error {
		out.Version(chatter.Version{Ref: ref, Retired: inventory.Replaced})
		return out.Piece(engine.Piece{Content: fmt.Sprintf("(%s)", model)})
	})
	page.say("one")
	page.await("footer", "textContent", "version "+ref+", which the operator has replaced")
	page.say("two")
	page.await(".assistant", "textContent", "("+chatter.Continuing(ref)+")")
}

func TestTextAfterTheNameOfATagIsShown(t *testing.T) {
	t.Parallel()
	const reply = "Use a <code> tag. Delete it if a<b, but NEVER without a backup."
	page := pageThatReplies(t, func(_, _ string, out chatter.Callbacks) error {
		return out.Piece(engine.Piece{Content: reply + "\n\n[1]: Smith2020"})
	})
	page.say("hello")
	page.await("footer", "textContent", "Retry")
	page.want(`document.querySelector(".assistant").textContent.trim()`, reply+"\n[1]: Smith2020")
}

func TestAReplyThatIsAskedForTwiceIsComputedOnce(t *testing.T) {
	var chats atomic.Int32
	mux := http.NewServeMux()
	Controls{API: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "chat ", chats.Add(1)) })}.Mount(mux)
	defer mux.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodDelete, "/ui/replies/1", nil))
	for range 2 {
		w := httptest.NewRecorder()
		mux.ServeHTTP(w, httptest.NewRequest(http.MethodPut, "/ui/replies/1", nil))
		if w.Body.String() != "chat 1" {
			t.Errorf("got %d %s", w.Code, w.Body)
		}
	}
}

func TestAnAbortedReplyDoesNotEndTheProcess(t *testing.T) {
	mux := http.NewServeMux()
	Controls{API: http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })}.Mount(mux)
	for _, method := range []string{http.MethodPut, http.MethodDelete} {
		mux.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(method, "/ui/replies/1", nil))
	}
}

func TestTabsThatWaitForRepliesLeaveConnectionsForOthers(t *testing.T) {
	t.Parallel()
	page := pageThatReplies(t, func(_, _ string, out chatter.Callbacks) error {
		out.Piece(engine.Piece{Content: "so far"})
		<-t.Context().Done()
		return nil
	})
	for range 4 {
		page.await("#send", "matches(':enabled')", "true")
		page.text(`document.querySelector("#prompt").value = "hello"`)
		page.click("#send")
		page.await("#send", "textContent", "Stop")
		page = page.another()
	}
	page.await("#conversations", "children.length", "4")
}

func TestAConversationThatIsDeletedInAnotherTabStaysDeleted(t *testing.T) {
	t.Parallel()
	first := pageWith(t, &scripted{goOn: make(chan struct{})})
	first.say("wait")
	first.await(".assistant", "textContent", "chat 1 began")
	second := first.another()
	second.await("#conversations", "children.length", "1")
	second.text(`String(window.confirm = () => true)`)
	second.click("#conversations li button:last-child")
	first.await("#send", "textContent", "Send")
	first.await("#conversations", "children.length", "0")
	first.want(`document.querySelector("#messages").children.length`, "0")
	first.want(`Object.keys(localStorage).filter((key) => key.startsWith("conversation ")).length`, "0")
}

func TestATableThatWouldLoseACellIsShownAsText(t *testing.T) {
	t.Parallel()
	const header = "| Operator | Meaning |\n|---|---|\n"
	page := pageThatReplies(t, func(_, _ string, out chatter.Callbacks) error {
		return out.Piece(engine.Piece{Content: header + "| `a \\| b` | bits |\nnot | negation\n\n" + header + "| `a || b` | true if either is |"})
	})
	page.say("hello")
	page.await("footer", "textContent", "Retry")
	page.want(`[...document.querySelectorAll(".assistant td")].map((cell) => cell.textContent).join()`, "a | b,bits,not,negation")
	page.want(`String(document.querySelector(".assistant").textContent.includes("a || b | true if either is"))`, "true")
}

func TestTheEndOfAReplyKeepsAnotherTabsSettings(t *testing.T) {
	t.Parallel()
	chatter := &scripted{goOn: make(chan struct{})}
	first := pageWith(t, chatter)
	first.say("wait")
	first.await(".assistant", "textContent", "chat 1 began")
	first.click("#new")
	first.text(`String(addEventListener("storage", (event) => (document.body.heard = event.newValue)))`)
	second := first.another()
	second.click("#conversations li button:first-child")
	second.await(".user", "textContent", "wait")
	second.text(`document.querySelector("[name=system]").value = "In French."; String(document.querySelector("#settings form").oninput())`)
	first.await("body", "heard", "In French.")
	// The second tab must not be the last to save.
	second.do(chromedp.Navigate(second.text("location.href") + "healthz"))
	chatter.goOn <- struct{}{}
	first.awaitSaved("chat 1 began and ended")
	first.want(`String(JSON.stringify(localStorage).includes("In French."))`, "true")
}

func TestACollectedReplyThatCannotBeSavedStaysInItsConversation(t *testing.T) {
	t.Parallel()
	chatter := &scripted{goOn: make(chan struct{})}
	page := pageWith(t, chatter)
	page.say("wait")
	page.await(".assistant", "textContent", "chat 1 began")
	page.text(`String(sessionStorage.removeItem("replying"))`)
	page.do(chromedp.Reload())
	page.await(".user", "textContent", "wait")
	page.text(`Storage.prototype.setItem = function () { if (this === localStorage) throw new Error("full"); }; ""`)
	chatter.goOn <- struct{}{}
	page.await("#unsaved", "hidden", "false")
	page.want(`document.querySelector(".assistant").textContent.trim()`, "chat 1 began and ended")
	page.say("two")
	page.await(".assistant", "textContent", "chat 2 (wait, chat 1 began and ended, two)")
}
