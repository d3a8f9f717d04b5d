package engine

import (
	"iter"
	"slices"
)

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
