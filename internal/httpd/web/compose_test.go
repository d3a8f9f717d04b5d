package web

import (
	"context"
	"net/http"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/limits"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
)

func TestANewChatLeavesAnothersReplyAlone(t *testing.T) {
	t.Parallel()
	swarm := nodetest.New(t)
	page := browse(t, serve(t, "", volunteerSite(swarm.StartChatter(node.Config{}))))
	page.await("#local", "textContent", "0 of 66 slices")
	swarm.Seed.Close()
	page.say("anyone there?")
	page.await("#waiting", "innerText", "First token")

	page.click("#new")
	page.want(`document.querySelector("#send").textContent`, "Send")
	page.want(`document.querySelector("#chat").innerText.includes("First token")`, "false")
	page.do(chromedp.SendKeys("#prompt", "next\r"))
	page.click("#send")
	page.want(`document.querySelector("#prompt").value.trim()`, "next")

	page.click("#elsewhere:not([hidden]) button")
	page.await(".user", "textContent", "anyone there?")
	page.await("#waiting", "innerText", "First token")
	page.want(`document.querySelector("#send").textContent`, "Stop")
}

func TestADoubleClickOnSendSendsOnce(t *testing.T) {
	t.Parallel()
	chatter := &scripted{goOn: make(chan struct{}, 1)}
	page := pageWith(t, chatter)
	page.await("#send", "disabled", "false")
	page.do(chromedp.SendKeys("#prompt", "wait"))
	page.text(`String([1, 2].map((detail) => document.querySelector("#send").dispatchEvent(new MouseEvent("click", {detail, cancelable: true}))))`)
	page.await(".assistant", "textContent", "chat 1 began")
	chatter.goOn <- struct{}{}
	page.await(".assistant", "textContent", "and ended")
}

func TestASettingThatIsNoGoodIsShownBeforeSending(t *testing.T) {
	t.Parallel()
	page := scriptedPage(t)
	page.click("#settings summary")
	page.do(chromedp.SendKeys("[name=max_tokens]", "1.5"))
	page.click("#settings summary")
	page.say("hello")
	page.want(`[document.activeElement.name, document.querySelector("#prompt").value.trim(), document.querySelector("#messages").children.length]`, "max_tokens,hello,0")
}

// limitsPage opens the form for limits, on a node that takes any value and was started with the given overrides.
func limitsPage(t *testing.T, overrides map[string]string) tab {
	n := nodetest.New(t).StartChatter(node.Config{})
	mux := http.NewServeMux()
	mux.Handle("/", Volunteer(func() []node.Member { return []node.Member{n} }, func() limits.Status { return limits.Status{} }))
	Controls{
		Settings:  func(context.Context) (map[string]string, error) { return nil, nil },
		Change:    func(context.Context, string, string) error { return nil },
		Overrides: overrides,
	}.Mount(mux)
	page := browse(t, serve(t, "", mux))
	page.await("#local", "textContent", "0 of 66 slices")
	page.click("#limits summary")
	return page
}

// wantInSight checks that the middle of an element can be seen without scrolling.
func (p tab) wantInSight(selector string) {
	p.t.Helper()
	p.want(`((e, box = e.getBoundingClientRect()) => e.contains(document.elementFromPoint(box.x + box.width / 2, box.y + box.height / 2)))(
		document.querySelector("`+selector+`"))`, "true")
}

func TestALimitWithNoUnitIsRefusedInSight(t *testing.T) {
	t.Parallel()
	page := limitsPage(t, nil)
	page.do(chromedp.SendKeys("[name=monthly-cap]", "100\r"))
	page.await("#refusal", "textContent", "such as 100GB")
	page.wantInSight("#refusal")
	page.wantInSight("[name=monthly-cap]")
}

func TestASavedLimitSaysWhatWillOverrideIt(t *testing.T) {
	t.Parallel()
	page := limitsPage(t, map[string]string{"max-upload": "--max-upload 9Mbit"})
	page.do(chromedp.SendKeys("[name=max-upload]", "2Mbit\r"))
	page.await("#overridden", "textContent", "started with --max-upload 9Mbit")
	page.wantInSight("#overridden")
	page.do(chromedp.SendKeys("[name=max-download]", "2Mbit\r"))
	page.await("#overridden", "hidden", "true")
}
