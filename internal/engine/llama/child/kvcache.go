//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

// A kvCache is what llama.cpp remembers of the tokens that it has evaluated: their keys and values, and
// the state of any recurrent layers. It holds one conversation in the context, and parks others outside it.
type kvCache struct {
	lib     *library
	context contextHandle
	parked  *parking
	// freeUp has experts make room in the RAM for some more bytes.
	freeUp func(bytes int64)

	// recurrent means that some layers keep a state from which tokens cannot be removed, so going
	// back needs a checkpoint.
	recurrent bool
	// windowed means that some layers attend only to a sliding window of recent tokens.
	windowed bool
	history  []*evaluatedBatch
	// undo is the point that the context returns to if an optimistic pass fails. It is nil while
	// passes are not optimistic.
	undo *undoPoint
}

// nextPosition returns the position in the conversation that the next token will have.
func (kv *kvCache) nextPosition() int {
	return int(kv.lib.lastPosition(kv.lib.memory(kv.context), 0)) + 1
}

// saveState returns a copy of the part of the context that the flags select, or nil if it cannot be
// copied.
func (kv *kvCache) saveState(sequence int32, flags uint32) []byte {
	size := kv.lib.stateBytes(kv.context, sequence, flags)
	kv.freeUp(int64(size))
	state := make([]byte, size)
	if size == 0 || kv.lib.getState(kv.context, state, size, sequence, flags) != size {
		return nil
	}
	return state
}

// restore loads a state that saveState returned with the same flags, and reports whether it
// succeeded. A nil state needs no loading, and counts as a success.
func (kv *kvCache) restore(state []byte, flags uint32) bool {
	return state == nil || kv.lib.setState(kv.context, state, uint64(len(state)), 0, flags) > 0
}

// dropFrom removes from the context the token at a position and all later ones, and reports whether
// it succeeded.
func (kv *kvCache) dropFrom(position int) bool {
	return kv.lib.removeTokens(kv.lib.memory(kv.context), 0, int32(position), -1) && kv.nextPosition() == position
}

// forget removes the whole conversation from the context.
func (kv *kvCache) forget() {
	kv.lib.clearMemory(kv.lib.memory(kv.context), true)
	kv.history = nil
	kv.undo = nil
}
