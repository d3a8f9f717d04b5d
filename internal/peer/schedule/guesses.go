package schedule

import (
	"iter"
	"math"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// tiersPerUnit is how finely guesses are ranked by their worth, and tiers is how many ranks fit in filledTiers.
	// The first is for slices that are worth nothing to a turn, and the last has no upper bound.
	tiersPerUnit = 10
	tiers        = 32
)

// guesses holds the slices of one model that may be fetched on a guess, and what each was worth at the last appraisal.
type guesses struct {
	forecast *forecast
	// used is the set of slices that the engine has asked for. The forecast keeps it up to date.
	used bitset
	// popular lists the slices that most chats use, as many as fit on the disk.
	popular []wire.Demand
	// fill is the set of all the model's missing slices. It is nil unless the whole model is being fetched.
	fill  bitset
	draft draft

	// likely is the set of missing slices that are popular, and that the user's chats will use with at least LikelyChance.
	likely bitset
	// sure is the set of those that the current or the coming turn will use with at least SureChance.
	sure bitset
	// byWorth ranks the missing slices of likely and of the fill. A tier is nil if it has never had any.
	byWorth [tiers]bitset
	// foreseen is how many of the missing popular slices the turn is expected to use, besides those that it has asked for.
	foreseen float64
	// stopWorth is the worth of sparing a reply one stop.
	stopWorth float64
	// alone means that no other chat seems to need the neighbours' uplinks.
	alone bool
	// filledTiers has a bit for each tier that is not empty.
	filledTiers uint32
	// guessing means that some tier is not empty.
	guessing    bool
	appraisedAt instant

	// guessedBytes holds how much of each slice has arrived in this turn before any chat awaited it.
	guessedBytes map[uint32]float64
	// creditBytes is how much of that has been counted as the turn's progress.
	creditBytes float64
}

func newGuesses(f *forecast, slices int) guesses {
	return guesses{
		forecast: f, used: f.used, draft: draft{chance: f.DraftChance},
		likely: newBitset(slices), sure: newBitset(slices), guessedBytes: map[uint32]float64{},
	}
}

func (g *guesses) hasCandidates() bool { return len(g.popular) > 0 || g.fill != nil }

// fills reports whether a slice is among those of the model that are fetched while the downlink is idle (its fill).
func (g *guesses) fills(index uint32) bool { return g.fill != nil && g.fill.has(index) }

// onlyFills reports whether a slice is wanted only because the rest of its model is being fetched while the downlink is idle.
func (w *want) onlyFills() bool {
	return w.model.fill != nil && w.guessed() && !w.model.likely.has(w.ref.Index)
}

// rank sorts the candidates that are not held by their worth.
func (g *guesses) rank(held bitset) {
	clear(g.likely)
	clear(g.sure)
	for _, tier := range g.byWorth {
		clear(tier)
	}
	g.filledTiers = 0
	g.foreseen = 0
	add := func(index uint32, c chances) {
		tier := min(int(math.Ceil(g.worth(c)*tiersPerUnit)), tiers-1)
		if g.byWorth[tier] == nil {
			g.byWorth[tier] = make(bitset, len(held))
		}
		g.byWorth[tier].add(index)
		g.filledTiers |= 1 << tier
	}
	for _, use := range g.popular {
		if held.has(use.Index) {
			continue
		}
		c := g.forecast.chances(use.Index)
		if !g.used.has(use.Index) {
			g.foreseen += c.inTurn
		}
		if c.ever >= g.forecast.LikelyChance {
			g.likely.add(use.Index)
			add(use.Index, c)
		}
		if c.inTurn >= g.forecast.SureChance {
			g.sure.add(use.Index)
		}
	}
	for index := range g.fill.minus(held) {
		add(index, g.forecast.chances(index))
	}
	g.guessing = g.filledTiers != 0
}

// lowestTier returns the first tier whose slices are all worth a price, which is rounded to the width of a tier.
func lowestTier(price float64) int {
	if price == 0 {
		return 0
	}
	return int(math.Round(price*tiersPerUnit)) + 1
}

// tiersWorth yields the tiers whose slices are worth a price, the most valuable first.
func (g *guesses) tiersWorth(price float64) iter.Seq[bitset] {
	return func(yield func(bitset) bool) {
		for tier := tiers - 1; tier >= lowestTier(price); tier-- {
			if g.filledTiers&(1<<tier) != 0 && !yield(g.byWorth[tier]) {
				return
			}
		}
	}
}

// chances returns how likely a slice is to be used, by the engine's draft if that names it, and otherwise by the forecast.
func (g *guesses) chances(index uint32) chances {
	if chance := g.draft.chanceOf(index); chance > 0 {
		return chances{inTurn: chance, inReply: chance, ever: chance}
	}
	return g.forecast.chances(index)
}

// isSure reports whether the turn is so likely to use a slice that it is fetched at any price.
func (g *guesses) isSure(index uint32) bool {
	return g.sure.has(index) || g.draft.chanceOf(index) >= g.forecast.SureChance
}

// isDueSoon reports whether a slice is to be guessed at almost the chat's own priority, because a later one would be of no use.
func (g *guesses) isDueSoon(index uint32, price float64) bool {
	return g.isSure(index) || (g.draft.chanceOf(index) > 0 && g.isWorth(index, price))
}

// isWorth reports whether a slice is worth a price, by the engine's draft or by its tier.
func (g *guesses) isWorth(index uint32, price float64) bool {
	isDrafted := g.draft.chanceOf(index) > 0 // A draft changes too often to be ranked.
	if isDrafted && g.chances(index).worth(g.stopWorth) >= price {
		return true
	}
	for tier := range g.tiersWorth(price) {
		if tier.has(index) {
			return true
		}
	}
	return false
}

// credit records bytes of a slice that no chat awaits, and returns how many of them count as the turn's progress. They count as far as
// the turn is likely to use them. If wrong guesses counted, a chat that they held up would not know that it was late.
func (g *guesses) credit(index uint32, bytes float64) float64 {
	g.guessedBytes[index] += bytes
	bytes *= g.chances(index).inTurn
	g.creditBytes += bytes
	return bytes
}

// settleCredit weighs the guessed bytes by the latest forecast, and returns by how much that changes the turn's progress.
func (g *guesses) settleCredit() (changeBytes float64) {
	creditBytes := int64(0) // Whole numbers add up to the same sum in any order, so simulations repeat exactly.
	for index, bytes := range g.guessedBytes {
		creditBytes += int64(bytes * g.chances(index).inTurn)
	}
	changeBytes = float64(creditBytes) - g.creditBytes
	g.creditBytes = float64(creditBytes)
	return changeBytes
}

func (g *guesses) clearCredit() {
	clear(g.guessedBytes)
	g.creditBytes = 0
}
