// Package conversation holds a chat in the terminal: it reads prompts and commands, and prints replies.
package conversation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/kestrel-commons/kestrel/internal/cli/editor"
	"github.com/kestrel-commons/kestrel/internal/cli/interrupt"
	"github.com/kestrel-commons/kestrel/internal/cli/progress"
	"github.com/kestrel-commons/kestrel/internal/engine"
)

// Conversation is the terminal's side of a chat, whoever computes the replies.
type Conversation struct {
	// Chat computes one reply, and emits its pieces as they come.
	Chat func(context.Context, engine.Request, func(engine.Piece) error) (engine.Result, error)
	// Request has the sampling settings, and the messages so far.
	Request engine.Request

	In io.Reader
	// Out gets the replies, and nothing else.
	Out io.Writer
	// Notes gets hints, errors and the model's reasoning.
	Notes io.Writer
	// Status is the line that shows a download's progress.
	Status *progress.Line
	// HistoryPath names the file that keeps what the user types. If it is empty, nothing is kept.
	HistoryPath string

	lastNotice string
}

// ReadPiped returns whatever is piped in.
func (c *Conversation) ReadPiped(ctx context.Context) (string, error) {
	if progress.IsTerminal(c.In) {
		return "", nil
	}
	const quietFor = 3 * time.Second
	hint := time.AfterFunc(quietFor, func() {
		fmt.Fprintln(c.Notes, "Reading standard input to its end. If there is none to read, redirect it from", os.DevNull+".")
	})
	defer hint.Stop()
	text, err := interrupt.Read(ctx, func() ([]byte, error) { return io.ReadAll(c.In) })
	if errors.Is(err, syscall.EBADF) { // nohup leaves it open for writing only
		err = nil
	}
	if err != nil {
		return "", fmt.Errorf("reading standard input: %w", err)
	}
	return strings.TrimSpace(string(text)), nil
}

// Prompt returns the typed words, followed by the piped text. It is empty only in a terminal.
func (c *Conversation) Prompt(words []string, piped string) (string, error) {
	switch typed := strings.Join(words, " "); {
	case typed == "" && piped == "" && !progress.IsTerminal(c.In):
		return "", errors.New("no prompt: give one as an argument, or on standard input")
	case typed == "" || piped == "":
		return typed + piped, nil
	default:
		return typed + "\n\n" + piped, nil
	}
}

// Hold answers the prompt or, if that is empty, each message that is typed.
func (c *Conversation) Hold(ctx context.Context, prompt string) error {
	if prompt == "" {
		typed := editor.New(c.HistoryPath)
		defer typed.Close()
		return c.interact(ctx, typed)
	}
	return c.turn(ctx, prompt)
}

// Notice tells the user something about a reply, unless it was just said.
func (c *Conversation) Notice(text string) {
	if text != c.lastNotice {
		c.lastNotice = text
		_ = c.Status.Print(c.Notes, text+"\n") // the reply matters more
	}
}

const conversationHelp = `/clear        start a new conversation
/retry        ask again for the last reply
/set nothink  have a model that can reason answer at once; /set think undoes that
/bye          leave, as Ctrl-D does
Ctrl-C stops a reply. Up and Ctrl-R find earlier messages. To send several lines, paste them or put them between """.`

func (c *Conversation) interact(ctx context.Context, typed editor.Editor) error {
	// Greedy sampling makes some models repeat themselves for ever.
	c.Request.Sampling.Recommended, c.Request.Sampling.Seed = true, cmp.Or(c.Request.Sampling.Seed, rand.Int64())
	opening := c.Request.Messages
	var last struct { // the turn that /retry repeats
		before []engine.Message
		prompt string
	}
	fmt.Fprintln(c.Notes, "Send a message. /help says more, and Ctrl-D leaves.")
	for {
		fmt.Fprintln(c.Notes)
		text, err := interrupt.Read(ctx, typed.Read)
		if err != nil {
			return nil
		}
		text = strings.TrimSpace(text)
		switch {
		case text == "":
			continue
		case text == "/bye":
			return nil
		case text == "/clear":
			c.Request.Messages, last.prompt = opening, ""
			continue
		case text == "/retry" && last.prompt != "":
			c.Request.Messages = last.before
			c.Request.Sampling.Seed++
		case text == "/set nothink":
			c.Request.Effort = engine.EffortNone
			fmt.Fprintln(c.Notes, "The model will answer without reasoning first.")
			continue
		case text == "/set think":
			c.Request.Effort = engine.EffortMedium
			fmt.Fprintln(c.Notes, "The model will reason first, if it can.")
			continue
		case looksLikeCommand(text):
			fmt.Fprintln(c.Notes, conversationHelp)
			continue
		default:
			last.before, last.prompt = c.Request.Messages, text
		}
		if err := c.stoppableTurn(ctx, last.prompt); err != nil {
			return err
		}
	}
}

// looksLikeCommand reports whether a message is a lone word after a slash, or begins as one of Ollama's commands does.
// A path, or a model's own marker before a question, is a prompt.
func looksLikeCommand(text string) bool {
	words := strings.Fields(text)
	loneWord := len(words) == 1 && strings.LastIndex(text, "/") == 0
	return loneWord || slices.Contains([]string{"/set", "/show", "/load", "/save", "/help", "/?"}, words[0])
}

// stoppableTurn is a turn that Ctrl-C ends. It returns an error only if the conversation cannot go on.
func (c *Conversation) stoppableTurn(ctx context.Context, prompt string) error {
	turnCtx, release := interrupt.Catch(ctx)
	defer release()
	err := c.turn(turnCtx, prompt)
	switch {
	case err == nil || ctx.Err() != nil:
		return err
	case turnCtx.Err() != nil:
		fmt.Fprintln(c.Notes, "Stopped.")
	default:
		fmt.Fprintln(c.Notes, "kestrel:", err)
	}
	return nil
}

// turn writes one reply. A turn that fails leaves the conversation as it was, but one that is stopped keeps what was said.
func (c *Conversation) turn(ctx context.Context, prompt string) error {
	req := c.Request
	req.Messages = append(slices.Clone(req.Messages), engine.Message{Role: "user", Content: prompt})
	reply := engine.Message{Role: "assistant"}
	_, err := c.Chat(ctx, req, func(piece engine.Piece) error {
		defer reply.Append(piece)
		return c.show(reply, piece)
	})
	if err == nil || ctx.Err() != nil && reply.Content != "" {
		c.Request.Messages = append(req.Messages, reply)
	}
	// A pipe gets exactly the reply, as the API would give it.
	if progress.IsTerminal(c.Out) && (err == nil || reply.Content+reply.Reasoning != "") {
		return cmp.Or(err, c.Status.Print(c.Out, "\n"))
	}
	return err
}

// show writes the next piece of a reply. Reasoning is for someone who is watching.
func (c *Conversation) show(soFar engine.Message, piece engine.Piece) error {
	if progress.IsTerminal(c.Notes) {
		switch {
		case piece.Reasoning != "" && soFar.Reasoning == "":
			return c.Status.Print(c.Notes, "Thinking...\n"+piece.Reasoning)
		case piece.Reasoning != "":
			return c.Status.Print(c.Notes, piece.Reasoning)
		case soFar.Reasoning != "" && soFar.Content == "":
			_ = c.Status.Print(c.Notes, "\n...done thinking.\n\n") // the reply matters more
		}
	}
	return c.Status.Print(c.Out, piece.Content)
}
