//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"errors"
	"fmt"
	"maps"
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
	// maxReads is how many times reading a slice that has just been supplied may fail before the fetch fails.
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
		p.sharesPasses = true
		m.experts.yield = p.yield
		m.experts.arena.await = p.await
		m.experts.arena.fetch = p.read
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

// supplies is what one command knows of the slices that it has asked for.
type supplies struct {
	// held has the slices of the latest Supply, which the parent keeps on the disk until the command's next event.
	held map[int]manifest.Location
	// unreadable lists the slices whose reads have failed since the command last asked for any.
	unreadable []int
	// failures counts, for each slice, the reads in a row that have failed although it was held.
	failures map[int]int
	// optional is given to the parent with each ask. See ipc.Need.Optional.
	optional bool
}

// fetch implements fetcher. It reads each group of slices before it asks for the next, which may take that one's room on the disk.
func (p *parent) fetch(wanted []int, take func(slice int, read reader) error) error {
	for len(wanted) > 0 {
		ready, err := p.await(wanted)
		if err == nil {
			err = p.read(ready, take)
		}
		if err != nil {
			return err
		}
		wanted = without(wanted, without(ready, p.unreadable))
	}
	return nil
}

// await waits until some of the wanted slices can be read, and returns those. It asks the parent for nothing if the command holds
// any of them, or knows where all of them were.
func (p *parent) await(wanted []int) (ready []int, _ error) {
	isHeld := func(slice int) bool {
		_, held := p.held[slice]
		return held
	}
	unlocated := slices.DeleteFunc(slices.Clone(wanted), p.isLocated)
	if len(unlocated) > 0 && !slices.ContainsFunc(wanted, isHeld) {
		if p.ask(unlocated); len(p.held) == 0 {
			return nil, errNoSlices
		}
	}
	return slices.DeleteFunc(slices.Clone(wanted), func(slice int) bool { return !p.isLocated(slice) }), nil
}

// read calls take for slices that await has just returned, and then gives up their room on the disk. It never waits for the parent.
// A slice that cannot be read is forgotten, so that the next await asks for it.
func (p *parent) read(ready []int, take func(slice int, read reader) error) error {
	defer p.release()
	for n, err := range p.takeAll(ready, take) {
		slice := ready[n]
		if err == nil {
			delete(p.failures, slice)
			p.unreadable = without(p.unreadable, ready[n:n+1])
			continue
		}
		delete(p.locations, slice)
		p.unreadable = append(p.unreadable, slice)
		if _, held := p.held[slice]; held {
			p.failures[slice]++
		}
		if p.failures[slice] == maxReads {
			return fmt.Errorf("the engine's process cannot read slice %d from the disk: %w", slice, err)
		}
	}
	return nil
}

// release lets the parent evict the slices that the command holds.
func (p *parent) release() {
	if p.held != nil {
		p.send(ipc.Event{Release: true})
	}
}

// locate returns where a slice is, or last was. A stale location costs only a failed read, since whatever is read there is verified.
func (p *parent) locate(slice int) (location manifest.Location, ok bool) {
	if location, ok = p.held[slice]; !ok {
		location, ok = p.locations[slice]
	}
	return location, ok
}

func (p *parent) isLocated(slice int) bool {
	_, ok := p.locate(slice)
	return ok
}

// ask has the parent process fetch some slices. The command then holds the first few of them, or none if they cannot be had.
func (p *parent) ask(wanted []int) {
	p.send(ipc.Event{Need: &ipc.Need{Slices: wanted, Optional: p.optional, Unreadable: p.unreadable, Used: p.used.unreported()}})
	p.unreadable = nil
	wait := p.supply
	if p.sharesPasses {
		wait = p.supplyAside
	}
	located := wait().Located
	p.held = make(map[int]manifest.Location)
	for n, location := range located {
		// The pages of a lookup table are kept nowhere but in the page cache.
		location.Uncached = p.ahead != nil && !p.model.experts.layout.IsPage(wanted[n])
		p.held[wanted[n]] = location.With(&p.seals)
	}
	if p.locations != nil {
		maps.Copy(p.locations, p.held)
	}
}

// takeAll calls take, in parallel, for slices that have locations, and returns each call's error.
func (p *parent) takeAll(ready []int, take func(slice int, read reader) error) []error {
	errs := make([]error, len(ready))
	var readers errgroup.Group
	readers.SetLimit(min(runtime.GOMAXPROCS(0), maxReaders))
	for n, slice := range ready {
		location, _ := p.locate(slice)
		readers.Go(func() error {
			defer p.progress.steps.Add(1)
			errs[n] = take(slice, func(buf []byte) error {
				if p.ahead != nil && p.ahead.copyTo(buf, slice) {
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
	nothingToFetch := len(guessed) == 0 && len(needed) > 0 && !slices.ContainsFunc(needed, func(slice int) bool { return !p.isLocated(slice) })
	if nothingToFetch && !p.expecting {
		return nil
	}
	p.send(ipc.Event{Expect: &ipc.Expect{Needed: needed, Guessed: guessed}})
	absent = p.supply().Absent
	p.expecting = len(absent) > 0
	return absent
}
