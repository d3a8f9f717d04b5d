package chatter

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"strings"
	"unicode"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// Chat programs send no id for a conversation, so it is recognised by its earlier messages. Each reply leaves some
// fingerprints, which are kept under the version of the model that gave it. A later request is from the same
// conversation if one of its replies has one of those fingerprints.

// fingerprint is a short hash of a reply, or of its opening, together with some of the messages before it.
type fingerprint [8]byte

// A reply's openings get fingerprints too, so that it is recognised wherever it was stopped. Their lengths are zero and
// the powers of two.
const (
	maxOpeningBytes = 64
	// minTellingBytes is the shortest opening that a made-up example is unlikely to share with a real reply. Shorter ones
	// are taken back when a reply ends whole, and from then on only cast doubt on a conversation's being new.
	minTellingBytes = 16
)

// turnContext holds hashes of what came before a reply.
type turnContext struct {
	model fingerprint
	// system covers the system messages, which chat programs may change between turns.
	system fingerprint
	// history covers all the other messages, and last covers only the last of them.
	history, last fingerprint
}

// contexts returns what came before each message, and lastly what comes before the next reply.
func contexts(model string, messages []engine.Message) []turnContext {
	start := hashOf(model)
	all := []turnContext{{start, start, start, start}}
	for i, m := range messages {
		next := all[i]
		text := hashMessage(withoutInlineReasoning(m))
		if m.Role == "system" {
			next.system = hashOf(next.system, text)
		} else {
			next.history = hashOf(next.history, text)
			next.last = hashOf(start, text)
		}
		all = append(all, next)
	}
	return all
}

// exact is the fingerprint of a reply in a conversation in which nothing has changed.
func (t turnContext) exact(reply fingerprint) fingerprint {
	return hashOf("exact", t.system, t.history, reply)
}

// anySystem is the fingerprint of a reply in a conversation whose system messages may have changed.
func (t turnContext) anySystem(reply fingerprint) fingerprint {
	return hashOf("any system", t.history, reply)
}

// anyHistory is the fingerprint of a reply in a conversation whose earlier messages may have been dropped or edited.
func (t turnContext) anyHistory(reply fingerprint) fingerprint {
	return hashOf("any history", t.last, reply)
}

// opening is the fingerprint of a reply that may have been stopped or edited after the given text.
func (t turnContext) opening(text string) fingerprint {
	if len(text) < minTellingBytes {
		return hashOf("short opening", t.system, t.history, text)
	}
	return hashOf("opening", t.history, text)
}

// openingInAnyHistory is like opening, in a conversation whose earlier messages may have been dropped or edited.
func (t turnContext) openingInAnyHistory(text string) fingerprint {
	return hashOf("opening in any history", t.last, text)
}

// endedEmpty is the fingerprint of a reply that ended whole with neither content nor calls, in a conversation whose earlier
// messages may have been dropped or edited. It is taken back at once, since a turn that failed looks the same.
func (t turnContext) endedEmpty() fingerprint { return hashOf("ended empty", t.last) }

// anyArguments is the fingerprint of a reply whose calls may have had their arguments changed, as by a client that fills in
// their defaults.
func (t turnContext) anyArguments(reply engine.Message) fingerprint {
	sum := hashOf("any arguments", t.history, strings.TrimSpace(reply.Content))
	for _, call := range reply.Calls {
		sum = hashOf(sum, call.Name)
	}
	return sum
}

// callID is the fingerprint of a reply that has a call with the given ID, whatever else has changed.
func (t turnContext) callID(id string) fingerprint { return hashOf("call id", t.model, id) }

// whole returns the fingerprints that a reply leaves at its end.
func (t turnContext) whole(reply engine.Message) []fingerprint {
	text := hashMessage(reply)
	prints := []fingerprint{t.exact(text), t.anySystem(text), t.anyHistory(text)}
	if len(reply.Calls) > 0 {
		prints = append(prints, t.anyArguments(reply))
	}
	return append(prints, t.alone(reply)...)
}

// alone returns the fingerprint of a reply whose question may have been rewritten, unless the reply is too short to tell.
func (t turnContext) alone(reply engine.Message) []fingerprint {
	size := len(strings.TrimSpace(reply.Content))
	for _, call := range reply.Calls {
		size += len(call.Name) + len(canonicalArguments(call))
	}
	if size < maxOpeningBytes {
		return nil
	}
	return []fingerprint{hashOf("alone", t.model, hashMessage(reply))}
}

// A trail records the fingerprints of one reply as it grows. Each is recorded before the client has its text, since the
// client may hang up and go on at any moment. A nil trail records nothing.
type trail struct {
	// recorded means that record has been called.
	recorded bool
	prints   *fingerprints
	version  string
	turn     turnContext
	// next is the length of the next opening to record.
	next  int
	short []fingerprint
	// content is the reply's content so far. It is guarded by prints.mu.
	content string
	// hasCall means that the reply has had a tool call.
	hasCall bool
}

// newTrail returns the trail of the reply to some messages. A client that names a version needs one too, since it may not next time.
func (f *fingerprints) newTrail(model, version string, messages []engine.Message) *trail {
	if len(messages) == 0 {
		return nil
	}
	return &trail{prints: f, version: version, turn: contexts(model, messages)[len(messages)]}
}

// grow records the openings of the reply's content so far.
func (t *trail) grow(content string) {
	if t == nil {
		return
	}
	content = strings.TrimLeftFunc(content, unicode.IsSpace)
	t.prints.noteUnfinished(t, content)
	var prints []fingerprint
	for ; t.next <= min(len(content), maxOpeningBytes); t.next = max(2*t.next, 1) {
		openings := []fingerprint{t.turn.opening(content[:t.next]), t.turn.openingInAnyHistory(content[:t.next])}
		if t.next < minTellingBytes {
			t.short = append(t.short, openings...)
		}
		prints = append(prints, openings...)
	}
	if prints != nil {
		t.record(prints...) // The client may outlive a power cut here, with whatever it has been sent.
	}
}

// identify returns a piece whose call, if it has one, has a random ID. It records the ID of the reply's first call.
func (t *trail) identify(piece engine.Piece) engine.Piece {
	if t == nil || piece.Call == nil {
		return piece
	}
	call := *piece.Call
	call.ID = engine.NewCallID()
	if !t.hasCall {
		t.record(t.turn.callID(call.ID))
	}
	t.hasCall = true
	return engine.Piece{Call: &call}
}

// end records the reply, which is whole unless it was cut off.
func (t *trail) end(reply engine.Message, cutOff bool) {
	if t == nil {
		return
	}
	reply = withoutInlineReasoning(reply)
	prints := t.turn.whole(reply)
	if !cutOff {
		t.prints.noteFinished(t)
		for _, opening := range t.short {
			prints = append(prints, opening.cancellation())
		}
		if len(reply.Calls) == 0 && strings.TrimSpace(reply.Content) == "" {
			prints = append(prints, t.turn.endedEmpty(), t.turn.endedEmpty().cancellation())
		}
	}
	t.record(prints...)
}

// record saves some of the reply's fingerprints.
func (t *trail) record(prints ...fingerprint) {
	t.prints.add(t.version, true, prints...)
	if !t.recorded {
		t.recorded = true
		t.prints.renewContinuity()
	}
}

// longestOpening returns the longest opening of a reply's content that has a fingerprint.
func longestOpening(content string) string {
	content = strings.TrimSpace(content)
	n := maxOpeningBytes
	for n > len(content) {
		n /= 2
	}
	return content[:n]
}

// withoutInlineReasoning returns a reply without the reasoning that some clients put at the start of its content. If that
// reasoning is not closed, the reply was stopped within it, and has no content.
func withoutInlineReasoning(m engine.Message) engine.Message {
	if m.Role == "assistant" && strings.HasPrefix(strings.TrimSpace(m.Content), "<think>") {
		_, m.Content, _ = strings.Cut(m.Content, "</think>")
	}
	return m
}

// hashMessage hashes a message, without what chat programs change: reasoning, the ids of calls, the layout of their
// arguments, and white space around a text.
func hashMessage(m engine.Message) fingerprint {
	sum := hashOf(m.Role, strings.TrimSpace(m.Content))
	for _, call := range m.Calls {
		sum = hashOf(sum, call.Name, canonicalArguments(call))
	}
	return sum
}

func canonicalArguments(call engine.Call) []byte {
	var arguments any
	_ = json.Unmarshal([]byte(call.Arguments), &arguments) // Arguments that are not JSON count as none.
	canonical, _ := json.Marshal(arguments)                // What was decoded from JSON can be encoded.
	return canonical
}

func hashOf(parts ...any) fingerprint {
	h := sha256.New()
	for _, part := range parts {
		fmt.Fprintf(h, "%q", part)
	}
	return fingerprint(h.Sum(nil))
}
