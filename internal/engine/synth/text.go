package synth

import (
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// A token is one word of a conversation, with its hidden state as it passes through the layers.
type token struct {
	hidden state
	// opensTurn marks the first token of a message, which does not reuse the previous token's
	// experts.
	opensTurn bool
}

const replyRole = "assistant"

// A transcript turns a conversation into tokens. As in a real model, each token depends on all the
// text up to it and on nothing after it. So when a conversation grows, its earlier turns pick the
// same experts as they did before.
type transcript struct{ seen state }

func (t *transcript) absorb(text string) { t.seen = t.seen.mix(digest([]byte(text))) }

// next returns the token that predicts the word after the text so far.
func (t *transcript) next() token { return token{hidden: t.seen} }

// read returns the tokens of a prompt, and leaves t ready for the reply.
func (t *transcript) read(messages []engine.Message) (tokens []token) {
	for _, m := range messages {
		t.absorb(m.Role)
		for i, word := range strings.Fields(m.Signed()) {
			if m.Role == replyRole {
				// Leave the word of an earlier reply's token out of that token's state. When the
				// reply was generated, the token picked its experts before its word was chosen, and
				// it must pick the same ones now.
				tokens = append(tokens, t.next())
				t.absorb(word)
			} else {
				t.absorb(word)
				tokens = append(tokens, token{hidden: t.seen, opensTurn: i == 0})
			}
		}
	}
	t.absorb(replyRole)
	return tokens
}

// TopicOf returns the Script.Topic that Chat uses. It is derived from the user's first message, so
// that a whole conversation has one topic.
func TopicOf(messages []engine.Message) int {
	for _, m := range messages {
		if m.Role == "user" {
			return int(digest([]byte(m.Content)) >> 33)
		}
	}
	return 0
}

// word turns a state into a made-up word of two or three syllables.
func word(s state) string {
	const consonants = "bdfghklmnprstvwz"
	const vowels = "aeiou"
	const endings = "lnrs"
	d := prng{seed: s}
	from := func(letters string) byte { return letters[d.below(uint64(len(letters)))] }
	var w []byte
	for range 2 + d.below(2) {
		w = append(w, from(consonants), from(vowels))
		if d.chance(one / 3) {
			w = append(w, from(endings))
		}
	}
	return string(w)
}
