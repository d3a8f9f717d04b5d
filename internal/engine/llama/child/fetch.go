//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"errors"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

const (
	// maxReaders is how many slices are read and verified at once. One core does that more slowly than a disk reads.
	maxReaders = 8
	// maxReads is how often a slice may prove unreadable in one fetch before the disk is given up on.
	maxReads = 4
)

var errNoSlices = errors.New("the slices could not be had") // The parent knows why.

// A fetcher gets slices, and calls take for each, several at a time.
// If take returns an error, it is called again for that slice.
type fetcher func(slices []int, take func(slice int, read reader) error) error

// A reader fills a buffer of the slice's size, and verifies it there. After an error, the buffer may hold anything.
type reader func(buf []byte) error

func (p *parent) fetch(wanted []int, take func(slice int, read reader) error) error {
	failures := make(map[int]int) // by slice
	var unreadable []int
	for len(wanted) > 0 {
		located := p.remembered(wanted)
		if located == nil || unreadable != nil {
			located = p.ask(wanted, unreadable)
		}
		if len(located) == 0 {
			return errNoSlices
		}
		unreadable = nil
		for n, err := range takeAll(wanted, located, take) {
			if err == nil {
				continue
			}
			unreadable = append(unreadable, wanted[n])
			if failures[wanted[n]]++; failures[wanted[n]] == maxReads {
				return fmt.Errorf("reading slice %d: %w", wanted[n], err)
			}
		}
		wanted = slices.Concat(unreadable, wanted[len(located):])
	}
	return nil
}

// remembered returns where some slices were last found, or nil unless it knows that of all. A place
// that is out of date costs only a failed read, since whatever is read there is verified.
func (p *parent) remembered(wanted []int) (located []manifest.Location) {
	for _, slice := range wanted {
		location, ok := p.locations[slice]
		if !ok {
			return nil
		}
		located = append(located, location)
	}
	return located
}

// ask has the parent fetch some slices, and returns the locations of the first ones.
func (p *parent) ask(wanted, unreadable []int) []manifest.Location {
	p.send(ipc.Event{Need: &ipc.Need{Slices: wanted, Unreadable: unreadable, Used: p.used.unreported()}})
	located := (<-p.supplies).Located
	if p.locations != nil {
		for n, location := range located {
			p.locations[wanted[n]] = location
		}
	}
	return located
}

// takeAll calls take for the first slices, which are those that have been located, and returns each one's error.
func takeAll(wanted []int, located []manifest.Location, take func(slice int, read reader) error) []error {
	errs := make([]error, len(located))
	var readers errgroup.Group
	readers.SetLimit(min(runtime.GOMAXPROCS(0), maxReaders))
	for n, location := range located {
		readers.Go(func() error {
			errs[n] = take(wanted[n], location.Read)
			return nil
		})
	}
	_ = readers.Wait() // The errors are in errs.
	return errs
}

// expect is an expecter.
func (p *parent) expect(needed, guessed []int) (absent []int) {
	nothingToFetch := len(guessed) == 0 && p.remembered(needed) != nil
	if nothingToFetch && !p.expecting {
		return nil
	}
	p.send(ipc.Event{Expect: &ipc.Expect{Needed: needed, Guessed: guessed}})
	absent = (<-p.supplies).Absent
	p.expecting = len(absent) > 0
	return absent
}
