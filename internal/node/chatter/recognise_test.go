package chatter

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// holdTalk has a version give whole replies, each of which follows its question in texts. It returns the conversation.
func holdTalk(f *fingerprints, version string, texts ...string) (messages []engine.Message) {
	for pair := range slices.Chunk(texts, 2) {
		messages = append(messages, engine.Message{Role: "user", Content: pair[0]})
		reply := engine.Message{Role: "assistant", Content: pair[1]}
		trail := f.newTrail("m", version, messages)
		trail.grow(reply.Content)
		trail.end(reply, false)
		messages = append(messages, reply)
	}
	return messages
}

func judgeNextTurn(f *fingerprints, parts ...[]engine.Message) verdict {
	return f.recognise(clues("m", append(slices.Concat(parts...), engine.Message{Role: "user", Content: "And then?"})), []string{"new", "old"})
}

func TestACommonExchangeLeavesAPrivateMachinesDoubt(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "replies")
	old := holdTalk(newFingerprints(dir, true, nil), "old", "Plan my trip.", "Go to Peru.", "Thanks!", "You are welcome.")
	restarted := newFingerprints(dir, true, nil)
	fresh := holdTalk(restarted, "new", "Hi", "Hello!", "Fix my code.", "Add a comma.", "Thanks!", "You are welcome.")
	if got := judgeNextTurn(restarted, old); !slices.Contains(got.suspects, "old") {
		t.Errorf("the old conversation got %+v", got)
	}
	// A client has named the old version since, so both know that exchange.
	holdTalk(restarted, "old", "Plan a meal.", "Make soup.", "Thanks!", "You are welcome.")
	if got := judgeNextTurn(restarted, old); !slices.Contains(got.suspects, "old") {
		t.Errorf("beside another of its version, the old conversation got %+v", got)
	}
	for _, kept := range [][]engine.Message{fresh, fresh[2:]} {
		if got := judgeNextTurn(restarted, kept); !slices.Equal(got.used, []string{"new"}) {
			t.Errorf("%d messages of the new conversation got %+v", len(kept), got)
		}
	}
}

func TestAReplyThatNeverBeganIsNotTakenForOneOfAnotherConversation(t *testing.T) {
	unanswered := []engine.Message{{Role: "user", Content: "Go on."}, {Role: "assistant"}}
	for _, cutOff := range []bool{false, true} {
		f := newFingerprints(t.TempDir(), false, nil)
		old := holdTalk(f, "old", "Plan my trip.", "Go to Peru.")
		trail := f.newTrail("m", "old", append(slices.Clone(old), unanswered[0]))
		trail.grow("See Lima.")
		trail.end(engine.Message{Role: "assistant", Content: "See Lima."}, cutOff)
		fresh := holdTalk(f, "new", "Fix my code.", "Add a comma.")

		if got := judgeNextTurn(f, unanswered); got.used != nil || got.suspects != nil {
			t.Errorf("with cutOff %v, a new conversation got %+v", cutOff, got)
		}
		for want, before := range map[string][]engine.Message{"old": old, "new": fresh} {
			if got := judgeNextTurn(f, before, unanswered); !slices.Equal(got.used, []string{want}) {
				t.Errorf("with cutOff %v, the %s version's conversation got %+v", cutOff, want, got)
			}
		}
	}
}

func TestEmptyRepliesDoNotOutvoteAWholeOne(t *testing.T) {
	unanswered := []engine.Message{{Role: "user", Content: "Go on."}, {Role: "assistant"}}
	for _, stopped := range []engine.Message{{Role: "assistant", Content: "See Lima."}, {Role: "assistant", Reasoning: "Let me see."}} {
		f := newFingerprints(t.TempDir(), false, nil)
		old := holdTalk(f, "old", "Plan my trip.", "Go to Peru.")
		other := append(holdTalk(f, "new", "Fix my code.", "Add a comma."), unanswered[0])
		trail := f.newTrail("m", "new", other)
		trail.grow(stopped.Content)
		trail.end(stopped, true)
		if got := judgeNextTurn(f, old, unanswered, unanswered); !slices.Equal(got.used, []string{"old"}) {
			t.Errorf("beside %+v, got %+v", stopped, got)
		}
		if got := judgeNextTurn(f, unanswered); got.used != nil || got.suspects != nil {
			t.Errorf("beside %+v, a new conversation got %+v", stopped, got)
		}
	}
}

func TestAnEmptyReplyIsRecognisedByItsWholeHistory(t *testing.T) {
	f := newFingerprints(t.TempDir(), false, nil)
	asked := []engine.Message{{Role: "assistant", Content: "A made-up greeting."}, {Role: "user", Content: "Plan my trip."}}
	trail := f.newTrail("m", "old", asked)
	trail.grow("")
	trail.end(engine.Message{Role: "assistant", Reasoning: "Let me see."}, true)
	if got := judgeNextTurn(f, asked, []engine.Message{{Role: "assistant"}}); !slices.Equal(got.used, []string{"old"}) {
		t.Errorf("got %+v", got)
	}
}

func TestAnEmptyReplyAtTheStartOfATrimmedHistoryDecidesNothing(t *testing.T) {
	f := newFingerprints(t.TempDir(), false, nil)
	unanswered := []engine.Message{{Role: "user", Content: "Hi"}, {Role: "assistant"}}
	f.newTrail("m", "new", unanswered[:1]).end(engine.Message{Role: "assistant", Reasoning: "Let me see."}, true)
	if got := judgeNextTurn(f, unanswered, holdTalk(f, "old", "Plan my trip.", "Go to Peru.")); !slices.Equal(got.used, []string{"old"}) {
		t.Errorf("got %+v", got)
	}
}

func TestASharedOpeningAndACommonExchangeLeaveAPrivateMachinesDoubt(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "replies")
	old := holdTalk(newFingerprints(dir, true, nil), "old", "A story?", "Once upon a time a hawk flew.", "Thanks!", "You are welcome.")
	restarted := newFingerprints(dir, true, nil)
	holdTalk(restarted, "new", "A story?", "Once upon a time an owl slept.", "Thanks!", "You are welcome.")
	if got := judgeNextTurn(restarted, old); !slices.Contains(got.suspects, "old") {
		t.Errorf("got %+v", got)
	}
}

func TestTwoVersionsThatEachKnowAnotherReplyLeaveADoubt(t *testing.T) {
	f := newFingerprints(t.TempDir(), false, nil)
	// The old version's conversation has been trimmed to where another began, and its first reply has been cut.
	begun := holdTalk(f, "new", "Go on.", "Sure")
	rest := holdTalk(f, "old", "Hi", "Hello!", "Go on.", "Sure, here it is.", "Plan my trip.", "Go to Peru.")[4:]
	if got := judgeNextTurn(f, begun, rest); got.used != nil || !slices.Contains(got.suspects, "old") {
		t.Errorf("got %+v", got)
	}
}

func TestTwoRepliesThatAreCutToAnotherVersionsDoNotOutvoteAWholeOne(t *testing.T) {
	for own, other := range map[string]string{"old": "new", "new": "old"} {
		f := newFingerprints(t.TempDir(), false, nil)
		talk := holdTalk(f, own, "Hi", "Hello!", "Plan my trip.", "Go to Peru.", "When?", "Go in the spring. It is dry.", "How?", "Fly, and then walk.")[2:]
		others := holdTalk(f, other, "Plan a hike.", "Try Chile.", "When?", "Go in the spring.", "How?", "Fly")
		talk[3].Content = others[3].Content
		talk[5].Content = others[5].Content
		if got := judgeNextTurn(f, talk); got.used != nil || !slices.Contains(got.suspects, own) {
			t.Errorf("the %s version's conversation got %+v", own, got)
		}
		for _, kept := range [][]engine.Message{others, others[2:]} {
			if got := judgeNextTurn(f, kept); !slices.Equal(got.used, []string{other}) {
				t.Errorf("%d messages of the %s version's unchanged conversation got %+v", len(kept), other, got)
			}
		}
	}
}

func TestAnEarlierEmptyReplyIsRecognisedIfNoOtherReplyIs(t *testing.T) {
	for _, cutOff := range []bool{false, true} {
		f := newFingerprints(t.TempDir(), false, nil)
		talk := []engine.Message{{Role: "user", Content: "Plan my trip."}, {Role: "assistant"}}
		trail := f.newTrail("m", "old", talk[:1])
		trail.grow("")
		trail.end(engine.Message{Role: "assistant", Reasoning: "Let me see."}, cutOff)
		rewritten := []engine.Message{{Role: "user", Content: "Go on."}, {Role: "assistant", Content: "The user wrote this."}}
		if got := judgeNextTurn(f, talk, rewritten); !slices.Equal(got.used, []string{"old"}) {
			t.Errorf("with cutOff %v, got %+v", cutOff, got)
		}
	}
}

func TestAReplyThatEndedEmptyIsNotForgottenInATrimmedHistory(t *testing.T) {
	dir := t.TempDir()
	f := newFingerprints(dir, false, nil)
	empty := holdTalk(f, "old", "Plan my trip.", "Go to Peru.", "Go on.", "")[2:]
	fresh := holdTalk(f, "new", "Fix my code.", "Add a comma.")
	f = newFingerprints(dir, false, nil)
	// A new conversation whose first turn has failed looks the same.
	if got := judgeNextTurn(f, empty); got.used != nil || !slices.Contains(got.suspects, "old") {
		t.Errorf("the empty reply alone got %+v", got)
	}
	for _, talk := range [][]engine.Message{slices.Concat(fresh, empty), slices.Concat(empty, fresh)} {
		if got := judgeNextTurn(f, talk); !slices.Equal(got.used, []string{"new"}) {
			t.Errorf("%+v got %+v", talk, got)
		}
	}
}
