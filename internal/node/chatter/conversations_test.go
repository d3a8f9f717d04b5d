package chatter_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
	"github.com/kestrel-commons/kestrel/internal/node/swarmdir"
)

// talk returns a conversation whose texts are the user's and the assistant's in turn.
func talk(texts ...string) (messages []engine.Message) {
	for i, text := range texts {
		messages = append(messages, engine.Message{Role: []string{"user", "assistant"}[i%2], Content: text})
	}
	return messages
}

var errHungUp = errors.New("the client has hung up")

// answer returns a reply and its version. If stopAfter is positive, the client hangs up after so many pieces.
func answer(t *testing.T, n *node.Chatter, model string, stopAfter int, messages []engine.Message) (reply, version string) {
	t.Helper()
	// Only a reply to "at length" is long enough to be recognised by itself.
	tokens := 5
	if messages[0].Content == "at length" {
		tokens = 20
	}
	_, err := n.Chat(t.Context(), model, engine.Request{Messages: messages, MaxTokens: tokens}, chatter.Callbacks{
		Version: func(v chatter.Version) { version = v.Ref },
		Piece: func(p engine.Piece) error {
			reply += p.Content
			if stopAfter--; stopAfter == 0 {
				return errHungUp
			}
			return nil
		},
	})
	if err != nil && !errors.Is(err, errHungUp) {
		t.Fatal(err)
	}
	return reply, version
}

// replaceModel publishes other weights under the model's name, and returns their NAME@VERSION once n has heard of them.
func replaceModel(t *testing.T, s *nodetest.Swarm, n *node.Chatter) string {
	t.Helper()
	return replaceModelAgain(t, s, n, 1)
}

// replaceModelAgain is like replaceModel, with weights that differ for each round.
func replaceModelAgain(t *testing.T, s *nodetest.Swarm, n *node.Chatter, round uint64) string {
	t.Helper()
	spec := synth.DefaultSpec()
	spec.Seed += round
	spec.Layers = 2
	spec.Experts = 16
	spec.SliceBytes = 2000
	spec.DenseBytes = 4000
	file := filepath.Join(t.TempDir(), "new.gguf")
	if err := synth.Generate(file, spec); err != nil {
		t.Fatal(err)
	}
	m, err := s.Operator.Publish(t.Context(), file, publish.Options{Name: s.Model.Name(), ChunkBytes: 500})
	if err != nil {
		t.Fatal(err)
	}
	s.Await("the chatter hears of the new version", func() bool {
		_, listed := n.Metadata().Catalog().Model(m.ID())
		return listed
	})
	return inventory.FullName(m)
}

func pullWhole(t *testing.T, n *node.Chatter, model string) {
	t.Helper()
	if _, err := n.Pull(t.Context(), model, true); err != nil {
		t.Fatal(err)
	}
}

func TestAConversationIsRecognisedAfterAStopAnEditOrARestart(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	cfg := node.Config{DataDir: t.TempDir()}
	n := s.StartChatter(cfg)
	model := s.Model.Name()
	pullWhole(t, n, model)
	first, old := answer(t, n, model, 0, talk("one"))
	second, _ := answer(t, n, model, 0, talk("one", first, "two"))
	stopped, _ := answer(t, n, model, 3, talk("stop this"))
	long, _ := answer(t, n, model, 0, talk("at length"))
	newest := replaceModel(t, s, n)
	// Another conversation opens with the same words on the new version.
	others, _ := answer(t, n, model, 0, talk("one"))

	cases := map[string]struct {
		messages []engine.Message
		want     string
	}{
		"unchanged":           {talk("one", first, "go on"), old},
		"stopped":             {talk("stop this", stopped, "go on"), old},
		"stopped in transit":  {talk("stop this", strings.Fields(stopped)[0], "go on"), old},
		"an edited reply":     {talk("one", first, "two", "something else", "go on"), old},
		"a trimmed history":   {talk("two", second, "go on"), old},
		"a reworded question": {talk("reworded", long, "go on"), old},
		"a new system prompt": {append([]engine.Message{{Role: "system", Content: "It is noon."}}, talk("one", first, "go on")...), old},
		"the other one":       {talk("one", others, "go on"), newest},
		"a made-up label":     {talk("one", "Yes", "go on"), newest},
		"a made-up call":      {[]engine.Message{talk("one")[0], {Role: "assistant", Calls: []engine.Call{{Name: "f", Arguments: "{}"}}}, talk("go on")[0]}, newest},
		"a made-up example":   {talk("one", "1 is a number", "go on"), newest},
	}
	for _, when := range []string{"at first", "after a restart"} {
		for name, c := range cases {
			if _, got := answer(t, n, model, 0, c.messages); got != c.want {
				t.Errorf("%s, %s: the reply is from %s, want %s", when, name, got, c.want)
			}
		}
		n.Close()
		n = s.StartChatter(cfg)
	}
}

// expectDoubt fails the test unless a conversation is refused with an error that says how to go on with either version.
func expectDoubt(t *testing.T, n *node.Chatter, model string, messages []engine.Message, versions ...string) error {
	t.Helper()
	_, err := n.Chat(t.Context(), model, engine.Request{Messages: messages, MaxTokens: 5}, chatter.Callbacks{Piece: func(engine.Piece) error { return nil }})
	if _, refused := errors.AsType[*engine.RequestError](err); !refused {
		t.Fatalf("the chat ended with %v", err)
	}
	for _, version := range versions {
		if !strings.Contains(err.Error(), chatter.Continuing(version)) {
			t.Errorf("%s is not in the error: %v", version, err)
		}
	}
	return err
}

func TestAFewBytesOfAWholeReplyGetNeitherVersionUnasked(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	cfg := node.Config{DataDir: t.TempDir()}
	n := s.StartChatter(cfg)
	model := s.Model.Name()
	pullWhole(t, n, model)
	first, old := answer(t, n, model, 0, talk("one"))
	// While there is only one version, there is nothing to doubt.
	answer(t, n, model, 0, talk("one", first[:2], "before"))
	newest := replaceModel(t, s, n)
	kept := talk("one", first[:2], "go on")
	expectDoubt(t, n, model, kept, old, newest)
	n.Close()
	n = s.StartChatter(cfg)
	expectDoubt(t, n, model, kept, old, newest)
	second, got := answer(t, n, chatter.Continuing(old), 0, kept)
	if _, next := answer(t, n, model, 0, talk("one", first[:2], "go on", second, "and on")); got != old || next != old {
		t.Errorf("the conversation named %s once, and went on with %s and %s", old, got, next)
	}
}

func TestAPrivateChatterNeverChangesAConversationsVersionAfterARestart(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	cfg := node.Config{DataDir: t.TempDir(), Private: true}
	n := s.StartChatter(cfg)
	restart := func() {
		n.Close()
		n = s.StartChatter(cfg)
	}
	model := s.Model.Name()
	pullWhole(t, n, model)
	first, old := answer(t, n, model, 0, talk("one"))
	restart()
	second, _ := answer(t, n, model, 0, talk("one", first, "two"))
	newest := replaceModel(t, s, n)
	restart()
	forgotten := talk("one", first, "two", second, "three")
	err := expectDoubt(t, n, model, forgotten, old, newest)

	fresh, _ := answer(t, n, model, 0, talk("afresh"))
	if _, got := answer(t, n, model, 0, talk("afresh", fresh, "go on")); got != newest {
		t.Errorf("a new conversation went on with %s", got)
	}

	_, file, _ := strings.Cut(err.Error(), "delete the file ")
	if saved, err := os.ReadFile(file); err != nil || len(saved) > 0 {
		t.Fatalf("the chatter has saved %q (%v)", saved, err)
	}
	os.Remove(file)
	if _, got := answer(t, n, model, 0, forgotten); got != newest {
		t.Errorf("once the old version's conversations were over, the reply came from %s", got)
	}
}

func TestAPrivateChatterSavesNoFingerprintOfAConversation(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	cfg := node.Config{DataDir: t.TempDir(), Private: true}
	n := s.StartChatter(cfg)
	model := s.Model.Name()
	pullWhole(t, n, model)
	first, old := answer(t, n, model, 0, talk("one"))
	replaceModel(t, s, n)
	if _, got := answer(t, n, model, 0, talk("one", first, "two")); got != old {
		t.Errorf("the conversation moved from %s to %s", old, got)
	}
	if _, err := os.Stat(filepath.Join(swarmdir.Find(cfg.DataDir, n.Metadata().Catalog().Root), swarmdir.Replies)); err == nil {
		t.Error("the chatter has saved fingerprints")
	}
	n.Close()
	n = s.StartChatter(cfg)
	if _, got := answer(t, n, chatter.Continuing(old), 0, talk("one", first, "two")); got != old {
		t.Errorf("a client that named its version, %s, got %s", old, got)
	}
}

func TestTheListedVersionCanBeNamedOnANewMachine(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	listed := inventory.FullName(s.Model)
	if _, got := answer(t, s.StartChatter(node.Config{}), listed, 0, talk("one")); got != listed {
		t.Errorf("the reply is from %s, want %s", got, listed)
	}
	n := s.StartChatter(node.Config{})
	pullWhole(t, n, listed)
	if _, err := n.Show(t.Context(), listed[:len(listed)-11]); err == nil {
		t.Error("one digit was taken for a version")
	}
}

func TestOnlyMissingWeightsSendAChatToAnOlderVersion(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	n := s.StartChatter(node.Config{})
	model := s.Model.Name()
	pullWhole(t, n, model)
	replaceModel(t, s, n)
	pullWhole(t, n, model)
	n.SetPaused("paused")

	// A synthetic model refuses every schema, so the error shows whether another version was thought of.
	_, err := n.Chat(t.Context(), model, engine.Request{Messages: talk("one"), Schema: []byte(`{"type":"object"}`)},
		chatter.Callbacks{Piece: func(engine.Piece) error { return nil }})
	if _, refused := errors.AsType[*engine.RequestError](err); !refused || strings.Contains(err.Error(), "another version") {
		t.Errorf("the chat ended with %v", err)
	}
}

func TestAContinuingNameHasAForecast(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	n := s.StartChatter(node.Config{})
	old := inventory.FullName(s.Model)
	for _, when := range []string{"on a new machine", "after a replacement"} {
		f, err := n.Forecast(t.Context(), chatter.Continuing(old))
		if err != nil || f.Model.Name+"@"+f.Model.Version != old {
			t.Fatalf("%s, the forecast is of %+v, with the error %v", when, f.Model, err)
		}
		if when == "on a new machine" {
			replaceModel(t, s, n)
		}
	}
}

func TestTheAdviceAfterAPrivateRestartFitsAMadeUpGreeting(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	cfg := node.Config{DataDir: t.TempDir(), Private: true}
	n := s.StartChatter(cfg)
	model := s.Model.Name()
	_, old := answer(t, n, model, 0, talk("one"))
	newest := replaceModel(t, s, n)
	n.Close()
	n = s.StartChatter(cfg)
	greeted := talk("", "How can I help?", "two")[1:]
	if err := expectDoubt(t, n, model, greeted, old, newest); !strings.Contains(err.Error(), "no made-up greeting") {
		t.Errorf("the advice is: %v", err)
	}
	if _, got := answer(t, n, chatter.Continuing(newest), 0, greeted); got != newest {
		t.Errorf("the reply is from %s, want %s", got, newest)
	}
}

func TestTheAdviceAfterAPrivateRestartFitsAClientThatRewritesItsQuestions(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	cfg := node.Config{DataDir: t.TempDir(), Private: true}
	n := s.StartChatter(cfg)
	model := s.Model.Name()
	_, old := answer(t, n, model, 0, talk("one"))
	newest := replaceModel(t, s, n)
	n.Close()
	n = s.StartChatter(cfg)
	long, _ := answer(t, n, model, 0, talk("at length"))
	advice := expectDoubt(t, n, model, talk("reworded", long, "go on"), old, newest).Error()
	if before, _, _ := strings.Cut(advice, chatter.Continuing(newest)); strings.Contains(before, "new one") || !strings.Contains(advice, "unchanged") {
		t.Errorf("the advice is: %s", advice)
	}
}

func TestAnotherSwarmsModelDoesNotGoOnWithAConversation(t *testing.T) {
	t.Parallel()
	for _, private := range []bool{false, true} {
		first := nodetest.New(t)
		cfg := node.Config{DataDir: t.TempDir(), Private: private}
		n := first.StartChatter(cfg)
		model := first.Model.Name()
		whole, began := answer(t, n, model, 0, talk("one"))
		n.Close()

		second := nodetest.New(t)
		n = second.StartChatter(cfg)
		if _, got := answer(t, n, model, 0, talk("one", whole, "the same weights")); got != began {
			t.Fatalf("the reply is from %s, want %s", got, began)
		}
		n.Close()

		third := nodetest.New(t)
		other := replaceModel(t, third, third.StartChatter(node.Config{}))
		n = third.StartChatter(cfg)
		for _, kept := range []string{whole, whole[:2]} {
			if err := expectDoubt(t, n, model, talk("one", kept, "go on"), other); !strings.Contains(err.Error(), began) {
				t.Errorf("the error does not name %s: %v", began, err)
			}
		}
		fresh, _ := answer(t, n, model, 0, talk("one"))
		if _, got := answer(t, n, model, 0, talk("one", fresh, "go on")); got != other {
			t.Errorf("a new conversation went on with %s", got)
		}
		answer(t, n, chatter.Continuing(other), 0, talk("one", whole, "go on"))
	}
}

func TestARefusalNamesEveryVersionThatAConversationMayHaveBegunWith(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	cfg := node.Config{DataDir: t.TempDir(), Private: true}
	n := s.StartChatter(cfg)
	model := s.Model.Name()
	reply, first := answer(t, n, model, 0, talk("one"))
	second := replaceModel(t, s, n)
	answer(t, n, model, 0, talk("two"))
	third := replaceModelAgain(t, s, n, 2)
	n.Close()
	n = s.StartChatter(cfg)
	advice := expectDoubt(t, n, model, talk("one", reply, "go on"), first, second, third).Error()
	for _, ref := range []string{first, second} {
		if _, version, _ := strings.Cut(ref, "@"); !strings.Contains(advice, filepath.Join(swarmdir.Unrecorded, version)) {
			t.Errorf("the advice lacks the file of %s: %s", ref, advice)
		}
	}
	// Only this helps if the data folder is older than the conversation's version.
	if !strings.Contains(advice, "kestrel.version") {
		t.Errorf("the advice does not say how to find the version: %s", advice)
	}
}
