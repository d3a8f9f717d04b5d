package sim

import (
	"math/rand/v2"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
	"github.com/kestrel-commons/kestrel/lab/plan"
)

// Draft describes an engine that runs on without a missing expert while it waits, and fetches what it would then pick.
// It is a trial: no real engine does this. The zero value guesses nothing.
type Draft struct {
	// Prompt is how well the later layers of a prompt are guessed.
	Prompt Accuracy
	// Layers is how well the rest of a reply's token is guessed, when that has stalled.
	Layers Accuracy
	// Tokens is how many further tokens are drafted.
	Tokens int
	// First is how well the first of those is guessed. The recall of each later one is Decay times the last.
	First Accuracy
	Decay float64
	// Undo makes only one draft for each token, at its first stall, and then computes the token again from its first layer.
	Undo bool
	// Urgent fetches the guesses as if the engine were waiting for them already.
	Urgent bool
}

// Accuracy counts only experts that the chat has not used before.
type Accuracy struct {
	// Recall is the share of those needed that are guessed.
	Recall float64
	// Asked is how many are guessed for each one that is needed, the wrong guesses included.
	Asked float64
}

// drafter is the state of one turn's drafts.
type drafter struct {
	guesses []guess // for the misses to come, in their order
	claimed []manifest.Ref
	drafted int // the latest pass that turned into a draft
}

// guess is what the drafts have made of one miss.
type guess struct {
	rightLuck []float64 // for each slice of the miss; it is guessed if this is below the recall
	wrong     []manifest.Ref
	wrongLuck float64
	accuracy  Accuracy // of the latest draft that reached this miss
}

// maxClaimedMB keeps the guesses that are being fetched to the next few.
const maxClaimedMB = 200

// startDraft begins a draft, when the engine has just asked for the slices of a miss. Each pass takes as long as a real one.
func (n *node) startDraft(stalled plan.Miss) {
	c, draft := &n.chat, n.w.Settings.Draft
	for _, ref := range c.asked {
		c.used[ref] = true
	}
	if len(c.guesses) > 0 {
		c.guesses = c.guesses[1:]
	}
	n.claimGuesses()
	waiting := c.waiting
	if waiting.done == nil || stalled.Layer == plan.DenseLayer {
		return
	}
	if draft.Undo && stalled.Pass > 0 {
		if stalled.Pass == c.drafted {
			return
		}
		c.drafted = stalled.Pass
		c.layers -= stalled.Layer
	}
	passes := []Accuracy{draft.Layers}
	for accuracy := draft.First; len(passes) <= draft.Tokens; accuracy.Recall *= draft.Decay {
		passes = append(passes, accuracy)
	}
	if stalled.Pass == 0 {
		passes = []Accuracy{draft.Prompt}
	}
	spec := c.model.spec
	for ahead, accuracy := range passes {
		tokens := float64(ahead+1) - float64(stalled.Layer)/float64(spec.Layers)
		n.after(seconds(tokens*spec.TokenMs/1000), func() {
			if waiting.done != nil && accuracy.Asked > 0 {
				n.guessPass(stalled.Pass+ahead, accuracy)
			}
		})
	}
}

func (n *node) guessPass(pass int, accuracy Accuracy) {
	c := &n.chat
	for i, miss := range c.misses {
		if miss.Pass > pass {
			break
		}
		if i == len(c.guesses) {
			c.guesses = append(c.guesses, n.drawGuess(miss))
		}
		if miss.Pass == pass {
			c.guesses[i].accuracy = accuracy
		}
	}
	n.claimGuesses()
}

// drawGuess draws the luck of a miss, and the experts of its layer that the drafts may mistake for its own.
func (n *node) drawGuess(miss plan.Miss) guess {
	c := &n.chat
	rng := rand.New(rand.NewPCG(uint64(n.ID), uint64(n.nextTurn<<40|miss.Pass<<20|miss.Layer)))
	g := guess{wrongLuck: rng.Float64()}
	for range miss.Slices {
		g.rightLuck = append(g.rightLuck, rng.Float64())
	}
	others := slices.DeleteFunc(rng.Perm(c.model.spec.Experts), func(expert int) bool { return slices.Contains(miss.Slices, expert) })
	g.wrong = slices.DeleteFunc(c.model.refs(plan.Miss{Layer: miss.Layer, Slices: others}), func(ref manifest.Ref) bool { return c.used[ref] })
	return g
}

// claimGuesses has the next few guesses fetched, and gives up those that the engine has passed.
func (n *node) claimGuesses() {
	c := &n.chat
	var next []manifest.Ref
	limit := min(max(int(maxClaimedMB/c.model.spec.SliceMB), 8), 64)
	for i := 0; i < len(c.guesses) && len(next) < limit; i++ {
		g := c.guesses[i]
		wrong := int((g.accuracy.Asked-g.accuracy.Recall)*float64(len(g.rightLuck)) + g.wrongLuck)
		guessed := slices.Clone(g.wrong[:min(wrong, len(g.wrong))])
		for k, ref := range c.model.refs(c.misses[i]) {
			if g.rightLuck[k] < g.accuracy.Recall {
				guessed = append(guessed, ref)
			}
		}
		for _, ref := range guessed {
			if !n.disk.has(ref) && !slices.Contains(next, ref) {
				next = append(next, ref)
			}
		}
	}
	n.claimOnly(next)
}

func (n *node) claimOnly(next []manifest.Ref) {
	c := &n.chat
	class := wire.ClassPrefetch
	if n.w.Settings.Draft.Urgent {
		class = wire.ClassDemand
	}
	for _, ref := range c.claimed {
		if !slices.Contains(next, ref) {
			n.unwant(ref, class)
		}
	}
	for _, ref := range next {
		if !slices.Contains(c.claimed, ref) {
			n.want(ref, class)
		}
	}
	c.claimed = next
}
