// Package census counts the copies of each slice by looking at donors' disks,
// and times the repairs that follow their deaths.
//
// A copy is a file with the right bytes, on a donor that is honest, live and
// reachable, and that has reported it. The code under test is never asked.
package census

import (
	"math"
	"slices"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// promised is the number of copies that a repair must restore.
const promised = 3

// Reported returns a test of whether a donor has told a tracker that it holds a slice.
type Reported func(donor int) func(manifest.Ref) bool

// Census follows the copies of some models. Sweep runs on one goroutine at a
// time; the other methods may be called beside it, and do not wait for disks.
type Census struct {
	catalog  *catalog
	reported Reported
	nowS     func() float64

	mu     sync.Mutex
	donors map[int]*donor
	// copies holds the number of copies of each slice.
	copies []int
	// watched says, for each slice, whether it had the promised number of copies just before some donor was lost.
	watched []bool
	least   int
	repairs []*Repair
	// sweeps is how many sweeps of the donors' disks have finished.
	sweeps int
}

type donor struct {
	// disk is what is known of the donor's files. Only Sweep may use it.
	disk *disk
	// counts means that the donor is live and reachable, so that its copies count.
	counts bool
	// held lists the slices that the donor had on disk and had reported, as of the last sweep.
	held []int
	// changes is raised by each Suspend or Doubt, so that a sweep which began earlier discards what it found.
	changes int
	// doubted means that the donor's files may have changed, and must all be read again.
	doubted bool
}

// Repair follows one loss of donors.
type Repair struct {
	AtS float64
	// Slices is how many slices the loss left with fewer than the promised copies.
	Slices int
	// TookS is how many seconds the repair took. It is infinite until the repair is over.
	TookS float64
	// owed lists the slices that had the promised copies before the loss, and must have them again.
	owed []int
}

// New returns a census of the models' slices, with no donors yet.
func New(models []*manifest.Manifest, reported Reported, nowS func() float64) *Census {
	catalog := newCatalog(models)
	return &Census{
		catalog: catalog, reported: reported, nowS: nowS, least: math.MaxInt,
		donors:  map[int]*donor{},
		copies:  make([]int, len(catalog.slices)),
		watched: make([]bool, len(catalog.slices)),
	}
}

// Admit counts an honest donor, whose store is in dir, from the next sweep on.
func (c *Census) Admit(id int, dir string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.donors[id] == nil {
		c.donors[id] = &donor{disk: &disk{dir: dir}}
	}
	c.donors[id].counts = true
}

// Suspend stops counting the donors until they are admitted again.
func (c *Census) Suspend(ids ...int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.suspend(ids)
}

// Lose is Suspend for donors that have died or been cut off. It returns the
// number of the repair that this begins, by which Repairs lists it.
func (c *Census) Lose(ids ...int) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	r := &Repair{AtS: c.nowS()}
	for slice, n := range c.copies {
		if n >= promised {
			r.owed = append(r.owed, slice)
			c.watched[slice] = true
		}
	}
	c.suspend(ids)
	r.Slices = c.short(r)
	if r.Slices > 0 {
		r.TookS = math.Inf(1)
	}
	c.repairs = append(c.repairs, r)
	return len(c.repairs) - 1
}

// Doubt says that a donor's files may have changed under their names.
func (c *Census) Doubt(id int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if d := c.donors[id]; d != nil {
		d.doubted = true
		d.changes++
	}
}

func (c *Census) suspend(ids []int) {
	for _, id := range ids {
		if d := c.donors[id]; d != nil {
			d.counts = false
			d.held = nil
			d.changes++
		}
	}
	c.recount()
}

// recount adds up the copies, and ends the repairs that are complete.
func (c *Census) recount() {
	clear(c.copies)
	for _, d := range c.donors {
		for _, slice := range d.held {
			c.copies[slice]++
		}
	}
	for slice, watched := range c.watched {
		if watched {
			c.least = min(c.least, c.copies[slice])
		}
	}
	for _, r := range c.repairs {
		if r.open() && c.short(r) == 0 {
			r.TookS = c.nowS() - r.AtS
			r.owed = nil
		}
	}
}

// short counts the slices that a repair has yet to restore.
func (c *Census) short(r *Repair) (n int) {
	for _, slice := range r.owed {
		if c.copies[slice] < promised {
			n++
		}
	}
	return n
}

func (r *Repair) open() bool { return math.IsInf(r.TookS, 1) }

// Repairing reports whether any repair is unfinished.
func (c *Census) Repairing() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.ContainsFunc(c.repairs, (*Repair).open)
}

// Repairs returns the repairs so far. leastCopies is the lowest count reached by
// any slice that had the promised copies before a loss, or 0 if there is none.
func (c *Census) Repairs() (repairs []Repair, leastCopies int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range c.repairs {
		repairs = append(repairs, *r)
	}
	if c.least == math.MaxInt {
		return repairs, 0
	}
	return repairs, c.least
}

// Copies returns the fewest and the mean copies of the i'th model's slices.
func (c *Census) Copies(model int) (least int, mean float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	own := c.catalog.byModel[model]
	least = math.MaxInt
	sum := 0
	for _, slice := range own {
		least = min(least, c.copies[slice])
		sum += c.copies[slice]
	}
	return least, float64(sum) / float64(len(own))
}
