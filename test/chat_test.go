//go:build unix

package test

import (
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"

	"github.com/kestrel-commons/kestrel/internal/httpd/control"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// client is the official one.
type client struct{ openai.Client }

func newClient(baseURL string) *client {
	return &client{openai.NewClient(option.WithBaseURL(baseURL), option.WithAPIKey("unused"), option.WithMaxRetries(0))}
}

func (c *client) reply(t *testing.T, model string, tokens int, stream bool) (string, error) {
	params := openai.ChatCompletionNewParams{
		Model: model, Messages: []openai.ChatCompletionMessageParamUnion{openai.UserMessage(prompt)}, MaxTokens: openai.Int(int64(tokens)),
	}
	if !stream {
		completion, err := c.Chat.Completions.New(t.Context(), params)
		if err != nil {
			return "", err
		}
		return completion.Choices[0].Message.Content, nil
	}
	var reply strings.Builder
	chunks := c.Chat.Completions.NewStreaming(t.Context(), params)
	defer chunks.Close()
	for chunks.Next() {
		for _, choice := range chunks.Current().Choices {
			reply.WriteString(choice.Delta.Content)
		}
	}
	return reply.String(), chunks.Err()
}

// Promise 2.
func TestReplyEqualsTheFullCopys(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	if other := reference(t, generate(t, 2), prompt, tokens); other == s.want {
		t.Fatal("the reply does not depend on the weights")
	}

	t.Run("run", func(t *testing.T) {
		chatter := newMachine(t)
		chatter.beginChat("--join", s.invite.String(), "--data", chatter.data).wantReply(s.want)
		if got := len(chatter.soundSlices(wire.Chatter)); got == 0 || got > experts/2 {
			t.Errorf("it fetched %d slices of a model with %d experts", got, experts)
		}
	})
	t.Run("a prompt on standard input", func(t *testing.T) {
		cmd := exec.Command(kestrel, "run", "--join", s.invite.String(), "--max-tokens", strconv.Itoa(tokens), model)
		cmd.Stdin = strings.NewReader(prompt + "\n")
		newMachine(t).spawn(cmd).wantReply(s.want)
	})
	t.Run("the API", func(t *testing.T) {
		api := newClient(newMachine(t).daemon("serve", "--join", s.invite.String()).URL + "/v1")
		models, err := api.Models.List(t.Context())
		if err != nil || len(models.Data) != 1 || models.Data[0].ID != model {
			t.Errorf("models: %v, %v", models, err)
		}
		for _, stream := range []bool{true, false} {
			if got, err := api.reply(t, model, tokens, stream); got != s.want || err != nil {
				t.Errorf("stream=%v: got %q, %v; want %q", stream, got, err, s.want)
			}
		}
		_, err = api.reply(t, "absent", tokens, false)
		if refusal, ok := errors.AsType[*openai.Error](err); !ok || refusal.StatusCode != http.StatusNotFound {
			t.Errorf("an unknown model: %v", err)
		}
	})
}

func TestConcurrentChatsKeepWithinASmallCap(t *testing.T) {
	t.Parallel()
	const capSlices = 8
	s := newSwarm(t)
	chatter := s.volunteer()
	serve := chatter.daemon("serve", "--cache", strconv.Itoa(capSlices*sliceBytes))
	chats := map[string]*process{}
	for i := range 4 {
		prompt := fmt.Sprint(prompt, " in wind of force ", i)
		chats[prompt] = chatter.begin("run", "--max-tokens", strconv.Itoa(tokens), model, prompt)
	}
	for prompt, chat := range chats {
		eventually(t, "the chat ends", func() bool {
			ended := chat.hasExited()
			serve.signal(syscall.SIGSTOP) // a folder that changes while it is listed can seem fuller than it ever was
			defer serve.signal(syscall.SIGCONT)
			if held := len(chatter.files(wire.Chatter)); held > capSlices {
				t.Fatalf("%d slices on a disk capped at %d", held, capSlices)
			}
			return ended
		})
		chat.wantReply(reference(t, s.file, prompt, tokens))
	}
}

func TestConcurrentChatsShareAFetch(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	chatter := s.volunteer()
	serve := chatter.daemon("serve", "--max-download", "200kB") // slow enough for the chats to overlap
	for _, chat := range []*process{chatter.beginChat(), chatter.beginChat(), chatter.beginChat()} {
		chat.wantReply(s.want)
	}
	running, ok := control.Find(t.Context(), serve.on.data)
	if !ok {
		t.Fatal("serve does not answer")
	}
	progress, err := running.Progress(t.Context())
	check(t, err)
	if held := int64(len(chatter.files(wire.Chatter)) * sliceBytes); progress.ReceivedBytes > held*3/2 {
		t.Errorf("three equal chats received %d bytes, to hold %d", progress.ReceivedBytes, held)
	}
}

func TestChatterServesWhatItHas(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	first := s.volunteer()
	first.daemon("serve")
	first.beginChat().wantReply(s.want)
	s.seed.kill()
	s.volunteer().beginChat().wantReply(s.want)
}

// Promise 2: a chat that cannot be finished fails in words, having said only what is right.
func TestNoReachableHolder(t *testing.T) {
	t.Parallel()
	words := []string{"no reachable holder", model, "slice"}
	// stranded returns a chatter that has the slices for the first tokens of the reply.
	stranded := func(t *testing.T, sig syscall.Signal) (chatter *machine, wantStart func(string)) {
		t.Parallel()
		s := newSwarm(t)
		chatter = s.volunteer()
		start := chatter.run("run", "--max-tokens", "3", model, prompt)
		s.seed.signal(sig)
		return chatter, func(got string) {
			t.Helper()
			if !strings.HasPrefix(got, start) || !strings.HasPrefix(s.want, got) {
				t.Errorf("got %q, want %q and perhaps more of %q", got, start, s.want)
			}
		}
	}

	t.Run("the holder is dead, with default patience", func(t *testing.T) {
		chatter, wantStart := stranded(t, syscall.SIGKILL)
		chat := chatter.beginChat()
		chat.fail(words...)
		wantStart(chat.stdout.String())
		wantWords(t, chat.stderr.String(), "looking for a source") // it said why it was waiting
	})
	t.Run("there is not even a manifest", func(t *testing.T) {
		t.Parallel()
		s := newSwarm(t)
		s.tracker.kill()
		s.volunteer().beginChat("--patience", "1s").fail("no reachable holder", "manifest", "after 1s")
	})
	t.Run("the holder is frozen", func(t *testing.T) {
		chatter, wantStart := stranded(t, syscall.SIGSTOP)
		chat := chatter.beginChat("--patience", "3s")
		chat.fail(words...)
		wantStart(chat.stdout.String())
	})
	t.Run("through serve", func(t *testing.T) {
		chatter, wantStart := stranded(t, syscall.SIGKILL)
		api := newClient(chatter.daemon("serve", "--patience", "2s").URL + "/v1")
		chatter.beginChat().fail(words...)

		got, err := api.reply(t, model, tokens, true)
		wantWords(t, fmt.Sprint(err), words...)
		wantStart(got)
		_, err = api.reply(t, model, tokens, false)
		refusal, ok := errors.AsType[*openai.Error](err)
		if !ok {
			t.Fatalf("not streaming: %v", err)
		}
		wantWords(t, refusal.Message, words...)
	})
}

// Promise 3. Frozen nodes take connections and never answer, so anything that waits on them would hang.
func TestRestartedChatterNeedsNobody(t *testing.T) {
	t.Parallel()
	for name, sig := range map[string]syscall.Signal{"dead": syscall.SIGKILL, "frozen": syscall.SIGSTOP} {
		t.Run("the others are "+name, func(t *testing.T) {
			t.Parallel()
			s := newSwarm(t)
			chatter := s.volunteer()
			chatter.beginChat().wantReply(s.want)
			s.tracker.signal(sig)
			s.seed.signal(sig)

			chatter.beginChat("--patience", "1h").wantReply(s.want)
			api := newClient(chatter.daemon("serve", "--patience", "1h").URL + "/v1")
			if got, err := api.reply(t, model, tokens, true); got != s.want || err != nil {
				t.Errorf("got %q, %v; want %q", got, err, s.want)
			}
			wantWords(t, chatter.run("list"), model)
		})
	}
}
