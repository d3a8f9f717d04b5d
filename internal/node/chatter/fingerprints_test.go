package chatter

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// find returns the versions that have left a fingerprint.
func (f *fingerprints) find(prints []fingerprint) ([]string, error) {
	matches, _, err := f.look(prints, nil)
	return matches[0].versions, err
}

func TestTheVersionThatKnowsMostOfAConversationGoesOn(t *testing.T) {
	f := newFingerprints(t.TempDir(), false, nil)
	user := func(text string) engine.Message { return engine.Message{Role: "user", Content: text} }
	// converse has a version give the replies, which follow their questions.
	converse := func(version string, before []engine.Message, texts ...string) []engine.Message {
		messages := slices.Clone(before)
		for pair := range slices.Chunk(texts, 2) {
			messages = append(messages, user(pair[0]))
			reply := engine.Message{Role: "assistant", Content: pair[1]}
			f.newTrail("m", version, messages).end(reply, false)
			messages = append(messages, reply)
		}
		return messages
	}
	old := converse("old", nil, "Kestrels?", "They hover.", "Hi", "Hello!", "Owls?", "They hoot.", "Thanks!", "You're welcome!")
	converse("new", nil, "Hi", "Hello!", "Peru?", "Lima.", "Thanks!", "You're welcome!")
	greeted := append(converse("old", nil, "Hi", "Hello!"), user("A story?"))
	story := f.newTrail("m", "old", greeted)
	story.grow("Once upon a time")
	story.end(engine.Message{Role: "assistant", Content: "Once upon a time"}, false)
	call := engine.Message{Role: "assistant", Calls: []engine.Call{{Name: "search", Arguments: `{"for": "` + strings.Repeat("a", maxOpeningBytes) + `"}`}}}
	f.newTrail("m", "old", []engine.Message{user("At noon: search.")}).end(call, false)
	for name, c := range map[string]struct {
		messages []engine.Message
		want     string
	}{
		"a window that ends in a common exchange":     {old[4:], "old"},
		"a window that begins with a common exchange": {old[2:6], "old"},
		"a conversation that was moved on purpose":    {converse("new", old, "Geese?", "They honk."), "new"},
		"a common exchange and a short opening":       {append(greeted, engine.Message{Role: "assistant", Content: "Once"}), "old"},
		"reasoning within the content":                {[]engine.Message{old[0], {Role: "assistant", Content: "<think>Hm.</think>\n" + old[1].Content}}, "old"},
		"a long call after a rewritten question":      {[]engine.Message{user("At one: search."), call}, "old"},
	} {
		if got := f.recognise(clues("m", append(slices.Clone(c.messages), user("Go on."))), nil); !slices.Equal(got.used, []string{c.want}) {
			t.Errorf("%s: got %+v, want %s", name, got, c.want)
		}
	}
}

func TestAnUnreadableFileCastsDoubtOnlyOnItsOwnVersion(t *testing.T) {
	dir := t.TempDir()
	// A link to itself cannot be read.
	if err := os.Symlink(filepath.Join(dir, "a1"), filepath.Join(dir, "a1")); err != nil {
		t.Fatal(err)
	}
	f := newFingerprints(dir, false, nil)
	example := []engine.Message{{Role: "user", Content: "cat"}, {Role: "assistant", Content: "chat"}, {Role: "user", Content: "dog"}}
	if got := f.recognise(clues("b", example), []string{"b1"}); got.suspects != nil {
		t.Errorf("for another model, got %+v", got)
	}
	if got := f.recognise(clues("a", example), []string{"a2", "a1"}); !slices.Equal(got.suspects, []string{"a1"}) || got.readErr == nil {
		t.Errorf("for its own model, got %+v", got)
	}
}

func TestConversationsThatOpenAlikeKeepTheirOwnVersions(t *testing.T) {
	conversation := func(system, arguments string) []engine.Message {
		return []engine.Message{
			{Role: "system", Content: system},
			{Role: "user", Content: "What is the weather?"},
			{Role: "assistant", Calls: []engine.Call{{Name: "weather", Arguments: arguments}}},
		}
	}
	f := newFingerprints(filepath.Join(t.TempDir(), "replies"), true, nil)
	byVersion := map[string][]engine.Message{
		"1": conversation("Help Alice.", `{"city":"Oslo"}`),
		"2": conversation("Help Alice.", `{"city":"Lima"}`),
		"3": conversation("Help Bob.", `{"city":"Oslo"}`),
	}
	for version, messages := range byVersion {
		turn := contexts("m", messages)[2]
		f.add(version, false, append(turn.whole(messages[2]), turn.opening(""))...)
	}
	byVersion["2"][2].Calls[0].Arguments = `{ "city": "Lima" }`
	for version, messages := range byVersion {
		if got := f.recognise(clues("m", messages), nil).used; !slices.Equal(got, []string{version}) {
			t.Errorf("the conversation with version %s was taken for one with %q", version, got)
		}
	}
}

func TestFingerprintsOutliveOtherVersionsChatsAndATornWrite(t *testing.T) {
	dir := t.TempDir()
	open := func() *fingerprints { return newFingerprints(dir, false, slog.New(slog.DiscardHandler)) }
	before := hashOf("before")
	after := hashOf("after")
	if err := os.WriteFile(filepath.Join(dir, "old"), append(before[:], 1, 2, 3), 0o600); err != nil {
		t.Fatal(err)
	}
	f := open()
	f.add("old", true, after)
	f.add("new", true, make([]fingerprint, 2*maxFingerprints)...)
	for _, p := range []fingerprint{before, after} {
		if got, _ := open().find([]fingerprint{p}); !slices.Equal(got, []string{"old"}) {
			t.Errorf("found %q", got)
		}
	}
	if info, err := os.Stat(filepath.Join(dir, "new")); err != nil || info.Size() > int64(maxFingerprints*fingerprintBytes) {
		t.Errorf("the file has grown without a bound: %v, %v", info, err)
	}
}

func TestAShortOpeningOutlivesAKillButNotAWholeReply(t *testing.T) {
	dir := t.TempDir()
	asked := []engine.Message{{Role: "user", Content: "Is it so?"}}
	next := append(slices.Clone(asked), engine.Message{Role: "assistant", Content: "Yes"}, engine.Message{Role: "user", Content: "Why?"})
	trail := newFingerprints(dir, false, nil).newTrail("m", "old", asked)
	trail.grow("Yes")
	if got := newFingerprints(dir, false, nil).recognise(clues("m", next), nil).used; len(got) != 1 {
		t.Errorf("after a kill, found %q", got)
	}
	trail.end(engine.Message{Role: "assistant", Content: "Yes, but not always."}, false)
	if got := newFingerprints(dir, false, nil).recognise(clues("m", next), nil).used; len(got) != 0 {
		t.Errorf("after a whole reply, found %q", got)
	}
}

func TestAnOpeningThatTwoVersionsShareDecidesNothing(t *testing.T) {
	f := newFingerprints(t.TempDir(), false, nil)
	asked := []engine.Message{{Role: "user", Content: "Tell me a story."}}
	for version, reply := range map[string]string{"old": "Once upon a time there was a hawk.", "new": "Once upon a time a kestrel flew."} {
		trail := f.newTrail("m", version, asked)
		trail.grow(reply)
		trail.end(engine.Message{Role: "assistant", Content: reply}, version == "new")
	}
	for kept, wantSuspects := range map[string]bool{"": true, "Once": true, "Once upon a time there": true, "Once upon a time there was a hawk.": false} {
		next := append(slices.Clone(asked), engine.Message{Role: "assistant", Content: kept}, engine.Message{Role: "user", Content: "Go on."})
		if got := f.recognise(clues("m", next), nil); slices.Contains(got.used, "new") || slices.Contains(got.suspects, "old") != wantSuspects {
			t.Errorf("%q gave %+v", kept, got)
		}
	}
}

func TestFingerprintsAreNeitherLostNorForgottenWhileTheirFolderFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		open := func() *fingerprints { return newFingerprints(dir, false, slog.New(slog.DiscardHandler)) }
		open().add("old", true, hashOf("before"))
		open().add("other", true, hashOf("other before"))
		// A link to itself cannot be read.
		file := filepath.Join(dir, "old")
		aside := filepath.Join(t.TempDir(), "old")
		if err := errors.Join(os.Rename(file, aside), os.Symlink(file, file)); err != nil {
			t.Fatal(err)
		}
		f := open()
		go f.keepSaving(t.Context())
		f.add("old", true, hashOf("meanwhile"))
		if _, err := f.find([]fingerprint{hashOf("before")}); err == nil {
			t.Error("what could not be read was taken to be absent")
		}
		f.add("other", true, hashOf("other meanwhile"))
		for _, name := range []string{"other before", "other meanwhile"} {
			if got, _ := open().find([]fingerprint{hashOf(name)}); len(got) != 1 {
				t.Errorf("one version's file has hidden or held back another's: %s", name)
			}
		}
		synctest.Wait()
		os.Rename(aside, file)
		time.Sleep(time.Minute)
		for _, name := range []string{"before", "meanwhile"} {
			if got, err := open().find([]fingerprint{hashOf(name)}); len(got) != 1 {
				t.Errorf("%s: found %q (%v)", name, got, err)
			}
		}
	})
}

func TestACallIsRecognisedAfterItsDefaultsAreFilledIn(t *testing.T) {
	f := newFingerprints(t.TempDir(), false, nil)
	// call has a version answer a question with a call, and returns the call's ID.
	call := func(version, question, arguments string) string {
		trail := f.newTrail("m", version, []engine.Message{{Role: "user", Content: question}})
		reply := engine.Message{Role: "assistant"}
		reply.Append(trail.identify(engine.Piece{Call: &engine.Call{Name: "weather", Arguments: arguments}}))
		trail.end(reply, false)
		return reply.Calls[0].ID
	}
	const filled = `{"city": "Paris", "unit": "celsius"}`
	oldID := call("old", "Paris?", `{"city": "Paris"}`)
	newID := call("new", "Paris?", filled)
	onlyOldID := call("old", "And Paris?", `{"city": "Paris"}`)
	for name, c := range map[string]struct {
		question, id string
		want         []string
	}{
		"the old version's call": {"Paris?", oldID, []string{"old"}},
		"the new version's call": {"Paris?", newID, []string{"new"}},
		"a rewritten question":   {"At noon: Paris?", onlyOldID, []string{"old"}},
		"the client's own id":    {"And Paris?", "1", []string{"old"}},
		"a made-up example":      {"Is it hot?", "1", nil},
	} {
		got := f.recognise(clues("m", []engine.Message{
			{Role: "user", Content: c.question},
			{Role: "assistant", Calls: []engine.Call{{ID: c.id, Name: "weather", Arguments: filled}}},
			{Role: "tool", CallID: c.id, Content: "Sunny"},
		}), nil)
		if !slices.Equal(got.used, c.want) || got.suspects != nil {
			t.Errorf("%s: got %+v, want %s", name, got, c.want)
		}
	}
}

func TestAStoppedReplyIsRecognisedInATrimmedHistory(t *testing.T) {
	f := newFingerprints(t.TempDir(), false, nil)
	said := func(role, content string) engine.Message { return engine.Message{Role: role, Content: content} }
	computed := strings.Repeat("It hovers. ", 30)
	trail := f.newTrail("m", "old", []engine.Message{said("user", "First"), said("assistant", "Yes."), said("user", "Second")})
	trail.grow(computed)
	trail.end(said("assistant", computed), true)
	for _, kept := range []int{20, 40, 200} {
		for question, want := range map[string][]string{"Second": {"old"}, "Another": nil} {
			got := f.recognise(clues("m", []engine.Message{said("user", question), said("assistant", computed[:kept]), said("user", "Third")}), nil)
			if !slices.Equal(got.used, want) || got.suspects != nil {
				t.Errorf("%d bytes after %q: got %+v, want %s", kept, question, got, want)
			}
		}
	}
}

func TestACallWithOtherArgumentsIsTheWeakestClue(t *testing.T) {
	question := engine.Message{Role: "user", Content: "The weather?"}
	call := func(city string) engine.Message {
		return engine.Message{Role: "assistant", Calls: []engine.Call{{Name: "weather", Arguments: `{"city": "` + city + `"}`}}}
	}
	judge := func(f *fingerprints, reply engine.Message) verdict {
		return f.recognise(clues("m", []engine.Message{question, reply, {Role: "tool", Content: "Sunny"}}), []string{"new", "old"})
	}
	start := func(dir string, private bool, version string, reply engine.Message, before ...engine.Message) *fingerprints {
		f := newFingerprints(filepath.Join(dir, "replies"), private, nil)
		f.newTrail("m", version, append(before, question)).end(reply, false)
		return f
	}

	dir := t.TempDir()
	start(dir, false, "old", call("Paris"), engine.Message{Role: "user", Content: "Hello"})
	if got := judge(start(dir, false, "new", call("Lyon")), call("Paris")); !slices.Equal(got.used, []string{"old"}) {
		t.Errorf("in a trimmed history, got %+v", got)
	}
	// Neither version knows the very call, and either may have made it.
	for _, private := range []bool{false, true} {
		dir = t.TempDir()
		start(dir, private, "old", call("Paris"))
		f := start(dir, private, "new", call("Lyon"))
		if got := judge(f, call("Paris, France")); got.used != nil || !slices.Contains(got.suspects, "old") {
			t.Errorf("with private %v, got %+v", private, got)
		}
		if got := judge(f, call("Lyon")); !slices.Equal(got.used, []string{"new"}) {
			t.Errorf("with private %v, the new version's own call got %+v", private, got)
		}
	}
}

func TestALooseClueDoesNotOutvoteTheVeryReply(t *testing.T) {
	f := newFingerprints(t.TempDir(), false, nil)
	said := func(role, content string) engine.Message { return engine.Message{Role: role, Content: content} }
	call := func(version, city string, before ...engine.Message) engine.Message {
		trail := f.newTrail("m", version, before)
		reply := engine.Message{Role: "assistant"}
		reply.Append(trail.identify(engine.Piece{Call: &engine.Call{Name: "weather", Arguments: `{"city": "` + city + `"}`}}))
		trail.end(reply, false)
		return reply
	}
	greeting := said("assistant", "How can I help?")
	question := said("user", "The weather?")
	old := call("old", "Paris", greeting, said("user", "Hello"), said("assistant", "Hi"), question)
	call("new", "Lyon", greeting, question)
	if got := f.recognise(clues("m", []engine.Message{greeting, question, old, said("tool", "Sunny")}), nil); !slices.Equal(got.used, []string{"old"}) {
		t.Errorf("got %+v", got)
	}
}

func TestASharedOpeningDoesNotOutrankTheWholeReply(t *testing.T) {
	f := newFingerprints(t.TempDir(), false, nil)
	question := engine.Message{Role: "user", Content: "And of Peru?"}
	answer := func(version, text string, before ...engine.Message) engine.Message {
		trail := f.newTrail("m", version, append(before, question))
		reply := engine.Message{Role: "assistant", Content: text}
		trail.grow(text)
		trail.end(reply, false)
		return reply
	}
	own := answer("one", "The capital city is Lima.", engine.Message{Role: "user", Content: "Of Chile?"}, engine.Message{Role: "assistant", Content: "Santiago."})
	answer("other", "The capital city is Cusco.")
	if got := f.recognise(clues("m", []engine.Message{question, own, {Role: "user", Content: "Go on."}}), nil); !slices.Equal(got.used, []string{"one"}) {
		t.Errorf("got %+v", got)
	}
}

func TestAnOpeningThatTwoVersionsMayShareLeavesTheDoubt(t *testing.T) {
	const lima, cusco = "The capital city is Lima, on the coast.", "The capital city is Cusco, in the hills."
	question := engine.Message{Role: "user", Content: "And of Peru?"}
	answer := func(f *fingerprints, version, text string, cutOff bool, before ...engine.Message) {
		trail := f.newTrail("m", version, append(before, question))
		trail.grow(text)
		trail.end(engine.Message{Role: "assistant", Content: text}, cutOff)
	}
	judge := func(f *fingerprints, text string) verdict {
		return f.recognise(clues("m", []engine.Message{question, {Role: "assistant", Content: text}, {Role: "user", Content: "Go on."}}), []string{"new", "old"})
	}
	for _, cutOff := range []bool{false, true} {
		dir := filepath.Join(t.TempDir(), "replies")
		answer(newFingerprints(dir, true, nil), "old", lima, false)
		restarted := newFingerprints(dir, true, nil)
		answer(restarted, "new", cusco, cutOff)
		if got := judge(restarted, lima[:24]); !slices.Contains(got.suspects, "old") {
			t.Errorf("after a private restart, with cutOff %v, got %+v", cutOff, got)
		}
		// A reply that was stopped can be known only by its opening.
		if got := judge(restarted, cusco[:24]); slices.Contains(got.suspects, "old") == cutOff {
			t.Errorf("after a private restart, with cutOff %v, the new version's own reply got %+v", cutOff, got)
		}
	}

	f := newFingerprints(t.TempDir(), false, nil)
	answer(f, "old", lima, true, engine.Message{Role: "user", Content: "Of Chile?"}, engine.Message{Role: "assistant", Content: "Santiago."})
	answer(f, "new", cusco, false)
	if got := judge(f, lima[:24]); got.used != nil || !slices.Contains(got.suspects, "old") {
		t.Errorf("a stopped reply in a trimmed history got %+v", got)
	}
}

func TestTheSameReplyToAnotherQuestionLeavesAPrivateMachinesDoubt(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "replies")
	reply := engine.Message{Role: "assistant", Content: strings.Repeat("It hovers. ", 10)}
	ask := func(question string) []engine.Message { return []engine.Message{{Role: "user", Content: question}} }
	newFingerprints(dir, true, nil).newTrail("m", "old", ask("One")).end(reply, false)
	restarted := newFingerprints(dir, true, nil)
	restarted.newTrail("m", "new", ask("Two")).end(reply, false)
	for question, wantDoubt := range map[string]bool{"One": true, "Two": false} {
		got := restarted.recognise(clues("m", append(ask(question), reply, ask("Go on.")[0])), []string{"new", "old"})
		if slices.Contains(got.suspects, "old") != wantDoubt {
			t.Errorf("after %q, got %+v", question, got)
		}
	}
}

func TestAFewBytesOfAReplyAreRecognisedInATrimmedHistory(t *testing.T) {
	said := func(role, content string) engine.Message { return engine.Message{Role: role, Content: content} }
	const computed = "It hovers in the wind, and then it dives."
	for _, cutOff := range []bool{true, false} {
		dir := t.TempDir()
		trail := newFingerprints(dir, false, nil).newTrail("m", "old",
			[]engine.Message{said("system", "It is noon."), said("user", "First"), said("assistant", "Yes."), said("user", "Second")})
		trail.grow(computed)
		trail.end(said("assistant", computed), cutOff)
		f := newFingerprints(dir, false, nil)
		kept := []string{"<think>The user asks"}
		for n := 1; n < minTellingBytes; n++ {
			kept = append(kept, computed[:n])
		}
		for _, text := range kept {
			// In OpenAI's responses, a request may end with the reply.
			for _, next := range [][]engine.Message{{said("user", "Third")}, nil} {
				judge := func(question string) verdict {
					return f.recognise(clues("m", append([]engine.Message{said("user", question), said("assistant", text)}, next...)), nil)
				}
				// The start of a finished reply may as well be a made-up example.
				if got := judge("Second"); slices.Contains(got.used, "old") != cutOff || slices.Contains(got.suspects, "old") == cutOff {
					t.Errorf("with cutOff %v, %q got %+v", cutOff, text, got)
				}
				if got := judge("Another"); got.used != nil || got.suspects != nil {
					t.Errorf("%q after another question got %+v", text, got)
				}
			}
		}
	}
}

func TestOnlyTheVeryTextOfAStoppedReplyDispelsAPrivateMachinesDoubt(t *testing.T) {
	const lima, cusco = "The capital city is Lima, on the coast.", "The capital city is Cusco, in the hills."
	asked := []engine.Message{{Role: "user", Content: "And of Peru?"}}
	dir := filepath.Join(t.TempDir(), "replies")
	newFingerprints(dir, true, nil).newTrail("m", "old", asked).end(engine.Message{Role: "assistant", Content: lima}, false)
	f := newFingerprints(dir, true, nil)
	trail := f.newTrail("m", "new", asked)
	trail.grow(cusco)
	check := func(when string, stopped bool) {
		for text, isNew := range map[string]bool{lima[:24]: false, lima[:31]: false, cusco[:24]: stopped, cusco[:3]: stopped} {
			next := append(slices.Clone(asked), engine.Message{Role: "assistant", Content: text}, asked[0])
			if got := f.recognise(clues("m", next), []string{"new", "old"}); slices.Contains(got.used, "new") != isNew || slices.Contains(got.suspects, "old") == isNew {
				t.Errorf("%s, %q got %+v", when, text, got)
			}
		}
	}
	check("before the reply has ended", true)
	trail.end(engine.Message{Role: "assistant", Content: cusco}, true)
	check("after the stop", true)

	dir = filepath.Join(t.TempDir(), "replies")
	newFingerprints(dir, true, nil).newTrail("m", "old", asked).end(engine.Message{Role: "assistant", Content: lima}, false)
	f = newFingerprints(dir, true, nil)
	trail = f.newTrail("m", "new", asked)
	trail.grow(cusco)
	trail.end(engine.Message{Role: "assistant", Content: cusco}, false)
	check("after a whole reply", false)
}
