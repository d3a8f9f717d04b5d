package main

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

// conversation is the terminal's side of a chat, whoever computes the replies.
type conversation struct {
	chat    func(context.Context, engine.Request, func(engine.Piece) error) (engine.Result, error)
	request engine.Request // the settings, and the messages so far

	in          io.Reader
	out, notes  io.Writer
	status      *progress.Line
	lastNotice  string
	historyPath string // of what was typed; empty to keep none
}

// readPiped returns whatever is piped in.
func (c *conversation) readPiped(ctx context.Context) (string, error) {
	if progress.IsTerminal(c.in) {
		return "", nil
	}
	const quietFor = 3 * time.Second
	hint := time.AfterFunc(quietFor, func() {
		fmt.Fprintln(c.notes, "Reading standard input to its end. If there is none to read, redirect it from", os.DevNull+".")
	})
	defer hint.Stop()
	text, err := interruptibly(ctx, func() ([]byte, error) { return io.ReadAll(c.in) })
	if errors.Is(err, syscall.EBADF) { // nohup leaves it open for writing only
		err = nil
	}
	if err != nil {
		return "", fmt.Errorf("reading standard input: %w", err)
	}
	return strings.TrimSpace(string(text)), nil
}

// prompt returns the typed words, followed by the piped text. It is empty only in a terminal.
func (c *conversation) prompt(words []string, piped string) (string, error) {
	switch typed := strings.Join(words, " "); {
	case typed == "" && piped == "" && !progress.IsTerminal(c.in):
		return "", errors.New("no prompt: give one as an argument, or on standard input")
	case typed == "" || piped == "":
		return typed + piped, nil
	default:
		return typed + "\n\n" + piped, nil
	}
}

// hold answers the prompt or, if that is empty, each message that is typed.
func (c *conversation) hold(ctx context.Context, prompt string) error {
	if prompt == "" {
		typed := editor.New(c.historyPath)
		defer typed.Close()
		return c.interact(ctx, typed)
	}
	return c.turn(ctx, prompt)
}

// notice tells the user something about a reply, unless it was just said.
func (c *conversation) notice(text string) {
	if text != c.lastNotice {
		c.lastNotice = text
		_ = c.status.Print(c.notes, text+"\n") // the reply matters more
	}
}

const conversationHelp = `/clear        start a new conversation
/retry        ask again for the last reply
/set nothink  have a model that can reason answer at once; /set think undoes that
/bye          leave, as Ctrl-D does
Ctrl-C stops a reply. Up and Ctrl-R find earlier messages. To send several lines, paste them or put them between """.`

func (c *conversation) interact(ctx context.Context, typed editor.Editor) error {
	// Greedy sampling makes some models repeat themselves for ever.
	c.request.Sampling.Recommended, c.request.Sampling.Seed = true, cmp.Or(c.request.Sampling.Seed, rand.Int64())
	opening := c.request.Messages
	var last struct { // the turn that /retry repeats
		before []engine.Message
		prompt string
	}
	fmt.Fprintln(c.notes, "Send a message. /help says more, and Ctrl-D leaves.")
	for {
		fmt.Fprintln(c.notes)
		text, err := interruptibly(ctx, typed.Read)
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
			c.request.Messages, last.prompt = opening, ""
			continue
		case text == "/retry" && last.prompt != "":
			c.request.Messages = last.before
			c.request.Sampling.Seed++
		case text == "/set nothink":
			c.request.Effort = engine.EffortNone
			fmt.Fprintln(c.notes, "The model will answer without reasoning first.")
			continue
		case text == "/set think":
			c.request.Effort = engine.EffortMedium
			fmt.Fprintln(c.notes, "The model will reason first, if it can.")
			continue
		case looksLikeCommand(text):
			fmt.Fprintln(c.notes, conversationHelp)
			continue
		default:
			last.before, last.prompt = c.request.Messages, text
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
func (c *conversation) stoppableTurn(ctx context.Context, prompt string) error {
	turnCtx, release := interrupt.Catch(ctx)
	defer release()
	err := c.turn(turnCtx, prompt)
	switch {
	case err == nil || ctx.Err() != nil:
		return err
	case turnCtx.Err() != nil:
		fmt.Fprintln(c.notes, "Stopped.")
	default:
		fmt.Fprintln(c.notes, "kestrel:", err)
	}
	return nil
}

// turn writes one reply. A turn that fails leaves the conversation as it was, but one that is stopped keeps what was said.
func (c *conversation) turn(ctx context.Context, prompt string) error {
	req := c.request
	req.Messages = append(slices.Clone(req.Messages), engine.Message{Role: "user", Content: prompt})
	reply := engine.Message{Role: "assistant"}
	_, err := c.chat(ctx, req, func(piece engine.Piece) error {
		defer reply.Append(piece)
		return c.show(reply, piece)
	})
	if err == nil || ctx.Err() != nil && reply.Content != "" {
		c.request.Messages = append(req.Messages, reply)
	}
	// A pipe gets exactly the reply, as the API would give it.
	if progress.IsTerminal(c.out) && (err == nil || reply.Content+reply.Reasoning != "") {
		return cmp.Or(err, c.status.Print(c.out, "\n"))
	}
	return err
}

// show writes the next piece of a reply. Reasoning is for someone who is watching.
func (c *conversation) show(soFar engine.Message, piece engine.Piece) error {
	if progress.IsTerminal(c.notes) {
		switch {
		case piece.Reasoning != "" && soFar.Reasoning == "":
			return c.status.Print(c.notes, "Thinking...\n"+piece.Reasoning)
		case piece.Reasoning != "":
			return c.status.Print(c.notes, piece.Reasoning)
		case soFar.Reasoning != "" && soFar.Content == "":
			_ = c.status.Print(c.notes, "\n...done thinking.\n\n") // the reply matters more
		}
	}
	return c.status.Print(c.out, piece.Content)
}

// interruptibly returns what read does, or gives up on it when ctx ends. Nothing can cancel a read of standard input.
func interruptibly[T any](ctx context.Context, read func() (T, error)) (T, error) {
	var (
		value, none T
		done        = make(chan error, 1)
	)
	go func() {
		var err error
		value, err = read()
		done <- err
	}()
	select {
	case err := <-done:
		return value, err
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
}
