//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import "slices"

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

// read evaluates a prompt, and returns how many of its tokens were cached from an earlier prompt.
func (m *model) read(prompt []token) (cached int, err error) {
	batches := splitIntoBatches(prompt, m.minBatchTokens(), m.batchTokens, m.words.isControl)
	m.kv.switchTo(batches)
	m.kv.rewind(sharedBatches(m.kv.history, batches))
	cached = tokensIn(m.kv.history)
	for _, remembered := range m.kv.history {
		m.used.add(remembered.used)
	}
	for _, tokens := range batches[len(m.kv.history):] {
		if m.cancelled() {
			return cached, errCancelled
		}
		if err := m.kv.reloadWindow(); err != nil {
			return cached, err
		}
		usedBefore := len(m.used.order)
		if err := m.evaluate(tokens); err != nil {
			return cached, err
		}
		m.kv.history = append(m.kv.history, evaluatedBatch{
			tokens: tokens,
			end:    tokensIn(m.kv.history) + len(tokens),
			used:   slices.Clone(m.used.order[usedBefore:]),
		})
		if m.kv.recurrent {
			m.kv.checkpoint()
		}
	}
	return cached, nil
}

// reloadWindow restores the latest checkpoint, in a model whose checkpoints include a sliding
// window. Restoring reorders the window's tokens, which changes the order in which attention sums
// them, and so the last bits of the logits. Doing it before every batch makes a prompt that is
// evaluated from scratch give the same logits as one that resumes from a checkpoint.
func (kv *kvCache) reloadWindow() error {
	checkpointsHaveWindow := kv.recurrent && kv.windowed
	if !checkpointsHaveWindow || len(kv.history) == 0 {
		return nil
	}
	batches := len(kv.history)
	if kv.rewind(batches); len(kv.history) != batches {
		return kv.lib.failure("restore a saved state of the conversation")
	}
	return nil
}

// minBatchTokens is how long a batch must be before it may end at the end of a message. Longer
// batches evaluate a prompt faster. Shorter ones let the next turn reuse more of it, because only
// whole batches are reused.
func (m *model) minBatchTokens() int {
	if m.gpu != nil {
		// A GPU gets longer batches, because there a small batch takes nearly as long as a large
		// one.
		return 512
	}
	return 384
}

// splitIntoBatches divides a prompt into batches of at most maxTokens. A batch ends early after a
// control token, which is where messages end, if either the batch or the message has at least
// minTokens.
//
// The last bits of a logit depend on how the tokens before it were batched. Each boundary depends
// only on the tokens before it, and only whole batches are ever reused, so a reply depends on its
// conversation and not on earlier chats.
func splitIntoBatches(prompt []token, minTokens, maxTokens int, isControl func(token) bool) (batches [][]token) {
	var batchStart, messageStart int
	for i, t := range prompt {
		end := i + 1
		early := false
		if isControl(t) {
			early = end-min(batchStart, messageStart) >= minTokens
			messageStart = end
		}
		endsBatch := early || end-batchStart == maxTokens || end == len(prompt)
		if endsBatch {
			batches = append(batches, prompt[batchStart:end])
			batchStart = end
		}
	}
	return batches
}

// sharedBatches counts the batches at the start of a prompt that are the same as in a history. It
// never counts the prompt's last batch, which must be evaluated again to get its logits.
func sharedBatches(history []evaluatedBatch, batches [][]token) (n int) {
	for n < min(len(history), len(batches)-1) && slices.Equal(history[n].tokens, batches[n]) {
		n++
	}
	return n
}

func tokensIn(history []evaluatedBatch) int {
	if len(history) == 0 {
		return 0
	}
	return history[len(history)-1].end
}

// rewind takes the context back to the end of its first n batches. A recurrent model can only
// return to a checkpoint, so it may go back further. If rewinding fails, the context is emptied.
func (kv *kvCache) rewind(n int) {
	kv.undo = nil
	canResumeAfter := func(batch evaluatedBatch) bool { return !kv.recurrent || batch.checkpoint != nil }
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
func dropCheckpoint(history []evaluatedBatch) {
	// The first element of this list stands for the empty conversation, to which the context can
	// always return without a checkpoint.
	saved := []*evaluatedBatch{{}}
	for i := range history {
		if history[i].checkpoint != nil {
			saved = append(saved, &history[i])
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
