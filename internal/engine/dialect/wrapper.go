package dialect

import (
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// learnWrapper finds the tags in which the model encloses its answer, if it has any. Templates have the same tags for other things,
// such as the results of tools, so their source is only a hint.
func (t *Template) learnWrapper(special []Token) {
	// These are the tags of Hunyuan and of ERNIE.
	for _, tags := range []pair{{"<answer>", "</answer>"}, {"<response>", "</response>"}} {
		if strings.Contains(t.source, tags.open) && strings.Contains(t.source, tags.end) && t.wrapsAnswers(tags, special) {
			t.wrapper = tags
		}
	}
}

func (t *Template) wrapsAnswers(tags pair, special []Token) bool {
	reasoning := engine.Request{Effort: engine.EffortOn}
	user := engine.Message{Role: "user", Content: probe + "asked"}
	around := func(said string) (before, after string) {
		prompt, _ := t.render(reasoning, []engine.Message{user, {Role: "assistant", Content: said}, user})
		before, after, _ = strings.Cut(prompt, probe+"said")
		return trimRight(before), trimLeft(after)
	}
	before, _ := around(probe + "said")
	wrappedBefore, _ := around(tags.open + probe + "said" + tags.end)
	prompt, _ := t.render(reasoning, []engine.Message{user})
	header, _, _ := strings.Cut(prompt, user.Content)
	var (
		writesThem   = strings.HasSuffix(before, tags.open) || strings.HasSuffix(trimRight(prompt), tags.open)
		removesThem  = strings.Contains(before, user.Content) && wrappedBefore == before
		asksForThem  = strings.Contains(header, tags.open) && strings.Contains(header, tags.end)
		hasTokens    = slices.ContainsFunc(special, func(token Token) bool { return token.Text == tags.open })
		hasOtherUses = strings.Contains(t.renderToolLoop(engine.Request{}), tags.open)
	)
	return writesThem || removesThem || asksForThem || (hasTokens && !hasOtherUses)
}
