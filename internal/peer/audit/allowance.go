package audit

import (
	"context"
	"net/netip"

	"golang.org/x/time/rate"

	"github.com/kestrel-commons/kestrel/internal/network"
)

// proofBytes is the most that one proof takes of the uplink.
const proofBytes = 3000

// An allowance is how much a witness reads for each subnet. A slice counts as one read for each readBytes that it has, or part of that.
type allowance struct {
	readBytes int
	reads     *network.SubnetLimiter
	upload    uploadCap
}

// An uploadCap holds proofs to the owner's cap on upload.
type uploadCap interface {
	Wait(ctx context.Context, subnet netip.Prefix, n, turnBytes int) error
}

// smallAllowance keeps strangers from wearing a volunteer's disk. Its proofs go ahead of weights, since an eviction waits for each
// only briefly.
func smallAllowance(upload *rate.Limiter) allowance {
	return allowance{readBytes: 2 << 20, reads: network.NewSubnetLimiter(10, 512), upload: network.NewPriorityCap(upload)}
}

// seedsAllowance is about what an SSD reads, since repairs and owners wait for it (journal/whom-to-trust.md).
func seedsAllowance(upload *rate.Limiter) allowance {
	return allowance{readBytes: 4 << 20, reads: network.NewSubnetLimiter(128, 1024), upload: network.NewCap(upload)}
}

// trustedAllowance has as many bytes as seedsAllowance, but counts them finely, so that small slices are not held up by their number.
func trustedAllowance(upload *rate.Limiter) allowance {
	return allowance{readBytes: 256 << 10, reads: network.NewSubnetLimiter(2048, 16384), upload: network.NewCap(upload)}
}

// spend takes one read from the first allowance that has any left for a subnet, and returns that allowance, or nil.
func spend(allowances []allowance, subnet netip.Prefix) *allowance {
	for i := range allowances {
		if allowances[i].reads.Allow(subnet) {
			return &allowances[i]
		}
	}
	return nil
}

// charge takes the rest of a slice's reads, and waits until its proof may be sent. No cap applies on the LAN.
func (a *allowance) charge(ctx context.Context, subnet netip.Prefix, sliceBytes int, onLAN bool) error {
	a.reads.Charge(subnet, (sliceBytes-1)/a.readBytes)
	if onLAN {
		return nil
	}
	return a.upload.Wait(ctx, subnet, proofBytes, proofBytes)
}
