package web

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
)

const shownPrompts = `[...document.querySelectorAll(".user")].map((p) => p.textContent)`

// chat sends each prompt, and waits for its reply.
func (p tab) chat(prompts ...string) {
	p.t.Helper()
	for _, prompt := range prompts {
		p.say(prompt)
		p.await(".assistant", "textContent", prompt+")")
		p.await("#send", "textContent", "Send")
	}
}

// give hands a file input some files, each a JavaScript expression.
func (p tab) give(input string, files ...string) {
	p.t.Helper()
	p.text(fmt.Sprintf(`{ const data = new DataTransfer(), input = document.querySelector(%q); [%s].forEach((file) => data.items.add(file));
		input.files = data.files; String(input.dispatchEvent(new Event("change"))) }`, input, strings.Join(files, ",")))
}

func TestEditingAndRetryingAnEarlierTurnKeepEveryBranch(t *testing.T) {
	t.Parallel()
	page := scriptedPage(t)
	page.chat("one", "two", "three")
	page.click("#messages li:nth-child(2) .edit")
	page.do(chromedp.SendKeys(".editor textarea", " again\r"))
	page.await(".assistant", "textContent", "chat 4 (one, chat 1 (one), two again)")
	page.want(shownPrompts, "one,two again")

	page.click("#messages li:first-child .again")
	page.await(".assistant", "textContent", "chat 5 (one)")
	page.await("#send", "textContent", "Send")
	page.do(chromedp.Reload())
	page.await("footer", "textContent", "2/2")
	page.want(`document.querySelectorAll("#conversations li").length`, "1")
	page.click(`[aria-label="Earlier branch"]`)
	page.want(shownPrompts, "one,two again")
	page.click(`#messages li:nth-child(2) [aria-label="Earlier branch"]`)
	page.want(shownPrompts, "one,two,three")

	page.text("String(window.confirm = () => true)")
	page.click("#conversations [title=Delete]")
	page.want(`Object.keys(localStorage)`, "")
}

func TestAttachedFilesReachTheModelInEveryTurn(t *testing.T) {
	t.Parallel()
	var first atomic.Value
	page := browse(t, serve(t, "", siteWith(nodetest.New(t).StartChatter(node.Config{}), parrot{reply: func(_ string, req engine.Request) string {
		first.Store(req.Messages[0].Content)
		return fmt.Sprint("reply to ", len(req.Messages))
	}})))
	page.await("#send", "disabled", "false")
	page.give("#attach-files", "new File(['\\ufeff```\\n<b>\\n'], '<i>.md')", `new File([new Uint8Array([255, 254, 233, 0])], "windows.txt")`,
		`new File([new Uint8Array([137, 80, 78, 71])], "logo.png")`, `new File(["x".repeat(3e6)], "huge.txt")`)
	page.await("#attach-refusal", "textContent", "huge.txt is not attached")
	page.await("#attach-refusal", "textContent", "logo.png is not attached")
	page.do(chromedp.Reload())
	const want = "File: <i>.md\n````\n```\n<b>\n````\n\nFile: windows.txt\n```\né\n```\n\nRead these."
	for turn, prompt := range []string{"Read these.", "And?"} {
		page.say(prompt)
		page.await(".assistant", "textContent", fmt.Sprint("reply to ", 2*turn+1))
		if first.Swap("") != want {
			t.Errorf("in turn %d, the model does not get %q", turn+1, want)
		}
	}
	page.click("#messages li:first-child .again")
	page.await(".assistant", "textContent", "reply to 1")
	if got := first.Load(); got != want {
		t.Errorf("asked again, the model gets %q", got)
	}
	page.want(`[...document.querySelectorAll(".file summary")].map((s) => s.textContent)`, "<i>.md,windows.txt")
}

func TestConversationsAreFoundExportedAndImportedThoughTheStorageIsFull(t *testing.T) {
	t.Parallel()
	const titles = `[...document.querySelectorAll("#conversations li :first-child")].map((b) => b.textContent)`
	page := scriptedPage(t)
	page.chat("saved", "Falcon")
	page.click("#new")
	page.text(`String(Storage.prototype.setItem = function (key, value) { if (this === localStorage) throw new Error("full"); this[key] = value })`)
	page.chat("unsaved")
	page.click("#new")
	page.want(titles, "unsaved,saved")
	page.do(chromedp.SendKeys("#search", "fálcon sav"))
	page.want(titles, "saved")

	page.text(`String(HTMLAnchorElement.prototype.click = () => {}, URL.createObjectURL = (blob) => { window.exported = blob })`)
	page.click("#export")
	exported := page.text("exported.text()")
	page.text(`String(localStorage.clear())`)
	page.do(chromedp.Reload())
	page.await("#send", "disabled", "false")
	page.give("#import-file", fmt.Sprintf("new File([%q], 'bad.json')", strings.Replace(exported, `"prompt": "unsaved"`, `"prompt": 7`, 1)))
	page.await("#imported", "textContent", "Nothing was imported")
	page.want(titles, "")
	for _, outcome := range []string{"Imported 2 conversations", "here already"} {
		page.text(`document.querySelector("#imported").textContent = ""`)
		page.give("#import-file", fmt.Sprintf("new File([%q], 'chats.json')", exported))
		page.await("#imported", "textContent", outcome)
		page.want(titles+".sort()", "saved,unsaved")
	}
	page.do(chromedp.SendKeys("#search", "falcon"))
	page.click("#conversations li :first-child")
	page.chat("more")
	page.await(".assistant", "textContent", "(saved, chat 1 (saved), Falcon, ")
}

func TestThePageForJoiningGivesWayToTheChat(t *testing.T) {
	t.Parallel()
	volunteer := volunteerSite(nodetest.New(t).StartChatter(node.Config{}))
	var hasJoined atomic.Bool
	joining := Join(func(_ context.Context, text string) (string, error) {
		if !strings.Contains(text, "good") {
			return "", errors.New("bad invite")
		}
		return "abc123", nil
	})
	page := browse(t, serve(t, "", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if hasJoined.Load() {
			volunteer.ServeHTTP(w, r)
		} else {
			joining.ServeHTTP(w, r)
		}
	})))
	page.do(chromedp.SendKeys("#invite", "bad\r"))
	page.await("#join-refusal", "textContent", "bad invite")
	page.do(chromedp.SendKeys("#invite", "good\r"))
	page.await("#join-state", "textContent", "abc123")
	hasJoined.Store(true)
	page.do(chromedp.WaitReady("#prompt"))
	page.await("#notice", "textContent", "abc123")
	page.await("#local", "textContent", "0 of 66 slices")
}
