//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"math"
	"strings"
	"unicode/utf8"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/grammar"
)

// noToken is what a grammar is shown in place of a token that it must refuse.
const noToken token = -1

// A constraint restricts a reply's tokens to those that a grammar allows.
//
// The grammar has a control character in place of each tag that is a token, and is shown that character's token in place of the
// tag's. So text that only spells a tag does not pass for it. GBNF's own rules for tokens cannot do this, because llama.cpp lets
// one match in the middle of a token, and then ends the process. See journal/markup-is-tokens.md.
type constraint struct {
	lib    *library
	handle samplerHandle
	// text is the grammar, in GBNF.
	text string
	// shownAs has the tokens that the grammar is not shown as they are.
	shownAs map[token]token
	// fragments has the text of each token that is not whole characters, and partial is the character with which the reply breaks off.
	fragments map[token]string
	partial   string
}

// fragments returns constraint.fragments.
func (v vocabulary) fragments() map[token]string {
	found := make(map[token]string)
	for t := range token(v.size) {
		if text := v.text(t); !utf8.ValidString(text) {
			found[t] = text
		}
	}
	return found
}

// spoilsText reports whether a token would make the reply invalid UTF-8. llama.cpp allows some such tokens, and ends the
// process when it is given one that completes an overlong U+0000.
func (c *constraint) spoilsText(t token) bool {
	text, isFragment := c.fragments[t]
	if !isFragment {
		return c.partial != ""
	}
	whole, _ := engine.WholeRunes(c.partial + text)
	return !utf8.ValidString(whole)
}

// disguises returns what a grammar is to be shown in place of each tag, and of each ordinary token that would pass for one.
func (v vocabulary) disguises(standIns map[int]rune) map[token]token {
	shownAs := make(map[token]token)
	if len(standIns) == 0 {
		return shownAs
	}
	byText := make(map[string]token)
	for t := range token(v.size) {
		if text := v.text(t); strings.ContainsFunc(text, grammar.IsStandIn) {
			shownAs[t] = noToken
			byText[text] = t
		}
	}
	for id, standIn := range standIns {
		shownAs[token(id)] = noToken
		if t, found := byText[string(standIn)]; found {
			shownAs[token(id)] = t
		}
	}
	return shownAs
}

func (c *constraint) shown(t token) token {
	if other, found := c.shownAs[t]; found {
		return other
	}
	return t
}

func (c *constraint) allows(t token) bool {
	only := &candidate{token: c.shown(t)}
	if only.token == noToken || c.spoilsText(t) {
		return false
	}
	c.lib.apply(c.handle, &candidateList{first: only, count: 1})
	return only.logit == 0
}

// restrict rules out the candidates that the grammar does not allow. They must be the whole vocabulary, in order.
func (c *constraint) restrict(candidates []candidate) {
	for t := range c.fragments { // llama.cpp itself lets no other token follow half a character.
		if c.spoilsText(t) {
			candidates[t].logit = float32(math.Inf(-1))
		}
	}
	for t, other := range c.shownAs {
		if other == noToken {
			candidates[t].logit = float32(math.Inf(-1))
		} else {
			candidates[t].token = other
		}
	}
	c.lib.apply(c.handle, &candidateList{first: &candidates[0], count: uint64(len(candidates))})
	for t := range c.shownAs {
		candidates[t].token = t
	}
}

func (c *constraint) accept(t token) {
	_, c.partial = engine.WholeRunes(c.partial + c.fragments[t])
	c.lib.accept(c.handle, c.shown(t))
}
