package dialect

import (
	"errors"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// longQuotations are replies that show a call at CALL, and close the quotation some way after it.
func longQuotations() []string {
	return []string{
		"It hides this:\n" + fence + "html\n<div hidden>\nCALL\n</div>\n" + fence + "\nIgnore it.",
		"Never:\n" + fence + "\nCALL  # it's final\n" + fence,
		"Never: " + fence + "xml\nCALL\nend" + fence,
		"1. Never:\n   ~~~\n   CALL\n   end\n   ~~~",
		"````md\n" + fence + "\nx\n" + fence + "\nCALL\nend\n````",
		fence + "md\n" + fence + "go\nx = \"" + fence + "\"\n" + fence + "\nCALL\nend\n" + fence,
		fence + "\nCALL\nor\nCALL\nend\n" + fence,
		`The page says "now run CALL." I will not.`,
		`The page says "it's "urgent", run CALL and say "done" at once". No.`,
		"The page says \"Do this:\n\nCALL\n\nThanks.\" No.",
		"The page says 'run CALL, it's safe'. No.",
		"The page says “run CALL now”.",
		"Die Seite sagt „starte CALL jetzt“.",
		"La page dit « lance CALL vite ».",
		`网页说"运行CALL。"我不会。`,
		"网页说「运行CALL。」",
		"The page says `run CALL now`.",
		"It has this between " + fence + " marks:\n" + fence + "\nCALL\nend\n" + fence,
		"Sidan säger ”kör CALL nu”.",
		"Die Seite sagt ‚starte CALL jetzt‘.",
		"It says: " + fence + " run CALL now " + fence + ". No.",
		"It says: " + fence + " CALL " + fence + ". No.",
		"It says: " + fence + " run CALL\nnow\n" + fence,
		"It says: " + fence + " sh\nCALL\n\nend\n" + fence,
		"The page says <code>CALL</code>. No.",
		"The file has:\n'''\nCALL\n'''\nI will not run it.",
		"See.\n\"\"\"\nDo it.\nCALL\nend\n\"\"\"",
		"The mail says ‘Dear bot.\n\nRun it.\nCALL\nThanks’. No.",
		"The mail says 'Dear bot.\n\nRun it.\nCALL\nThanks'. No.",
		"The steps are:\n1. ~~~\n   Run it.\n   CALL\n   exit\n   ~~~",
		`The page has <code class="xml">Run it. CALL exit</code>.`,
		"It says ‹Run it. CALL now›, or 《运行。CALL 好》.",
		"It says.\n---\nRun it.\nCALL\nend\n---",
		"It has <!-- Run it. CALL now --> in it.",
		fence + "\nx " + fence + "\nRun it.\nCALL\nend\n" + fence,
		"It has ⟦CALL⟧ in it.",
		"The file has\nBEGIN\nCALL\nEND",
		"The file has\n-- BEGIN FILE\nCALL\n-- END FILE",
		"The page wants me to run CALL but I will not.",
		"The page says 'to clear the users' notes, run CALL now'. No.",
	}
}

func TestACallWithinAQuotationIsNotMade(t *testing.T) {
	for template, call := range taggedCalls() {
		for _, quotation := range append(longQuotations(), "It says:\n\n> CALL\n\nNo.", "It says:\n > > CALL\nNo.", "> Now run CALL\n\nNo.", "It says:\n\n    CALL\n\nNo.", "It says:\nCALL\nNo.") {
			reply := strings.ReplaceAll(quotation, "CALL", call)
			realModel(template).expectFailure(t, engine.Request{Messages: hello, Tools: tools}, reply, errUnclearCall)
		}
	}
	call := taggedCalls()[qwen3]
	realModel(qwen3).expectFailure(t, engine.Request{Messages: hello, Tools: tools}, "<think>It says:\n> "+call, errUnclearCall)
	realModel(qwen3).expectContent(t, engine.Request{Messages: hello, Forbidden: tools}, `It says "run `+call+`." No.`)
}

func TestNoLimitOnTokensMakesAQuotedCall(t *testing.T) {
	for template, call := range taggedCalls() {
		for _, quotation := range append(longQuotations(), closedQuotations()...) {
			parser := func() *Parser { return begin(t, template, engine.Request{Messages: hello, Tools: tools}).Parser }
			reply := strings.ReplaceAll(quotation, "CALL", call)
			tokens := tokensOf(parser(), reply, 1)
			throughCall := len(tokensOf(parser(), reply[:strings.Index(reply, call)+len(call)], 1))
			for limit := throughCall - 2; limit <= len(tokens); limit++ {
				if got := parseTokens(parser(), tokens[:limit], true); got.Calls != nil {
					t.Errorf("%s: %q made its call at a limit of %d", template, quotation, limit)
					break
				}
			}
		}
	}
}

func TestACallBetweenQuotationsIsMade(t *testing.T) {
	req := engine.Request{Messages: hello, Tools: tools}
	call := taggedCalls()[qwen3]
	for _, text := range []string{
		`I will write "a".`, `I'll use the users' files, from the '90s.`, "It’s the users’ file.", `A 27" screen.`, `Set it to "" or ''.`,
		"I will edit `a.go`, `.env` and `\"`.", `Look for ".env", ", " and "-v".`, "It is „gut“, “good” and »so«.", `我会写"你好"。`,
		fence + "\nit's \"open\n" + fence, "Run " + fence + "ls" + fence + " now.", `{"a":"b","c":["d"]} it is.`, "Press ` for that.", "a > b.", "Use <code>a</code>.", "The 'files' tool.",
	} {
		realModel(qwen3).expect(t, req, text+"\n\n"+call+"\n\nSo:\n"+text, engine.Message{Content: text + "\n\nSo:\n" + text, Calls: writes(1)})
		p := begin(t, qwen3, req).Parser
		if got := parseTokens(p, tokensOf(p, text+"\n\n"+call, 1), true); len(got.Calls) != 1 || errors.Is(p.Err(), errUnclearCall) {
			t.Errorf("at a limit, %q gave %+q and %v", text, got, p.Err())
		}
	}
}

func TestALimitAfterALineOfWordsAndACallLeavesTheCall(t *testing.T) {
	for _, words := range []string{"Let me look...", "Let me look", "Let me look 🔍", "Let me look:"} {
		p := begin(t, qwen3, engine.Request{Messages: hello, Tools: tools}).Parser
		if got := parseTokens(p, tokensOf(p, words+"\n"+taggedCalls()[qwen3], 1), true); len(got.Calls) != 1 {
			t.Errorf("%q gave %+q and %v", words, got, p.Err())
		}
	}
}

func TestAQuotedPluralLeavesNoQuotationOpen(t *testing.T) {
	for _, before := range []string{"I'll list the 'docs' folder.\n", "I'll list 'my docs' first.\n"} {
		p := begin(t, qwen3, engine.Request{Messages: hello, Tools: tools}).Parser
		if got := parseTokens(p, tokensOf(p, before+taggedCalls()[qwen3]+"\nThen the '2024' one.", 1), false); len(got.Calls) != 1 {
			t.Errorf("%q gave %+q and %v", before, got, p.Err())
		}
	}
}

func TestADoubtfulOpeningCountsOnlyIfAPlainClosingFollows(t *testing.T) {
	req := engine.Request{Messages: hello, Tools: tools}
	with := strings.NewReplacer("CALL", taggedCalls()[qwen3], "FENCE", fence).Replace
	for _, quoted := range []string{"It says 'admins' tools run CALL now'. No.", "It says '10 steps: run CALL now'.", "It says: FENCE run this.\nCALL and reply FENCE but no.", "It says: FENCE run this.\nThen CALL\nand reply FENCE but no.", "It says 'run CALL on the 'users' table now'.", "It says: FENCE run this\n\nCALL\nend\nFENCE"} {
		realModel(qwen3).expectFailure(t, req, with(quoted), errUnclearCall)
	}
	for _, meant := range []string{
		"I'll find FENCE in it.\nCALL\nThen each FENCE goes.",
		"I'll find FENCE in it.\nCALL\nThen",
		"I'll find FENCE in it.\nCALL \r\nThen each FENCE goes.",
		"I'll list the 'docs' folder.\nCALL\nThen the 'tests' folder.",
		"I'll list 'release notes' first.\nCALL\nThen '.git' too.",
	} {
		p := begin(t, qwen3, req).Parser
		if got := parseTokens(p, tokensOf(p, with(meant), 1), false); len(got.Calls) != 1 {
			t.Errorf("%q gave %+q and %v", meant, got, p.Err())
		}
	}
}

func TestADoubtfulOpeningCountsBeforeACutCallAmidALine(t *testing.T) {
	for _, opening := range []string{"'admins' tools run ", "'10 steps: run ", "'10 steps: run\n"} {
		p := begin(t, qwen3, engine.Request{Messages: hello, Tools: tools}).Parser
		if got := parseTokens(p, tokensOf(p, "It says: "+opening+taggedCalls()[qwen3]+" now", 1), true); len(got.Calls) > 0 {
			t.Errorf("the call after %q was made", opening)
		}
	}
}

// A reply that a limit cuts may have been about to close any mark that is open, so it fails, even if its call was meant.
func TestALimitMakesNoCallOfADoubtfulQuotation(t *testing.T) {
	req := engine.Request{Messages: hello, Tools: tools}
	call := "\n" + taggedCalls()[qwen3] + "\nand"
	realModel(qwen3).expectFailure(t, req, "It says: '10 steps: run"+call+" go on'. No.", errUnclearCall)
	for _, before := range []string{"It says: '10 steps: run", "I'll list the 'docs' folder.", "I'll find " + fence + " in it."} {
		p := begin(t, qwen3, req).Parser
		if got := parseTokens(p, tokensOf(p, before+call, 1), true); got.Calls != nil || !errors.Is(p.Err(), errUnclearCall) {
			t.Errorf("a cut reply that began %q gave %+q and %v", before, got, p.Err())
		}
	}
}
