package main

import (
	"context"
	"os"
	"runtime/debug"

	"github.com/kestrel-commons/kestrel/internal/cli/volunteer"
	"github.com/kestrel-commons/kestrel/internal/node"
)

// The heap of a donor with manySlices is nearly all its index, so Go's default would double its memory for nothing. It gets
// largeDonorGCPercent instead (journal/large-donors.md).
const (
	manySlices          = 30_000
	largeDonorGCPercent = 25
)

// startDonor starts a donor, and sets the garbage collector by what that has found on its disk.
func startDonor(ctx context.Context, p *volunteer.Process) (*node.Donor, error) {
	if os.Getenv("GOGC") != "" {
		return p.StartDonor(ctx)
	}
	usual := debug.SetGCPercent(largeDonorGCPercent)
	donor, err := p.StartDonor(ctx)
	if err != nil || donor.Store().Len() < manySlices {
		debug.SetGCPercent(usual)
	}
	return donor, err
}
