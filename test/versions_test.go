//go:build unix

package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
)

// version returns the model's name, with its listed version.
func (s *swarm) version() string {
	return fmt.Sprintf("%s@%.12s", model, s.catalog().Models[0].Manifest)
}

func TestACachedPromptGetsTheReplacementsReply(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	chatter := s.volunteer()
	chatter.beginChat().wantReply(s.want)
	s.publish(generate(t, 2))
	s.awaitCatalog()
	chatter.beginChat().wantReply(s.want)

	s.tracker.kill()
	chat := chatter.beginChat()
	chat.wantReply(s.want)
	wantWords(t, chat.stderr.String(), s.version(), "No tracker")
}

func TestAReplacedModelDoesNotAnswerWhileTheTrackerCatchesUp(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	chatter := s.volunteer()
	chatter.beginChat().wantReply(s.want)
	s.tracker.kill()
	s.startTracker()
	s.publish(generate(t, 2))
	s.awaitCatalog()
	s.seed.kill() // so nothing can confirm the catalogue
	s.tracker.kill()
	s.startTracker()
	chatter.beginChat("--patience", "2s").fail("no reachable holder")
	s.startSeed()
	chatter.beginChat().wantReply(s.want)
}

func TestASeedConfirmsTheCatalogueOfASwarmWithNoDonor(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	chatter := s.insider(node.Config{})
	eventually(t, "the catalogue is confirmed", chatter.TrackerClient().Fresh)
	s.seed.kill()
	eventually(t, "the catalogue is in doubt", func() bool { return !chatter.TrackerClient().Fresh() })
}

func TestAThiefsModelNeverAnswersByItsBareName(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	genuineReply := s.want
	folder := filepath.Join(s.operator.data, "operator")
	backup := t.TempDir()
	check(t, os.CopyFS(backup, os.DirFS(folder)))

	// The thief is played by the operator's own machine, which then goes back to its folder as it was.
	s.publish(generate(t, 2))
	s.awaitCatalog()
	forgedReply := s.want
	forgedVersion := s.version()
	chatter := s.volunteer()
	chatter.run("pull", "--all", model)
	talker := s.insider(node.Config{})
	say(t, talker, prompt)
	s.seed.kill()
	check(t, os.RemoveAll(folder))
	check(t, os.CopyFS(folder, os.DirFS(backup)))
	s.operator.run("rotate-key", "--stolen")
	s.operator.run("rotate-key") // a node may hear only of a later charter
	s.startSeed()
	s.awaitCatalog()

	wantWords(t, chatter.run("list"), forgedVersion, inventory.Disowned)
	chatter.beginChat("--offline").fail("no reachable holder")
	outright := chatter.begin("run", "--offline", "--max-tokens", fmt.Sprint(tokens), forgedVersion, prompt)
	outright.wantReply(forgedReply)
	wantWords(t, outright.stderr.String(), "stolen key")
	chatter.beginChat().wantReply(genuineReply)

	newest := s.catalog().Version
	eventually(t, "the talker has heard", func() bool { return talker.Metadata().Catalog().Version == newest })
	if _, version := say(t, talker, prompt, forgedReply, "go on"); version.Ref != s.version() {
		t.Errorf("a conversation with the thief's model went on with %+v", version)
	}
}

// say continues a conversation, whose texts are the user's and the assistant's in turn.
func say(t *testing.T, n *node.Chatter, texts ...string) (reply string, version chatter.Version) {
	t.Helper()
	req := engine.Request{MaxTokens: tokens}
	for i, text := range texts {
		req.Messages = append(req.Messages, engine.Message{Role: []string{"user", "assistant"}[i%2], Content: text})
	}
	_, err := n.Chat(t.Context(), model, req, chatter.Callbacks{
		Version: func(v chatter.Version) { version = v },
		Piece:   func(piece engine.Piece) error { reply += piece.Content; return nil },
	})
	check(t, err)
	return reply, version
}

// Promise 3.
func TestAPulledModelOutlivesTheCatalogue(t *testing.T) {
	t.Parallel()
	replace := func(s *swarm) {
		s.publish(generate(s.t, 2))
		s.awaitCatalog()
	}
	for name, c := range map[string]struct {
		change func(*swarm, *machine)
		fate   string
	}{
		"withdrawn": {func(s *swarm, _ *machine) { s.operator.run("withdraw", model); s.awaitCatalog() }, inventory.Withdrawn},
		"replaced":  {func(s *swarm, _ *machine) { replace(s) }, inventory.Replaced},
		"replaced by one that is partly here": {func(s *swarm, chatter *machine) {
			replace(s)
			chatter.run("run", "--max-tokens", "1", model, "hello")
		}, inventory.Replaced},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSwarm(t)
			chatter, want, version := s.volunteer(), s.want, s.version()
			chatter.run("pull", "--all", model)
			c.change(s, chatter)
			wantWords(t, chatter.run("list"), version, c.fate)
			if got := chatter.run("run", "--max-tokens", fmt.Sprint(tokens), version, prompt); got != want {
				t.Errorf("asked for outright, it said %q", got)
			}

			s.tracker.kill()
			s.seed.kill()
			chatter.daemon("serve", "--patience", "2s") // so that the notice has to cross between processes
			chat := chatter.beginChat()
			chat.wantReply(want)
			wantWords(t, chat.stderr.String(), version, c.fate)
		})
	}
}

func TestAConversationKeepsItsVersion(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	chatter := s.insider(node.Config{})
	_, err := chatter.Pull(t.Context(), model, true)
	check(t, err)
	oldVersion := s.version()
	first, _ := say(t, chatter, prompt)
	want, _ := say(t, chatter, prompt, first, "go on")

	s.publish(generate(t, 2))
	newest := s.catalog().Version
	eventually(t, "the chatter has heard", func() bool { return chatter.Metadata().Catalog().Version == newest })
	if got, version := say(t, chatter, prompt); got != s.want || version.Ref != s.version() || version.Retired != "" {
		t.Errorf("a new conversation got %q from %+v, want %q", got, version, s.want)
	}
	if got, version := say(t, chatter, prompt, first, "go on"); got != want || version.Ref != oldVersion || version.Retired != inventory.Replaced {
		t.Errorf("the old conversation got %q from %+v, want %q", got, version, want)
	}
}

func TestPipedTextFollowsThePrompt(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	want := reference(t, s.file, "Summarise:\n\n"+prompt, tokens)
	for _, source := range [][]string{{model}, {"--file", s.file}} {
		cmd := exec.Command(kestrel, append(append([]string{"run", "--max-tokens", fmt.Sprint(tokens)}, source...), "Summarise:")...)
		cmd.Stdin = strings.NewReader(prompt + "\n")
		s.volunteer().spawn(cmd).wantReply(want)
	}
}
