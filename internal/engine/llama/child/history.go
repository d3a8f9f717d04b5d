//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"errors"
	"slices"
)

// maxCheckpoints limits how many copies of a recurrent model's state are kept. Each can take up to
// 200 MB.
const maxCheckpoints = 6

// An evaluatedBatch is a batch of the latest prompt's tokens that is still cached in llama.cpp's
// context.
type evaluatedBatch struct {
	tokens []token
	// end is the position in the prompt just after the batch's last token.
	end int
	// used lists the slices that this batch used and no earlier batch did.
	used []int
	// checkpoint, if not nil, is the state of the recurrent layers after the batch.
	checkpoint []byte
}

// read evaluates the first batches of a prompt, up to a count, and returns how many of its tokens were cached from an earlier prompt.
func (s *slot) read(batches [][]token, count int, pictures *viewer) (cached int, err error) {
	s.kv.switchTo(batches)
	s.kv.rewind(sharedBatches(s.kv.history, batches))
	cached = tokensIn(s.kv.history)
	for _, remembered := range s.kv.history {
		s.used.add(remembered.used)
	}
	// computed counts the batches that the context really holds. The history also has those that wait to be computed.
	computed := len(s.kv.history)
	for err == nil && computed < count {
		n := len(s.kv.history)
		err = s.readBatch(batches[n], n == count-1 || batches[n+1][0].isTile(), pictures)
		if err == nil && !s.layering.active() {
			computed = n + 1
			// The last batch's logits would not outlast another chat's use of the context.
			if computed < count {
				err = s.letOthersGo()
			}
		}
	}
	if s.layering.active() {
		s.layering.abandon()
	}
	switch {
	case errors.Is(err, errNotLayerable):
		s.layering.unsafe = true
		s.kv.rewind(computed)
		return s.read(batches, count, pictures)
	case errors.Is(err, errCancelled), errors.Is(err, errNoSlices):
		s.kv.rewind(computed)
	case err != nil:
		s.kv.forget()
	}
	keepFirstUses(s.kv.history)
	return cached, err
}

// readBatch gives llama.cpp the next batch of a prompt. Unless it is the last of a text, it may wait to be computed with later ones.
func (s *slot) readBatch(tokens []token, last bool, pictures *viewer) (err error) {
	if s.cancelled() {
		return errCancelled
	}
	if err := s.kv.reloadWindow(); err != nil {
		return err
	}
	start := tokensIn(s.kv.history)
	defer func() { s.decodeInstead = nil }()
	if tokens[0].isTile() {
		if s.decodeInstead, err = pictures.encode(tokens, s.context, start); err != nil {
			return err
		}
	} else if start > 0 && s.kv.history[len(s.kv.history)-1].tokens[0].isTile() {
		// llama.cpp would go on from the position of the tile's first row, where a model puts all of them.
		positions := make([]int32, len(tokens))
		for i := range positions {
			positions[i] = int32(start + i)
		}
		s.decodeInstead = func() int32 {
			return s.decode(s.context, batch{count: int32(len(tokens)), tokens: &tokens[0], positions: &positions[0]})
		}
	}
	batch := &evaluatedBatch{tokens: tokens, end: start + len(tokens)}
	mayWait := s.layering != nil && !s.layering.unsafe && !s.kv.reloadsWindow() && !tokens[0].isTile()
	if mayWait {
		s.layering.next = &waitingBatch{evaluatedBatch: batch, last: last}
	}
	defer s.used.alsoInto(&batch.used)()
	if err := s.compute(tokens); err != nil {
		return err
	}
	s.kv.history = append(s.kv.history, batch)
	if s.kv.recurrent && !tokens[0].isTile() {
		s.kv.checkpoint()
	}
	return nil
}

// keepFirstUses lists each slice that a history used only with the first batch that used it.
func keepFirstUses(history []*evaluatedBatch) {
	var all usage
	for _, batch := range history {
		all.add(batch.used)
		batch.used = slices.Clone(all.unreported())
	}
}

// cloneHistory returns a copy of a history, whose checkpoints can be dropped without touching the original's.
func cloneHistory(history []*evaluatedBatch) (clone []*evaluatedBatch) {
	for _, batch := range history {
		clone = append(clone, new(*batch))
	}
	return clone
}

// reloadsWindow reports whether the model's checkpoints include a sliding window.
func (kv *kvCache) reloadsWindow() bool { return kv.recurrent && kv.windowed }

// reloadWindow restores the latest checkpoint, in a model whose checkpoints include a sliding
// window. Restoring reorders the window's tokens, which changes the order in which attention sums
// them, and so the last bits of the logits. Doing it before every batch makes a prompt that is
// evaluated from scratch give the same logits as one that resumes from a checkpoint.
func (kv *kvCache) reloadWindow() error {
	if !kv.reloadsWindow() || len(kv.history) == 0 || kv.history[len(kv.history)-1].tokens[0].isTile() {
		return nil
	}
	batches := len(kv.history)
	if kv.rewind(batches); len(kv.history) != batches {
		return kv.lib.failure("restore a saved state of the conversation")
	}
	return nil
}

// sharedBatches counts the batches at the start of a prompt that are the same as in a history. It
// never counts the prompt's last batch, which must be evaluated again to get its logits.
func sharedBatches(history []*evaluatedBatch, batches [][]token) (n int) {
	for n < min(len(history), len(batches)-1) && slices.Equal(history[n].tokens, batches[n]) {
		n++
	}
	return n
}

func tokensIn(history []*evaluatedBatch) int {
	if len(history) == 0 {
		return 0
	}
	return history[len(history)-1].end
}

// rewind takes the context back to the end of its first n batches. A recurrent model can only
// return to a checkpoint, so it may go back further. If rewinding fails, the context is emptied.
func (kv *kvCache) rewind(n int) {
	kv.undo = nil
	canResumeAfter := func(batch *evaluatedBatch) bool {
		return !batch.tokens[0].isTile() && (!kv.recurrent || batch.checkpoint != nil)
	}
	for n > 0 && !canResumeAfter(kv.history[n-1]) {
		n--
	}
	kv.history = slices.Delete(kv.history, n, len(kv.history))
	rewound := n > 0 && kv.restore(kv.history[n-1].checkpoint, recurrentOnly) && kv.dropFrom(tokensIn(kv.history))
	if !rewound {
		kv.forget()
	}
}

// checkpoint saves the state of the recurrent layers after the latest batch, so that a later prompt
// can resume from there.
func (kv *kvCache) checkpoint() {
	dropCheckpoint(kv.history)
	kv.history[len(kv.history)-1].checkpoint = kv.saveState(0, recurrentOnly)
}

// dropCheckpoint deletes one of a history's checkpoints if it has maxCheckpoints already. It keeps
// the latest ones, because the next turn usually resumes from one of those. It keeps the others
// evenly spread, for a conversation that is edited, or that shares only its system message.
func dropCheckpoint(history []*evaluatedBatch) {
	// The first element of this list stands for the empty conversation, to which the context can
	// always return without a checkpoint.
	saved := []*evaluatedBatch{{}}
	for i := range history {
		if history[i].checkpoint != nil {
			saved = append(saved, history[i])
		}
	}
	if len(saved) <= maxCheckpoints {
		return
	}
	gapWithout := func(i int) int { return saved[i+1].end - saved[i-1].end }
	victim := 1
	for i := 2; i < len(saved)-2; i++ {
		if gapWithout(i) < gapWithout(victim) {
			victim = i
		}
	}
	saved[victim].checkpoint = nil
}
