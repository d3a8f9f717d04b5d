//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"errors"
	"slices"
)

// recurrentUndoTokens is how often the state of recurrent layers is saved while passes are optimistic.
// Saving it takes about as long as a token, and going back to it repeats half this many on average.
// Optimism waits for as many clean passes, so it is used only while misses are rare enough to pay for that.
const recurrentUndoTokens = 48

// An undoPoint is a place in the conversation to which the context can return.
type undoPoint struct {
	position int
	// state is that of the recurrent layers. Attention layers need none, since they can drop tokens.
	state []byte
	// since lists the tokens that have been evaluated after the point, one at a time.
	since []token
}

// decodeOnGPU guesses that a token's experts are all on the GPU, if those of the tokens before it were.
// A wrong guess is undone, and the token is evaluated again with the gate's stops.
func (m *model) decodeOnGPU(tokens []token) error {
	g := m.gpuGate
	uploads := g.resident.uploads
	g.optimistic = m.worthGuessing(tokens) && m.renewUndoPoint()
	err := m.decodeOnce(tokens)
	if errors.Is(err, errAbsentExpert) && g.optimistic {
		err = m.undoLastPass()
		g.optimistic = false
		if err == nil {
			err = m.decodeOnce(tokens)
		}
	}
	if g.optimistic {
		m.undo.since = append(m.undo.since, tokens...)
	} else {
		m.undo = nil
	}
	m.cleanPasses++
	if err != nil || g.rehearsing || g.resident.uploads != uploads {
		m.cleanPasses = 0
	}
	return err
}

func (m *model) worthGuessing(tokens []token) bool {
	switch {
	case m.cannotUndo:
		return false
	case len(tokens) > 1:
		return false // The stops are nothing beside a batch, and a wrong guess would cost all of it.
	case m.gpuGate.resident.allComplete():
		return false // There are no stops to save.
	case !m.recurrent:
		return m.cleanPasses > 0
	case m.windowed:
		return false // Going back would change the logits: see settleWindow.
	case m.firstGPUExperts > 0:
		return false // Experts on the CPU make the stops matter little, and repeating tokens expensive.
	default:
		return m.cleanPasses >= recurrentUndoTokens
	}
}

// renewUndoPoint makes sure that there is a recent one, and reports whether it could.
func (m *model) renewUndoPoint() bool {
	if m.recurrent && m.undo != nil && len(m.undo.since) < recurrentUndoTokens {
		return true
	}
	m.undo = &undoPoint{position: int(m.lastPosition(m.memory(m.context), 0)) + 1}
	if !m.recurrent {
		return true
	}
	m.undo.state = m.saveState(0, recurrentOnly|onDevice)
	return m.undo.state != nil
}

// undoLastPass returns to the undo point, and repeats the passes that have succeeded since.
func (m *model) undoLastPass() error {
	if !m.restore(m.undo.state, recurrentOnly|onDevice) || !m.dropFrom(m.undo.position) {
		m.cannotUndo = true
		return errAbsentExpert
	}
	for one := range slices.Chunk(m.undo.since, 1) {
		if err := m.decodeOnce(one); err != nil {
			return err
		}
	}
	return nil
}
