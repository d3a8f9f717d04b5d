package web

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
)

const (
	shownReplies = `[...document.querySelectorAll(".assistant")].map((p) => p.textContent.trim())`
	// savedPaths is an expression for the replies of each stored conversation.
	savedPaths = `Object.keys(localStorage).filter((key) => key.startsWith("conversation "))
		.map((key) => JSON.parse(localStorage[key]).turns.map((turn) => turn.content).join(">")).sort().join(" | ")`
)

// exported returns a file as ed313c81 exports it, with one conversation. Each turn is ID:ATTEMPT:REPLY, and a reply that ends
// in a hyphen was exported before its end.
func exported(turns ...string) string {
	var list []map[string]any
	for _, turn := range turns {
		fields := strings.Split(turn, ":")
		content, cut := strings.CutSuffix(fields[2], "-")
		list = append(list, map[string]any{
			"id": fields[0], "attempt": json.Number(fields[1]), "prompt": "ask " + fields[0], "content": content, "reasoning": "", "cutShort": cut,
		})
	}
	text, _ := json.Marshal(map[string]any{
		"format": "kestrel-conversations-1", "conversations": []any{map[string]any{"id": "c", "model": "synthetic", "settings": struct{}{}, "turns": list}},
	})
	return fmt.Sprintf("new File([%q], 'chats.json')", text)
}

func (p tab) imports(file, outcome string) {
	p.t.Helper()
	p.text(`document.querySelector("#imported").textContent = ""`)
	p.give("#import-file", file)
	p.await("#imported", "textContent", outcome)
}

func TestAnImportIsTheUnionOfTwoTrees(t *testing.T) {
	t.Parallel()
	page := scriptedPage(t)
	page.await("#send", "disabled", "false")
	for _, step := range []struct {
		why   string
		turns []string
		want  string
	}{
		{"a new conversation", []string{"a:0:one", "b:0:tw-"}, "one>tw"},
		{"the rest of a reply", []string{"a:0:one", "b:0:two", "c:0:three"}, "one>two>three"},
		{"another way on", []string{"a:0:one", "b:0:two", "d:0:four"}, "one>two>four | one>two>three"},
		{"a Retry", []string{"a:0:one", "b:1:again", "e:0:five"}, "one>again>five | one>two>four | one>two>three"},
		{"another browser's Retry", []string{"a:0:one", "b:1:other"}, "one>again>five | one>other | one>two>four | one>two>three"},
	} {
		page.imports(exported(step.turns...), "Imported 1 conversation.")
		page.imports(exported(step.turns...), "here already")
		if got := page.text(savedPaths); got != step.want {
			t.Errorf("after %s, the browser has %q, want %q", step.why, got, step.want)
		}
	}
	page.imports(exported("a:0:one", "b:0:t-"), "here already")
	page.click("#conversations li :first-child")
	page.await("#messages li:nth-child(2) footer", "textContent", "/3")

	page.text(`String(Storage.prototype.setItem = function (key, value) { if (this === localStorage) throw new Error("full"); this[key] = value })`)
	page.imports(exported("a:1:new"), "no room for 1 more")
}

func TestRetryKeepsAFinishedReplyAsABranch(t *testing.T) {
	t.Parallel()
	page := scriptedPage(t)
	page.chat("one")
	retry := func(want string) {
		page.click(".retry")
		page.await(".assistant", "textContent", want)
		page.await("#send", "textContent", "Send")
	}
	retry("chat 2")
	page.click(`[aria-label="Earlier branch"]`)
	page.want(shownReplies, "chat 1 (one)")
	retry("chat 3")
	page.do(chromedp.Reload())
	page.await("footer", "textContent", "3/3")
	page.want(savedPaths, "chat 1 (one) | chat 2 (one) | chat 3 (one)")
}

func TestAStoppedRetryKeepsItsWordsBesideTheEarlierReply(t *testing.T) {
	t.Parallel()
	var chats atomic.Int32
	page := pageThatReplies(t, func(_, _ string, out chatter.Callbacks) error {
		if chats.Add(1) == 1 {
			return out.Piece(engine.Piece{Content: "whole"})
		}
		out.Piece(engine.Piece{Content: "so far"})
		<-t.Context().Done()
		return nil
	})
	page.say("hello")
	page.click(".retry")
	page.await(".assistant", "textContent", "so far")
	page.click("#send")
	page.await("footer", "textContent", "2/2")
	page.want(shownReplies+`+ "; " +`+savedPaths, "so far; so far | whole")
}

func TestTheOrderOfBranchesIsTheSameFromEachOfThem(t *testing.T) {
	t.Parallel()
	got := scriptedPage(t).text(`import("./assets/branches.js").then(({ alternatives }) => {
		const all = ["b", "a", "c"].map((id) => ({ id, turns: [{ id }] }));
		return all.map((open) => alternatives(open, all.filter((other) => other !== open), 0).map(({ id }) => id).join("")).join() })`)
	if got != "abc,abc,abc" {
		t.Errorf("the orders are %s", got)
	}
}

func TestRetryLeavesTheStoredReplyIfThereIsNoRoomForABranch(t *testing.T) {
	t.Parallel()
	page := scriptedPage(t)
	page.chat("one")
	page.text(`String(Storage.prototype.setItem = function (key, value) { if (!(key in this) && this === localStorage) throw new Error("full"); this[key] = value })`)
	page.click(".retry")
	page.await(".assistant", "textContent", "chat 2")
	page.await("#send", "textContent", "Send")
	page.want(`document.querySelector("#unsaved").hidden + " " + `+savedPaths, "false chat 1 (one)")
}

func TestAnAttachmentIsStoredOnceForAllBranches(t *testing.T) {
	t.Parallel()
	page := pageThatReplies(t, func(_, prompt string, out chatter.Callbacks) error {
		return out.Piece(engine.Piece{Content: fmt.Sprint(len(prompt), " bytes")})
	})
	page.await("#send", "disabled", "false")
	page.give("#attach-files", `new File(["x".repeat(1.5e6)], "long.txt")`)
	page.await("#attached", "textContent", "long.txt")
	page.say("a")
	for edits := range 5 {
		page.await(".assistant", "textContent", fmt.Sprint(1_500_026+edits, " bytes"))
		page.click(".edit")
		page.do(chromedp.SendKeys(".editor textarea", "a\r"))
	}
	page.await("footer", "textContent", "Retry")
	page.do(chromedp.Reload())
	page.await("footer", "textContent", "6/6")
	page.click(".retry")
	page.await("footer", "textContent", "7/7")
	page.await(".assistant", "textContent", "1500031 bytes")

	page.text("String(window.confirm = () => true)")
	page.click("#conversations [title=Delete]")
	page.want(`Object.keys(localStorage)`, "")
}

func TestWhatATabOfAnEarlierReleaseExportsCanBeImportedWhole(t *testing.T) {
	t.Parallel()
	for length, isShared := range map[int]bool{2000: false, 1_500_000: true} {
		var chats atomic.Int32
		page := pageThatReplies(t, func(_, _ string, out chatter.Callbacks) error {
			return out.Piece(engine.Piece{Content: fmt.Sprint("chat ", chats.Add(1))})
		})
		page.await("#send", "disabled", "false")
		page.give("#attach-files", fmt.Sprintf(`new File(["x".repeat(%d)], "long.txt")`, length))
		page.await("#attached", "textContent", "long.txt")
		page.say("a")
		page.await("footer", "textContent", "Retry")
		page.click(".retry")
		page.await("footer", "textContent", "2/2")
		page.await("#send", "textContent", "Send")

		// Such a tab exports the records as they are.
		page.text(`sessionStorage.file = JSON.stringify({ format: "kestrel-conversations-1",
			conversations: Object.keys(localStorage).filter((key) => key.startsWith("conversation ")).map((key) => JSON.parse(localStorage[key])) }), ""`)
		page.want(`sessionStorage.file.includes('{"stored":')`, fmt.Sprint(isShared))
		page.text("String(window.confirm = () => true)")
		page.click("#conversations [title=Delete]")
		page.want(`Object.keys(localStorage)`, "")
		page.imports(`new File([sessionStorage.file], "chats.json")`, "Imported 1 conversation.")
		got := page.text(`import("./assets/conversations.js").then(({ all }) => all().map(({ turns }) => turns[0].files[0].text.length).join())`)
		if want := fmt.Sprintf("%d,%[1]d", length); got != want {
			t.Errorf("the branches have attachments of %s characters, want %s", got, want)
		}
	}
}

func TestATextThatIsStoredAgainGetsANewKey(t *testing.T) {
	t.Parallel()
	got := scriptedPage(t).text(`import("./assets/texts.js").then(({ shared, sweep }) => {
		const store = () => shared("x".repeat(2000), "family", true).stored;
		const [first, same] = [store(), store()];
		sweep();
		return [first === same, first === store()].join() })`)
	if got != "true,false" {
		t.Errorf("a text has the same key before a sweep, and after it: %s", got)
	}
}

func TestTheEditBoxKeepsItsTextAndItsCursor(t *testing.T) {
	t.Parallel()
	const boxes = `[...document.querySelectorAll(".editor textarea")].map((box) => box.value)`
	page := scriptedPage(t)
	page.chat("one", "two")
	page.click("#messages li:first-child .edit")
	page.do(chromedp.SendKeys(".editor textarea", " more"))
	page.click("#messages li:last-child .edit")
	page.click("#messages li:first-child .edit")
	page.want(boxes, "one more,two")
	page.do(chromedp.Reload())
	page.await(".editor", "isConnected", "true")
	page.want(boxes, "one more,two")

	page.text(`{ const box = document.querySelector(".editor textarea"); box.focus(); box.setSelectionRange(2, 2);
		const key = Object.keys(localStorage).find((key) => key.startsWith("conversation "));
		localStorage[key] = JSON.stringify({ ...JSON.parse(localStorage[key]), savedAt: Date.now() + 1000 });
		String(dispatchEvent(new Event("storage"))) }`)
	page.want(`[document.activeElement.value, document.activeElement.selectionStart]`, "one more,2")
}

func TestASearchLooksOnlyAtWhatIsShown(t *testing.T) {
	t.Parallel()
	page := scriptedPage(t)
	page.await("#send", "disabled", "false")
	page.text(`localStorage["conversation c"] = JSON.stringify({ id: "c", settings: {}, savedAt: 1, turns: [{
		id: "t", attempt: 1, prompt: "hello", content: "hidden", reasoning: "", cutShort: true, files: [{ name: "p.jpg", text: "", picture: "data:,owl" }],
		earlier: { id: "t", prompt: "hello", content: "shown", reasoning: "" } }] })`)
	for words, want := range map[string]string{"shown": "1", "p.jpg": "1", "hidden": "0", "owl": "0"} {
		page.want(fmt.Sprintf(`(search.value = %q, search.oninput(), document.querySelectorAll("#conversations li").length)`, words), want)
	}
}

func TestMarkdownChangesNoNumberOrFormula(t *testing.T) {
	t.Parallel()
	page := scriptedPage(t)
	render := func(text, property string) string {
		return page.text(fmt.Sprintf(`import("./assets/markdown.js").then(({ render }) => {
			const box = document.createElement("div"); box.append(render(%q)); return String(box.%s).trim() })`, text, property))
	}
	for _, text := range []string{
		"20~25 minutes at 180~200 C", "~5 to ~6, or about~7", "3*4*5", "2**3**4", "(1+2)*3*(4+5)", "a*b + c*d", "2 * 3 * 4", "x[1]*y[2]*2",
		`\(a_1 * b_1\) and \[x_{1} \\ y_{2}\]`, `$\{a\} *b* _c_$`, "$$\n\\frac{1}{2} \\\\ \\, a_1 + b_1\n$$", `\\server\share`, "$5 < $6 & <b>",
		"2*π*5*3", "15%*200*3", "5²*3*4", "\\[\nx\n=\n5\n\\]", "$$\ny = 10\n- 3x\n> 7\n$$", `$ \|x\| = {a}_{1} + {b}_{2} $`, `C:\me\.ssh`, "f[1](2)",
	} {
		if got := render(text, "textContent"); got != text {
			t.Errorf("%q shows as %q", text, got)
		}
	}
	for text, want := range map[string]string{
		"**5**kg, *so* and ~~not~~ 这是**重要**的 \\*":    "<p><strong>5</strong>kg, <em>so</em> and <del>not</del> 这是<strong>重要</strong>的 *</p>",
		"*Hint: 3*4 is 12* (1)**Bold** Python**非常**": "<p><em>Hint: 3*4 is 12</em> (1)<strong>Bold</strong> Python<strong>非常</strong></p>",
		"So:\n$$\nx\n-\ny\n$$\nDone.":                "<p>So:</p>\n<p class=\"plain\">$$\nx\n-\ny\n$$</p><p>Done.</p>",
		"From $5 to **more**, or $6":                 "<p>From $5 to <strong>more</strong>, or $6</p>",
		"3. a\n7. *b*":                               "<ol start=\"3\">\n<li value=\"3\">a</li>\n<li value=\"7\"><em>b</em></li>\n</ol>",
	} {
		if got := render(text, "innerHTML"); got != want {
			t.Errorf("%q is drawn as %q", text, got)
		}
	}
}

func TestRemoveNamesEveryVersionThatItDeletes(t *testing.T) {
	t.Parallel()
	swarm := nodetest.New(t)
	n := swarm.StartChatter(node.Config{})
	if _, err := n.Pull(t.Context(), swarm.Model.Name(), true); err != nil {
		t.Fatal(err)
	}
	spec := synth.DefaultSpec()
	spec.Layers = 2
	spec.Experts = 8
	spec.SliceBytes = 1500
	spec.DenseBytes = 3000
	file := filepath.Join(t.TempDir(), "next.gguf")
	if err := synth.Generate(file, spec); err != nil {
		t.Fatal(err)
	}
	if _, err := swarm.Operator.Publish(t.Context(), file, publish.Options{Name: swarm.Model.Name(), ChunkBytes: 500}); err != nil {
		t.Fatal(err)
	}
	old := "kB of version " + inventory.VersionOf(swarm.Model.Hash())
	page := browse(t, serve(t, "", volunteerSite(n)))
	page.await("#local", "textContent", old)
	page.text(`String(window.confirm = (question) => void (document.body.asked = question))`)
	page.click("#remove:not([hidden])")
	page.await("body", "asked", old)
}
