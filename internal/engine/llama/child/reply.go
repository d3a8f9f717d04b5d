//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"slices"
	"strings"
	"unicode"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/dialect"
)

// rehearsalShare is the inverse of the share by which the held text grows between two rehearsals of a reply's end. Each reads
// all of that text, so one at every token would take a time that grows with the square of a call's length.
const rehearsalShare = 64

// A reply turns the tokens that the model generates into pieces, and counts the tokens.
type reply struct {
	engine.Result
	turn    dialect.Turn
	stops   []string
	stopper *engine.Stopper
	lines   engine.LineLimit
	// gapMarkers is zero unless the reply fills a gap.
	gapMarkers dialect.GapMarkers
	// shown lists the control tokens that the parser has been told to keep, so that the stopper sees
	// them. They are removed afterwards.
	shown []string
	// content is the content that has been sent, and calls are the tool calls, which are held back
	// until they have been checked.
	content []byte
	calls   []engine.Call
	// unsent holds the pieces that the caller has yet to take.
	unsent []engine.Piece
	// hasContent means that the stopper has been given some content.
	hasContent bool
	// oneCall means that the reply ends where a second call begins, and atSecondCall that it has.
	oneCall, atSecondCall bool
	// heldTokens counts the tokens that the parser has held back, and rehearsedAt is that count at the latest rehearsal.
	heldTokens, rehearsedAt int
}

func (r *reply) add(next dialect.Token) {
	text := next.Text
	r.ReplyTokens++
	if r.turn.Parser.Reasoning() {
		r.ReasoningTokens++
	}
	inStop := func(stop string) bool { return strings.Contains(stop, text) }
	if next.Control && text != "" && slices.ContainsFunc(r.stops, inStop) {
		next.Control = false
		if !slices.Contains(r.shown, text) {
			r.shown = append(r.shown, text)
		}
	}
	for _, piece := range r.turn.Parser.Feed(next) {
		r.send(piece)
	}
	if space := r.turn.Parser.HeldSpace(); !r.stopped() && r.stopper.WouldStop(space) {
		last, _ := r.stopper.Feed(space)
		r.emit(engine.Piece{Content: strings.TrimRightFunc(last, unicode.IsSpace)})
	}
	r.stopAtTag(r.turn.Parser.HeldSpace() + r.turn.Parser.HeldTag())
}

// stopAtTag ends the reply if some markup of a call has a stop string that begins as a tag does. Other stop strings, such as a
// line break, are meant for the content.
func (r *reply) stopAtTag(markup string) {
	for _, stop := range r.stops {
		isTag := strings.HasPrefix(strings.TrimSpace(stop), "<")
		if isTag && !r.stopped() && strings.Contains(markup, stop) {
			last, _ := r.stopper.Feed(stop)
			r.emit(engine.Piece{Content: last})
		}
	}
}

// dueForRehearsal is called after each token. It reports whether to look for the reply's end in the text that the parser holds.
func (r *reply) dueForRehearsal(isLast bool) bool {
	if !r.turn.Parser.HoldsCalls() || (!r.oneCall && len(r.stops) == 0) {
		return false
	}
	r.heldTokens++
	if !isLast && r.heldTokens <= r.rehearsedAt+r.rehearsedAt/rehearsalShare {
		return false
	}
	r.rehearsedAt = r.heldTokens
	return true
}

// clone returns a reply that can be ended without changing r.
func (r *reply) clone() *reply {
	c := *r
	c.turn.Parser = r.turn.Parser.Clone()
	c.stopper = new(*r.stopper)
	c.content = slices.Clip(r.content)
	return &c
}

// rehearseEnd finishes a clone of a reply with the settled part of what its parser holds. It reports whether that reaches a
// stop string or a second call. If not, the model must go on, and the clone is of no more use.
func (r *reply) rehearseEnd() (ended bool, _ error) {
	settled, ok := r.turn.Parser.Settled()
	if !ok {
		return false, nil
	}
	r.turn.Parser = settled.Parser.Clone()
	r.drain(true)
	unreadable := r.turn.Parser.Err() != nil
	callFollows := r.turn.Parser.BrokeInLaterCall() || (!unreadable && settled.CallFollows)
	if r.oneCall && r.calls != nil && callFollows {
		r.atSecondCall = true
	}
	if r.stopped() || r.atSecondCall {
		return true, r.conclude()
	}
	if unreadable && engine.NewStopper(r.stops).WouldStop(settled.Tail) {
		// The parser has failed before the stop string. If the model could not have ended here either, there is no reply to wait for.
		settled.Parser.Finish(false)
		return false, settled.Parser.Err()
	}
	return false, nil
}

// finish ends the reply. It fails if the reply cannot be read, or is not what the request demands.
func (r *reply) finish() error {
	r.drain(r.Finish == engine.FinishLength)
	return r.conclude()
}

// drain takes all that the parser still holds.
func (r *reply) drain(cutShort bool) {
	for _, piece := range r.turn.Parser.Finish(cutShort) {
		r.send(piece)
	}
}

// conclude checks a reply that has been drained, and releases its calls.
func (r *reply) conclude() error {
	if r.stopped() {
		// Whatever follows the stop string is no part of the reply, so it need not be readable.
		r.Finish = engine.FinishStop
		r.Stop = r.stopper.Found()
	} else {
		endedEarlier := r.atSecondCall || (r.oneCall && r.turn.Parser.BrokeInLaterCall())
		if err := r.turn.Parser.Err(); err != nil && !endedEarlier {
			return err
		}
		r.emit(engine.Piece{Content: r.stopper.Rest()})
	}
	if err := r.turn.Check(string(r.content), r.calls, r.Finish == engine.FinishLength); err != nil {
		return err
	}
	for _, call := range r.calls {
		r.emit(engine.Piece{Call: &call})
	}
	if r.calls != nil && r.Finish == engine.FinishStop {
		r.Finish = engine.FinishCalls
	}
	return nil
}

func (r *reply) send(piece engine.Piece) {
	switch {
	case r.stopped() || r.atSecondCall:
	case piece.Call != nil && r.oneCall && r.calls != nil:
		r.atSecondCall = true
	case piece.Call != nil:
		before, after := r.turn.Parser.MarkupAround(*piece.Call)
		r.stopAtTag(before)
		if !r.stopped() {
			r.calls = append(r.calls, *piece.Call)
			r.stopAtTag(after)
		}
	case piece.Content != "":
		if !r.hasContent {
			r.hasContent = true
			r.stopper.Precede(r.turn.Parser.OpeningSpace())
		}
		piece.Content, _ = r.stopper.Feed(r.lines.Feed(piece.Content))
		r.emit(piece)
	default:
		// The content breaks off for reasoning, and a client may show the two parts apart.
		if rest := r.stopper.Rest(); rest != "" {
			r.emit(engine.Piece{Content: rest})
		}
		r.emit(piece)
	}
}

func (r *reply) emit(piece engine.Piece) {
	for _, control := range r.shown {
		piece.Content = strings.ReplaceAll(piece.Content, control, "")
		piece.Reasoning = strings.ReplaceAll(piece.Reasoning, control, "")
	}
	r.content = append(r.content, piece.Content...)
	if piece != (engine.Piece{}) {
		r.unsent = append(r.unsent, piece)
	}
}

// take returns the pieces that are new since its last call.
func (r *reply) take() (pieces []engine.Piece) {
	pieces = r.unsent
	r.unsent = nil
	return pieces
}

func (r *reply) stopped() bool { return r.stopper.Found() != "" }
