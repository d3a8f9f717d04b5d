package main

import (
	"bufio"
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

	"github.com/kestrel-commons/kestrel/internal/cli/progress"
	"github.com/kestrel-commons/kestrel/internal/engine"
)

// conversation is the terminal's side of a chat, whoever computes the replies.
type conversation struct {
	chat    func(context.Context, engine.Request, func(engine.Piece) error) (engine.Result, error)
	request engine.Request // the settings, and the messages so far

	in         io.Reader
	out, notes io.Writer
	status     *progress.Line
	lastNotice string
}

// readPrompt returns the typed prompt, followed by whatever is piped in. It is empty only in a terminal.
func (c *conversation) readPrompt(ctx context.Context, typed string) (string, error) {
	if progress.IsTerminal(c.in) {
		return typed, nil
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
	switch piped := strings.TrimSpace(string(text)); {
	case typed == "" && piped == "":
		return "", errors.New("no prompt: give one as an argument, or on standard input")
	case typed == "" || piped == "":
		return typed + piped, nil
	default:
		return typed + "\n\n" + piped, nil
	}
}

// hold answers the prompt or, if that is empty, each line that is typed.
func (c *conversation) hold(ctx context.Context, prompt string) error {
	if prompt == "" {
		return c.interact(ctx)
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

func (c *conversation) interact(ctx context.Context) error {
	// Greedy sampling makes some models repeat themselves for ever.
	c.request.Sampling.Recommended, c.request.Sampling.Seed = true, cmp.Or(c.request.Sampling.Seed, rand.Int64())
	opening := slices.Clone(c.request.Messages)
	lines := bufio.NewReader(c.in)
	fmt.Fprintln(c.notes, "Send a message. /clear starts afresh; /bye or Ctrl-D leaves.")
	for {
		fmt.Fprint(c.notes, "\n>>> ")
		line, err := interruptibly(ctx, func() (string, error) { return lines.ReadString('\n') })
		if err != nil {
			fmt.Fprintln(c.notes)
			return nil
		}
		switch line = strings.TrimSpace(line); line {
		case "":
		case "/bye":
			return nil
		case "/clear":
			c.request.Messages = slices.Clone(opening)
		default:
			if err := c.turn(ctx, line); ctx.Err() != nil {
				return err
			} else if err != nil {
				fmt.Fprintln(c.notes, "kestrel:", err)
			}
		}
	}
}

// turn writes one reply. A turn that fails leaves the conversation as it was.
func (c *conversation) turn(ctx context.Context, prompt string) error {
	req := c.request
	req.Messages = append(slices.Clone(req.Messages), engine.Message{Role: "user", Content: prompt})
	reply := engine.Message{Role: "assistant"}
	_, err := c.chat(ctx, req, func(piece engine.Piece) error {
		defer reply.Append(piece)
		return c.show(reply, piece)
	})
	if err != nil {
		if reply.Content+reply.Reasoning != "" && progress.IsTerminal(c.out) {
			_ = c.status.Print(c.out, "\n") // the chat's error matters more
		}
		return err
	}
	c.request.Messages = append(req.Messages, reply)
	if progress.IsTerminal(c.out) {
		// A pipe gets exactly the reply, as the API would give it.
		return c.status.Print(c.out, "\n")
	}
	return nil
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
