// Package estimate works out how far a chat is from its first token, and how fast its reply will then come.
//
// An engine asks for weights one layer at a time, so what it awaits at any moment is a small part of the wait.
// But a prompt costs about the same in every layer. The layers that have been asked for therefore foretell the
// rest, and the speed so far turns bytes into time.
package estimate

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// settleTime is how long it takes to find sources and learn their speed. No time is foretold before then.
const settleTime = 2 * time.Second

// FirstToken is an estimate of the wait for a reply to begin.
type FirstToken struct {
	Share     float64 `json:"share"` // of the wait that is over, from 0 to 1. It never falls.
	LeftBytes int64   `json:"left_bytes"`
	LeftS     float64 `json:"left_s"` // zero while the speed is unknown
}

// ExpertShare guesses how much of a trained model's experts so many tokens use. By public routing traces,
// 30 tokens use a third, and 150 most.
func ExpertShare(tokens int) float64 { return 1 - math.Exp(-0.4*math.Pow(float64(tokens)/30, 0.6)) }

// PageShare guesses how much of a model's lookup tables so many tokens use. Each reads some 16 rows at random.
func PageShare(model *manifest.Layout, tokens int) float64 {
	const rowsPerToken = 16
	pages := max(model.FirstExpert()-model.Dense(), 1)
	return 1 - math.Exp(-float64(rowsPerToken*tokens)/float64(pages))
}

// A typical first chat has a short question, and a paragraph in reply.
const PromptTokens, ChatTokens = 30, 150

// FirstChat guesses what a typical first chat with a trained model downloads to an empty disk, before its first
// token and by the end of its reply. A chatter's forecast is the same, less what it already has.
func FirstChat(model *manifest.Layout) (firstTokenBytes, firstReplyBytes int64) {
	bytesOf := func(from, to int) (total float64) {
		for i := from; i < to; i++ {
			total += float64(model.SliceBytes(i))
		}
		return total
	}
	pages := bytesOf(model.Dense(), model.FirstExpert())
	experts := bytesOf(model.FirstExpert(), model.Len())
	after := func(tokens int) int64 {
		return model.DenseBytes() + int64(PageShare(model, tokens)*pages+ExpertShare(tokens)*experts)
	}
	return after(PromptTokens), after(ChatTokens)
}

// Wait follows one chat until its first token. It is safe for concurrent use.
type Wait struct {
	layout     *manifest.Layout
	lacking    func(slice int) int64
	firstGuess float64

	mu      sync.Mutex
	began   time.Time
	lacked  []int64 // by slice, when the chat first had to wait; nil until then
	asked   []bool
	reached int // the highest layer asked for, or -1
	share   float64
}

// NewWait takes a function that returns how many of a slice's bytes are not here. Until the first layer has been
// asked for, the chat is expected to need firstGuess of the experts.
func NewWait(layout *manifest.Layout, lacking func(slice int) int64, firstGuess float64) *Wait {
	return &Wait{layout: layout, lacking: lacking, firstGuess: firstGuess, reached: -1}
}

// Ask notes that the engine has asked for slices.
func (w *Wait) Ask(indexes []int, now time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.lacked == nil {
		if !slices.ContainsFunc(indexes, func(i int) bool { return w.lacking(i) > 0 }) {
			return
		}
		w.began, w.lacked, w.asked = now, make([]int64, w.layout.Len()), make([]bool, w.layout.Len())
		for i := range w.lacked {
			w.lacked[i] = w.lacking(i)
		}
	}
	for _, i := range indexes {
		w.asked[i], w.reached = true, max(w.reached, w.layout.Layer(i))
	}
}

// Estimate returns nil unless the chat has had to wait for weights.
func (w *Wait) Estimate(now time.Time) *FirstToken {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.lacked == nil {
		return nil
	}
	done, left := w.bytes()
	w.share = max(w.share, done/max(done+left, 1))
	f := &FirstToken{Share: w.share, LeftBytes: int64(left)}
	if elapsed := now.Sub(w.began); done > 0 && elapsed >= settleTime {
		f.LeftS = elapsed.Seconds() * left / done
	}
	return f
}

// tally sums some slices' bytes.
type tally struct {
	lacked, arrived       float64
	needed, neededArrived float64 // the same, of those that the engine has asked for
}

// bytes returns how much of what the first token needs has arrived during the wait, and how much has yet to.
func (w *Wait) bytes() (done, left float64) {
	tallies := w.tallies()
	dense, layers := tallies[0], tallies[1:]
	done, left = dense.arrived, dense.lacked-dense.arrived

	var seenLacked, seenNeeded float64
	for _, t := range layers[:w.reached+1] {
		done, left = done+t.neededArrived, left+t.needed-t.neededArrived
		seenLacked, seenNeeded = seenLacked+t.lacked, seenNeeded+t.needed
	}
	share := w.firstGuess
	if seenLacked > 0 {
		share = seenNeeded / seenLacked
	}
	for _, t := range layers[w.reached+1:] {
		// What has come early was fetched because it is likely to be needed.
		early := min(t.arrived, share*t.lacked)
		done, left = done+early, left+share*t.lacked-early
	}
	return done, left
}

// tallies returns one for the dense slices, and then one for each layer.
func (w *Wait) tallies() []tally {
	tallies := make([]tally, 1+w.layout.Layers())
	for i, lacked := range w.lacked {
		// A chat needs so few of a lookup table's pages that they count only once they are asked for.
		if lacked == 0 || (w.layout.IsPage(i) && !w.asked[i]) {
			continue
		}
		t, arrived := &tallies[1+w.layout.Layer(i)], max(lacked-w.lacking(i), 0)
		if w.asked[i] && w.layout.Layer(i) < w.reached {
			arrived = lacked // the engine has moved on, though a small cache may have dropped it since
		}
		t.lacked, t.arrived = t.lacked+float64(lacked), t.arrived+float64(arrived)
		if w.asked[i] {
			t.needed, t.neededArrived = t.needed+float64(lacked), t.neededArrived+float64(arrived)
		}
	}
	return tallies
}
