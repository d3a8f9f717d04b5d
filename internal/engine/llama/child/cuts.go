//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import "math"

// lostShare is the inverse of the greatest share of a long prompt that must be evaluated again when only its end changes.
const lostShare = 6

// cuts says where a prompt is divided into batches.
//
// The last bits of a logit depend on how the tokens before it were batched. Each cut depends only on the tokens before
// it, the model, the machine and the settings, and only whole batches are ever reused. So a reply depends on its
// conversation, and not on earlier chats. Longer batches evaluate a prompt faster, and shorter ones let the next prompt
// reuse more of it.
type cuts struct {
	// A batch has up to firstTokens tokens at the start of a prompt, and grows with the tokens before it, to at most maxTokens.
	firstTokens, maxTokens int
	// A batch ends early after a control token, which is where messages end, if either the batch or the message has at
	// least messageTokens.
	messageTokens int
	isControl     func(token) bool
}

func (s *slot) cuts() cuts {
	c := cuts{firstTokens: smallBatchTokens, maxTokens: s.batchTokens, messageTokens: 128, isControl: s.words.isControl}
	if !s.layerable() || s.kv.reloadsWindow() {
		// Each batch reads nearly every expert again, perhaps from the disk or over the bus to a GPU.
		c.firstTokens = c.maxTokens
		c.messageTokens = 384
	}
	if s.gpu != nil {
		// On a GPU a small batch takes nearly as long as a large one.
		c.messageTokens = 512
	}
	if s.gpu != nil && s.beyondRAM {
		// A batch of any size then takes as long as reading the experts does.
		c.messageTokens = math.MaxInt
	}
	return c
}

// split divides a prompt into batches. Each tile of a picture is one.
func (c cuts) split(prompt []token) (batches [][]token) {
	var batchStart, messageStart int
	for i, t := range prompt {
		end := i + 1
		early := false
		if !t.isTile() && c.isControl(t) {
			early = end-min(batchStart, messageStart) >= c.messageTokens
			messageStart = end
		}
		full := end-batchStart >= min(max(c.firstTokens, end/lostShare), c.maxTokens)
		endsBatch := early || full || end == len(prompt) || prompt[end].isTile()
		if t.isTile() {
			endsBatch = t.endsTile()
		} else if i > 0 && prompt[i-1].isTile() {
			// A context cannot be taken back to the end of a tile, but it can to here.
			endsBatch = true
		}
		if endsBatch {
			batches = append(batches, prompt[batchStart:end])
			batchStart = end
		}
	}
	return batches
}
