//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

// A usage records the slices on which the current turn depends, so that the parent can keep them on disk.
// Without it the parent would hear only of those that are absent from memory, which are the least used.
// The zero value is empty and ready.
type usage struct {
	seen     map[int]bool
	order    []int // by first use
	reported int   // how many of those the parent has been told of
}

func (u *usage) reset() { *u = usage{} }

func (u *usage) add(slices []int) {
	if u.seen == nil {
		u.seen = make(map[int]bool)
	}
	for _, slice := range slices {
		if !u.seen[slice] {
			u.seen[slice] = true
			u.order = append(u.order, slice)
		}
	}
}

// unreported returns the slices that have been added since it was last called.
func (u *usage) unreported() []int {
	fresh := u.order[u.reported:]
	u.reported = len(u.order)
	return fresh
}
