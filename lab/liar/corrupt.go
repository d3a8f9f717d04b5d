package liar

import (
	"math/rand/v2"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// corruptShare is the share of its chunks that a corrupter corrupts.
const corruptShare = 0.1

// corrupter puts one wrong byte in some of the chunks that it sends.
type corrupter struct{}

func (corrupter) hear(wire.Message) []wire.Message { return nil }

func (corrupter) say(m wire.Message) wire.Message {
	if c, ok := m.(*wire.Chunks); ok && len(c.Data) > 0 {
		for i := range c.Count {
			if rand.Float64() < corruptShare {
				middle := (2*i + 1) * len(c.Data) / (2 * c.Count)
				c.Data[middle] ^= 1 << rand.IntN(8)
			}
		}
	}
	return m
}
