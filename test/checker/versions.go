//go:build linux

package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
)

// versions are the full copies of all that has been published as the side model. It is safe for concurrent use.
type versions struct {
	mu     sync.Mutex
	copies []*fullCopy
}

func (v *versions) add(full *fullCopy) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.copies = append(v.copies, full)
}

// answer fills in what each version would reply.
func (v *versions) answer(ctx context.Context, t *turn) error {
	v.mu.Lock()
	copies := slices.Clone(v.copies)
	v.mu.Unlock()
	for _, full := range copies {
		probe := *t
		if err := full.answer(ctx, &probe); err != nil {
			return err
		}
		t.Versions = append(t.Versions, probe.Reference)
	}
	return nil
}

// drawSideTurn picks one of a few long requests, which are likely to be under way when the model changes.
func drawSideTurn(rng *rand.Rand) *turn {
	return &turn{Model: sideModel, Prompt: fmt.Sprint("side", rng.IntN(4)), Tokens: 8, Stream: rng.IntN(2) == 0}
}

// changeModels keeps replacing the side model until ctx ends. Every other version comes from the web server,
// every fourth is withdrawn for a while first, and every third is signed by a new key.
func (s *swarm) changeModels(ctx context.Context) {
	defer s.changing.Store(false)
	operate := func(change func()) {
		s.seed.roomy.Lock()
		defer s.seed.roomy.Unlock()
		change()
	}
	for weights := 2; sleep(ctx, s.rest); weights++ {
		if weights%4 == 1 {
			operate(func() { s.operate("withdraw", sideModel) })
			sleep(ctx, s.rest/4)
		}
		if weights%3 == 0 {
			operate(s.rotateKey)
		}
		operate(func() { s.replaceSideModel(weights, weights%2 == 1) })
		s.changing.Store(true)
		log.Printf("%d turns, %d faults", s.turns.Load(), s.faults.Load())
	}
}

// replaceSideModel publishes new weights under the same name, and returns their full copy.
func (s *swarm) replaceSideModel(weights int, onWeb bool) *fullCopy {
	name := fmt.Sprintf("side%d.gguf", weights)
	full := &fullCopy{program: s.kestrel, file: s.generate(name, weights, 16)}
	s.side.add(full)
	if onWeb {
		s.publish(sideModel, s.web.url(name))
	} else {
		s.publish(sideModel, full.file)
	}
	return full
}
