//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"errors"
	"fmt"
	"runtime/metrics"
	"slices"
	"strings"
	"time"
	"unicode"
	"unsafe"

	"lukechampine.com/blake3"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/dialect"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// workTime and workBytes limit the time and the memory that a chat template may use to render a
// prompt, or a schema to validate a reply. Real ones need far less.
const (
	workTime  = 10 * time.Second
	workBytes = 256 << 20
)

// errRunaway means that some work has passed those limits and still runs, so the parent must stop
// this process.
var errRunaway = errors.New("it took too much time or memory")

func (m *model) chat(cmd ipc.Command, p *parent) (done ipc.Done, err error) {
	req := *cmd.Chat
	turn, err := m.begin(req)
	if err != nil {
		return done, err
	}
	prompt := m.words.tokenize(turn.Prompt)
	if len(prompt) == 0 {
		return done, engine.Refuse("the prompt is empty")
	}
	limit, err := req.ReplyLimit(len(prompt), m.contextTokens)
	if err != nil {
		return done, err
	}
	sampler, err := m.newSampler(req.Sampling, turn.Grammar, prompt)
	if err != nil {
		return done, err
	}
	defer sampler.free()
	s, err := m.takeSlot(p)
	if err != nil {
		return done, err
	}
	defer s.release()
	if m.gpuGate != nil {
		// Upload to the GPU the layers whose experts are all on the disk, so that they run at full
		// speed from the first token.
		if err := m.gpuGate.resident.completeLayers(cmd.LocalLayers); err != nil {
			return done, err
		}
	}

	r := &reply{parent: p, turn: turn, stops: req.Stop, stopper: engine.NewStopper(req.Stop), oneCall: req.OneCall}
	r.PromptTokens = len(prompt)
	batches := s.cuts().split(prompt)
	s.loadSaved(batches, p)
	r.CachedTokens, err = s.read(batches)
	if err != nil {
		return done, err
	}
	done.Logits, err = s.generate(r, sampler, limit)
	done.Result = r.Result
	if err == nil && !req.Unsaved {
		done.NotSaved = ipc.FailureOf(s.save(batches, cmd.FreeDiskBytes, p))
	}
	if m.gpuGate != nil {
		// Count every expert of a layer that is wholly on the GPU as used, because such a layer
		// does not log which ones it picked.
		m.used.add(m.gpuGate.resident.inCompleteLayers())
	}
	return done, err
}

// begin renders the prompt with the model's chat template, and refuses one that is far too long.
func (m *model) begin(req engine.Request) (dialect.Turn, error) {
	var turn dialect.Turn
	err := withinLimits(func() (err error) {
		turn, err = m.template.Begin(req)
		return err
	})
	if errors.Is(err, errRunaway) {
		return dialect.Turn{}, fmt.Errorf("the model's chat template was stopped, because %w, and may be in an endless loop", err)
	}
	if err != nil {
		return turn, err
	}
	if estimate, tooLong := m.words.exceeds(turn.Prompt, m.contextTokens); tooLong {
		return turn, &engine.TooLongError{PromptTokens: estimate, ContextTokens: m.contextTokens}
	}
	return turn, nil
}

// tokensOf does the work of engine.Tokenizer.
func (m *model) tokensOf(req engine.Request) (numbers []int32, _ error) {
	turn, err := m.begin(req)
	if err != nil {
		return nil, err
	}
	tokenize := m.words.tokenize
	if len(req.Messages) == 0 {
		tokenize = m.words.split
	}
	for _, t := range tokenize(turn.Prompt) {
		numbers = append(numbers, int32(t))
	}
	return numbers, nil
}

// withinLimits does some work that cannot be interrupted. If that exceeds its limits, withinLimits
// leaves it running and returns errRunaway.
func withinLimits(work func() error) error {
	done := make(chan error, 1)
	maxBytes := heapBytes() + workBytes
	go func() { done <- work() }()
	// Count ticks instead of reading the clock, so that time during which the machine is suspended
	// does not count.
	const tick = 10 * time.Millisecond
	ticks := time.Tick(tick)
	for spent := time.Duration(0); spent < workTime && heapBytes() < maxBytes; spent += tick {
		select {
		case err := <-done:
			return err
		case <-ticks:
		}
	}
	return errRunaway
}

func heapBytes() uint64 {
	sample := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

// generate adds up to limit tokens to the conversation. It returns a hash of their logits,
// if the settings ask for one.
func (s *slot) generate(r *reply, sampler *sampler, limit int) (sum manifest.Hash, err error) {
	drafts := &drafter{slot: s, expect: r.parent.expect}
	digest := blake3.New(manifest.HashBytes, nil)
	for {
		logits := unsafe.Slice(s.logits(s.context, -1), s.words.size)
		if s.Settings.HashLogits {
			_, _ = digest.Write(unsafe.Slice((*byte)(unsafe.Pointer(&logits[0])), 4*len(logits)))
		}
		next, err := sampler.next(logits)
		if errors.Is(err, ipc.ErrNotNumbers) {
			// Some kernels of attention multiply the cells that they ignore by 0, which does not get rid of an infinity. So
			// any that this chat left in the context could fail the next one too.
			s.kv.forget()
		}
		if err != nil {
			return sum, err
		}
		if s.words.endsReply(next) {
			break
		}
		r.add(s.words.describe(next))
		if r.stopped() {
			break
		}
		if err := r.turn.Parser.Err(); err != nil {
			return sum, err
		}
		if r.ReplyTokens == limit {
			r.Finish = engine.FinishLength
			break
		}
		s.yield()
		if s.cancelled() {
			return sum, errCancelled
		}
		// Other chats make better use of a wait for the network than a draft does.
		if s.canDraft() && r.parent.cpu.alone() {
			err = drafts.evaluate(next, sampler, limit-r.ReplyTokens-1)
		} else {
			err = s.evaluate([]token{next})
		}
		if err != nil {
			return sum, err
		}
	}
	return manifest.Hash(digest.Sum(nil)), r.finish()
}

// A reply turns the tokens that the model generates into pieces, sends those to the parent process,
// and counts the tokens.
type reply struct {
	engine.Result
	parent  *parent
	turn    dialect.Turn
	stops   []string
	stopper *engine.Stopper
	// shown lists the control tokens that the parser has been told to keep, so that the stopper sees
	// them. They are removed afterwards.
	shown []string
	// content is the content that has been sent, and calls are the tool calls, which are held back
	// until they have been checked.
	content strings.Builder
	calls   []engine.Call
	// hasContent means that the stopper has been given some content.
	hasContent bool
	// oneCall means that the reply ends where a second call begins, and atSecondCall that it has.
	oneCall, atSecondCall bool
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

// finish sends the rest of the reply. It fails if the reply cannot be read, or is not what the
// request demands.
func (r *reply) finish() error {
	cutShort := r.Finish == engine.FinishLength
	var rest []engine.Piece
	if err := usingSchemas(func() error { rest = r.turn.Parser.Finish(cutShort); return nil }); err != nil {
		return err
	}
	for _, piece := range rest {
		r.send(piece)
	}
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
	if err := usingSchemas(func() error { return r.turn.Check(r.content.String(), r.calls, r.Finish == engine.FinishLength) }); err != nil {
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

// usingSchemas does work that validates a reply. A small schema can make that take for ever, if its
// references branch.
func usingSchemas(work func() error) error {
	err := withinLimits(work)
	if errors.Is(err, errRunaway) {
		return fmt.Errorf("the reply could not be checked against the request's schema, because %w; simplify the schema", err)
	}
	return err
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
		piece.Content, _ = r.stopper.Feed(piece.Content)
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
	r.content.WriteString(piece.Content)
	r.parent.emit(piece)
}

func (r *reply) stopped() bool { return r.stopper.Found() != "" }
