package pager

import (
	"context"
	"slices"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// minGuesses is how many guessed slices must fit on the disk for an engine's draft to be worth computing.
const minGuesses = 8

// An expectation is what the engine of one chat has said that it is about to acquire.
type expectation struct {
	chat            context.Context
	needed, guessed []int
	// claims holds, by slice, the function that cancels each fetch of a needed one.
	claims map[int]context.CancelFunc
}

// expectations holds those of all the chats with a model.
type expectations struct {
	mu    sync.Mutex
	chats []*expectation
}

// Expect implements engine.Cache. The exchange decides which of the guessed slices are worth fetching.
func (p *Pager) Expect(ctx context.Context, needed, guessed []int) (absent []int) {
	// To evict for guesses cost more bytes and time than it saved. See journal/drafting-ahead.md.
	if !p.cfg.Store.Room.Fits(int64(len(needed)+minGuesses) * p.expertBytes) {
		return nil
	}
	all := &p.expected
	all.mu.Lock()
	defer all.mu.Unlock()
	own := all.of(ctx)
	own.needed = needed
	own.guessed = guessed
	var allNeeded, allGuessed []uint32
	for _, e := range all.chats {
		allNeeded = appendIndexes(allNeeded, e.needed)
		allGuessed = appendIndexes(allGuessed, e.guessed)
	}
	p.cfg.Exchange.Drafted(p.cfg.Manifest.ID(), allNeeded, allGuessed)
	needed = p.absent(needed)
	p.claimOnly(own, needed)
	return slices.Concat(needed, p.absent(guessed))
}

// of returns a chat's expectation, and forgets those of the chats that have ended.
func (all *expectations) of(chat context.Context) *expectation {
	all.chats = slices.DeleteFunc(all.chats, func(e *expectation) bool { return e.chat.Err() != nil })
	if i := slices.IndexFunc(all.chats, func(e *expectation) bool { return e.chat == chat }); i >= 0 {
		return all.chats[i]
	}
	e := &expectation{chat: chat, claims: map[int]context.CancelFunc{}}
	all.chats = append(all.chats, e)
	return e
}

// appendIndexes adds those of some slices to a list that it lacks.
func appendIndexes(indexes []uint32, numbers []int) []uint32 {
	for _, number := range numbers {
		if !slices.Contains(indexes, uint32(number)) {
			indexes = append(indexes, uint32(number))
		}
	}
	return indexes
}

func (p *Pager) absent(indexes []int) (absent []int) {
	for _, i := range indexes {
		if !p.cfg.Store.Has(p.cfg.Manifest.Slice(i).Hash) {
			absent = append(absent, i)
		}
	}
	return absent
}

// claimOnly starts to fetch the slices that the engine needs, and cancels the fetches of those that it needed before.
func (p *Pager) claimOnly(e *expectation, needed []int) {
	for index, cancel := range e.claims {
		if !slices.Contains(needed, index) {
			cancel()
			delete(e.claims, index)
		}
	}
	for _, index := range needed {
		if e.claims[index] == nil {
			e.claims[index] = p.claim(e.chat, index)
		}
	}
}

// claim starts to fetch one slice. It ignores a failure, because Acquire will report it.
func (p *Pager) claim(chat context.Context, index int) context.CancelFunc {
	ctx, cancel := context.WithCancel(chat)
	go func() {
		defer cancel()
		_ = p.cfg.Exchange.Fetch(ctx, wire.ClassDemand, p.cfg.Manifest.Ref(index))
	}()
	return cancel
}
