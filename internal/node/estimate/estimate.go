// Package estimate predicts how long a chat will wait for its first token, and how fast its reply will then come.
//
// An engine asks for weights one layer at a time, so the slices that it is waiting for are only a small part of the
// whole download. But a prompt needs about as much from every layer. So the layers that the engine has reached predict
// the size of the rest, and the speed so far converts that size to a time.
package estimate

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// settleTime is how long a chatter needs to find sources and learn their speed. A chat gets no estimate of time before
// then.
const settleTime = 2 * time.Second

// FirstToken is an estimate of the wait for a reply to begin.
type FirstToken struct {
	// Share is the fraction of the wait that is over, from 0 to 1. It never decreases.
	Share float64 `json:"share"`
	// LeftBytes is how much has yet to be downloaded before the first token.
	LeftBytes int64 `json:"left_bytes"`
	// LeftS is the remaining wait in seconds, or zero while the speed of the download is unknown.
	LeftS float64 `json:"left_s"`
}

// SparsePicks is the fraction of a layer's experts that a token uses in the largest models, which is 8 of 256.
const SparsePicks = 1.0 / 32

// PicksOf returns the fraction of a layer's experts that a token of a real model uses.
func PicksOf(model *manifest.Layout) float64 {
	return float64(cmp.Or(model.Traits().ExpertsUsed, usualExpertsUsed)) / float64(model.Experts())
}

// ExpertShare guesses what fraction of a trained model's experts the given number of tokens will use, if each uses the fraction
// picks. With SparsePicks, 30 tokens use a third. It is within ten points of four models; see journal/trained-models.md.
func ExpertShare(tokens int, picks float64) float64 {
	return 1 - math.Exp(-0.4*picks/SparsePicks*math.Pow(float64(tokens)/30, 0.6))
}

// PageShare guesses what fraction of the pages of a model's lookup tables the given number of tokens will use. Each
// token reads about 16 rows at random.
func PageShare(model *manifest.Layout, tokens int) float64 {
	const rowsPerToken = 16
	pages := max(model.FirstExpert()-model.Dense(), 1)
	return 1 - math.Exp(-float64(rowsPerToken*tokens)/float64(pages))
}

const (
	// PromptTokens is the length of a typical first question.
	PromptTokens = 30
	// ChatTokens is the length of a typical first question with a paragraph in reply.
	ChatTokens = 150
	// BytesPerToken is the length of a typical token.
	BytesPerToken = 4
)

// FirstChat guesses how much a typical first chat with a trained model downloads to an empty disk, before its first
// token and by the end of its reply. A chatter's forecast subtracts the slices that it already has.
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
		return model.DenseBytes() + int64(PageShare(model, tokens)*pages+ExpertShare(tokens, PicksOf(model))*experts)
	}
	return after(PromptTokens), after(ChatTokens)
}

// Wait estimates how long one chat will wait for its first token. It is safe for concurrent use.
type Wait struct {
	layout     *manifest.Layout
	lacking    func(slice int) int64
	firstGuess float64

	mu sync.Mutex
	// began is when the chat first had to wait for a slice.
	began time.Time
	// lacked holds, for each slice, how many of its bytes were missing when the chat first had to wait. It is nil
	// until then.
	lacked []int64
	// asked says, for each slice, whether the engine has asked for it.
	asked []bool
	// reached is the highest layer whose experts the engine has asked for, or -1 if there is none yet.
	reached int
	// share is the highest fraction of the wait that has been reported as over, so that the progress shown never goes
	// backwards.
	share float64
}

// NewWait returns the Wait of a new chat. The function lacking returns how many of a slice's bytes are not on the
// disk. Until the engine reaches the first layer, the chat is expected to need the fraction firstGuess of the experts.
func NewWait(layout *manifest.Layout, lacking func(slice int) int64, firstGuess float64) *Wait {
	return &Wait{layout: layout, lacking: lacking, firstGuess: firstGuess, reached: -1}
}

// Ask notes that the engine has asked for slices.
func (w *Wait) Ask(indexes []int, now time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	// An engine may take a prompt through the layers in several passes, of which the earlier say little about the next.
	isInEarlierLayer := func(i int) bool { return w.layout.Layer(i) >= 0 && w.layout.Layer(i) < w.reached }
	if slices.ContainsFunc(indexes, isInEarlierLayer) {
		w.lacked = nil
		w.reached = -1
	}
	if w.lacked == nil {
		if !slices.ContainsFunc(indexes, func(i int) bool { return w.lacking(i) > 0 }) {
			return
		}
		w.began = now
		w.lacked = make([]int64, w.layout.Len())
		w.asked = make([]bool, w.layout.Len())
		for i := range w.lacked {
			w.lacked[i] = w.lacking(i)
		}
	}
	for _, i := range indexes {
		w.asked[i] = true
		w.reached = max(w.reached, w.layout.Layer(i))
	}
}

// Estimate returns the current estimate, or nil if the chat has not had to wait for weights.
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

// tally adds up the bytes of a group of slices.
type tally struct {
	// lacked is how many bytes were missing when the wait began, and arrived is how many of those have come since.
	lacked, arrived float64
	// needed and neededArrived count the missing and the arrived bytes of only the slices that the engine has asked
	// for.
	needed, neededArrived float64
}

// bytes returns how many of the bytes that the first token needs have arrived during the wait, and how many have not.
func (w *Wait) bytes() (done, left float64) {
	tallies := w.tallies()
	dense := tallies[0]
	layers := tallies[1:]
	done = dense.arrived
	left = dense.lacked - dense.arrived

	var seenLacked, seenNeeded float64
	for _, t := range layers[:w.reached+1] {
		done += t.neededArrived
		left += t.needed - t.neededArrived
		seenLacked += t.lacked
		seenNeeded += t.needed
	}
	share := w.firstGuess
	if seenLacked > 0 {
		share = seenNeeded / seenLacked
	}
	for _, t := range layers[w.reached+1:] {
		// A slice that arrives before the engine reaches its layer was prefetched because it is likely to be needed,
		// so it counts as progress.
		early := min(t.arrived, share*t.lacked)
		done += early
		left += share*t.lacked - early
	}
	return done, left
}

// tallies returns a tally of the dense slices, followed by a tally of each layer's experts.
func (w *Wait) tallies() []tally {
	tallies := make([]tally, 1+w.layout.Layers())
	for i, lacked := range w.lacked {
		// A chat needs very few of a lookup table's pages, so a page counts only after the engine has asked for it.
		unaskedPage := w.layout.IsPage(i) && !w.asked[i]
		if lacked == 0 || unaskedPage {
			continue
		}
		t := &tallies[1+w.layout.Layer(i)]
		arrived := max(lacked-w.lacking(i), 0)
		if w.asked[i] && w.layout.Layer(i) < w.reached {
			// The engine has passed this layer, so the slice did arrive, even if a small cache has evicted it since.
			arrived = lacked
		}
		t.lacked += float64(lacked)
		t.arrived += float64(arrived)
		if w.asked[i] {
			t.needed += float64(lacked)
			t.neededArrived += float64(arrived)
		}
	}
	return tallies
}
