//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"errors"
	"runtime/metrics"
	"time"
	"unsafe"

	"lukechampine.com/blake3"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/dialect"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// templateTime and templateBytes limit the time and the memory that a chat template may use to
// render a prompt. Real templates need far less.
const (
	templateTime  = 10 * time.Second
	templateBytes = 256 << 20
)

var errRunawayTemplate = errors.New("the model's chat template was stopped, because it took too much time or memory, and may be in an endless loop")

func (m *model) chat(cmd ipc.Command, p *parent) (done ipc.Done, err error) {
	req := *cmd.Chat
	turn, err := m.begin(req)
	if err != nil {
		return done, err
	}
	prompt := m.words.tokenize(turn.Prompt)
	limit := m.contextTokens - len(prompt)
	switch {
	case len(prompt) == 0:
		return done, engine.Refuse("the prompt is empty")
	case limit <= 0:
		return done, &engine.TooLongError{PromptTokens: len(prompt), ContextTokens: m.contextTokens}
	case req.MaxTokens > 0:
		limit = min(limit, req.MaxTokens)
	}
	sampler, err := m.newSampler(req.Sampling, turn.Grammar, prompt)
	if err != nil {
		return done, err
	}
	defer sampler.free()
	if m.gpuGate != nil {
		// Upload to the GPU the layers whose experts are all on the disk, so that they run at full
		// speed from the first token.
		if err := m.gpuGate.resident.completeLayers(cmd.LocalLayers); err != nil {
			return done, err
		}
	}

	r := &reply{parent: p, parser: turn.Parser, stopper: engine.NewStopper(req.Stop)}
	r.PromptTokens = len(prompt)
	r.CachedTokens, err = m.read(prompt)
	if err != nil {
		return done, err
	}
	done.Logits, err = m.generate(r, sampler, limit)
	done.Result = r.Result
	if m.gpuGate != nil {
		// Count every expert of a layer that is wholly on the GPU as used, because such a layer
		// does not log which ones it picked.
		m.used.add(m.gpuGate.resident.inCompleteLayers())
	}
	return done, err
}

// begin renders the prompt with the model's chat template. A template that exceeds its limits
// cannot be interrupted, so begin leaves it running and returns an error that makes the parent stop
// this process.
func (m *model) begin(req engine.Request) (dialect.Turn, error) {
	var turn dialect.Turn
	rendered := make(chan error, 1)
	go func() {
		var err error
		turn, err = m.template.Begin(req)
		rendered <- err
	}()
	// Count ticks instead of reading the clock, so that time during which the machine is suspended
	// does not count.
	const tick = 10 * time.Millisecond
	ticks := time.Tick(tick)
	maxBytes := heapBytes() + templateBytes
	for spent := time.Duration(0); spent < templateTime && heapBytes() < maxBytes; spent += tick {
		select {
		case err := <-rendered:
			return turn, err
		case <-ticks:
		}
	}
	return dialect.Turn{}, errRunawayTemplate
}

func heapBytes() uint64 {
	sample := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

// generate adds up to limit tokens to the conversation. It returns a hash of their logits,
// if the settings ask for one.
func (m *model) generate(r *reply, sampler *sampler, limit int) (sum manifest.Hash, err error) {
	drafts := &drafter{model: m, expect: r.parent.expect}
	digest := blake3.New(manifest.HashBytes, nil)
	for {
		logits := unsafe.Slice(m.logits(m.context, -1), m.words.size)
		if m.Settings.HashLogits {
			_, _ = digest.Write(unsafe.Slice((*byte)(unsafe.Pointer(&logits[0])), 4*len(logits)))
		}
		next, err := sampler.next(logits)
		if err != nil {
			return sum, err
		}
		if m.words.endsReply(next) {
			break
		}
		r.add(m.words.text(next), m.words.isControl(next))
		if r.stopped() {
			break
		}
		if err := r.parser.Err(); err != nil {
			return sum, err
		}
		if r.ReplyTokens == limit {
			r.Finish = engine.FinishLength
			break
		}
		if r.parent.cancelled() {
			return sum, errCancelled
		}
		if m.canDraft() {
			err = drafts.evaluate(next, sampler, limit-r.ReplyTokens-1)
		} else {
			err = m.evaluate([]token{next})
		}
		if err != nil {
			return sum, err
		}
	}
	r.finish()
	return manifest.Hash(digest.Sum(nil)), nil
}

// A reply turns the tokens that the model generates into pieces, sends those to the parent process,
// and counts the tokens.
type reply struct {
	engine.Result
	parent  *parent
	parser  *dialect.Parser
	stopper *engine.Stopper
}

func (r *reply) add(text string, control bool) {
	r.ReplyTokens++
	if r.parser.Reasoning() {
		r.ReasoningTokens++
	}
	for _, piece := range r.parser.Feed(text, control) {
		r.send(piece)
	}
}

func (r *reply) finish() {
	var calls []engine.Piece
	for _, piece := range r.parser.Finish(r.Finish == engine.FinishLength) {
		if piece.Call != nil {
			calls = append(calls, piece)
		} else {
			r.send(piece)
		}
	}
	if r.stopped() {
		r.Finish = engine.FinishStop
		r.Stop = r.stopper.Found()
		return
	}
	r.parent.emit(engine.Piece{Content: r.stopper.Rest()})
	for _, call := range calls {
		r.parent.emit(call)
	}
	if calls != nil && r.Finish == engine.FinishStop {
		r.Finish = engine.FinishCalls
	}
}

func (r *reply) send(piece engine.Piece) {
	if r.stopped() {
		return
	}
	if piece.Content != "" {
		piece.Content, _ = r.stopper.Feed(piece.Content)
	}
	r.parent.emit(piece)
}

func (r *reply) stopped() bool { return r.stopper.Found() != "" }
