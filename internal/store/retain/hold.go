package retain

import "github.com/kestrel-commons/kestrel/internal/model/manifest"

// A Hold is a task's reason to keep slices in a cache.
type Hold int

const (
	unheld Hold = iota
	// Import keeps slices as Turn does, but does not count as a use of them.
	Import
	// Turn is for the slices that a reply has used so far. They are evicted only when no slice without a hold is left.
	Turn
	// Pull is for the slices that a running pull or copy is to store. Unless they are Kept, they are evicted last, so a long task can
	// keep its slices without ever making a chat wait for room.
	Pull
	// Pin is for the slices that are being read. They are not evicted.
	Pin
	holdKinds
)

// IsUse reports whether the hold makes a slice the most recently used. If hidden is set, the order must not tell of chats.
func (h Hold) IsUse(hidden bool) bool { return h == Pull || (h != Import && !hidden) }

// Lasts reports whether the hold shows that the user wants a slice beyond the present moment.
func (h Hold) Lasts() bool { return h == Turn || h == Pull }

// A Ledger counts the holds on slices, which need not be in the cache yet. It is not safe for concurrent use.
type Ledger struct {
	counts map[manifest.Hash][holdKinds]int32
	// passing holds the slices that were fetched for a moment's use, and that nobody has wanted since.
	passing map[manifest.Hash]bool
}

// NewLedger returns a Ledger with no holds.
func NewLedger() *Ledger {
	return &Ledger{counts: make(map[manifest.Hash][holdKinds]int32), passing: make(map[manifest.Hash]bool)}
}

// Hold adds a hold on a slice.
func (l *Ledger) Hold(why Hold, hash manifest.Hash) {
	l.add(why, hash, 1)
	if why.Lasts() {
		delete(l.passing, hash)
	}
}

// Release takes away a hold that Hold has added.
func (l *Ledger) Release(why Hold, hash manifest.Hash) { l.add(why, hash, -1) }

func (l *Ledger) add(why Hold, hash manifest.Hash, change int32) {
	counts := l.counts[hash]
	counts[why] += change
	l.counts[hash] = counts
	if counts == [holdKinds]int32{} {
		delete(l.counts, hash)
	}
}

// Pass notes that some slices are about to be fetched for a moment's use. Cache.EndPass gets rid of them again.
func (l *Ledger) Pass(hashes []manifest.Hash) {
	for _, hash := range hashes {
		if l.rank(hash) == unheld {
			l.passing[hash] = true
		}
	}
}

func (l *Ledger) held(hash manifest.Hash) bool { return l.counts[hash] != [holdKinds]int32{} }

// rank returns the hold that decides how late a slice is evicted, if it is not pinned: Pull, Turn or unheld.
func (l *Ledger) rank(hash manifest.Hash) Hold {
	switch counts := l.counts[hash]; {
	case counts[Pull] > 0:
		return Pull
	case counts[Turn]+counts[Import] > 0:
		return Turn
	}
	return unheld
}
