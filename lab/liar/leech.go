package liar

import "github.com/kestrel-commons/kestrel/internal/wire"

// leech never uploads: it is always busy.
type leech struct{}

func (leech) hear(m wire.Message) []wire.Message { return refuseAsks(m, true) }
func (leech) say(m wire.Message) wire.Message    { return withhold(m, true) }

// takeAsks removes the asks from a request, and returns them. The node never
// sees them, and so does not wait for the receipts of chunks that never left.
func takeAsks(m wire.Message) (asks []wire.Ask) {
	if request, ok := m.(*wire.Request); ok {
		asks = request.Asks
		request.Asks = nil
		request.Cancels = nil
	}
	return asks
}

func refuseAsks(m wire.Message, busy bool) (refusals []wire.Message) {
	for _, ask := range takeAsks(m) {
		refusals = append(refusals, &wire.Refuse{Ref: ask.Ref, Chunks: ask.Chunks, Busy: busy})
	}
	return refusals
}

// withhold turns chunks that the node sends all the same, as proofs, into refusals.
func withhold(m wire.Message, busy bool) wire.Message {
	switch m := m.(type) {
	case *wire.Hashes:
		return nil
	case *wire.Chunks:
		return &wire.Refuse{Ref: m.Ref, Chunks: m.Set(), Busy: busy}
	}
	return m
}
