package engine

import (
	"errors"
	"iter"
	"slices"
)

// A TooManyError means that the disk has no room just now for all the slices that were asked for at once.
type TooManyError interface {
	error
	TooMany()
}

// AcquireFirst acquires as many of the first slices of a list as fit on the disk, and at least one.
func AcquireFirst(w Weights, all []int, acquire func(group []int) (release func(), err error)) (group []int, release func(), err error) {
	for group = all[:min(len(all), max(w.MaxAsk(), 1))]; ; group = group[:len(group)/2] {
		release, err = acquire(group)
		if _, tooMany := errors.AsType[TooManyError](err); !tooMany || len(group) <= 1 {
			return group, release, err
		}
	}
}

// Groups divides a list of slices into the fewest groups that are each small enough for w.Acquire.
func Groups(w Weights, all []int) iter.Seq[[]int] { return slices.Chunk(all, max(w.MaxAsk(), 1)) }

// Hold acquires every group of slices, and keeps them all until release is called. If acquiring one
// group fails, it releases the others.
func Hold(groups iter.Seq[[]int], acquire func(group []int) (release func(), err error)) (release func(), err error) {
	var releases []func()
	release = func() {
		for _, release := range releases {
			release()
		}
	}
	for group := range groups {
		held, err := acquire(group)
		if err != nil {
			release()
			return nil, err
		}
		releases = append(releases, held)
	}
	return release, nil
}
