//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

const (
	hugePageBytes = 2 << 20

	// maxResident limits the experts in memory. Each one can split a memory mapping in three, and
	// Linux allows a process only 65,530 mappings.
	maxResident = 30_000

	// halfLifePasses is how quickly the arena forgets that an expert was used: after this many
	// passes through the model, a use counts half as much. On recorded chats, anything from 8 to 32
	// does about equally well.
	halfLifePasses = 16

	// pressureInterval is how often the arena looks whether other programs are short of memory.
	pressureInterval = 100 * time.Millisecond
)

// An arena is the cache of experts in RAM. It reserves address space for every expert, which is at
// first neither backed by memory nor readable. It reads in the experts that are asked for, and
// stays within its budget by evicting those with the fewest recent uses. Evicting the least
// recently used would never hit once one token's experts exceed the budget, because every token
// visits the layers in the same order.
//
// The arena holds copies, and does not map the store's files. A mapping would show whatever the
// disk holds when a page is read, which may not be what was verified.
type arena struct {
	layout *manifest.Layout
	// await returns those of some absent experts that fetch can be given now. Other chats may use the arena while it waits.
	await func(missing []int) (ready []int, err error)
	// fetch must let no other chat use the arena. It may leave out experts that have to be awaited again.
	fetch       fetcher
	budgetBytes int64
	// lentBytes is how much of the budget is in use for other things just now.
	lentBytes int64
	// spareBytes returns how much more of the machine's RAM can be used without starving other
	// programs.
	spareBytes func() int64
	// checkedAt is when spareBytes was last asked, and affordableBytes is the size that it allowed the arena. Asking reads
	// several files, which is too slow for every miss.
	checkedAt       time.Time
	affordableBytes int64
	// fetching means that the arena is waiting for experts, and holds all those that are in use.
	fetching bool

	space []byte
	// starts holds the offset of each slice's place within the reserved address space, followed by
	// the total size.
	starts []int

	// passes counts the passes through the model, and is the clock by which old uses fade. The
	// model advances it.
	passes int
	// uses records how often and how recently each slice has been picked, whether or not it is in
	// memory.
	uses []use

	// residents lists the slices that are in memory, in the order in which they arrived.
	residents   []int
	filledBytes int64
}

// A use records how often and how recently an expert has been picked.
type use struct {
	// score is the binary logarithm of a sum, to which each pick adds 2^(passes/halfLifePasses).
	// Later picks therefore count for more, and old scores never need to be decayed.
	score    float64
	resident bool
	// holds counts the callers that need the expert, so that it must not be evicted.
	holds int
}

func newArena(layout *manifest.Layout, fetch fetcher, budgetBytes int64) (*arena, error) {
	a := &arena{
		layout: layout, fetch: fetch, budgetBytes: budgetBytes, spareBytes: spareRAMBytes,
		await:  func(missing []int) ([]int, error) { return missing, nil },
		starts: make([]int, layout.Len()+1), uses: slices.Repeat([]use{{score: math.Inf(-1)}}, layout.Len()),
	}
	for i := layout.FirstExpert(); i < layout.Len(); i++ {
		a.starts[i+1] = a.starts[i] + a.stride(i)
	}
	space, err := reserve(a.starts[layout.Len()] + hugePageBytes)
	if err != nil {
		return nil, fmt.Errorf("cannot reserve address space for the model's experts: %w", err)
	}
	a.space = space[-addressOf(space)%hugePageBytes:]
	return a, nil
}

// stride returns the distance from the start of a slice's place to the start of the next. Experts
// that can fill a huge page are aligned to one, which makes computing with them a seventh faster.
func (a *arena) stride(slice int) int {
	size := a.layout.SliceBytes(slice)
	if size < hugePageBytes {
		return roundUp(size, os.Getpagesize())
	}
	return roundUp(size, hugePageBytes)
}

// place returns the pages of address space that are reserved for a slice.
func (a *arena) place(slice int) []byte {
	return a.space[a.starts[slice]:][:roundUp(a.layout.SliceBytes(slice), os.Getpagesize())]
}

func roundUp(n, unit int) int { return (n + unit - 1) / unit * unit }

func (a *arena) lacks(slice int) bool { return !a.uses[slice].resident }

func (a *arena) isHeld(slice int) bool { return a.uses[slice].holds > 0 }

// lacking returns those of some experts that are not in memory.
func (a *arena) lacking(wanted []int) []int {
	return slices.DeleteFunc(slices.Clone(wanted), func(slice int) bool { return !a.lacks(slice) })
}

// ensure makes some experts readable until the next call. They must be distinct, and all in one
// layer. It loads them even if they exceed the budget, since the layer cannot be computed without
// them.
func (a *arena) ensure(wanted []int) error {
	a.notePicks(wanted)
	defer a.hold(wanted)()
	if slices.ContainsFunc(wanted, a.lacks) {
		return a.complete(wanted)
	}
	if time.Since(a.checkedAt) < pressureInterval {
		return nil
	}
	return a.shrinkUnderPressure()
}

func (a *arena) notePicks(picked []int) {
	now := float64(a.passes) / halfLifePasses
	for _, slice := range picked {
		u := &a.uses[slice]
		u.score = now + math.Log2(1+math.Exp2(u.score-now))
	}
}

// complete loads those of some held experts that are absent, a group at a time.
func (a *arena) complete(wanted []int) error {
	for missing := a.lacking(wanted); len(missing) > 0; missing = a.lacking(wanted) {
		ready, err := a.await(missing)
		if err == nil {
			err = a.bringIn(a.lacking(ready))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// hold keeps some experts from being evicted until release is called.
func (a *arena) hold(wanted []int) (release func()) {
	for _, slice := range wanted {
		a.uses[slice].holds++
	}
	return func() {
		for _, slice := range wanted {
			a.uses[slice].holds--
		}
	}
}

// bringIn fetches experts, which must all be the same size, and reads them into their places. Only
// the reading is done in parallel. Threads that change memory mappings would wait for each other in
// the kernel, and each change interrupts every core that is running one of the process's threads.
func (a *arena) bringIn(missing []int) error {
	vacated, err := a.makeRoom(missing)
	for n, slice := range missing {
		if n < len(vacated) {
			movePages(vacated[n], a.place(slice))
			err = cmp.Or(err, decommit(vacated[n]))
		}
		err = cmp.Or(err, commit(a.place(slice)))
		preferHugePages(a.place(slice))
	}
	if err == nil {
		a.fetching = true
		err = a.fetch(missing, a.fill)
		a.fetching = false
	}
	for _, slice := range missing {
		err = cmp.Or(err, a.protect(slice))
	}
	return err
}

// fill reads a slice into its place, which must be writable. It can be called for several slices at
// once.
func (a *arena) fill(slice int, read reader) error {
	place := a.place(slice)
	prefault(place)
	err := read(place[:a.layout.SliceBytes(slice)])
	a.uses[slice].resident = err == nil
	return err
}

// protect makes a slice's place read-only if the slice was read successfully. Otherwise it makes
// the place unreadable, so that nothing can compute with unverified bytes.
func (a *arena) protect(slice int) error {
	place := a.place(slice)
	if a.lacks(slice) {
		return decommit(place)
	}
	a.residents = append(a.residents, slice)
	a.filledBytes += int64(len(place))
	return seal(place)
}

// blank fills the memory of absent experts with zeros and makes it readable, so that a draft (a
// throwaway run that guesses the next experts) can go on without them.
func (a *arena) blank(absent []int) error {
	for _, slice := range absent {
		if err := commit(a.place(slice)); err != nil {
			return err
		}
	}
	return nil
}

// unblank makes unreadable again the memory that blank had filled with zeros in place of absent
// experts.
func (a *arena) unblank(absent []int) (err error) {
	for _, slice := range absent {
		err = cmp.Or(err, decommit(a.place(slice)))
	}
	return err
}

// shrinkUnderPressure evicts experts if other programs are short of memory.
func (a *arena) shrinkUnderPressure() error {
	_, err := a.makeRoom(nil)
	return err
}

// freeUp evicts experts until the process can take some more memory without starving other programs. An error in giving
// memory back is ignored, because the next miss will meet it again.
func (a *arena) freeUp(bytes int64) {
	a.checkedAt = time.Now()
	a.affordableBytes = a.filledBytes + a.spareBytes() - bytes
	_, _ = a.evictFor(nil)
}

// makeRoom evicts experts that are not held, until the incoming ones fit. Those must all be the
// same size. If the machine is short of memory, it evicts even when the arena is within its budget.
// It returns the places of some evicted experts, at most one for each incoming expert, so that
// their memory can be reused. The caller must decommit those places.
func (a *arena) makeRoom(incoming []int) (vacated [][]byte, err error) {
	if len(incoming) == 0 || a.wouldGrow(incoming) || time.Since(a.checkedAt) >= pressureInterval {
		a.checkedAt = time.Now()
		a.affordableBytes = a.filledBytes + a.spareBytes()
	}
	return a.evictFor(incoming)
}

// wouldGrow reports whether any of the incoming experts would take new memory, and not that of an evicted one.
func (a *arena) wouldGrow(incoming []int) bool {
	return a.filledBytes+int64(len(a.place(incoming[0]))) <= a.limitBytes()
}

func (a *arena) limitBytes() int64 { return min(a.budgetBytes-a.lentBytes, a.affordableBytes) }

// evictFor is like makeRoom, but goes by the memory that was last found to be spare.
func (a *arena) evictFor(incoming []int) (vacated [][]byte, err error) {
	placeBytes := 0
	if len(incoming) > 0 {
		placeBytes = len(a.place(incoming[0]))
	}
	limit := a.limitBytes() - int64(len(incoming)*placeBytes)
	for a.filledBytes > limit || len(a.residents)+len(incoming) > maxResident {
		victim, ok := a.leastUsed()
		if !ok {
			break
		}
		place := a.evict(victim)
		if len(place) == placeBytes && len(vacated) < len(incoming) {
			vacated = append(vacated, place)
		} else if err := decommit(place); err != nil {
			return vacated, err
		}
	}
	return vacated, nil
}

// leastUsed returns the slice in memory that has the lowest score and is not held. Among equals it
// picks the latest to arrive, whose layer is the last that will be needed again. A linear search is
// fast enough, because it costs far less than reading the expert that takes the evicted one's
// place.
func (a *arena) leastUsed() (least int, ok bool) {
	for _, slice := range a.residents {
		u := &a.uses[slice]
		lowestSoFar := !ok || u.score <= a.uses[least].score
		if u.holds == 0 && lowestSoFar {
			least = slice
			ok = true
		}
	}
	return least, ok
}

// evict marks a slice as no longer in memory, and returns its place for the caller to decommit.
func (a *arena) evict(slice int) (place []byte) {
	place = a.place(slice)
	at := slices.Index(a.residents, slice)
	a.residents = slices.Delete(a.residents, at, at+1)
	a.uses[slice].resident = false
	a.filledBytes -= int64(len(place))
	return place
}
