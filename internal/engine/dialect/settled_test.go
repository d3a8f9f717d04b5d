package dialect

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// anyTag matches the parts of any family's markup that its vocabulary may have as tokens.
var anyTag = regexp.MustCompile(`｜DSML｜|</?[|\w"]+>|<｜tool[^>]*>|\[/?[A-Z_]+\]`)

// phrasesOf returns calls in the forms that a family's parser reads, parts of calls, and words.
func phrasesOf(d dialect) []string {
	const object = `{"name": "note", "arguments": {"text": "a b"}}`
	call := func(form pattern, name string) string {
		argument := strings.NewReplacer("$KEY", "text", "$TYPE", d.isString, "$VALUE", "a b").Replace(string(d.argument))
		return strings.NewReplacer("$NAME", name, "$INDEX", "0", "$HEADER", "", "$JSON", `{"text": "a b"}`, "$ARGUMENTS", argument).Replace(string(form))
	}
	usual := call(d.call, "note")
	return append([]string{
		usual, d.calls.open + usual + d.calls.end, d.calls.open + usual, call(d.call, " note"), call(d.call, "记录"), call(d.variant, "note"),
		object, d.call.opening() + object, object + d.call.closing(), d.call.opening(), d.call.closing(), d.calls.open, d.calls.end,
		d.think.open + "Hm." + d.think.end, "\n", ", ", " Some words.", "[1] ", d.answer, d.answerEnd,
	}, d.announcers...)
}

func TestWhatIsSettledIsHowTheWholeReplyBegins(t *testing.T) {
	tools := toolsOf([]engine.Tool{{Name: "note", Parameters: []byte("{}")}, {Name: "记录", Parameters: []byte("{}")}})
	tagOrRune := regexp.MustCompile(anyTag.String() + `|(?s:.)`)
	shown := func(pieces []engine.Piece) (text string) {
		for _, piece := range pieces {
			text += piece.Content
			if piece.Call != nil {
				text += fmt.Sprintf("\x00%v\x00", *piece.Call)
			}
		}
		return text
	}
	for _, family := range dialects() {
		phrases := phrasesOf(family)
		var special []Token
		for id, tag := range slices.Compact(slices.Sorted(slices.Values(anyTag.FindAllString(strings.Join(phrases, " "), -1)))) {
			special = append(special, Token{ID: id + 1, Text: tag, Special: true})
		}
		random := rand.New(rand.NewPCG(1, 2))
	replies:
		for n := range 150 {
			vocabulary := special[:len(special)*min(n%3, 1)]
			p := newParser(family.withVocabulary(family.think.open, vocabulary), "", tools)
			var reply, sent string
			for range 1 + random.IntN(4) {
				reply += phrases[random.IntN(len(phrases))]
			}
			var beginnings []string
			for _, text := range tagOrRune.FindAllString(reply, -1) {
				token := Token{Text: text}
				if i := slices.IndexFunc(vocabulary, func(tag Token) bool { return tag.Text == text }); i >= 0 {
					token = vocabulary[i]
				}
				if sent += shown(p.Feed(token)); !p.HoldsCalls() {
					continue
				}
				if settled, ok := p.Settled(); ok {
					beginnings = append(beginnings, sent+shown(settled.Parser.Finish(true)))
				}
			}
			whole := sent + shown(p.Finish(false))
			for _, beginning := range beginnings {
				if p.Err() == nil && !strings.HasPrefix(whole, beginning) {
					t.Errorf("with %d tags, %q gives %q, but %q was settled", len(vocabulary), reply, whole, beginning)
					break replies
				}
			}
		}
	}
}
