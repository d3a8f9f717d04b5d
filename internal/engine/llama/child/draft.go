//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"errors"
	"fmt"
	"slices"
	"time"
	"unsafe"
)

// draftTokens is how many tokens a draft adds to the one that has stopped, if the wait lasts so long.
const draftTokens = 4

var errDraftOver = errors.New("the experts that a draft was waiting for have come")

// An expecter has the slices fetched that a pass needs and those that it is guessed to, in place of any earlier
// ones. It returns at once, with those that are not on the disk. The guesses are in the order of their use.
type expecter func(needed, guessed []int) (absent []int)

// A drafter uses the time for which a token of a reply would wait for the network.
//
// When a pass picks an expert that is not on the disk, it runs on as a draft, in which every expert that is not in
// memory gives zeros. A few more tokens follow. Whatever they pick is fetched. As soon as the awaited expert
// has come, the draft is taken out of the context, and the pass is made again in earnest. So a draft decides
// only what is fetched early. journal/drafting-ahead.md says how often it is right, and what that gains.
type drafter struct {
	model   *model
	expect  expecter
	guesses guesses
	payoff  payoff

	// These describe the pass in progress.
	position int       // of its token
	canUndo  bool      // so it may turn into a draft
	stalled  bool      // it has picked an expert that is not on the disk
	awaited  []int     // the experts that turned it into a draft, or nil if it is none
	turnedAt time.Time // when they did
	blanks   []int     // the experts whose places hold zeros for it
}

// canDraft reports whether a draft could be taken back without a trace. Restoring a checkpoint moves the tokens
// of a sliding window, and experts on a GPU have a gate of their own, which would fetch whatever a draft picked.
func (m *model) canDraft() bool {
	movesWindow := m.recurrent && m.windowed
	expertsOnGPU := m.firstGPUExperts < m.layers-1
	return m.experts != nil && !m.Settings.NoDraft && !movesWindow && !expertsOnGPU
}

// active reports whether the pass in progress is a draft. A nil drafter makes none.
func (d *drafter) active() bool { return d != nil && d.awaited != nil }

// evaluate is like the model's, for a token that a sampler has chosen. At most room more tokens may follow it.
func (d *drafter) evaluate(next token, chooser *sampler, room int) error {
	m := d.model
	m.experts.drafter = d
	defer func() { m.experts.drafter = nil }()

	began := time.Now()
	position := int(m.lastPosition(m.memory(m.context), 0)) + 1
	d.position = position
	// A recurrent state must be copied beforehand, which is worth it only while passes stall.
	d.canUndo = d.payoff.allows() && (!m.recurrent || d.stalled)
	d.stalled = false
	var checkpoint []byte
	if d.canUndo && m.recurrent {
		checkpoint = m.saveState(0, recurrentOnly)
		d.canUndo = checkpoint != nil
	}
	err := m.compute([]token{next})
	if !d.active() {
		return m.forgetAfter(err)
	}

	if err == nil {
		d.runOn(chooser, min(room, draftTokens))
	}
	d.payoff.drafted(d.turnedAt.Sub(began), time.Since(d.turnedAt))
	if err := d.undo(position, checkpoint); err != nil {
		return m.forgetAfter(err)
	}
	return m.evaluate([]token{next})
}

// runOn adds tokens to a draft. They are drawn with the random numbers that the reply will get, so they are mostly the reply's.
func (d *drafter) runOn(reply *sampler, tokens int) {
	m := d.model
	twin := reply.clone()
	defer twin.free()
	for range tokens {
		next, err := twin.next(unsafe.Slice(m.logits(m.context, -1), m.words.size))
		if err != nil || m.words.endsReply(next) || m.cancelled() {
			return
		}
		d.position++
		if m.decodeOnce([]token{next}) != nil {
			return
		}
	}
}

// undo ends a draft, and takes the context back to a position.
func (d *drafter) undo(position int, checkpoint []byte) error {
	m := d.model
	d.position = position
	d.awaited = nil
	d.canUndo = false
	if err := d.removeBlanks(); err != nil {
		return err
	}
	if !m.restore(checkpoint, recurrentOnly) || !m.dropFrom(position) {
		return fmt.Errorf("%w; try --no-draft", m.failure("take back a draft"))
	}
	return nil
}

// admit is told of a layer's picks before they are computed. It reports whether the pass is a draft, which needs nothing brought in.
func (d *drafter) admit(picked []int) (isDraft bool, err error) {
	arena := d.model.experts.arena
	lacking := slices.DeleteFunc(slices.Clone(picked), func(slice int) bool { return !arena.lacks(slice) })
	if d.active() {
		err = d.guess(lacking)
	} else {
		d.consider(picked, lacking)
	}
	if err != nil || !d.active() {
		return false, err
	}
	if err := d.removeBlanks(); err != nil {
		return false, err
	}
	d.blanks = lacking
	return true, arena.blank(lacking)
}

// consider takes the picks of a real pass, and turns that into a draft if it would have to wait for the network.
func (d *drafter) consider(picked, lacking []int) {
	if len(picked) == 0 {
		return
	}
	layout := d.model.experts.layout
	first, _ := layout.Expert(layout.Layer(picked[0]), 0)
	d.payoff.judged(d.guesses.settle(d.position, first+layout.Experts(), picked))
	if len(lacking) == 0 {
		return
	}
	awaited := among(lacking, d.expect(lacking, d.guesses.slices()))
	if len(awaited) == 0 {
		return
	}
	d.stalled = true
	if d.canUndo {
		d.awaited = awaited
		d.turnedAt = time.Now()
	}
}

// guess takes the picks of a draft that are not in memory, and ends the draft if the wait is over.
func (d *drafter) guess(lacking []int) error {
	fresh := d.guesses.add(d.position, without(lacking, d.awaited))
	absent := d.expect(d.awaited, d.guesses.slices())
	// A guess at what the disk has already can neither gain nor cost anything.
	d.guesses.remove(without(fresh, absent))
	if len(among(d.awaited, absent)) == 0 {
		return errDraftOver
	}
	return nil
}

// removeBlanks makes the places that held zeros unreadable again, so that no real pass can compute with them.
func (d *drafter) removeBlanks() error {
	blanks := d.blanks
	d.blanks = nil
	return d.model.experts.arena.unblank(blanks)
}

func among(list, others []int) []int {
	return slices.DeleteFunc(slices.Clone(list), func(slice int) bool { return !slices.Contains(others, slice) })
}

func without(list, others []int) []int {
	return slices.DeleteFunc(slices.Clone(list), func(slice int) bool { return slices.Contains(others, slice) })
}
