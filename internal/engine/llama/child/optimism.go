//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"errors"
	"slices"
)

// recurrentUndoTokens is how many tokens apart the state of recurrent layers is saved while passes
// are optimistic. Saving takes about as long as computing a token, and undoing a pass repeats half
// this many tokens on average. Passes become optimistic only after this many in a row have found
// all their experts on the GPU, so that misses are rare enough to be worth that cost.
const recurrentUndoTokens = 48

// An undoPoint is a position in the conversation that the context can return to if an optimistic
// pass on the GPU fails.
type undoPoint struct {
	position int
	// state is the saved state of the recurrent layers. Attention layers need none, since tokens
	// can simply be removed from them.
	state []byte
	// since lists the tokens that have been evaluated after this undo point, each in a pass of its
	// own.
	since []token
}

// decodeOnGPU evaluates tokens on the GPU. If recent tokens found all their experts there, it makes
// an optimistic pass, which does not stop to check for them. If that pass turns out to have used an
// absent expert, it is undone and repeated with the stops.
func (m *model) decodeOnGPU(tokens []token) error {
	g := m.gpuGate
	uploads := g.resident.uploads
	g.optimistic = m.worthOptimisticPass(tokens) && m.renewUndoPoint()
	err := m.decodeOnce(tokens)
	if errors.Is(err, errAbsentExpert) && g.optimistic {
		err = m.undoLastPass()
		g.optimistic = false
		if err == nil {
			err = m.decodeOnce(tokens)
		}
	}
	if g.optimistic {
		m.kv.undo.since = append(m.kv.undo.since, tokens...)
	} else {
		m.kv.undo = nil
	}
	m.cleanPasses++
	clean := err == nil && !g.inDryRun && g.resident.uploads == uploads
	if !clean {
		m.cleanPasses = 0
	}
	return err
}

func (m *model) worthOptimisticPass(tokens []token) bool {
	switch {
	case m.cannotUndo:
		return false
	case len(tokens) > 1:
		// A batch of several tokens always stops to check for its experts. The stops take a
		// negligible share of its time, and one absent expert would otherwise repeat the whole
		// batch.
		return false
	case m.gpuGate.resident.allComplete():
		// Every expert is on the GPU already, so a pass that checks for absent experts never stops,
		// and skipping the checks would gain nothing.
		return false
	case !m.kv.recurrent:
		return m.cleanPasses > 0
	case m.kv.windowed:
		// This kind of model cannot roll a pass back, because restoring a checkpoint would change
		// its logits, as reloadWindow explains.
		return false
	case m.firstGPUExperts > 0:
		// When some experts are computed on the CPU, stopping to check for absent experts costs
		// little in comparison, and repeating tokens after a miss is expensive.
		return false
	default:
		return m.cleanPasses >= recurrentUndoTokens
	}
}

// renewUndoPoint makes sure that there is a recent undo point, saving a new one if need be. It
// reports whether it succeeded.
func (m *model) renewUndoPoint() bool {
	isRecent := m.kv.undo != nil && len(m.kv.undo.since) < recurrentUndoTokens
	if m.kv.recurrent && isRecent {
		return true
	}
	m.kv.undo = &undoPoint{position: m.kv.nextPosition()}
	if !m.kv.recurrent {
		return true
	}
	m.kv.undo.state = m.kv.saveState(0, recurrentOnly|onDevice)
	return m.kv.undo.state != nil
}

// undoLastPass undoes a failed optimistic pass. It returns to the undo point, and repeats the
// passes that had succeeded since.
func (m *model) undoLastPass() error {
	if !m.kv.restore(m.kv.undo.state, recurrentOnly|onDevice) || !m.kv.dropFrom(m.kv.undo.position) {
		m.cannotUndo = true
		return errAbsentExpert
	}
	for one := range slices.Chunk(m.kv.undo.since, 1) {
		if err := m.decodeOnce(one); err != nil {
			return err
		}
	}
	return nil
}
