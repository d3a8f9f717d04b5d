package web

import (
	"errors"
	"math"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
)

func TestARetryThatIsStoppedLeavesNoBrokenReplyUnmarked(t *testing.T) {
	t.Parallel()
	var chats atomic.Int32
	asked, release := make(chan struct{}), make(chan struct{})
	defer close(release)
	page := pageThatReplies(t, func(_, _ string, out chatter.Callbacks) error {
		switch chats.Add(1) {
		case 1:
			return errors.Join(out.Piece(engine.Piece{Content: "half a"}), errors.New("broken off"))
		case 2:
			close(asked)
		default:
			out.Piece(engine.Piece{Content: "so far"})
		}
		<-release
		return nil
	})
	page.say("hello")
	page.click(".retry")
	<-asked
	page.click("#send")
	page.await(".retry", "textContent", "Retry")
	page.want(`document.querySelector("#messages .error").textContent.includes("broken off")`, "true")
	page.click(".retry")
	page.await(".assistant", "textContent", "so far")
	page.click("#send")
	page.await(".retry", "textContent", "Retry")
	page.want(`document.querySelector(".assistant").textContent.trim() + document.querySelector("#messages .error").textContent`, "so far")
}

func TestThePageKeepsADraftAndExplainsABrokenConnection(t *testing.T) {
	t.Parallel()
	page := scriptedPage(t)
	page.await("#send", "matches(':enabled')", "true")
	page.do(chromedp.SendKeys("#prompt", "a draft"), chromedp.Reload())
	page.await("#send", "matches(':enabled')", "true")
	page.want(`document.querySelector("#prompt").value`, "a draft")
	page.text(`String(window.fetch = ((real) => (url, options) =>
		options?.method === "PUT" ? Promise.reject(new TypeError("Failed to fetch")) : real(url, options))(fetch))`)
	page.say("")
	page.await("#messages .error", "textContent", "connection to Kestrel")
	page.want(`String(sessionStorage.draft).includes("a draft")`, "false")
}

func TestThePageSaysThatNothingWasRemovedUntilTheChatChanges(t *testing.T) {
	t.Parallel()
	page := browse(t, serve(t, "", siteWith(nodetest.New(t).StartDonor(node.Config{DiskBytes: math.MaxInt64}), nil)))
	page.await("#kept", "textContent", "slice")
	page.want(`document.querySelector("#kept").textContent.includes("PB")`, "false")
	page.text(`String(window.confirm = () => true, window.fetch = ((real) => async (url, options) =>
		String(url).endsWith("ui/remove") ? new Response("0") : real(url, options))(fetch))`)
	page.click("#remove:not([hidden])")
	page.await("#remove-refusal", "textContent", "No disk was freed")
	page.click("#new")
	page.want(`document.querySelector("#remove-refusal").textContent`, "")
}

func TestThePageSaysThatTheDiskIsSmallerThanTheDonation(t *testing.T) {
	t.Parallel()
	page := browse(t, serve(t, "", siteWith(nodetest.New(t).StartDonor(node.Config{DiskBytes: 1e15}), nil)))
	page.await("#kept", "textContent", "the disk has room for only")
	page.await("#limits", "textContent", "which needs a size")
}

func TestAMessageThatWasNeverSentIsNotSaidToHaveHadAReply(t *testing.T) {
	t.Parallel()
	page := scriptedPage(t)
	page.await("#send", "matches(':enabled')", "true")
	page.text(`String(window.fetch = ((real) => (url, options) =>
		options?.method === "PUT" ? Promise.reject(new TypeError("Failed to fetch")) : real(url, options))(fetch))`)
	page.say("hello")
	page.await("#messages .error", "textContent", "connection to Kestrel")
	page.click("#conversations button:first-child")
	page.await("#messages footer", "textContent", "later replies will not see this message")
	page.do(chromedp.Reload())
	page.await("#messages .error", "textContent", "never reached Kestrel")
}
