//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import "slices"

// mostCheckpoints limits the copies of a recurrent state, which has up to 200 MB.
const mostCheckpoints = 6

// An evaluatedBatch is a part of the last prompt that is still in the context.
type evaluatedBatch struct {
	tokens []token
	end    int // in the prompt
	// used lists the slices that this batch used and no earlier batch did.
	used []int
	// checkpoint, if not nil, is the state of the recurrent layers after the batch.
	checkpoint []byte
}

// read evaluates a prompt, and returns how many of its tokens were there from the last one.
func (m *model) read(prompt []token) (cached int, err error) {
	batches := cut(prompt, m.minBatchTokens(), m.batchTokens, m.words.isControl)
	m.switchTo(batches)
	m.rewind(shared(m.history, batches))
	cached = tokensIn(m.history)
	for _, remembered := range m.history {
		m.used.add(remembered.used)
	}
	for _, tokens := range batches[len(m.history):] {
		if m.cancelled() {
			return cached, errCancelled
		}
		if err := m.settleWindow(); err != nil {
			return cached, err
		}
		usedBefore := len(m.used.order)
		if err := m.evaluate(tokens); err != nil {
			return cached, err
		}
		m.history = append(m.history, evaluatedBatch{
			tokens: tokens,
			end:    tokensIn(m.history) + len(tokens),
			used:   slices.Clone(m.used.order[usedBefore:]),
		})
		if m.recurrent {
			m.checkpoint()
		}
	}
	return cached, nil
}

// settleWindow returns to the latest checkpoint, if that includes a sliding window. Restoring one moves the
// window's tokens to other places, and so changes the order in which attention adds them up. A prompt that
// is evaluated afresh must therefore do before each batch what one that resumes there would.
func (m *model) settleWindow() error {
	if !m.recurrent || !m.windowed || len(m.history) == 0 {
		return nil
	}
	batches := len(m.history)
	if m.rewind(batches); len(m.history) != batches {
		return m.failure("return to a checkpoint")
	}
	return nil
}

// minBatchTokens trades the speed of a prompt that has many messages, which is best in full
// batches, against how much of it the next turn has to evaluate again.
func (m *model) minBatchTokens() int {
	if m.gpu != nil {
		return 512 // A batch takes nearly as long there whatever its size.
	}
	return 384
}

// cut divides a prompt into batches. One that has fewer than maxTokens ends after a control token, which
// is where messages end, if either the batch or the message has minTokens.
//
// The last bits of a logit depend on how the tokens before it were batched. Each
// cut depends only on the tokens before it, and only whole batches are ever
// reused, so a reply depends on its conversation and not on earlier chats.
func cut(prompt []token, minTokens, maxTokens int, isControl func(token) bool) (batches [][]token) {
	var batchStart, messageStart int
	for i, t := range prompt {
		end := i + 1
		early := false
		if isControl(t) {
			early = end-min(batchStart, messageStart) >= minTokens
			messageStart = end
		}
		if early || end-batchStart == maxTokens || end == len(prompt) {
			batches = append(batches, prompt[batchStart:end])
			batchStart = end
		}
	}
	return batches
}

// shared counts the batches with which both a prompt and a history begin. The prompt's
// last never counts, since its logits are needed.
func shared(history []evaluatedBatch, batches [][]token) (n int) {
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

// rewind takes the context back to the end of its first n batches, or further if it must.
// Attention layers can drop any tokens, but recurrent ones can only return to a checkpoint.
func (m *model) rewind(n int) {
	m.undo = nil
	for m.recurrent && n > 0 && m.history[n-1].checkpoint == nil {
		n--
	}
	m.history = slices.Delete(m.history, n, len(m.history))
	if n == 0 || !m.restore(m.history[n-1].checkpoint, recurrentOnly) || !m.dropFrom(tokensIn(m.history)) {
		m.forget()
	}
}

// saveState returns a copy of the part of the context that the flags name, or nil.
func (m *model) saveState(sequence int32, flags uint32) []byte {
	size := m.stateBytes(m.context, sequence, flags)
	state := make([]byte, size)
	if size == 0 || m.getState(m.context, state, size, sequence, flags) != size {
		return nil
	}
	return state
}

// restore takes back what saveState returned with the same flags, if anything, and reports whether it could.
func (m *model) restore(state []byte, flags uint32) bool {
	return state == nil || m.setState(m.context, state, uint64(len(state)), 0, flags) > 0
}

// dropFrom removes the tokens from a position on, and reports whether it could.
func (m *model) dropFrom(position int) bool {
	memory := m.memory(m.context)
	return m.removeTokens(memory, 0, int32(position), -1) && int(m.lastPosition(memory, 0)) == position-1
}

// forget empties the conversation.
func (m *model) forget() {
	m.clearMemory(m.memory(m.context), true)
	m.history = nil
	m.undo = nil
}

// checkpoint saves the state after the latest batch.
func (m *model) checkpoint() {
	thin(m.history)
	m.history[len(m.history)-1].checkpoint = m.saveState(0, recurrentOnly)
}

// thin makes room for a checkpoint, if need be. The next
// turn usually resumes from one of the latest, which stay. The others are kept spread out,
// for a conversation that is edited, or that shares only its system message.
func thin(history []evaluatedBatch) {
	saved := []*evaluatedBatch{{}} // the empty conversation needs no checkpoint
	for i := range history {
		if history[i].checkpoint != nil {
			saved = append(saved, &history[i])
		}
	}
	if len(saved) <= mostCheckpoints {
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
