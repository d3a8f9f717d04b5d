package schedule

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const forecastLayers, forecastExperts = 4, 100

// prompted returns a forecast whose prompt has used some experts of each layer but the last. The first experts of every layer are
// listed with the given count.
func prompted(listed, asked, of int, uses func(expert int) bool) *forecast {
	tuning := DefaultTuning()
	f := newForecast(&tuning, forecastLayers*forecastExperts, func(index uint32) int { return int(index) / forecastExperts })
	for index := range forecastLayers * forecastExperts {
		if index%forecastExperts < listed {
			f.count([]wire.Demand{{Index: uint32(index), Asked: asked, Of: of}})
		}
	}
	for index := range (forecastLayers - 1) * forecastExperts {
		if uses(index % forecastExperts) {
			f.use(uint32(index))
		}
	}
	f.review(f.ReplyTokens)
	return f
}

const inLastLayer = (forecastLayers - 1) * forecastExperts

func TestCountsAreTrustedAsFarAsTheyForetoldThePrompt(t *testing.T) {
	for name, c := range map[string]struct {
		asked, of int
		uses      func(expert int) bool
		sure      bool
	}{
		"all chats agree, and so does this one": {50, 50, func(e int) bool { return e < 40 }, true},
		"one chat's word has held":              {1, 1, func(e int) bool { return e < 40 }, true},
		"a short prompt uses half of them":      {50, 50, func(e int) bool { return e < 20 }, false},
		"the counts are false":                  {1000, 1000, func(e int) bool { return e >= 60 }, false},
	} {
		f := prompted(40, c.asked, c.of, c.uses)
		if chance := f.chances(inLastLayer).inTurn; (chance >= f.SureChance) != c.sure {
			t.Errorf("%s: a listed slice has chance %.2f", name, chance)
		}
	}
}

func TestASliceThatThePromptSkippedIsNotSureHoweverPopular(t *testing.T) {
	const skipped = 0
	f := prompted(40, 50, 50, func(e int) bool { return e >= 4 && e < 40 })
	if ahead, behind := f.chances(inLastLayer).inTurn, f.chances(skipped).inTurn; ahead < f.SureChance || behind >= f.SureChance {
		t.Errorf("its chance is %.2f, and that of one like it in the next layer is %.2f", behind, ahead)
	}
}

func TestOneChatsWordCountsForLessWhereChatsDiffer(t *testing.T) {
	f := prompted(90, 10, 20, func(e int) bool { return e%2 == 0 })
	f.count([]wire.Demand{{Index: inLastLayer, Asked: 1, Of: 1}})
	if chance := f.chances(inLastLayer).inTurn; chance > 0.7 {
		t.Errorf("a slice that one chat has used has chance %.2f, where chats use half of each other's", chance)
	}
}

func TestAReplyShowsWhetherUnusedSlicesWillBeNeeded(t *testing.T) {
	const unused = 99
	chanceAfter := func(newPerToken int) float64 {
		f := prompted(0, 0, 0, func(e int) bool { return e < 30 })
		next := uint32(inLastLayer)
		for range 20 {
			f.wroteToken()
			for range newPerToken {
				f.use(next)
				next++
			}
			f.review(f.ReplyTokens)
		}
		return f.chances(unused).inReply
	}
	if settled, roaming := chanceAfter(0), chanceAfter(5); settled > 0.04 || roaming < 0.28 {
		t.Errorf("the chance is %.2f if tokens need nothing new, and %.2f if each needs five slices", settled, roaming)
	}
}

func TestOnlyRightGuessesCountAsProgress(t *testing.T) {
	const guessed, neighbour = 1, 3
	progress := func(used uint32) float64 {
		l := newLone()
		ref := manifest.Ref{Index: guessed}
		l.BeginTurn()
		l.Prefetch(0, []wire.Demand{{Index: guessed, Asked: 100, Of: 100}})
		l.Receive(other, &wire.Have{Whole: []uint32{guessed}})
		l.Act()
		l.Opened(ref, manifest.ChunkSet{})
		l.Arrived(other, ref, takeChunks(l.byID[other].asks[0].chunks, 0, 1), 0, true)
		l.Used(manifest.Ref{Index: used})
		l.Want(manifest.Ref{Index: used}, wire.ClassDemand)
		l.Act()
		return l.download.turn.bytes
	}
	if right, wrong := progress(guessed), progress(neighbour); right != loneChunkBytes || wrong > loneChunkBytes/2 {
		t.Errorf("a chunk of %d bytes counts as %v if the prompt uses its slice, and as %v if not", loneChunkBytes, right, wrong)
	}
}

func TestUnlistedExpertsAreLikelierInALayerThatSpreadsItsTokens(t *testing.T) {
	const narrow, wide = forecastExperts - 1, 2*forecastExperts - 1
	f := prompted(0, 0, 0, func(e int) bool { return e < 10 })
	f.wroteToken()
	for expert := range uint32(50) {
		f.use(forecastExperts + expert)
	}
	f.review(1)
	if inNarrow, inWide := f.chances(narrow).inReply, f.chances(wide).inReply; inWide < 2*inNarrow {
		t.Errorf("the chance is %.3f where 10 experts have been used, and %.3f where 50 have", inNarrow, inWide)
	}
}

func TestAReplysFirstTokenDoesNotMakeEveryUnusedSliceSure(t *testing.T) {
	tuning := DefaultTuning()
	const layers = 40
	f := newForecast(&tuning, layers*forecastExperts, func(index uint32) int { return int(index) / forecastExperts })
	pick := func(from, to int) {
		for index := range layers * forecastExperts {
			if expert := index % forecastExperts; expert >= from && expert < to {
				f.use(uint32(index))
			}
		}
	}
	pick(0, 40)
	f.wroteToken()
	pick(40, 41)
	f.review(f.ReplyTokens)
	if chance := f.chances(forecastExperts - 1).inTurn; chance > 0.5 {
		t.Errorf("an unused slice has chance %.2f within %v tokens, where a token uses one in 60", chance, f.ReplyTokens)
	}
}
