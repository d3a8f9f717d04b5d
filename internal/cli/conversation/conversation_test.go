package conversation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/cli/editor"
	"github.com/kestrel-commons/kestrel/internal/cli/progress"
	"github.com/kestrel-commons/kestrel/internal/engine"
)

func TestConversationKeepsOnlyFinishedTurns(t *testing.T) {
	var asked []string
	talk := Conversation{
		Request: engine.Request{Messages: []engine.Message{{Role: "system", Content: "sys"}}},
		Out:     io.Discard, Notes: io.Discard, Status: progress.NewLine(io.Discard),
		Chat: func(_ context.Context, req engine.Request, emit func(engine.Piece) error) (engine.Result, error) {
			var contents []string
			for _, m := range req.Messages {
				contents = append(contents, m.Content)
			}
			asked = append(asked, strings.Join(contents, " "))
			prompt := contents[len(contents)-1]
			err := emit(engine.Piece{Content: strings.ToUpper(prompt)})
			if prompt == "fail" {
				err = errors.New("no reachable holder")
			}
			return engine.Result{}, err
		},
	}
	typed := strings.NewReader("a\n\nfail\n/retry\nb\n/retry\n/help\n/clear\n/retry\nc\n/bye\nunread\n")
	if err := talk.interact(t.Context(), editor.Plain(typed, io.Discard)); err != nil {
		t.Fatal(err)
	}
	if want := []string{"sys a", "sys a A fail", "sys a A fail", "sys a A b", "sys a A b", "sys c"}; !slices.Equal(asked, want) {
		t.Errorf("asked %q, want %q", asked, want)
	}
}

func TestCommandsAreNeverSentAsPrompts(t *testing.T) {
	var asked []string
	talk := Conversation{
		Out: io.Discard, Notes: io.Discard, Status: progress.NewLine(io.Discard),
		Chat: func(_ context.Context, req engine.Request, _ func(engine.Piece) error) (engine.Result, error) {
			asked = append(asked, req.Messages[len(req.Messages)-1].Content+":"+string(req.Effort))
			return engine.Result{}, nil
		},
	}
	typed := strings.NewReader("a\n/set nothink\nb\n/set parameter top_k 1\n/show info\n/set think\n/etc is what\n")
	if err := talk.interact(t.Context(), editor.Plain(typed, io.Discard)); err != nil {
		t.Fatal(err)
	}
	if want := []string{"a:", "b:none", "/etc is what:on"}; !slices.Equal(asked, want) {
		t.Errorf("asked %q, want %q", asked, want)
	}
}

func TestAMessageThatOnlyBeginsLikeACommandCanBeSent(t *testing.T) {
	var asked []string
	var notes strings.Builder
	talk := Conversation{
		Out: io.Discard, Notes: &notes, Status: progress.NewLine(io.Discard),
		Chat: func(_ context.Context, req engine.Request, _ func(engine.Piece) error) (engine.Result, error) {
			asked = append(asked, req.Messages[len(req.Messages)-1].Content)
			return engine.Result{}, nil
		},
	}
	typed := strings.NewReader(`"""/set a 1` + "\nWhat does this do?" + `"""` + "\n/save me\n /save me\n")
	if err := talk.interact(t.Context(), editor.Plain(typed, io.Discard)); err != nil {
		t.Fatal(err)
	}
	if want := []string{"/set a 1\nWhat does this do?", " /save me"}; !slices.Equal(asked, want) || !strings.Contains(notes.String(), "is not sent") {
		t.Errorf("asked %q, want %q; it said %q", asked, want, notes.String())
	}
}

func TestASpaceSendsEveryCommandToTheModel(t *testing.T) {
	var asked []string
	talk := Conversation{
		Out: io.Discard, Notes: io.Discard, Status: progress.NewLine(io.Discard),
		Chat: func(_ context.Context, req engine.Request, _ func(engine.Piece) error) (engine.Result, error) {
			asked = append(asked, req.Messages[len(req.Messages)-1].Content)
			return engine.Result{}, nil
		},
	}
	want := []string{"hello", " /clear", " /retry", " /set nothink", " /set think", " /bye"}
	typed := strings.NewReader(strings.Join(want, "\n") + "\n/bye \nnever sent\n")
	if err := talk.interact(t.Context(), editor.Plain(typed, io.Discard)); err != nil || !slices.Equal(asked, want) {
		t.Errorf("asked %q, want %q; the error is %v", asked, want, err)
	}
}

func TestAMessageIsKeptIfItsReplyIsStoppedWhileReasoning(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	talk := Conversation{
		Out: io.Discard, Notes: io.Discard, Status: progress.NewLine(io.Discard),
		Chat: func(_ context.Context, _ engine.Request, emit func(engine.Piece) error) (engine.Result, error) {
			stop()
			return engine.Result{}, errors.Join(emit(engine.Piece{Reasoning: "Let me see."}), ctx.Err())
		},
	}
	if talk.Hold(ctx, "My name is Ada.") == nil || len(talk.Request.Messages) != 2 {
		t.Errorf("the conversation is %v", talk.Request.Messages)
	}
}

func TestARetryThatIsStoppedWhileReasoningKeepsTheEarlierReply(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	talk := Conversation{
		Out: io.Discard, Notes: io.Discard, Status: progress.NewLine(io.Discard),
		Request: engine.Request{Messages: []engine.Message{{Role: "user", Content: "Why?"}, {Role: "assistant", Content: "Because."}}},
		Chat: func(_ context.Context, _ engine.Request, emit func(engine.Piece) error) (engine.Result, error) {
			stop()
			return engine.Result{}, errors.Join(emit(engine.Piece{Reasoning: "Let me see."}), ctx.Err())
		},
	}
	if talk.turn(ctx, nil, talk.withAttached("Why?")) == nil || talk.Request.Messages[1].Content != "Because." {
		t.Errorf("the conversation is %v", talk.Request.Messages)
	}
}

func TestAReplyThatFillsTheContextIsAnError(t *testing.T) {
	for maxTokens, want := range map[int]error{0: errContextFull, 100: errContextFull, 3: nil} {
		talk := Conversation{
			Request: engine.Request{MaxTokens: maxTokens},
			Out:     io.Discard, Notes: io.Discard, Status: progress.NewLine(io.Discard),
			Chat: func(context.Context, engine.Request, func(engine.Piece) error) (engine.Result, error) {
				return engine.Result{Finish: engine.FinishLength, ReplyTokens: 3}, nil
			},
		}
		if err := talk.Hold(t.Context(), "hello"); !errors.Is(err, want) {
			t.Errorf("with a limit of %d tokens: got %v, want %v", maxTokens, err, want)
		}
	}
}

func TestAFailedRetryKeepsTheReplyAndItsVersion(t *testing.T) {
	var asked []string
	talk := Conversation{Out: io.Discard, Notes: io.Discard, Status: progress.NewLine(io.Discard)}
	talk.Chat = func(_ context.Context, req engine.Request, emit func(engine.Piece) error) (engine.Result, error) {
		asked = append(asked, fmt.Sprint(len(req.Messages), talk.Version()))
		talk.Answering(fmt.Sprint("@", len(asked)))
		if len(asked) == 2 {
			return engine.Result{}, errors.New("no reachable holder")
		}
		return engine.Result{}, emit(engine.Piece{Content: "reply"})
	}
	if err := talk.interact(t.Context(), editor.Plain(strings.NewReader("a\n/retry\nb\n/clear\nc\n"), io.Discard)); err != nil {
		t.Fatal(err)
	}
	if want := []string{"1", "1@1", "3@1", "1"}; !slices.Equal(asked, want) {
		t.Errorf("asked with %q, want %q", asked, want)
	}
}

func TestAMessageKeepsItsIndentation(t *testing.T) {
	talk := Conversation{In: strings.NewReader(" \n\n    if a:\n    b()\n"), Notes: io.Discard}
	if got, err := talk.ReadPiped(t.Context()); got != "    if a:\n    b()" {
		t.Errorf("got %q and %v", got, err)
	}
}

func TestPlainLinesHonourQuotesAndAreNeverCut(t *testing.T) {
	var asked []string
	talk := Conversation{
		Out: io.Discard, Notes: io.Discard, Status: progress.NewLine(io.Discard),
		Chat: func(_ context.Context, req engine.Request, _ func(engine.Piece) error) (engine.Result, error) {
			asked = append(asked, req.Messages[len(req.Messages)-1].Content)
			return engine.Result{}, nil
		},
	}
	typed := "\"\"\"\n  one\n\ntwo\"\"\"\n" + strings.Repeat("x", 4095) + "\nthree\n"
	if err := talk.interact(t.Context(), editor.Plain(strings.NewReader(typed), io.Discard)); err != nil {
		t.Fatal(err)
	}
	if want := []string{"  one\n\ntwo", "three"}; !slices.Equal(asked, want) {
		t.Errorf("asked %.20q, want %q", asked, want)
	}
}

func TestASilentPipeIsNeitherAwaitedForEverNorTakenForEmpty(t *testing.T) {
	for name, test := range map[string]struct {
		firstAfter   time.Duration
		waitForInput bool
		want         string
		wantErr      error
	}{
		"silent":           {time.Hour, false, "", errSilentInput},
		"slow to begin":    {time.Hour, true, "one two", nil},
		"only slow to end": {maxSilence - time.Second, false, "one two", nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			in, writer := io.Pipe()
			go func() {
				time.Sleep(test.firstAfter)
				io.WriteString(writer, "one ")
				time.Sleep(time.Hour)
				io.WriteString(writer, "two")
				writer.Close()
			}()
			got, err := (&Conversation{In: in, Notes: io.Discard, WaitForInput: test.waitForInput}).ReadPiped(t.Context())
			if got != test.want || !errors.Is(err, test.wantErr) {
				t.Errorf("%s: got %q and %v", name, got, err)
			}
			time.Sleep(3 * time.Hour)
		})
	}
}

func TestAPipeIsToldOfAReplyThatHasOnlyReasoning(t *testing.T) {
	for content, wantsError := range map[string]bool{"": true, "4": false} {
		talk := Conversation{
			Out: io.Discard, Notes: io.Discard, Status: progress.NewLine(io.Discard),
			Chat: func(_ context.Context, _ engine.Request, emit func(engine.Piece) error) (engine.Result, error) {
				return engine.Result{Finish: engine.FinishStop}, errors.Join(emit(engine.Piece{Reasoning: "It is 4."}), emit(engine.Piece{Content: content}))
			},
		}
		if err := talk.Hold(t.Context(), "hello"); (err != nil) != wantsError {
			t.Errorf("with the content %q, got %v", content, err)
		}
	}
}

func TestAQuestionThatIsSentAgainHasItsPicture(t *testing.T) {
	for typed, want := range map[string][]int{"a\na\nb\n": {1, 1, 0}, "a\n/retry\na\n": {1, 1, 0}, "a\nb\n": {1, 0}} {
		var shown []int
		talk := Conversation{
			Out: io.Discard, Notes: io.Discard, Status: progress.NewLine(io.Discard), attached: []engine.Picture{{File: []byte("a")}},
			Chat: func(_ context.Context, req engine.Request, _ func(engine.Piece) error) (engine.Result, error) {
				if shown = append(shown, len(req.Messages[len(req.Messages)-1].Pictures)); len(shown) == 1 {
					return engine.Result{}, errors.New("no reachable holder")
				}
				return engine.Result{}, nil
			},
		}
		if err := talk.interact(t.Context(), editor.Plain(strings.NewReader(typed), io.Discard)); err != nil || !slices.Equal(shown, want) {
			t.Errorf("after %q, the messages had %v pictures, and the error is %v", typed, shown, err)
		}
	}
}
