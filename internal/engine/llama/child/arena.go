//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

const (
	hugePageBytes = 2 << 20

	// Each resident slice may split a mapping in three, and Linux allows 65,530.
	maxResident = 30_000

	// halfLifePasses is how many passes through the model it takes for a use of an expert to count half.
	// On recorded routing, anything from 8 to 32 does about equally well.
	halfLifePasses = 16
)

// An arena has a place for every expert, in address space that is neither backed
// nor readable. It fills the places that are asked for, and empties the least
// used of late to stay within its budget. Going by recency alone would hit nothing
// once one token's picks exceed the budget, since every token visits the layers in order.
//
// It holds copies, and does not map the store's files: a mapping shows whatever
// the disk holds when a page is read, not what was verified.
type arena struct {
	layout      *manifest.Layout
	fetch       fetcher
	budgetBytes int64
	spareBytes  func() int64 // of the machine's RAM

	space  []byte
	starts []int // by slice, and one more for the end

	// passes is the clock by which uses fade. The model advances it.
	passes int
	uses   []use // by slice, resident or not

	residents   []int // in the order of their arrival
	filledBytes int64
}

// A use records how much an expert has been picked.
type use struct {
	// score is the binary logarithm of a sum, to which a pick adds 2^(passes/halfLifePasses).
	// So later picks count for more, and scores can be compared without being updated.
	score    float64
	resident bool
	held     bool // by the ask in progress
}

func newArena(layout *manifest.Layout, fetch fetcher, budgetBytes int64) (*arena, error) {
	a := &arena{
		layout: layout, fetch: fetch, budgetBytes: budgetBytes, spareBytes: spareRAMBytes,
		starts: make([]int, layout.Len()+1), uses: slices.Repeat([]use{{score: math.Inf(-1)}}, layout.Len()),
	}
	for i := layout.FirstExpert(); i < layout.Len(); i++ {
		a.starts[i+1] = a.starts[i] + a.stride(i)
	}
	space, err := reserve(a.starts[layout.Len()] + hugePageBytes)
	if err != nil {
		return nil, fmt.Errorf("reserving address space for the experts: %w", err)
	}
	a.space = space[-addressOf(space)%hugePageBytes:]
	return a, nil
}

// stride returns the distance from a slice's place to the next. Experts that can
// fill a huge page start on one, which makes computing with them a seventh faster.
func (a *arena) stride(slice int) int {
	size := a.layout.SliceBytes(slice)
	if size < hugePageBytes {
		return roundUp(size, os.Getpagesize())
	}
	return roundUp(size, hugePageBytes)
}

// place returns a slice's pages.
func (a *arena) place(slice int) []byte {
	return a.space[a.starts[slice]:][:roundUp(a.layout.SliceBytes(slice), os.Getpagesize())]
}

func roundUp(n, unit int) int { return (n + unit - 1) / unit * unit }

func (a *arena) lacks(slice int) bool { return !a.uses[slice].resident }

// ensure makes distinct experts of one layer readable until the next call. They may exceed the
// budget, since a layer cannot be computed with less.
func (a *arena) ensure(wanted []int) error {
	var missing []int
	now := float64(a.passes) / halfLifePasses
	for _, slice := range wanted {
		u := &a.uses[slice]
		u.score = now + math.Log2(1+math.Exp2(u.score-now))
		u.held = true
		if !u.resident {
			missing = append(missing, slice)
		}
	}
	defer func() {
		for _, slice := range wanted {
			a.uses[slice].held = false
		}
	}()
	if len(missing) == 0 {
		return nil
	}
	return a.bringIn(missing)
}

// bringIn fetches experts of one size. Only the reading is done in parallel: threads that change mappings
// wait for each other in the kernel, and each change interrupts every core that is running one.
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
		err = a.fetch(missing, a.fill)
	}
	for _, slice := range missing {
		err = cmp.Or(err, a.settle(slice))
	}
	return err
}

// fill reads a slice into its place, which is writable. Several may be filled at once.
func (a *arena) fill(slice int, read reader) error {
	place := a.place(slice)
	prefault(place)
	err := read(place[:a.layout.SliceBytes(slice)])
	a.uses[slice].resident = err == nil
	return err
}

// settle makes a place read-only if it has been filled. Bytes that are not verified must not stay readable.
func (a *arena) settle(slice int) error {
	place := a.place(slice)
	if a.lacks(slice) {
		return decommit(place)
	}
	a.residents = append(a.residents, slice)
	a.filledBytes += int64(len(place))
	return seal(place)
}

// blank makes the places of absent experts readable, for a draft. They hold zeros, so those experts give zeros.
func (a *arena) blank(absent []int) error {
	for _, slice := range absent {
		if err := commit(a.place(slice)); err != nil {
			return err
		}
	}
	return nil
}

// unblank undoes blank.
func (a *arena) unblank(absent []int) (err error) {
	for _, slice := range absent {
		err = cmp.Or(err, decommit(a.place(slice)))
	}
	return err
}

// giveWay empties places if other programs are short of memory.
func (a *arena) giveWay() error {
	_, err := a.makeRoom(nil)
	return err
}

// makeRoom evicts experts that are not held, until some more of one size fit.
// The arena gives way to other programs, even if it is within its budget.
// It returns up to one vacated place for each that is incoming, which the caller must decommit.
func (a *arena) makeRoom(incoming []int) (vacated [][]byte, err error) {
	placeBytes := 0
	if len(incoming) > 0 {
		placeBytes = len(a.place(incoming[0]))
	}
	limit := min(a.budgetBytes, a.filledBytes+a.spareBytes()) - int64(len(incoming)*placeBytes)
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

// leastUsed returns the resident slice with the lowest score, of those that are not held. Among equals it takes
// the latest to arrive, since that one's layer is the last to come round again.
// Searching them all costs far less than reading the one that will take its place.
func (a *arena) leastUsed() (least int, ok bool) {
	for _, slice := range a.residents {
		u := &a.uses[slice]
		if !u.held && (!ok || u.score <= a.uses[least].score) {
			least = slice
			ok = true
		}
	}
	return least, ok
}

// evict forgets a resident slice, and returns its place for the caller to decommit.
func (a *arena) evict(slice int) (place []byte) {
	place = a.place(slice)
	at := slices.Index(a.residents, slice)
	a.residents = slices.Delete(a.residents, at, at+1)
	a.uses[slice].resident = false
	a.filledBytes -= int64(len(place))
	return place
}
