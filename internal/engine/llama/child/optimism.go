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
func (s *slot) decodeOnGPU(tokens []token) error {
	g := s.gpuGate
	uploads := g.resident.uploads
	g.optimistic = s.worthOptimisticPass(tokens) && s.renewUndoPoint()
	err := s.decodeOnce(tokens)
	if errors.Is(err, errAbsentExpert) && g.optimistic {
		err = s.undoLastPass()
		g.optimistic = false
		if err == nil {
			err = s.decodeOnce(tokens)
		}
	}
	if g.optimistic {
		s.kv.undo.since = append(s.kv.undo.since, tokens...)
	} else {
		s.kv.undo = nil
	}
	s.cleanPasses++
	clean := err == nil && !g.inDryRun && !g.drafter.active() && g.resident.uploads == uploads
	if !clean {
		s.cleanPasses = 0
	}
	return err
}

func (s *slot) worthOptimisticPass(tokens []token) bool {
	switch {
	case s.cannotUndo || s.decodeInstead != nil:
		return false
	case len(tokens) > 1:
		// A batch of several tokens always stops to check for its experts. The stops take a
		// negligible share of its time, and one absent expert would otherwise repeat the whole
		// batch.
		return false
	case s.gpuGate.resident.allComplete():
		// Every expert is on the GPU already, so a pass that checks for absent experts never stops,
		// and skipping the checks would gain nothing.
		return false
	case !s.kv.recurrent:
		return s.cleanPasses > 0
	case s.kv.windowed:
		// This kind of model cannot roll a pass back, because restoring a checkpoint would change
		// its logits, as reloadWindow explains.
		return false
	case s.firstGPUExperts > 0:
		// When some experts are computed on the CPU, stopping to check for absent experts costs
		// little in comparison, and repeating tokens after a miss is expensive.
		return false
	default:
		return s.cleanPasses >= recurrentUndoTokens
	}
}

// renewUndoPoint makes sure that there is a recent undo point, saving a new one if need be. It
// reports whether it succeeded.
func (s *slot) renewUndoPoint() bool {
	isRecent := s.kv.undo != nil && len(s.kv.undo.since) < recurrentUndoTokens
	if s.kv.recurrent && isRecent {
		return true
	}
	s.kv.undo = &undoPoint{position: s.kv.nextPosition()}
	if !s.kv.recurrent {
		return true
	}
	s.kv.undo.state = s.kv.saveState(0, recurrentOnly|onDevice)
	return s.kv.undo.state != nil
}

// undoLastPass undoes a failed optimistic pass. It returns to the undo point, and repeats the
// passes that had succeeded since.
func (s *slot) undoLastPass() error {
	if !s.kv.restore(s.kv.undo.state, recurrentOnly|onDevice) || !s.kv.dropFrom(s.kv.undo.position) {
		s.cannotUndo = true
		return errAbsentExpert
	}
	for one := range slices.Chunk(s.kv.undo.since, 1) {
		if err := s.decodeOnce(one); err != nil {
			return err
		}
	}
	return nil
}
