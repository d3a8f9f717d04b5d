package web

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
)

const (
	// storedKinds is an expression for the first words of the keys in the browser's storage.
	storedKinds = `Object.keys(localStorage).map((key) => key.split(" ")[0]).sort().join()`
	// stopSaving loses the page's later changes to the storage, as a browser that is quitting does.
	stopSaving = `Storage.prototype.setItem = Storage.prototype.removeItem = () => {}; ""`
	// fillStorage leaves no room in the browser's storage.
	fillStorage = `localStorage.filler = "";
		for (let n = 1 << 23; n > 0; n >>= 1) try { localStorage.filler += "x".repeat(n); } catch {}; ""`
)

func (p tab) awaitStored(text string) {
	p.t.Helper()
	p.await("body", "isConnected && JSON.stringify(localStorage)", text)
}

// pageAmidAReply returns a page whose reply has got as far as "it began", and ends when goOn is closed.
func pageAmidAReply(t *testing.T) (page tab, goOn chan struct{}) {
	return pageAmidAReplyThatEnds(t, " and ended")
}

func pageAmidAReplyThatEnds(t *testing.T, ending string) (page tab, goOn chan struct{}) {
	goOn = make(chan struct{})
	page = pageThatReplies(t, func(_, _ string, out chatter.Callbacks) error {
		out.Piece(engine.Piece{Content: "it began"})
		select {
		case <-goOn:
		case <-t.Context().Done():
		}
		return out.Piece(engine.Piece{Content: ending})
	})
	page.say("hello")
	page.awaitStored("it began")
	return page, goOn
}

func TestTheWordsShownOutlastTheBrowserAndTheNode(t *testing.T) {
	t.Parallel()
	for name, session := range map[string]string{"restored tab": "", "new tab": `sessionStorage.removeItem("replying")`} {
		t.Run(name, func(t *testing.T) {
			page, _ := pageAmidAReply(t)
			page.text(`window.reply = "ui/replies/" + sessionStorage.replying;` + session + `; ""`)
			page.text(stopSaving)
			page.text(`import("./assets/page.js").then(({ ask }) => ask(reply, { method: "DELETE" })).then(String)`)
			page.do(chromedp.Reload())
			page.await(".retry", "textContent", "Retry")
			page.want(`document.querySelector(".assistant").textContent.trim()`, "it began")
		})
	}
}

func TestAResumedReplyReplacesItsUnfinishedCopy(t *testing.T) {
	t.Parallel()
	page, goOn := pageAmidAReply(t)
	page.text(stopSaving)
	page.do(chromedp.Reload())
	page.await("#send", "textContent", "Stop")
	close(goOn)
	page.awaitSaved("it began and ended")
	page.want(storedKinds, "conversation")
}

func TestUnfinishedWordsGiveWayOnlyToMoreOfTheSameReply(t *testing.T) {
	t.Parallel()
	page := scriptedPage(t)
	got := page.text(`import("./assets/conversations.js").then(({ save, saveUnfinished, load, remove }) => {
		const turn = { id: "t", prompt: "hello", content: "", reasoning: "", replyId: "r" };
		const seen = [];
		save({ id: "c", settings: {}, turns: [turn] });
		for (const change of [{ content: "one two" }, { content: "one" }, { content: "another reply", replyId: "s" }, { content: "one two three" }]) {
			saveUnfinished("c", { ...turn, ...change });
			seen.push(load("c").turns[0].content);
		}
		remove("c");
		saveUnfinished("c", { ...turn, content: "too late" });
		return seen.join();
	})`)
	if want := "one two,one two,one two,one two three"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
	page.want(storedKinds, "")
}

func TestDeletingAConversationDeletesItsUnfinishedWords(t *testing.T) {
	t.Parallel()
	first, _ := pageAmidAReply(t)
	second := first.another()
	second.await("#conversations", "children.length", "1")
	second.text(`String(window.confirm = () => true)`)
	second.click("#conversations li button:last-child")
	first.await("#send", "textContent", "Send")
	first.want(storedKinds, "")
}

func TestUnfinishedWordsDoNotRedrawAnotherTab(t *testing.T) {
	t.Parallel()
	goOn := make(chan struct{})
	first := pageThatReplies(t, func(_, _ string, out chatter.Callbacks) error {
		select {
		case <-goOn:
		case <-t.Context().Done():
		}
		out.Piece(engine.Piece{Content: "so far"})
		<-t.Context().Done()
		return nil
	})
	second := first.another()
	second.say("hello")
	first.await("#conversations", "children.length", "1")
	// A click is lost if its button is replaced while it is held down.
	first.text(`document.querySelector("#conversations li").id = "same";
		String(addEventListener("storage", (event) => (document.body.heard = event.newValue)))`)
	close(goOn)
	first.await("body", "heard", "so far")
	first.want(`document.querySelector("#conversations li").id`, "same")
}

func TestUnfinishedWordsOutlastASaveThatDoesNotFit(t *testing.T) {
	t.Parallel()
	page, _ := pageAmidAReply(t)
	page.text(fillStorage)
	const saveSettings = `String(document.querySelector("#settings form").oninput())`
	page.text(`document.querySelector("[name=system]").value = "x".repeat(1000);` + saveSettings)
	page.want(`document.querySelector("#unsaved").hidden`, "false")
	page.want(`JSON.stringify(localStorage).includes("it began")`, "true")
	page.text(`localStorage.removeItem("filler");` + saveSettings)
	page.want(savedReplies, "it began")
}

func TestAFinishedReplyTakesTheRoomOfItsUnfinishedCopy(t *testing.T) {
	t.Parallel()
	page, goOn := pageAmidAReply(t)
	page.text(fillStorage)
	close(goOn)
	page.awaitSaved("it began and ended")
	page.want(storedKinds, "conversation,filler")
	page.want(`document.querySelector("#unsaved").hidden`, "true")
}

func TestAReplyGoesOnWhenItsWordsDoNotFit(t *testing.T) {
	t.Parallel()
	page, goOn := pageAmidAReplyThatEnds(t, " and ended"+strings.Repeat(" at length", 200))
	page.text(fillStorage)
	close(goOn)
	page.await("#unsaved", "hidden", "false")
	page.await(".assistant", "textContent", "it began and ended")
	page.want(`document.querySelector("#messages .error").textContent`, "")
}
