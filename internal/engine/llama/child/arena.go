//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"container/list"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

const (
	hugePageBytes = 2 << 20

	// Each resident slice may split a mapping in three, and Linux allows 65,530.
	maxResident = 30_000
)

// An arena has a place for every expert, in address space that is neither backed
// nor readable. It fills the places that are asked for, and empties the least
// recently used to stay within its budget.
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

	filling     sync.Mutex      // orders concurrent fills; all else is on one goroutine
	recency     list.List       // of the resident slices, the latest first
	resident    []*list.Element // by slice
	filledBytes int64
}

func newArena(layout *manifest.Layout, fetch fetcher, budgetBytes int64) (*arena, error) {
	a := &arena{
		layout: layout, fetch: fetch, budgetBytes: budgetBytes, spareBytes: spareRAMBytes,
		starts: make([]int, layout.Len()+1), resident: make([]*list.Element, layout.Len()),
	}
	for i := layout.Dense(); i < layout.Len(); i++ {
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

// ensure makes distinct slices readable until the next call. They may exceed the
// budget, since a layer cannot be computed with less.
func (a *arena) ensure(slices []int) error {
	var missing []int
	var missingBytes int64
	for _, slice := range slices {
		if at := a.resident[slice]; at != nil {
			a.recency.MoveToFront(at)
		} else {
			missing, missingBytes = append(missing, slice), missingBytes+int64(len(a.place(slice)))
		}
	}
	if len(missing) == 0 {
		return nil
	}
	if err := a.makeRoom(len(missing), missingBytes, len(slices)-len(missing)); err != nil {
		return err
	}
	return a.fetch(missing, a.fill)
}

// makeRoom empties places, but not the most recently used few, until some more slices fit.
// The arena gives way to other programs, even if it is within its budget.
func (a *arena) makeRoom(slices int, bytes int64, keep int) error {
	limit := min(a.budgetBytes, a.filledBytes+a.spareBytes())
	for a.recency.Len() > keep && (a.filledBytes+bytes > limit || a.recency.Len()+slices > maxResident) {
		if err := a.empty(a.recency.Back().Value.(int)); err != nil {
			return err
		}
	}
	return nil
}

func (a *arena) fill(slice int, r io.Reader) error {
	place := a.place(slice)
	if err := commit(place); err != nil {
		return err
	}
	preferHugePages(place)
	prefault(place)
	if _, err := io.ReadFull(r, place[:a.layout.SliceBytes(slice)]); err != nil {
		return err
	}
	if err := seal(place); err != nil {
		return err
	}
	a.filling.Lock()
	defer a.filling.Unlock()
	a.resident[slice] = a.recency.PushFront(slice)
	a.filledBytes += int64(len(place))
	return nil
}

// empty frees a slice's memory, and makes its place unreadable, in one step.
func (a *arena) empty(slice int) error {
	place := a.place(slice)
	a.recency.Remove(a.resident[slice])
	a.resident[slice] = nil
	a.filledBytes -= int64(len(place))
	return decommit(place)
}
