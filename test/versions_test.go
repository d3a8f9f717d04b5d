//go:build unix

package test

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/node"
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
		"withdrawn": {func(s *swarm, _ *machine) { s.operator.run("withdraw", model); s.awaitCatalog() }, node.Withdrawn},
		"replaced":  {func(s *swarm, _ *machine) { replace(s) }, node.Replaced},
		"replaced by one that is partly here": {func(s *swarm, chatter *machine) {
			replace(s)
			chatter.run("run", "--max-tokens", "1", model, "hello")
		}, node.Replaced},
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
	say := func(texts ...string) string {
		req := engine.Request{MaxTokens: tokens}
		for i, text := range texts {
			req.Messages = append(req.Messages, engine.Message{Role: []string{"user", "assistant"}[i%2], Content: text})
		}
		var reply engine.Message
		_, err := chatter.Chat(t.Context(), model, req, func(piece engine.Piece) error { reply.Append(piece); return nil })
		check(t, err)
		return reply.Content
	}
	first := say(prompt)
	want := say(prompt, first, "go on")

	s.publish(generate(t, 2))
	version := s.catalog().Version
	eventually(t, "the chatter has heard", func() bool { return chatter.Metadata().Catalog().Version == version })
	if got := say(prompt); got != s.want {
		t.Errorf("a new conversation got %q, want %q", got, s.want)
	}
	if got := say(prompt, first, "go on"); got != want {
		t.Errorf("the old conversation got %q, want %q", got, want)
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
