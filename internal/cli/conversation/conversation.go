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
	"unicode"

	"github.com/kestrel-commons/kestrel/internal/cli/editor"
	"github.com/kestrel-commons/kestrel/internal/cli/interrupt"
	"github.com/kestrel-commons/kestrel/internal/cli/progress"
	"github.com/kestrel-commons/kestrel/internal/engine"
)

// Conversation is the terminal's side of a chat. The replies may come from the swarm or from a local file.
type Conversation struct {
	// Chat computes one reply, and emits its pieces as they come.
	Chat func(context.Context, engine.Request, func(engine.Piece) error) (engine.Result, error)
	// Request has the sampling settings, and the messages so far.
	Request engine.Request

	In io.Reader
	// WaitForInput means that piped text is waited for however long it takes to begin.
	WaitForInput bool
	// Out gets the replies, and nothing else.
	Out io.Writer
	// Notes gets hints, errors and the model's reasoning.
	Notes io.Writer
	// Status is the line that shows a download's progress.
	Status *progress.Line
	// HistoryPath names the file that keeps what the user types. If it is empty, nothing is kept.
	HistoryPath string
	// IsPrivate reports whether the machine has become private. It is needed only with a HistoryPath.
	IsPrivate func() bool

	// attached holds the pictures for the next message.
	attached   []engine.Picture
	lastNotice string
	// version is the version of the model that gave the replies in Request, and answering is the one that is giving the next.
	version, answering string
}

// errContextFull means that a reply was cut short by the model's context, and not by a limit that the user gave.
var errContextFull = errors.New("the reply is incomplete, because the conversation has filled the model's context; " +
	"shorten the prompt, start a new conversation, or give a larger --context")

// errOnlyReasoning means that a reply has left nothing in a pipe or a file, although the model has written something.
var errOnlyReasoning = errors.New("the model ended its reply while it was still reasoning, so there is no answer; try again, " +
	"or run it in a terminal to see the reasoning")

// Version returns NAME@VERSION of the model that gave the conversation's replies, or "" if there have been none.
func (c *Conversation) Version() string { return c.version }

// Answering notes which version of the model is giving the reply that is in progress.
func (c *Conversation) Answering(version string) { c.answering = version }

// trim removes the blank lines before a message, and the white space after it. The indentation of its first line stays.
func trim(text string) string {
	text = strings.TrimRightFunc(text, unicode.IsSpace)
	blank := len(text) - len(strings.TrimLeftFunc(text, unicode.IsSpace))
	return text[strings.LastIndex(text[:blank], "\n")+1:]
}

// Prompt joins the words from the command line and the piped text into one prompt. It returns "" only in a terminal, where
// the user can type messages instead.
func (c *Conversation) Prompt(words []string, piped string) (string, error) {
	typed := strings.Join(words, " ")
	noPrompt := typed == "" && piped == ""
	switch {
	case noPrompt && !progress.IsTerminal(c.In):
		return "", errors.New("no prompt: give one as an argument, or on standard input")
	case typed == "" || piped == "":
		return typed + piped, nil
	default:
		return typed + "\n\n" + piped, nil
	}
}

// Hold prints the reply to prompt. If prompt is empty, it answers each message that the user types, until the user leaves.
func (c *Conversation) Hold(ctx context.Context, prompt string) error {
	if prompt == "" {
		typed := editor.New(c.HistoryPath, c.IsPrivate)
		defer typed.Close()
		c.Request.Patient = progress.IsTerminal(os.Stdin) && progress.IsTerminal(c.Notes)
		return c.interact(ctx, typed)
	}
	return c.turn(ctx, c.Request.Messages, c.withAttached(prompt))
}

// Notice prints a remark about a reply, such as that it came from an old version of the model. It does not repeat the
// previous remark.
func (c *Conversation) Notice(text string) {
	if text != c.lastNotice {
		c.lastNotice = text
		_ = c.Status.Print(c.Notes, text+"\n") // A remark that cannot be printed must not end the reply.
	}
}

const conversationHelp = `/clear        start a new conversation
/image FILE   attach a picture to your next message
/retry        ask again for the last reply
/set nothink  skip the model's reasoning, so that it answers sooner; /set think turns it back on
/bye          leave, as Ctrl-D does
Ctrl-C stops a reply. Up and Ctrl-R find earlier messages. To send several lines, paste them or put them between """.
A line that looks like a command is not sent to the model. To send it, begin it with a space.`

func (c *Conversation) interact(ctx context.Context, typed editor.Editor) error {
	// A conversation uses the model's recommended sampling, because greedy sampling makes some models repeat themselves for
	// ever.
	c.Request.Sampling.Recommended = true
	c.Request.Sampling.Seed = cmp.Or(c.Request.Sampling.Seed, rand.Int64())
	opening := c.Request.Messages
	// last is the latest turn, which /retry repeats.
	var last struct {
		before []engine.Message
		prompt engine.Message
		// unsent has the prompt's words until its turn is kept. The same words then get its pictures again.
		unsent string
	}
	fmt.Fprintln(c.Notes, "Send a message. Type /help for commands, or press Ctrl-D to leave.")
	for {
		fmt.Fprintln(c.Notes)
		message, err := interrupt.Read(ctx, typed.Read)
		if errors.Is(err, editor.ErrLineTooLong) {
			fmt.Fprintln(c.Notes, "kestrel:", err)
			continue
		}
		if err != nil {
			return nil
		}
		text := trim(message)
		switch {
		case text == "":
			continue
		case text == "/bye":
			return nil
		case text == "/clear":
			c.Request.Messages = opening
			c.version = ""
			c.attached = nil
			last.prompt = engine.Message{}
			last.unsent = ""
			continue
		case text == "/retry" && last.prompt.Content != "":
			c.Request.Sampling.Seed++
		case text == "/set nothink":
			c.Request.Effort = engine.EffortNone
			fmt.Fprintln(c.Notes, "The model will answer without reasoning first.")
			continue
		case text == "/set think":
			c.Request.Effort = engine.EffortOn
			fmt.Fprintln(c.Notes, "The model will reason first, if it can.")
			continue
		case strings.HasPrefix(text, "/image ") && !strings.Contains(text, "\n"):
			if err := c.Attach(pathAsPasted(text[len("/image "):])); err != nil {
				fmt.Fprintln(c.Notes, "kestrel:", progress.Visible(err.Error()))
			} else {
				fmt.Fprintln(c.Notes, "The picture will go with your next message.")
			}
			continue
		case looksLikeCommand(text):
			fmt.Fprintln(c.Notes, conversationHelp)
			continue
		default:
			if text == last.unsent && c.attached == nil {
				c.attached = last.prompt.Pictures
			}
			last.before = c.Request.Messages
			last.prompt = c.withAttached(text)
			last.unsent = text
		}
		if err := c.stoppableTurn(ctx, last.before, last.prompt); err != nil {
			return err
		}
		if isKept := len(c.Request.Messages) > len(last.before); isKept || last.prompt.Pictures == nil {
			last.unsent = ""
		} else {
			fmt.Fprintln(c.Notes, "The picture was not kept. It goes again with /retry or the same message; for another message, attach it again.")
		}
	}
}

// looksLikeCommand reports whether a message is meant as a command: a single word that starts with a slash, or a single line
// that starts with one of Ollama's commands. Other text that starts with a slash, such as a file path, is a prompt.
func looksLikeCommand(text string) bool {
	if !strings.HasPrefix(text, "/") || strings.Contains(text, "\n") {
		return false
	}
	words := strings.Fields(text)
	loneWord := len(words) == 1 && strings.LastIndex(text, "/") == 0
	return loneWord || slices.Contains([]string{"/set", "/show", "/load", "/save", "/help", "/?"}, words[0])
}

// stoppableTurn prints one reply, which Ctrl-C can stop without ending the program. It returns an error only if the
// conversation cannot go on.
func (c *Conversation) stoppableTurn(ctx context.Context, before []engine.Message, prompt engine.Message) error {
	turnCtx, release := interrupt.Catch(ctx)
	defer release()
	err := c.turn(turnCtx, before, prompt)
	switch {
	case err == nil || ctx.Err() != nil:
		return err
	case turnCtx.Err() != nil:
		fmt.Fprintln(c.Notes, "Stopped.")
	default:
		fmt.Fprintln(c.Notes, "kestrel:", progress.Visible(err.Error()))
	}
	return nil
}

// turn prints the reply to a prompt that follows the messages before, and makes all of that the conversation. If the reply
// fails, the conversation stays as it was. If the user stops it, or it fills the context, the part that was printed is kept.
func (c *Conversation) turn(ctx context.Context, before []engine.Message, prompt engine.Message) error {
	req := c.Request
	req.Messages = append(slices.Clone(before), prompt)
	reply := engine.Message{Role: "assistant"}
	result, err := c.Chat(ctx, req, func(piece engine.Piece) error {
		defer reply.Append(piece)
		return c.show(reply, piece)
	})
	// Reasoning alone is enough to keep a new message, but not to take an earlier reply's place.
	isRetry := len(before) < len(c.Request.Messages)
	stoppedMidway := ctx.Err() != nil && (reply.Content != "" || (reply.Reasoning != "" && !isRetry))
	if err == nil || stoppedMidway {
		c.Request.Messages = append(req.Messages, reply)
		c.version = c.answering
	}
	reachedMaxTokens := req.MaxTokens > 0 && result.ReplyTokens >= req.MaxTokens
	if err == nil && result.Finish == engine.FinishLength && !reachedMaxTokens {
		err = errContextFull
	}
	hasOnlyReasoning := reply.Content == "" && reply.Reasoning != ""
	if err == nil && hasOnlyReasoning && !reachedMaxTokens && !progress.IsTerminal(c.Out) {
		err = errOnlyReasoning
	}
	needsNewline := err == nil || reply.Content+reply.Reasoning != ""
	// Only a terminal gets a final newline. A pipe gets exactly the reply, as the API would give it.
	if progress.IsTerminal(c.Out) && needsNewline {
		return cmp.Or(err, c.Status.Print(c.Out, "\n"))
	}
	return err
}

// show prints the next piece of a reply. The model's reasoning is printed only to a terminal.
func (c *Conversation) show(soFar engine.Message, piece engine.Piece) error {
	if progress.IsTerminal(c.Notes) {
		switch {
		case piece.Reasoning != "" && soFar.Reasoning == "":
			return c.Status.Print(c.Notes, "Thinking...\n"+piece.Reasoning)
		case piece.Reasoning != "":
			return c.Status.Print(c.Notes, piece.Reasoning)
		case soFar.Reasoning != "" && soFar.Content == "":
			_ = c.Status.Print(c.Notes, "\n...done thinking.\n\n") // A marker that cannot be printed must not end the reply.
		}
	}
	return c.Status.Print(c.Out, piece.Content)
}
