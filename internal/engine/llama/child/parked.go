//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import "slices"

const (
	// maxParked limits the saved conversations. It is enough to keep a user's conversation while
	// their chat program makes several requests of its own after each turn.
	maxParked = 8
	// minParkedTokens is the length of the shortest conversation that is worth saving. A shorter
	// one has no complete batch that could be reused.
	minParkedTokens = 384
)

// A parkedConversation is a conversation that has been copied out of the context to make room for
// another, so that it can be resumed without evaluating it again. That is common: chat programs ask
// for a title or for tags between two turns, and users switch between chats.
type parkedConversation struct {
	history []*evaluatedBatch
	// state is the context's contents, in llama.cpp's own format.
	state []byte
}

// A parking holds the conversations that are outside all of a model's contexts.
type parking struct {
	// conversations lists them, oldest first.
	conversations []parkedConversation
	limitBytes    int64
}

func (c parkedConversation) bytes() int64 {
	total := len(c.state)
	for _, b := range c.history {
		total += len(b.checkpoint)
	}
	return int64(total)
}

// switchTo loads into the context whichever conversation, current or parked, shares the longest
// start with a prompt. A conversation that the prompt would mostly discard also stays parked, in
// case the user returns to it.
func (kv *kvCache) switchTo(batches [][]token) {
	best, bestTokens := kv.closest(batches)
	if best < 0 {
		if worthParking(kv.history, bestTokens) {
			kv.park()
		}
		return
	}
	chosen := kv.parked.conversations[best]
	if !worthParking(chosen.history, bestTokens) {
		kv.parked.conversations = slices.Delete(kv.parked.conversations, best, best+1)
	}
	kv.replaceWith(chosen)
}

// closest returns the index of the parked conversation that shares the longest start with a prompt, or -1 if the current
// one does, and the length of that start.
func (kv *kvCache) closest(batches [][]token) (best, bestTokens int) {
	best = -1
	bestTokens = sharedTokens(kv.history, batches)
	for i, parked := range kv.parked.conversations {
		if tokens := sharedTokens(parked.history, batches); tokens > bestTokens {
			best = i
			bestTokens = tokens
		}
	}
	return best, bestTokens
}

// worthParking reports whether a history should be saved before a prompt that reuses only
// keptTokens of it. It should if the prompt discards so much that it must be another conversation,
// and not this one's next turn.
func worthParking(history []*evaluatedBatch, keptTokens int) bool {
	return tokensIn(history)-keptTokens >= max(keptTokens, minParkedTokens)
}

func sharedTokens(history []*evaluatedBatch, batches [][]token) int {
	return tokensIn(history[:sharedBatches(history, batches)])
}

// park saves a copy of the current conversation, and drops the oldest saved ones if they exceed the
// limits. It does not change the context.
func (kv *kvCache) park() {
	c, ok := kv.snapshot(kv.parked.limitBytes)
	if !ok {
		return
	}
	kv.parked.conversations = append(kv.parked.conversations, c)
	var total int64
	for i, parked := range slices.Backward(kv.parked.conversations) {
		total += parked.bytes()
		if total > kv.parked.limitBytes || len(kv.parked.conversations)-i > maxParked {
			kv.parked.conversations = slices.Delete(kv.parked.conversations, 0, i+1)
			return
		}
	}
}

// snapshot returns a copy of the current conversation, unless that would be larger than maxBytes.
func (kv *kvCache) snapshot(maxBytes int64) (c parkedConversation, ok bool) {
	sequence := kv.sequenceToSave()
	c.history = cloneHistory(kv.history)
	if c.bytes()+int64(kv.lib.stateBytes(kv.context, sequence, wholeState)) <= maxBytes {
		c.state = kv.saveState(sequence, wholeState)
	}
	return c, c.state != nil
}

// sequenceToSave returns the sequence number to give llama.cpp when saving the context, chosen so
// that every token is restored to the position that it had. Otherwise attention would sum the
// tokens in another order, which changes the last bits of a logit.
//
// Saving one sequence leaves out the tokens that a sliding window has passed. Saving all sequences
// keeps them. A recurrent model does not need that, since its window is restored from a checkpoint.
func (kv *kvCache) sequenceToSave() int32 {
	const allSequences = -1
	if kv.windowed && !kv.recurrent {
		return allSequences
	}
	return 0
}

// replaceWith parks the current conversation if that is worth it, and loads another into the context.
// If that fails, it leaves the context empty.
func (kv *kvCache) replaceWith(c parkedConversation) (ok bool) {
	if worthParking(kv.history, 0) {
		kv.park()
	}
	kv.forget()
	kv.freeUp(int64(len(c.state)))
	if !kv.restore(c.state, wholeState) {
		kv.forget()
		return false
	}
	kv.history = cloneHistory(c.history)
	return true
}
