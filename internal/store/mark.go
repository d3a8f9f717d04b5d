package store

import (
	"hash/crc32"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
)

// One file is one copy, however many of a swarm's nodes have it. So a node marks each file of a user's that it vouches for, for as
// long as it has the file open. A mark is an advisory lock for reading, on a byte far beyond the file's end, so it changes nothing.
// Each swarm has a range of such bytes. Seeds take the first, each donor has one of its own, and the file counts for the lowest mark.

const (
	// firstMark is where the first of those ranges begins, and marksPerSwarm is the length of each.
	firstMark     = 1 << 62
	marksPerSwarm = 1 << 29
)

func seedMark(swarm catalog.Key) int64 {
	return firstMark + int64(crc32.ChecksumIEEE(swarm[:]))*marksPerSwarm
}

func (l *LentFiles) ownMark() int64 {
	return seedMark(l.Swarm) + 1 + int64(crc32.ChecksumIEEE(append([]byte(l.store.Dir()), l.Donor[:]...)))%(marksPerSwarm-1)
}

// mark marks a loan's files until unmark, and reports whether they count as this donor's.
func (l *LentFiles) mark(loan *loan) (counts bool) {
	first := seedMark(l.Swarm)
	own := l.ownMark()
	if loan.marked == nil {
		for _, path := range loan.theirs.Paths {
			if f, err := loan.theirs.drive.open(path); err == nil { // A file that cannot be opened supplies no slice.
				setMark(f.File, own)
				loan.marked = append(loan.marked, f)
			}
		}
	}
	return !slices.ContainsFunc(loan.marked, func(f userFile) bool { return hasMark(f.File, first, own) })
}

func (loan *loan) unmark() {
	for _, f := range loan.marked {
		f.Close()
	}
	loan.marked = nil
}
