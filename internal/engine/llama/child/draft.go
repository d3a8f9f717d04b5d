//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"errors"
	"fmt"
	"slices"
	"time"
	"unsafe"
)

// draftTokens is the most tokens that a draft computes beyond the one that is waiting for an
// expert.
const draftTokens = 4

var errDraftOver = errors.New("computing ahead to guess the next experts was stopped, because the experts that the reply was waiting for have arrived, or another chat is ready")

// An expecter starts to prefetch the slices that a pass needs and those that later passes are
// guessed to need, replacing the lists of the call before. The guesses are in the order in which
// they would be used. It returns at once, with the slices that are not on the disk yet.
type expecter func(needed, guessed []int) (absent []int)

// A drafter uses the time that a reply would spend waiting for the network to guess which experts
// it will need next.
//
// When a pass picks an expert that is not on the disk, it continues as a draft, in which every
// expert that is not in memory gives zeros. The draft goes on for a few more tokens, and the
// experts that it picks are prefetched. As soon as the awaited expert arrives, the draft is removed
// from the context, and the pass is repeated with the real experts. So a draft affects only what is
// fetched early, and never the reply. journal/drafting-ahead.md says how often it is right, and
// what that gains.
type drafter struct {
	slot   *slot
	expect expecter
	// mustGiveWay reports whether another chat could compute during the wait, which is a better use of it than a draft.
	mustGiveWay func() bool
	guesses     guesses
	payoff      payoff

	// position is the position in the conversation of the token that the current pass computes.
	position int
	// canUndo means that the current forward pass could be undone, and so may continue as a
	// throwaway draft if an expert is missing.
	canUndo bool
	// stalled means that the current pass has picked an expert that is not on the disk.
	stalled bool
	// awaited lists the missing experts that turned the current pass into a draft. It is nil if the
	// pass is not a draft.
	awaited []int
	// turnedAt is when the current pass turned into a draft.
	turnedAt time.Time
	// blanks lists the absent experts whose memory the current draft has filled with zeros.
	blanks []int
}

// canDraft reports whether this model can run drafts and undo them exactly. A recurrent model with
// a sliding window cannot, because restoring a checkpoint reorders the window's tokens.
func (s *slot) canDraft() bool {
	return s.experts != nil && !s.Settings.NoDraft && !s.kv.reloadsWindow()
}

// active reports whether the current pass is a draft. It returns false for a nil drafter.
func (d *drafter) active() bool { return d != nil && d.awaited != nil }

// evaluate adds one chosen token to the conversation, as slot.evaluate does, and runs a draft if
// that has to wait for an expert. The reply has room for at most room more tokens.
func (d *drafter) evaluate(next token, chooser *sampler, room int) error {
	s := d.slot
	s.experts.drafter = d
	defer func() { s.experts.drafter = nil }()

	began := time.Now()
	position := s.kv.nextPosition()
	d.position = position
	// To undo a draft in a recurrent model, its state must be saved beforehand. That is worth the
	// time only if the previous pass had to wait for an expert.
	d.canUndo = d.payoff.allows() && (!s.kv.recurrent || d.stalled)
	d.stalled = false
	var checkpoint []byte
	if d.canUndo && s.kv.recurrent {
		checkpoint = s.kv.saveState(0, recurrentOnly)
		d.canUndo = checkpoint != nil
	}
	err := s.compute([]token{next})
	if !d.active() {
		return s.forgetAfter(err)
	}

	if err == nil {
		d.runOn(chooser, min(room, draftTokens))
	}
	d.payoff.drafted(d.turnedAt.Sub(began), time.Since(d.turnedAt))
	if err := d.undo(position, checkpoint); err != nil {
		return s.forgetAfter(err)
	}
	return s.evaluate([]token{next})
}

// runOn extends a draft by up to the given number of tokens. It samples them with the same random
// numbers that the real reply will use, so they are mostly the same tokens.
func (d *drafter) runOn(reply *sampler, tokens int) {
	s := d.slot
	twin := reply.clone()
	defer twin.free()
	for range tokens {
		next, err := twin.next(unsafe.Slice(s.logits(s.context, -1), s.words.size))
		replyEnds := err != nil || s.words.endsReply(next)
		if replyEnds || s.cancelled() {
			return
		}
		d.position++
		if s.decodeOnce([]token{next}) != nil {
			return
		}
	}
}

// undo ends a draft, and removes its tokens from the context, from the given position on.
func (d *drafter) undo(position int, checkpoint []byte) error {
	s := d.slot
	d.position = position
	d.awaited = nil
	d.canUndo = false
	if err := d.removeBlanks(); err != nil {
		return err
	}
	if !s.kv.restore(checkpoint, recurrentOnly) || !s.kv.dropFrom(position) {
		return fmt.Errorf("%w; try --no-draft", s.failure("take back a draft (tokens computed ahead to guess which experts to fetch)"))
	}
	return nil
}

// noteLacking is called with the experts that a layer picked, before they are used, and those of them that are not in memory.
// It reports whether the pass is a draft, in which case the caller must not wait for those. On a GPU they read as zeros already.
func (d *drafter) noteLacking(picked, lacking []int) (isDraft bool, err error) {
	if d.active() {
		err = d.guess(lacking)
	} else {
		d.consider(picked, lacking)
	}
	return err == nil && d.active(), err
}

// notePicks is noteLacking for a layer whose experts are in RAM. In a draft it has the absent ones read as zeros.
func (d *drafter) notePicks(picked []int) (isDraft bool, err error) {
	arena := d.slot.experts.arena
	lacking := arena.lacking(picked)
	if isDraft, err := d.noteLacking(picked, lacking); !isDraft {
		return false, err
	}
	if err := d.removeBlanks(); err != nil {
		return false, err
	}
	d.blanks = lacking
	return true, arena.blank(lacking)
}

// consider is called with the experts that a real pass picked, and those of them that are not in
// memory. It turns the pass into a draft if any must come from the network.
func (d *drafter) consider(picked, lacking []int) {
	if len(picked) == 0 {
		return
	}
	layout := d.slot.experts.layout
	first, _ := layout.Expert(layout.Layer(picked[0]), 0)
	d.payoff.judged(d.guesses.resolve(d.position, first+layout.Experts(), picked))
	if len(lacking) == 0 {
		return
	}
	awaited := among(lacking, d.expect(lacking, d.guesses.slices()))
	if len(awaited) == 0 {
		return
	}
	d.stalled = true
	if d.canUndo && !d.mustGiveWay() {
		d.awaited = awaited
		d.turnedAt = time.Now()
	}
}

// guess prefetches the experts that a draft picked and that are not in memory. It returns
// errDraftOver if the awaited experts have arrived, or the draft must give way.
func (d *drafter) guess(lacking []int) error {
	fresh := d.guesses.add(d.position, without(lacking, d.awaited))
	absent := d.expect(d.awaited, d.guesses.slices())
	// Leave out the guessed experts that are already on the disk. Guessing them causes no download,
	// so they should count as neither right nor wrong guesses.
	d.guesses.remove(without(fresh, absent))
	if len(among(d.awaited, absent)) == 0 || d.mustGiveWay() {
		return errDraftOver
	}
	return nil
}

// removeBlanks makes the experts that a draft replaced with zeros unreadable again, so that no real
// pass can compute with those zeros.
func (d *drafter) removeBlanks() error {
	blanks := d.blanks
	d.blanks = nil
	return d.slot.experts.arena.unblank(blanks)
}

func among(list, others []int) []int {
	return slices.DeleteFunc(slices.Clone(list), func(slice int) bool { return !slices.Contains(others, slice) })
}

func without(list, others []int) []int {
	return slices.DeleteFunc(slices.Clone(list), func(slice int) bool { return slices.Contains(others, slice) })
}
