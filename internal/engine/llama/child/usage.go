//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

// A usage records the slices that the current turn depends on, so that the parent process can keep
// them on disk. Without it, the parent would learn only of the slices that were not in memory,
// which are the least used ones. The zero value is ready to use.
type usage struct {
	seen map[int]bool
	// order lists the slices in the order of their first use.
	order []int
	// reported is how many of the slices in order the parent has been told about.
	reported int
	// also, if it is not nil, gets every slice that is added, even those that have been seen.
	also *[]int
}

// alsoInto has the slices that are added appended to a list too, until stop is called. It replaces any earlier list.
func (u *usage) alsoInto(list *[]int) (stop func()) {
	u.also = list
	return func() { u.also = nil }
}

func (u *usage) add(slices []int) {
	if u.also != nil {
		*u.also = append(*u.also, slices...)
	}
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
