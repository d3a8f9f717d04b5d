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
	// maxReaders is how many slices are read and verified at once. Several are needed because one
	// core verifies more slowly than a disk reads.
	maxReaders = 8
	// maxReads is how many times reading one slice may fail before the fetch fails.
	maxReads = 4
)

// errNoSlices means that the parent process could not supply some slices. The parent knows why, and
// reports that reason instead.
var errNoSlices = errors.New("the main kestrel process could not supply the slices that the engine needs")

// A fetcher gets slices onto the disk, and calls take for each, several at a time. If take returns
// an error, the slice is fetched again and take is called again.
type fetcher func(slices []int, take func(slice int, read reader) error) error

// A reader reads a slice into a buffer of the slice's size, and verifies it there. After an error,
// the buffer's contents must not be used.
type reader func(buf []byte) error

// connect gives a model whose experts are loaded on demand the ways of waiting for them that suit it.
func (p *parent) connect(m *model) {
	if m.gpu == nil {
		m.experts.await = p.await
	}
	if m.beyondRAM {
		p.ahead = newReadAhead()
		m.experts.readAhead = func(wanted []int) {
			before := p.ahead.bufferBytes
			p.ahead.start(wanted, p.locations)
			m.experts.arena.lentBytes += p.ahead.bufferBytes - before
		}
	}
}

func (p *parent) fetch(wanted []int, take func(slice int, read reader) error) error {
	// failures counts the failed reads of each slice.
	failures := make(map[int]int)
	counted := func(slice int, read reader) error {
		defer p.progress.steps.Add(1)
		return take(slice, read)
	}
	var unreadable []int
	for len(wanted) > 0 {
		located := p.remembered(wanted)
		if located == nil || unreadable != nil {
			located = p.ask(wanted, unreadable, p.supply)
		}
		if len(located) == 0 {
			return errNoSlices
		}
		unreadable = nil
		for n, err := range p.takeAll(wanted, located, counted) {
			if err == nil {
				continue
			}
			unreadable = append(unreadable, wanted[n])
			if failures[wanted[n]]++; failures[wanted[n]] == maxReads {
				return fmt.Errorf("the engine's process cannot read slice %d from the disk: %w", wanted[n], err)
			}
		}
		wanted = slices.Concat(unreadable, wanted[len(located):])
	}
	return nil
}

// await lets other commands compute until it is this one's turn again, and some slices have been downloaded. If the disk
// cannot hold the whole model, it waits only for the first group of them, and they may be evicted again before they are read.
func (p *parent) await(wanted []int) error {
	wanted = slices.DeleteFunc(wanted, func(slice int) bool { return p.remembered([]int{slice}) != nil })
	wouldAskTwice := p.locations == nil
	if len(wanted) == 0 || (wouldAskTwice && p.cpu.alone()) {
		p.yield()
		return nil
	}
	for len(wanted) > 0 {
		located := p.ask(wanted, nil, p.supplyAside)
		if len(located) == 0 {
			return errNoSlices
		}
		if wouldAskTwice {
			break
		}
		wanted = wanted[len(located):]
	}
	return nil
}

// remembered returns where the wanted slices were last found on disk, or nil if any has no known
// location. A stale location costs only a failed read, since whatever is read there is verified.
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

// ask has the parent process fetch some slices, and returns their locations on disk. It may return
// locations for only the first few.
func (p *parent) ask(wanted, unreadable []int, wait func() ipc.Supply) []manifest.Location {
	p.send(ipc.Event{Need: &ipc.Need{Slices: wanted, Unreadable: unreadable, Used: p.used.unreported()}})
	located := wait().Located
	for n := range located {
		// The pages of a lookup table are kept nowhere but in the page cache.
		located[n].Uncached = p.ahead != nil && !p.model.experts.layout.IsPage(wanted[n])
		if p.locations != nil {
			p.locations[wanted[n]] = located[n]
		}
	}
	return located
}

// takeAll calls take, in parallel, for each of the wanted slices that has a location, and returns
// each call's error.
func (p *parent) takeAll(wanted []int, located []manifest.Location, take func(slice int, read reader) error) []error {
	errs := make([]error, len(located))
	var readers errgroup.Group
	readers.SetLimit(min(runtime.GOMAXPROCS(0), maxReaders))
	for n, location := range located {
		readers.Go(func() error {
			errs[n] = take(wanted[n], func(buf []byte) error {
				if p.ahead != nil && p.ahead.copyTo(buf, wanted[n]) {
					return nil
				}
				return location.Read(buf)
			})
			return nil
		})
	}
	// Wait always returns nil, because each goroutine stores its error in errs.
	_ = readers.Wait()
	return errs
}

// expect implements expecter, by asking the parent process to prefetch the slices.
func (p *parent) expect(needed, guessed []int) (absent []int) {
	nothingToFetch := len(guessed) == 0 && p.remembered(needed) != nil
	if nothingToFetch && !p.expecting {
		return nil
	}
	p.send(ipc.Event{Expect: &ipc.Expect{Needed: needed, Guessed: guessed}})
	absent = p.supply().Absent
	p.expecting = len(absent) > 0
	return absent
}
