package exchange

import (
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/schedule"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// ticksUntilExhausted counts the ticks until patience runs out, up to ten times the usual number. It calls the function between before each tick.
func ticksUntilExhausted(p *patience, between func()) (ticks int) {
	for ticks < 10*patienceTicks {
		between()
		ticks++
		if p.tick() {
			break
		}
	}
	return ticks
}

func TestPatience(t *testing.T) {
	for name, tc := range map[string]struct {
		news func(*patience)
		want int
	}{
		"silence":                    {func(*patience) {}, patienceTicks + 1},
		"a seed that is always busy": {(*patience).seedBusy, 5 * patienceTicks},
		"unverified chunks":          {(*patience).unverifiedCame, patienceTicks + 1},
		"a chunk now and then":       {(*patience).chunkCame, 10 * patienceTicks},
	} {
		var p patience
		if got := ticksUntilExhausted(&p, func() { tc.news(&p) }); got != tc.want {
			t.Errorf("%s: it waited %d ticks, want %d", name, got, tc.want)
		}
	}
}

func TestWhoseChunksKeepAFetchWaiting(t *testing.T) {
	for name, tc := range map[string]struct {
		stuck, moving wire.Class
		waits         bool
	}{
		"a chat does not wait on another's chunks": {wire.ClassDemand, wire.ClassDemand, false},
		"a chat does not wait on a pull's":         {wire.ClassDemand, wire.ClassPrefetch, false},
		"a pull waits behind its earlier batch":    {wire.ClassPrefetch, wire.ClassPrefetch, true},
		"a pull waits behind a chat":               {wire.ClassPrefetch, wire.ClassDemand, true},
		"a pull does not wait behind idle work":    {wire.ClassPrefetch, wire.ClassExtra, false},
	} {
		stuck := &fetch{class: tc.stuck}
		moving := &fetch{class: tc.moving}
		ref := manifest.Ref{Index: 1}
		x := &Exchange{waiting: map[manifest.Ref][]*fetch{{}: {stuck}, ref: {moving}}, queued: map[*fetch]bool{}}
		if queues(tc.stuck) {
			x.queued[stuck] = true
		}
		ticks := ticksUntilExhausted(&stuck.patience, func() { x.extendDeadlines(ref, (*patience).chunkCame) })
		if waits := ticks > patienceTicks+1; waits != tc.waits {
			t.Errorf("%s: it waited %d ticks", name, ticks)
		}
	}
}

func TestAWebSliceExtendsPatienceOnce(t *testing.T) {
	const sliceTicks = 80
	var dripping, stopped patience
	if got := ticksUntilExhausted(&dripping, func() { dripping.webSliceComing(sliceTicks) }); got != patienceTicks+sliceTicks+1 {
		t.Errorf("a server that never ends its slice was given %d ticks", got)
	}
	stopped.webSliceComing(sliceTicks)
	if got := ticksUntilExhausted(&stopped, func() {}); got != patienceTicks+1 {
		t.Errorf("a server that has gone was given %d ticks", got)
	}
}

func TestWaitingForTheOwnersCapDoesNotUseUpPatience(t *testing.T) {
	const tick = DefaultPatience / patienceTicks
	for name, tc := range map[string]struct {
		limit schedule.DownloadCap
		want  time.Duration
	}{
		"no cap":                      {schedule.DownloadCap{}, 0},
		"a cap that is not in debt":   {schedule.DownloadCap{BytesPerS: 4096}, 0},
		"a debt of ten chunks":        {schedule.DownloadCap{BytesPerS: 4096, DebtBytes: 10 << 18}, 10 * 64 * time.Second},
		"a debt that is never repaid": {schedule.DownloadCap{BytesPerS: 4096, DebtBytes: 1 << 18}, capChunks * 64 * time.Second},
	} {
		var p patience
		var excused time.Duration
		for excused < time.Hour && p.waitsForCap(tick, tc.limit, 1<<18) {
			excused += tick
		}
		if excused != tc.want {
			t.Errorf("%s: %v did not count, want %v", name, excused, tc.want)
		}
	}
}

func TestAManifestsDebtLeavesAWebSliceItsTimeUnderTheCap(t *testing.T) {
	const tick = DefaultPatience / patienceTicks
	limit := schedule.DownloadCap{BytesPerS: 4096, DebtBytes: 10 << 18}
	var p patience
	for p.waitsForCap(tick, limit, 1<<18) {
	}
	limit.DebtBytes = 1 << 18
	var excused time.Duration
	for p.webSliceComing(1); excused < time.Hour && p.waitsForCap(tick, limit, 1<<18); p.webSliceComing(1) {
		excused += tick
	}
	if want := capChunks * 64 * time.Second; excused != want {
		t.Errorf("%v did not count, want %v", excused, want)
	}
}

func TestAWebServerThatHasLiedLosesItsExtension(t *testing.T) {
	var f fetch
	x := &Exchange{waiting: map[manifest.Ref][]*fetch{{}: {&f}}}
	f.patience.webSliceComing(80)
	x.endWebExtensions(manifest.Ref{}.Model)
	if got := ticksUntilExhausted(&f.patience, f.patience.unverifiedCame); got != patienceTicks+1 {
		t.Errorf("the liar was given %d ticks", got)
	}
}

func TestAReplacedVersionGetsTheWholePatienceOnceAChunkHasBegun(t *testing.T) {
	var unheld, slow patience
	slow.chunkComing()
	for range patienceTicks / 2 {
		unheld.tick()
		slow.tick()
	}
	if !unheld.seemsUnheld(false) || slow.seemsUnheld(false) {
		t.Errorf("a slice seems to have no holder: %v when nothing has come, and %v when a chunk is arriving", unheld.seemsUnheld(false), slow.seemsUnheld(false))
	}
	if got := ticksUntilExhausted(&slow, slow.chunkComing); got > patienceTicks/2+1 {
		t.Errorf("a chunk that never ends was given %d more ticks", got)
	}
}

func TestAReplacedVersionIsNotGivenUpWhileDonorsHaveLatelyDeliveredIt(t *testing.T) {
	var p patience
	for range patienceTicks / 2 {
		p.tick()
	}
	if p.seemsUnheld(true) {
		t.Error("the next layer's slice seems to have no holder")
	}
}

func TestAPullWaitsOutAWebServersLimitUnlessThatNeverEnds(t *testing.T) {
	const tick = DefaultPatience / patienceTicks
	for name, c := range map[string]struct {
		wait            func(waited time.Duration) time.Duration
		atLeast, atMost time.Duration
	}{
		"the hub's limit":   {func(waited time.Duration) time.Duration { return 5*time.Minute - waited }, 350 * time.Second, 6 * time.Minute},
		"always renewed":    {func(time.Duration) time.Duration { return time.Minute }, 9 * time.Minute, maxWebWait + DefaultPatience},
		"too long to await": {func(time.Duration) time.Duration { return time.Hour }, DefaultPatience, DefaultPatience},
	} {
		var p patience
		var waited time.Duration
		for ; waited < time.Hour; waited += tick {
			if p.webBusy(c.wait(waited)); p.tick() {
				break
			}
		}
		if waited < c.atLeast || waited > c.atMost {
			t.Errorf("%s: the pull gave up after %v", name, waited)
		}
	}
}

func TestARelayIsTriedOnceAndOnlyIfTheWholeNodeHasHadNothing(t *testing.T) {
	for othersGetChunks, want := range map[bool]time.Duration{true: 62 * time.Second, false: 74 * time.Second} {
		var p patience
		var nodeBytes int64
		waited := DefaultPatience / patienceTicks
		for ; waited < time.Hour; waited += DefaultPatience / patienceTicks {
			if othersGetChunks {
				nodeBytes++
			}
			p.suspectsThrottling(nodeBytes)
			if exhausted := p.tick(); exhausted && p.mayTryRelay() {
				p.relayTried()
			} else if exhausted {
				break
			}
		}
		if waited != want {
			t.Errorf("the fetch gave up after %v, want %v", waited, want)
		}
	}
}

func TestAPullWithNoSourceWaitsOnlyForItsOwnModel(t *testing.T) {
	for name, tc := range map[string]struct {
		moving wire.Class
		model  manifest.ModelID
		waits  bool
	}{
		"a chat":               {wire.ClassDemand, 1, false},
		"another model's pull": {wire.ClassPrefetch, 2, false},
		"its other batches":    {wire.ClassPrefetch, 1, true},
	} {
		stuck := &fetch{class: wire.ClassPrefetch, unheld: true, model: 1}
		ref := manifest.Ref{Model: tc.model}
		x := &Exchange{waiting: map[manifest.Ref][]*fetch{ref: {{class: tc.moving}}}, queued: map[*fetch]bool{stuck: true}}
		ticks := ticksUntilExhausted(&stuck.patience, func() { x.extendDeadlines(ref, (*patience).chunkCame) })
		if waits := ticks > patienceTicks+1; waits != tc.waits {
			t.Errorf("beside %s it waited %d ticks", name, ticks)
		}
	}
}

func TestAQueuedChatCountsItsWaitUntilAChunkComes(t *testing.T) {
	for earlier, want := range map[int]int{0: patienceTicks + 1, 10: patienceTicks - 9, 5 * patienceTicks: searchTicks} {
		p := patience{earlierTicks: earlier}
		ticks := 1
		for !p.tick() && !p.ranOutEarlier() {
			ticks++
		}
		if ticks != want {
			t.Errorf("after %d ticks in the queue it waited %d more, want %d", earlier, ticks, want)
		}
		if p.chunkCame(); p.tick() || p.earlierTicks > 0 {
			t.Error("the earlier wait still counts after a chunk")
		}
	}
}
