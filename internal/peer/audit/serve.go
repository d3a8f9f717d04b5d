package audit

import (
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// maxChallengeBytes bounds the size of a Challenge message's fields.
const maxChallengeBytes = 1024

// Proofs bypass the upload queue, and each one reads a chunk from the disk, so the peers of one subnet may ask for only a few.
// Trackers are exempt, because otherwise anyone could use up the limit and make a donor fail its audits.
const (
	samplesPerS = 4
	sampleBurst = 64
)

// prover answers audits, by sending proofs that this node has the slices that were asked about.
type prover struct {
	meta     *metadata.Store
	holdings store.Reader
	keeper   func() bool
	checking func() bool
	dropped  func(manifest.Hash) bool
	limiter  *network.SubnetLimiter
}

// Serve makes host answer challenges from the slices in holdings. The three functions describe the node:
//
//   - keeper reports whether it is a donor that intends to keep its slices;
//   - checking reports whether it is a donor that has not yet verified what it found on its disk;
//   - dropped reports whether it has lately deleted a slice.
func Serve(host *network.Host, meta *metadata.Store, holdings store.Reader, keeper, checking func() bool, dropped func(manifest.Hash) bool) {
	p := &prover{meta, holdings, keeper, checking, dropped, network.NewSubnetLimiter(samplesPerS, sampleBurst)}
	host.Handle(network.Proof, p.serve)
}

func (p *prover) serve(conn network.Conn) {
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(Timeout)) // If setting the deadline fails, the read below fails too.
	r := wire.NewReader(conn)
	r.FieldLimit = maxChallengeBytes
	r.Weights = wire.RefuseWeights
	m, _ := r.Read()
	if c, ok := m.(*wire.Challenge); ok && wire.Write(conn, p.answer(conn, c)...) == nil {
		_, _ = r.Read() // Wait for the other end to hang up, since closing first could cut the answer short.
	}
}

// answer returns a proof for each position in a slice that an audit asks about, in order. At the first position that it cannot
// prove, it ends with a refusal.
func (p *prover) answer(from network.Conn, c *wire.Challenge) (messages []wire.Message) {
	fromTracker := slices.ContainsFunc(p.meta.Trackers(), func(t wire.Peer) bool { return t.ID == from.Remote() })
	// A donor that is still checking its disk has promised nothing yet, so a tracker must not count a missing slice as a failed audit.
	unvouched := fromTracker && p.checking()
	for _, spot := range c.Spots {
		if !fromTracker && !p.limiter.Allow(from.Subnet()) {
			return append(messages, &wire.Refuse{Ref: spot.Ref, Busy: true})
		}
		slice, ok := p.meta.Slice(spot.Ref)
		held := ok && p.holdings.Durable(slice.Hash)
		justDropped := ok && !held && p.dropped(slice.Hash)
		if fromTracker && justDropped {
			// This node has just dropped the slice, and the tracker sent its audit before it got the report of that. So the audit
			// must not count as failed.
			return append(messages, &wire.Refuse{Ref: spot.Ref, Busy: true})
		}
		notAKeeper := c.Keeper && !p.keeper()
		holdsSpot := held && spot.Offset < slice.Bytes
		if !holdsSpot || notAKeeper {
			return append(messages, &wire.Refuse{Ref: spot.Ref, Busy: unvouched})
		}
		made, err := p.read(slice, spot.Offset)
		if err != nil {
			return append(messages, &wire.Refuse{Ref: spot.Ref, Busy: unvouched})
		}
		messages = append(messages,
			&wire.Hashes{Ref: spot.Ref, Data: made.path},
			&wire.Chunks{Ref: spot.Ref, First: spot.Offset / slice.ChunkBytes, Count: 1, Data: made.leaf})
	}
	return messages
}

// read makes the proof for one position in a slice, from the chunk that is on the disk.
func (p *prover) read(slice manifest.Slice, offset int) (proof, error) {
	hashes, err := p.holdings.Hashes(slice)
	if err != nil {
		return proof{}, err
	}
	chunk, err := p.holdings.ReadChunks(slice, offset/slice.ChunkBytes, 1, nil)
	if err != nil {
		return proof{}, err
	}
	return prove(hashes, chunk, offset), nil
}
