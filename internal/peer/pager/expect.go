package pager

import (
	"context"
	"slices"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// minGuesses is how many guessed slices must fit on the disk for an engine's draft to be worth computing.
const minGuesses = 8

// expectations are the slices that are being fetched because an engine has said that it is about to acquire them.
type expectations struct {
	mu sync.Mutex
	// chat is the context of the chat that the fetches belong to.
	chat context.Context
	// claims holds, by slice, the function that cancels each fetch.
	claims map[int]context.CancelFunc
}

// Expect implements engine.Cache. The exchange decides which of the guessed slices are worth fetching.
func (p *Pager) Expect(ctx context.Context, needed, guessed []int) (absent []int) {
	if !p.cfg.Store.Room.Fits(int64(len(needed)+minGuesses) * p.expertBytes) {
		return nil
	}
	p.cfg.Exchange.Drafted(p.cfg.Manifest.ID(), asIndexes(needed), asIndexes(guessed))
	needed = p.absent(needed)
	p.claimOnly(ctx, needed)
	return slices.Concat(needed, p.absent(guessed))
}

func asIndexes(numbers []int) []uint32 {
	indexes := make([]uint32, len(numbers))
	for i, number := range numbers {
		indexes[i] = uint32(number)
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
func (p *Pager) claimOnly(chat context.Context, needed []int) {
	e := &p.expected
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.chat != chat { // This is a new chat, and the earlier chat's fetches have ended with it.
		e.chat = chat
		e.claims = map[int]context.CancelFunc{}
	}
	for index, cancel := range e.claims {
		if !slices.Contains(needed, index) {
			cancel()
			delete(e.claims, index)
		}
	}
	for _, index := range needed {
		if e.claims[index] == nil {
			e.claims[index] = p.claim(chat, index)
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
