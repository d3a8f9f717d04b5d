package pager

import (
	"context"
	"slices"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// These constants limit how many of the slices that the engine guesses it will need are fetched at once: as many as fit in
// maxGuessBytes, but at least minGuesses and at most maxGuesses. That keeps many sources busy, and still has them work on what the
// engine will need first.
const (
	maxGuessBytes = 200_000_000
	minGuesses    = 8
	maxGuesses    = 64
)

// expectations are the slices that are being fetched because an engine has said that it will soon acquire them.
type expectations struct {
	mu sync.Mutex
	// chat is the context of the chat that the fetches belong to.
	chat context.Context
	// needed lists the missing slices that the engine last said it is sure to use, and guessed lists those that it may use.
	needed, guessed []int
	// claims holds the function that cancels each running fetch.
	claims map[claim]context.CancelFunc
}

// A claim is a running fetch of one slice that the engine expects to need.
type claim struct {
	index int
	class wire.Class
}

// Expect implements engine.Cache.
func (p *Pager) Expect(ctx context.Context, needed, guessed []int) (absent []int) {
	if !p.hasRoomToExpect(needed) {
		return nil
	}
	needed = p.absent(needed)
	guessed = p.absent(guessed)
	p.expected.mu.Lock()
	defer p.expected.mu.Unlock()
	if p.expected.chat != ctx { // This is a new chat, and the earlier chat's fetches have ended with it.
		p.expected.chat = ctx
		p.expected.claims = nil
	}
	p.expected.needed = needed
	p.expected.guessed = guessed
	p.claimNext(ctx)
	return slices.Concat(needed, guessed)
}

// hasRoomToExpect reports whether the needed slices and a full set of guesses would fit on the disk without an eviction.
func (p *Pager) hasRoomToExpect(needed []int) bool {
	return p.cfg.Store.Room.Fits(int64(len(needed)+p.guessesAtOnce()) * p.expertBytes)
}

func (p *Pager) guessesAtOnce() int {
	return min(max(int(maxGuessBytes/p.expertBytes), minGuesses), maxGuesses)
}

func (p *Pager) absent(indexes []int) (absent []int) {
	for _, i := range indexes {
		if !p.cfg.Store.Has(p.cfg.Manifest.Slice(i).Hash) {
			absent = append(absent, i)
		}
	}
	return absent
}

// claimNext starts fetching the slices that the engine needs, and the next few that it guesses it will need, if they fit on the
// disk without an eviction. It cancels the fetches of all other slices.
func (p *Pager) claimNext(ctx context.Context) {
	e := &p.expected
	hasRoom := p.hasRoomToExpect(e.needed)
	kept := make(map[claim]context.CancelFunc)
	keep := func(indexes []int, class wire.Class) {
		for _, index := range indexes {
			c := claim{index, class}
			if cancel := e.claims[c]; cancel != nil {
				kept[c] = cancel
			} else if hasRoom {
				kept[c] = p.claim(ctx, c)
			}
		}
	}
	keep(e.needed, wire.ClassDemand)
	keep(e.guessed[:min(len(e.guessed), p.guessesAtOnce())], wire.ClassPrefetch)
	for c, cancel := range e.claims {
		if kept[c] == nil {
			cancel()
		}
	}
	e.claims = kept
}

// claim starts to fetch one slice. When that fetch ends, it starts on the next slice that the engine has guessed it will need. It
// ignores a failure, because Acquire will report it if the slice is really needed.
func (p *Pager) claim(chat context.Context, c claim) context.CancelFunc {
	ctx, cancel := context.WithCancel(chat)
	go func() {
		defer cancel()
		_ = p.cfg.Exchange.Fetch(ctx, c.class, p.cfg.Manifest.Ref(c.index))
		e := &p.expected
		e.mu.Lock()
		defer e.mu.Unlock()
		if ctx.Err() != nil {
			return
		}
		isThis := func(index int) bool { return index == c.index }
		e.needed = slices.DeleteFunc(e.needed, isThis)
		e.guessed = slices.DeleteFunc(e.guessed, isThis)
		p.claimNext(chat)
	}()
	return cancel
}
