package volunteer

import (
	"context"
	"os"
	"runtime/debug"

	"github.com/kestrel-commons/kestrel/internal/node"
)

// The heap of a donor with manySlices is nearly all its index, so Go's default would double its memory for nothing. Each processor
// also has a share of the heap to itself. So such a donor gets less garbage, and few processors (journal/large-donors.md).
const (
	manySlices           = 30_000
	largeDonorGCPercent  = 12
	largeDonorProcessors = 4
)

// startThriftily starts a donor, and sets up Go's runtime by what that has found on its disk.
func (p *Process) startThriftily(ctx context.Context, cfg node.Config) (*node.Donor, error) {
	usual := debug.SetGCPercent(largeDonorGCPercent)
	donor, err := p.enforcer.StartDonor(ctx, cfg)
	isLarge := err == nil && donor.Store().Len() >= manySlices
	if isLarge {
		p.maxProcessors.Store(largeDonorProcessors)
	}
	if !isLarge || os.Getenv("GOGC") != "" {
		debug.SetGCPercent(usual)
	}
	return donor, err
}
