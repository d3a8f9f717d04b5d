//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import "slices"

const (
	// maxParked leaves room for a conversation beside the several requests that chat programs make after each turn.
	maxParked = 8
	// minParkedTokens is the least that is worth saving. No batch of a shorter conversation could be reused.
	minParkedTokens = 384
)

// A parkedConversation is one that has been copied out of the context to make way for another.
// Chat programs ask for a title or for tags between two turns, and users switch between chats.
type parkedConversation struct {
	history []evaluatedBatch
	state   []byte // as llama.cpp saves it
}

func (c parkedConversation) bytes() int64 {
	total := len(c.state)
	for _, b := range c.history {
		total += len(b.checkpoint)
	}
	return int64(total)
}

// switchTo puts in the context whichever conversation shares the most with a prompt.
// A conversation of which the prompt would discard most is left parked.
func (m *model) switchTo(batches [][]token) {
	best := -1
	bestTokens := sharedTokens(m.history, batches)
	for i, parked := range m.parked {
		if tokens := sharedTokens(parked.history, batches); tokens > bestTokens {
			best = i
			bestTokens = tokens
		}
	}
	if best < 0 {
		if worthParking(m.history, bestTokens) {
			m.park()
		}
		return
	}
	chosen := m.parked[best]
	if !worthParking(chosen.history, bestTokens) {
		m.parked = slices.Delete(m.parked, best, best+1)
	}
	if worthParking(m.history, 0) {
		m.park()
	}
	m.resume(chosen)
}

// worthParking reports whether a prompt that reuses keptTokens of a history is another conversation, and not its next turn.
func worthParking(history []evaluatedBatch, keptTokens int) bool {
	return tokensIn(history)-keptTokens >= max(keptTokens, minParkedTokens)
}

func sharedTokens(history []evaluatedBatch, batches [][]token) int {
	return tokensIn(history[:shared(history, batches)])
}

// park saves the current conversation, in place of the oldest ones if need be. It leaves the context as it is.
func (m *model) park() {
	sequence := m.sequenceToSave()
	if int64(m.stateBytes(m.context, sequence, wholeState)) > m.parkedBytes {
		return
	}
	c := parkedConversation{history: slices.Clone(m.history), state: m.saveState(sequence, wholeState)}
	if c.state == nil {
		return
	}
	m.parked = append(m.parked, c)
	var total int64
	for i, parked := range slices.Backward(m.parked) {
		total += parked.bytes()
		if total > m.parkedBytes || len(m.parked)-i > maxParked {
			m.parked = slices.Delete(m.parked, 0, i+1)
			return
		}
	}
}

// sequenceToSave says how to save the context so that every token comes back in its own place.
// Otherwise attention would add up in another order, which changes the last bits of a logit.
//
// Saving one sequence leaves out the tokens that a sliding window has passed. Saving all sequences keeps
// them. A recurrent model has no need of that, since its window comes back from a checkpoint.
func (m *model) sequenceToSave() int32 {
	const allSequences = -1
	if m.windowed && !m.recurrent {
		return allSequences
	}
	return 0
}

func (m *model) resume(c parkedConversation) {
	m.forget()
	if !m.restore(c.state, wholeState) {
		m.forget()
		return
	}
	m.history = slices.Clone(c.history)
}
