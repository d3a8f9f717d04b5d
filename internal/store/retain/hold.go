// Package retain decides why a slice is kept.
package retain

// A Hold is a task's reason to keep slices in a cache.
type Hold int

const (
	// Import keeps slices as Turn does, but does not count as a use of them.
	Import Hold = iota
	// Turn is for the slices that a reply has used so far. They are evicted only when no slice without a hold is left.
	Turn
	// Pull is for the slices that the user has asked to have on the disk. They are evicted last, so a long task can keep its slices
	// without ever making a chat wait for room.
	Pull
	// Pin is for the slices that are being read. They are not evicted.
	Pin
)
